package archive

import (
	"errors"
	"io/fs"
	"slices"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const (
	maxWaiting  = 1024 // For each caller.
	readsPerJob = 16
	hungTicks   = 100
)

// reads take turns by caller, and one job does them at a time.
type reads struct {
	reader  Reader // That job's.
	eras    int    // How many the ledger had when it last listed the volumes.
	queue   flow.Queue[read]
	busy    bool
	running []read // The job's, until they are answered.
	waited  int    // In ticks.
	fault   error
	sound   int // Ticks since that.
}

type read struct {
	work func(*Reader) protocol.Refusal
	done func(protocol.Refusal)
}

// A wasRead is the result of that job.
type wasRead struct {
	refusals []protocol.Refusal
	err      error
	damaged  []string
}

// Read has work done in a job, and then calls done in the core. Unless done is given OK, the work may still be running.
func (k *Keeper) Read(caller string, work func(*Reader) protocol.Refusal, done func(protocol.Refusal)) {
	switch s := &k.reads; {
	case s.busy && s.waited >= hungTicks:
		done(protocol.Archived)
	case s.queue.Cost(caller) >= maxWaiting:
		done(protocol.Busy)
	default:
		s.queue.Push(read{work, done}, 1, caller)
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
	r := &s.reader
	s.busy, s.running, s.waited = true, batch, 0
	if r.view, r.listed, r.err, r.damaged = k.View(), false, nil, nil; len(r.view.Eras) != s.eras {
		s.eras, r.volumes = len(r.view.Eras), nil
	}
	k.Out.Do(func() (any, error) {
		node.BorrowThread()
		defer node.ReturnThread()
		refusals := make([]protocol.Refusal, len(batch))
		for i := range batch {
			refusals[i] = batch[i].work(r)
		}
		return wasRead{refusals, r.err, r.damaged}, nil
	})
}

func (k *Keeper) hearRead(m wasRead) {
	s := &k.reads
	if m.err != nil && !errors.Is(m.err, fs.ErrNotExist) { // Its operator may just have moved it.
		s.fault, s.sound = m.err, 0
		k.complain("a volume of the archive cannot be read", m.err)
	} else if s.fault == errHung {
		s.fault = nil
	}
	for _, name := range m.damaged {
		if !slices.Contains(k.damaged, name) {
			k.damaged = append(k.damaged, name)
		}
	}
	answered := s.running
	s.running = nil
	for i := range answered {
		answered[i].done(m.refusals[i])
	}
	s.busy = false
	k.startReads()
}

// tickReads answers all that wait for an archive that hangs. A fault is forgotten once no read has met it for a while.
func (k *Keeper) tickReads() {
	s := &k.reads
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
