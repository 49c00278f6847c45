package archive

import (
	"errors"
	"io/fs"
	"slices"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
)

const (
	maxWaiting  = 1024 // For each caller, and well under a ledgerclient's window of reads. One of its accounts may have half.
	readsPerJob = 64
	opensPerJob = 16 // A job that has opened so many volumes begins no further read.
	hungTicks   = 100
)

// reads take turns by caller and then by account, and one job does them at a time.
type reads struct {
	reader  Reader // That job's.
	eras    int    // How many the ledger had when it last listed the volumes.
	queue   flow.Queue[read]
	busy    bool
	running []read // The job's, until they are answered.
	waited  int    // In ticks, since the job began or last opened a volume.
	opened  int64  // The reader's count then.
	fault   error
	sound   int // Ticks since that.
}

type read struct {
	work func(*Reader) protocol.Refusal
	done func(protocol.Refusal)

	caller, account string
}

// A wasRead is the result of that job.
type wasRead struct {
	refusals []protocol.Refusal // Of the reads that it came to.
	missed   []span
	err      error
	damaged  []string
	spoilt   []guide
}

// Read has work done in a job, and then calls done in the core. Unless done is given OK, the work may still be running.
func (k *Keeper) Read(caller, account string, work func(*Reader) protocol.Refusal, done func(protocol.Refusal)) {
	switch s := &k.reads; {
	case s.busy && s.waited >= hungTicks:
		done(protocol.Archived)
	case s.queue.Cost(caller) >= maxWaiting, s.queue.Cost(caller, account) >= maxWaiting/2:
		done(protocol.Busy)
	default:
		s.queue.Push(read{work, done, caller, account}, 1, caller, account)
		k.startReads()
	}
}

func (k *Keeper) startReads() {
	s := &k.reads
	if s.busy || s.queue.Len() == 0 {
		return
	}
	var batch []read
	for len(batch) < readsPerJob && s.queue.Len() > 0 {
		next, _ := s.queue.Pop()
		batch = append(batch, next)
	}
	r, early := &s.reader, !k.surveyed && k.Fault() == nil
	s.busy, s.running, s.waited = true, batch, 0
	r.missed, r.spoilt, r.open = nil, nil, map[string]*segment.Log{}
	if r.view, r.listed, r.err, r.damaged = k.View(), false, nil, nil; len(r.view.Eras) != s.eras {
		s.eras, r.volumes = len(r.view.Eras), nil
	}
	k.Out.Do(func() (any, error) {
		node.BorrowThread()
		defer node.ReturnThread()
		defer r.closeAll()
		var refusals []protocol.Refusal
		for enough := r.opened.Load() + opensPerJob; len(refusals) < len(batch) && r.opened.Load() < enough; {
			refusal := batch[len(refusals)].work(r)
			if refusal == protocol.Archived && early { // Its volume may be proven in a moment.
				refusal = protocol.Busy
			}
			refusals = append(refusals, refusal)
		}
		return wasRead{refusals, r.missed, r.err, r.damaged, r.spoilt}, nil
	})
}

func (k *Keeper) hearRead(m wasRead) {
	s := &k.reads
	if m.err != nil && !errors.Is(m.err, fs.ErrNotExist) && !errors.Is(m.err, errUnlisted) { // Its operator may just have moved it.
		s.fault, s.sound = m.err, 0
		k.complain("a volume of the archive cannot be read", m.err)
	} else if s.fault == errHung {
		s.fault = nil
	}
	for _, name := range m.damaged {
		if ship := &k.shipping; ship.shipper != nil && segment.IsCopy(name) {
			if !slices.Contains(ship.bad, name) && !slices.Contains(ship.doubted, name) {
				ship.doubted, ship.next = append(ship.doubted, name), min(ship.next, retrySweep)
			}
		} else if !slices.Contains(k.damaged, name) {
			k.damaged = append(k.damaged, name)
		}
	}
	if len(m.spoilt) > 0 {
		k.guiding.spoilt = m.spoilt
	}
	for _, missed := range m.missed {
		k.miss(missed)
	}
	batch := s.running
	s.running = nil
	for i, r := range batch {
		if i < len(m.refusals) {
			r.done(m.refusals[i])
		} else {
			s.queue.Push(r, 1, r.caller, r.account)
		}
	}
	s.busy = false
	k.startReads()
}

// tickReads answers all that wait for an archive that hangs. A fault is forgotten once no read has met it for a while.
func (k *Keeper) tickReads() {
	s := &k.reads
	if opened := s.reader.opened.Load(); opened != s.opened {
		s.opened, s.waited = opened, 0
	}
	switch s.waited, s.sound = s.waited+1, s.sound+1; {
	case !s.busy && s.sound >= 10*complainTicks:
		s.fault = nil
	case s.busy && s.waited == hungTicks:
		s.fault = errHung
		k.complain("the archive cannot be read", errHung)
		waiting := s.running
		for s.running = nil; s.queue.Len() > 0; {
			next, _ := s.queue.Pop()
			waiting = append(waiting, next)
		}
		for _, r := range waiting {
			r.done(protocol.Archived)
		}
	}
}
