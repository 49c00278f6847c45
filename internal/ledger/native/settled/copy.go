package settled

import (
	"errors"

	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A replica that is behind is sent its peer's blocks as they are, and makes the indexes itself. They go into segments of their own,
// out of sight until the checkpoint that follows them is installed. So a copy that is cut short, even by a restart
// of an empty replica, goes on from its last whole segment, with any peer that has the same record there.

// A Reach says what a replica has.
type Reach struct {
	Cursor uint64     // All up to here has happened on it.
	Copied []Landmark // Where some of the segments beyond that end, the last first.
}

func (r *Reach) Code(c *wire.Coder) { c.Fields(&r.Cursor, wire.List(&r.Copied)) }

// A Landmark is a record. Two histories that have parted have no later one in common.
type Landmark struct {
	Cursor uint64
	ID     protocol.EscrowID
	At     protocol.Instant
}

func (l *Landmark) Code(c *wire.Coder) { c.Fields(&l.Cursor, &l.ID, &l.At) }

// A Part is one block of a copy.
type Part struct {
	After          uint64 // The cursor of the record before it.
	Kept, Evidence []byte
	Left           uint64 // Unless zero, there is no block, since the records up to this cursor have left.
}

func (p *Part) Code(c *wire.Coder) { c.Fields(&p.After, &p.Kept, &p.Evidence, &p.Left) }

// Reach has a few landmarks, ever further apart, since a peer's checkpoint may be behind the last.
func (s *Records) Reach() Reach {
	reach, ends := Reach{Cursor: s.through}, s.log.Ends(s.through)
	for back := 1; back <= len(ends); back *= 2 {
		var b block
		var r Record
		if _, err := s.log.Read(ends[len(ends)-back], &b.Block); s.check(err) && len(b.Data) > 0 && s.check(b.parse()) && s.check(b.decode(len(b.entries)-1, &r)) {
			reach.Copied = append(reach.Copied, Landmark{r.Cursor, r.ID, r.SettledAt})
		}
	}
	return reach
}

// Resume returns the cursor after which a copy that goes up to another must begin.
func (s *Records) Resume(reach Reach, through uint64) uint64 {
	for _, l := range reach.Copied {
		if l.Cursor > through {
			continue
		}
		for r := range s.History("", l.Cursor-1, false) {
			if l == (Landmark{r.Cursor, r.ID, r.SettledAt}) {
				return l.Cursor
			}
			break
		}
	}
	return reach.Cursor
}

// PartAfter returns the next part of a copy, and its last cursor. There must be one, and it must have been flushed.
// A damaged segment is left out if all of it is expendable.
func (s *Records) PartAfter(cursor, expendable uint64) (_ Part, last uint64, ok bool) {
	if cursor < s.from {
		return Part{After: cursor, Left: s.from}, s.from, true
	}
	var b block
	_, err := s.log.Read(cursor+1, &b.Block)
	if errors.Is(err, segment.ErrDamaged) {
		if ends := s.log.Ends(cursor); len(ends) > 0 && ends[0] <= expendable {
			return Part{After: cursor, Left: ends[0]}, ends[0], true
		}
	}
	if !s.check(err) || !s.check(b.parse()) {
		return Part{}, 0, false
	}
	if cursor < b.entries[0].cursor {
		return Part{After: cursor, Kept: b.Data, Evidence: b.Extra}, b.Number, true
	}
	rest := &builder{block: block{ledger: b.ledger}}
	for r := range s.History("", cursor, false) {
		r.Certificate = s.Certificate(r)
		if rest.add(protocol.PaymentID{}, nil, &r.Escrow); r.Cursor == b.Number {
			done := rest.finish()
			return Part{After: cursor, Kept: done.Data, Evidence: done.Extra}, b.Number, true
		}
	}
	return Part{}, 0, false
}

// errOutOfStep refuses a part that does not follow on. The copy must begin again.
var errOutOfStep = errors.New("a copy does not follow on from the records here")

// Receive takes the next parts of a copy that goes up to a cursor. The job writes them, and may be nil unless they are the last.
func (s *Records) Receive(parts []Part, digests []Digests, first, last bool, through uint64) (job func() (End, error), err error) {
	const syncBytes = 8 << 20
	if err := s.receiveKeys(digests, first); err != nil {
		return nil, err
	}
	for _, p := range parts {
		if p.Left != 0 {
			if p.Left <= p.After || !s.goOnFrom(p.After) {
				return nil, errOutOfStep
			}
			s.log.Skip(p.Left)
			continue
		}
		b := block{Block: segment.Block{Data: p.Kept, Extra: p.Evidence}}
		if err := b.index(); err != nil {
			return nil, err
		}
		if b.entries[0].cursor <= p.After || !s.goOnFrom(p.After) {
			return nil, errOutOfStep
		}
		for _, e := range b.entries {
			b.Number, b.Time = e.cursor, max(b.Time, e.at)
		}
		s.log.Add(b.Block)
	}
	if last && !s.goOnFrom(through) {
		return nil, errOutOfStep
	}
	_, closesKeys := s.keys.log.Unflushed()
	if bytes, closes := s.log.Unflushed(); bytes >= syncBytes || closes || closesKeys || last {
		job = s.flush()
	}
	return job, nil
}

// goOnFrom makes the log end at a cursor, if it can.
func (s *Records) goOnFrom(cursor uint64) bool {
	s.endBlock()
	if ends := s.log.Ends(max(cursor, 1) - 1); cursor == s.through || cursor > s.through && len(ends) > 0 && ends[0] == cursor {
		s.dropCopy(cursor)
		s.log.Seal()
	}
	return s.log.Last() == cursor
}

func (s *Records) dropCopy(after uint64) { s.check(s.log.Drop(after)) }

// Adopt takes a whole copy as having happened here, once its End is stored.
func (s *Records) Adopt() {
	s.from, s.through, s.keys.own = s.log.From(), s.log.Last(), s.keys.log.Last()
}
