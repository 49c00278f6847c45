package archive

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"sync/atomic"

	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
)

// A read looks into at most so many volumes, so that others get their turn.
const (
	volumesPerPage   = 32
	volumesPerSearch = 1024
)

// A Reader reads an archive, for a job. It trusts no volume for more than its seal and its checksums show.
type Reader struct {
	shelf   *segment.Archive
	view    View
	volumes []segment.Volume // As last listed, and clipped.
	listed  bool             // In this job.
	changes uint64           // The shelf's, by then.
	err     error            // The first in this job,
	damaged []string         // and the volumes that it has found damaged. One that only lacks a file may be on its way elsewhere.
	missed  []span           // The cursors for which no volume served.

	guides *atomic.Pointer[[]guide]
	spoilt []guide // Those of them that this job has found damaged.

	sheet *contents // Of the last that it has read.

	open   map[string]*segment.Log // The first few volumes that this job has read.
	opened atomic.Int64            // Counts all that it ever has. The core reads this, to tell a slow archive from one that hangs.
}

// keptOpen bounds those. A statement asks about each of its payments, and they are in the same few volumes.
const keptOpen = 8

// read opens a volume for the time of a call, unless it is open.
func (r *Reader) read(v segment.Volume, use func(*segment.Log) error) (err error) {
	log := r.open[v.Name]
	if log != nil {
		return use(log)
	}
	log, err = r.shelf.Open(v, r.view.Signer)
	switch r.opened.Add(1); {
	case err != nil:
		return err
	case len(r.open) < keptOpen:
		r.open[v.Name] = log
	default:
		defer log.Close()
	}
	return use(log)
}

// closeAll ends a job, so that any volume can be moved away.
func (r *Reader) closeAll() {
	for _, log := range r.open {
		log.Close()
	}
}

// A span is the cursors above one, and up to another.
type span struct{ After, Last uint64 }

// clip lowers a cursor that a restore has given up to the last that it kept.
func clip(cursor uint64, eras protocol.Lineage) uint64 {
	for _, e := range eras {
		if e.Restored() && e.Last < cursor && cursor <= e.Cursor {
			return e.Last
		}
	}
	return cursor
}

// list leaves out what the volumes have of a history that was abandoned.
func (v *View) list(shelf *segment.Archive) ([]segment.Volume, error) {
	volumes, unlisted := shelf.Volumes()
	volumes, err := v.clipAll(shelf, volumes)
	return volumes, cmp.Or(err, unlisted)
}

