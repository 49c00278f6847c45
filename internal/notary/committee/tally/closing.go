package tally

import (
	"cmp"
	"slices"

	"example.com/relay/internal/notary/committee/archive"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file closes the past, one span of deadlines at a time. lab/models/closing.pml checks the rule.

// A Stance is one member's part in that, in three steps.
type Stance struct {
	// Past is how far it would close next. That binds nobody, so a clock that was wrong for a moment does no harm.
	Past protocol.Instant
	// Close is its word that the log has counted each yes of its own with a deadline up to then, and that it votes on none again.
	Close protocol.Instant
	// Kept is the end of a closing that it has on its shelf, with a seal. No page up to Floor has a later deadline.
	Kept  protocol.Instant
	Floor uint64
}

func (s *Stance) Code(c *wire.Coder) { c.Fields(&s.Past, &s.Close, &s.Kept, &s.Floor) }

// Closings is how far the log has got.
type Closings struct {
	// Latest is the furthest deadline that it has decided, or the end of the first charter. It is zero only in a log that is earlier.
	Latest protocol.Instant
	// It counts nothing more for deadlines up to Closed, and those of them that it has not executed are aborted.
	// The last closing began at From, and filed the page numbered ClosedOn.
	From, Closed protocol.Instant
	ClosedOn     uint64
	// A quorum has kept the closings up to Sealed, so nobody needs the pages up to Floor.
	Sealed protocol.Instant
	Floor  uint64
	// Ending is for good, once a quorum would close every deadline. A member that did so alone could never vote again.
	Ending  bool
	Stances []Stance
}

func (k *Closings) Code(c *wire.Coder) {
	c.Fields(&k.Latest, &k.From, &k.Closed, &k.ClosedOn, &k.Sealed, &k.Floor, &k.Ending, wire.List(&k.Stances))
}

// IsClosed reports whether a deadline is.
func (k *Closings) IsClosed(deadline protocol.Instant) bool {
	return k.Closed != 0 && deadline <= k.Closed
}

// reached returns the furthest that so many members have got to.
func reached[T cmp.Ordered](stances []Stance, members int, of func(Stance) T) T {
	var buffer [protocol.MaxNotaries]T
	values := buffer[:len(stances)]
	for i, s := range stances {
		values[i] = of(s)
	}
	slices.Sort(values)
	return values[len(values)-members]
}

// Past is how far one honest member at least would close.
func (c *Count) Past() protocol.Instant {
	return reached(c.Stances, c.committee.F()+1, func(s Stance) protocol.Instant { return s.Past })
}

func (c *Count) takeStance(member int, said *Stance) {
	s := &c.Stances[member]
	s.Past, s.Close = archive.Edge(said.Past), max(s.Close, archive.Edge(said.Close))
	if said.Kept == c.Closed {
		s.Kept, s.Floor = said.Kept, max(s.Floor, said.Floor)
	}
}

// closePast ends a block in which some member took a stance. It returns the page that closes more deadlines, or nil.
func (c *Count) closePast() *archive.Page {
	quorum := c.committee.Quorum()
	c.Ending = c.Ending || reached(c.Stances, quorum, func(s Stance) protocol.Instant { return s.Past }) == protocol.Never
	if c.Sealed < c.Closed && reached(c.Stances, quorum, func(s Stance) protocol.Instant { return s.Kept }) < c.Closed {
		return nil
	}
	c.Sealed, c.Floor = c.Closed, reached(c.Stances, c.committee.F()+1, func(s Stance) uint64 { return s.Floor })
	until := reached(c.Stances, quorum, func(s Stance) protocol.Instant { return s.Close })
	if until <= c.Closed {
		return nil
	}
	c.From, c.Closed = c.Closed, until
	for id, t := range c.tallies {
		if t.Evidence.Deadline <= until {
			c.close(id)
		}
	}
	return &archive.Page{Closes: until}
}