func (v *View) clipAll(shelf *segment.Archive, volumes []segment.Volume) ([]segment.Volume, error) {
	for i := range v.Eras {
		if err := v.clip(shelf, volumes, i); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(volumes, func(one segment.Volume) bool { return one.Last <= one.After }), nil
}

// try repeats a read that is refused, once it has listed the volumes again.
func (r *Reader) try(read func() protocol.Refusal) protocol.Refusal {
	refusal := read()
	for tries := 0; refusal == protocol.Archived && tries < 3 && (!r.listed || r.changes != r.shelf.Changes()); tries++ {
		r.listed, r.changes = true, r.shelf.Changes()
		r.volumes, r.err = r.view.list(r.shelf)
		refusal = read()
	}
	return refusal
}

// visit reads a volume that has a cursor, and another if that fails. It returns the one that served.
func (r *Reader) visit(cursor uint64, read func(*settled.Records, segment.Volume)) (segment.Volume, bool) {
	for _, v := range r.volumes {
		if cursor <= v.After || cursor > v.Last {
			continue
		}
		v.Last = min(v.Last, r.view.From)
		err := r.read(v, func(log *segment.Log) error {
			var f settled.Failure
			read(settled.InVolume(log, &f), v)
			return f.Err()
		})
		if err == nil {
			return v, true
		} else if errors.Is(err, segment.ErrUnproven) {
			continue // It is as good as absent.
		}
		if r.err = cmp.Or(r.err, err); errors.Is(err, segment.ErrDamaged) && (!errors.Is(err, segment.ErrMissing) || segment.IsCopy(v.Name)) {
			r.damaged = append(r.damaged, v.Name)
		}
	}
	if r.listed {
		r.missed = append(r.missed, span{cursor - 1, cursor})
	}
	return segment.Volume{}, false
}

// A Walk is some records in order, beyond a cursor.
type Walk struct {
	Account  string // Unless it is empty, no other's records are wanted.
	From     uint64
	Backward bool
	Since    protocol.Instant // No volume is read that ends before this.
	Limit    int
	In       func(records *settled.Records, from uint64) iter.Seq[*settled.Record]
}

// Page returns the first records of a walk, with their certificates. Unless those are all, it ends with a pause.
func (r *Reader) Page(w Walk) (page []*settled.Record, _ protocol.Refusal) {
	refusal := r.try(func() (refusal protocol.Refusal) {
		page, refusal = r.page(w)
		return refusal
	})
	return page, refusal
}

func (r *Reader) page(w Walk) (page []*settled.Record, _ protocol.Refusal) {
	if !w.Backward && w.Since != 0 {
		w.From = max(w.From, r.before(w.Since))
	}
	for volumes := range volumesPerPage {
		next, had := w.From+1, len(page)
		if w.Backward {
			next = w.From - 1
		}
		if next == 0 {
			return page, protocol.OK
		} else if next > r.view.From {
			break
		}
		switch to := r.skip(w.Account, next, w.Backward); {
		case to == next:
		case !w.Backward:
			w.From = to - 1
			continue
		case w.Since != 0 && to <= r.before(w.Since):
			return page, protocol.OK
		default:
			w.From = to + 1
			continue
		}
		ended := false
		v, ok := r.visit(next, func(records *settled.Records, v segment.Volume) {
			page, ended = page[:had], w.Backward && records.Earliest() < w.Since
			for record := range w.In(records, w.From) {
				if record.Cursor > v.Last {
					break
				}
				record.Certificate = records.Certificate(record)
				if page = append(page, &settled.Record{Escrow: record.Escrow, Pause: record.Pause}); len(page) > w.Limit {
					break
				}
			}
		})
		switch {
		case !ok && volumes == 0:
			return nil, protocol.Archived
		case !ok:
			return append(page[:had], settled.PauseAt(w.From)), protocol.OK
		case len(page) > w.Limit, len(page) > 0 && page[len(page)-1].Pause:
			return append(page, settled.PauseAt(page[len(page)-1].Cursor)), protocol.OK
		case ended:
			return page, protocol.OK
		case w.Backward:
			w.From = v.After + 1
		default:
			w.From = v.Last
		}
	}
	return append(page, settled.PauseAt(w.From)), protocol.OK
}

// A Search is for the records of one slot, or of one key.
type Search struct {
	Slots []protocol.EscrowID // In order of attempt.
	// No record without a digest is earlier than a time, and the last with one is at or soon before a cursor.
	// A key has both kinds if its time came between two of its attempts.
	Since  protocol.Instant
	Before uint64
}

// Find returns the record that executed, or else the latest, with its certificate. It is nil, with no refusal, only if the archive surely has none.
func (r *Reader) Find(s Search) (found *protocol.Escrow, _ protocol.Refusal) {
	refusal := r.try(func() (refusal protocol.Refusal) {
		if found = nil; s.Before != 0 {
			found, refusal = r.findBack(s)
		}
		if refusal == protocol.OK && (s.Before == 0 || s.Since > 0) {
			found, refusal = r.findOn(s, found)
		}
		return refusal
	})
	return found, refusal
}

// findIn looks in the volume that has a cursor, and goes on from what was found in earlier ones.
func (r *Reader) findIn(cursor uint64, slots []protocol.EscrowID, earlier *protocol.Escrow) (found *protocol.Escrow, v segment.Volume, ok bool) {
	v, ok = r.visit(cursor, func(records *settled.Records, v segment.Volume) {
		found = earlier
		for _, id := range slots {
			record := records.Find(id)
			if record != nil && record.Cursor <= v.Last && (found == nil || record.State == protocol.Executed || found.State != protocol.Executed && found.Attempt <= record.Attempt) {
				record.Certificate = records.Certificate(record)
				found = &record.Escrow
			}
		}
	})
	if !ok {
		found = earlier
	}
	return found, v, ok
}

func (r *Reader) findBack(s Search) (*protocol.Escrow, protocol.Refusal) {
	at := min(s.Before, r.view.From)
	for volumes := 0; at > 0 && volumes < volumesPerSearch; volumes++ {
		found, v, ok := r.findIn(at, s.Slots, nil)
		if !ok {
			return nil, protocol.Archived
		} else if found != nil {
			return found, protocol.OK
		}
		at = v.After
	}
	return nil, protocol.TooOld
}

// before returns a cursor up to which every record settled before a time, whether or not its volume is here.
func (r *Reader) before(t protocol.Instant) (cursor uint64) {
	for _, v := range slices.Backward(r.volumes) {
		if v.Latest < t && v.Last > cursor && r.read(v, func(*segment.Log) error { return nil }) == nil {
			cursor = v.Last
		}
	}
	if i := slices.IndexFunc(r.volumes, func(v segment.Volume) bool { return v.Latest >= t }); i >= 0 && cursor < r.volumes[i].After {
		r.visit(r.volumes[i].After+1, func(records *settled.Records, v segment.Volume) {
			if earliest := records.Earliest(); earliest != 0 && earliest < t {
				cursor = v.After
			}
		})
	}
	return min(cursor, r.view.From)
}

func (r *Reader) findOn(s Search, found *protocol.Escrow) (*protocol.Escrow, protocol.Refusal) {
	at, doubt := r.before(s.Since), protocol.OK
	for volumes := 0; at < r.view.From && !r.final(found, s); volumes++ {
		if volumes == volumesPerSearch {
			doubt = cmp.Or(doubt, protocol.TooOld)
			break
		}
		var v segment.Volume
		var ok bool
		if found, v, ok = r.findIn(at+1, s.Slots, found); ok {
			at = v.Last
		} else if i := slices.IndexFunc(r.volumes, func(v segment.Volume) bool { return v.After > at }); i >= 0 {
			at, doubt = r.volumes[i].After, protocol.Archived
		} else {
			at, doubt = r.view.From, protocol.Archived
		}
	}
	if doubt != protocol.OK && !r.final(found, s) {
		return nil, doubt
	}
	return found, protocol.OK
}

// final reports whether no later record could change the answer. A refund has a sequel, and a restore may reinstate what did not execute.
func (r *Reader) final(e *protocol.Escrow, s Search) bool {
	if e == nil || e.State == protocol.Executed {
		return e != nil
	}
	near := func(era protocol.Era) bool {
		return era.Restored() && era.Kept.Cursor < e.Cursor && s.Since <= era.Began.Add(settled.LockLead)
	}
	return (e.State == protocol.Voided || len(s.Slots) == 1) && !slices.ContainsFunc(r.view.Eras, near)
}

var errHung = errors.New("a read of the archive has not ended for some seconds")
