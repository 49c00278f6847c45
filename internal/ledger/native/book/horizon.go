package book

import (
	"slices"
	"time"

	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// The book forgets the settled escrows up to its floor. A replica may still have some of them, but no command is decided by those.
//
// Now and then a leader marks the place that the book has come to. The floor moves up to a mark once that is a horizon old, both by
// the time in the log and by how long the ledger has served since. So neither a wrong clock nor an outage makes it forget early.

// A Floor says what is beyond the horizon. Neither part goes back within an era.
type Floor struct {
	Cursor uint64
	// Time is no earlier than the settlement, the deadline, the expiry or the key's time of any
	// escrow that had changed by that cursor, unless the store has a digest of its key.
	Time protocol.Instant
}

func (f *Floor) Code(c *wire.Coder) { c.Fields(&f.Cursor, &f.Time) }

// Passed reports whether the records that go with a time may have been forgotten. Zero is no time.
func (f Floor) Passed(t protocol.Instant) bool { return t != 0 && t <= f.Time }

// A Mark is a leader's word that the ledger has served for some time since the last one.
type Mark struct{ Served, Horizon time.Duration }

func (m *Mark) Code(c *wire.Coder) { c.Fields(&m.Served, &m.Horizon) }

type horizon struct {
	floor    Floor
	marks    []marked // Those above the floor, in order.
	served   time.Duration
	until    protocol.Instant // The Time that a floor at the present cursor would need, if that is beyond the time in the log.
	disorder Floor            // Where the book was when its time was last set back, or else at its first mark.
}

func (h *horizon) Code(c *wire.Coder) {
	c.Fields(&h.floor, wire.List(&h.marks), &h.served, &h.until, &h.disorder)
}

type marked struct {
	Floor
	served time.Duration
}

func (m *marked) Code(c *wire.Coder) { c.Fields(&m.Floor, &m.served) }

// reconcileFor is the longest that an open ledger keeps its floor still, for a connector or a break that a restore has left it waiting on.
const reconcileFor = 7 * 24 * time.Hour

// Floor is the book's own.
func (b *Book) Floor() Floor { return b.horizon.floor }

// Disorder is the place beyond which no escrow settled earlier than the one before it. Nothing up to there is dated later than its Time.
func (b *Book) Disorder() Floor {
	if len(b.horizon.marks) == 0 {
		return Floor{b.cursor, protocol.Never}
	}
	return b.horizon.disorder
}

// Served adds up all the marks.
func (b *Book) Served() time.Duration { return b.horizon.served }

// Marked is the cursor of the last mark, if there has been one.
func (b *Book) Marked() (cursor uint64, ever bool) {
	if marks := b.horizon.marks; len(marks) > 0 {
		return marks[len(marks)-1].Cursor, true
	}
	return 0, false
}

// Reconciling reports whether the book must forget nothing for now.
func (b *Book) Reconciling() bool {
	w := &b.window
	return w.Shut() || w.Restored() && (!w.Finished || b.breaks.Open() > 0) && b.now.Sub(w.Opened) < reconcileFor
}

func (b *Book) mark(m *Mark) {
	h := &b.horizon
	if h.served += m.Served; len(h.marks) == 0 {
		h.floor.Time = max(b.now.Add(-m.Horizon), 0) // So that a new ledger refuses the keys that an old one would.
		if h.until = 0; b.cursor > 0 {               // Replicas may have had their checkpoints of an earlier release at different places.
			h.until = b.now.Add(min(settled.LockLead, m.Horizon))
		}
		h.disorder = Floor{b.cursor, max(b.now, h.disorder.Time)} // Such a release kept no note of a time that was set back.
	}
	h.until = max(h.until, b.now)
	h.marks = append(h.marks, marked{Floor{b.cursor, h.until}, h.served})
	for old := h.marks[0]; len(h.marks) > 1 && !b.Reconciling() && min(h.served-old.served, b.now.Sub(old.Time)) >= m.Horizon; old = h.marks[0] {
		h.floor, h.marks = Floor{old.Cursor, max(old.Time, h.floor.Time)}, slices.Delete(h.marks, 0, 1)
	}
}

// setBack follows a wrong time. Keys of that time may have been used, so what is at hand stays until it has truly come.
func (h *horizon) setBack(cursor uint64, wrong protocol.Instant) {
	h.disorder = Floor{cursor, max(wrong, h.disorder.Time)}
	if h.until = max(h.until, wrong); h.floor.Cursor == 0 {
		h.floor.Time = 0
	}
}

// outlast keeps the floor from passing the latest change until it has passed a time that is at most so far ahead.
func (b *Book) outlast(t protocol.Instant, lead time.Duration) {
	if t > b.horizon.until && t <= b.now.Add(lead) {
		b.horizon.until = t
	}
}

func (b *Book) outlastTimesOf(e *protocol.Escrow) {
	b.outlast(max(e.Terms.Deadline, e.Expiry), settled.LockLead)
	b.outlast(e.Time, settled.KeyLead)
}

// spent reports whether a key whose first slot is not at hand may have been used. It is given that slot's ID.
func (b *Book) spent(s *protocol.Slot, first protocol.EscrowID) bool {
	return b.Floor().Passed(s.Time) || b.Floor().Cursor > 0 && b.Used(first) != 0
}

// forgot reports whether some attempts under a slot's key may be beyond the horizon.
func (b *Book) forgot(s protocol.Slot) bool {
	s.Attempt = 0
	first := s.On(b.ledger)
	return b.Escrow(first, false) == nil && b.spent(&s, first)
}

// opens says why a command may not fill a first slot that is not at hand, or is OK.
func (b *Book) opens(c *Command, s *protocol.Slot, id protocol.EscrowID) protocol.Refusal {
	switch m := c.Body.(type) {
	case *protocol.Prepare:
		if m.HasTrail() { // If it repeats one that is forgotten, it has expired. So it must be one for which the floor will wait.
			return unless(max(m.Terms.Deadline, m.Expiry) <= b.now.Add(settled.LockLead) || len(b.horizon.marks) == 0, protocol.TooMuchTime)
		}
	case *protocol.Receive:
		return protocol.OK
	case *protocol.Void:
		if b.Floor().Passed(m.Deadline) && !c.Verified {
			return protocol.TooOld
		} else if c.Verified && s.Time != 0 {
			return protocol.OK
		}
	}
	return unless(!b.spent(s, id), protocol.TooOld)
}

// follows is the same for a later slot.
func (b *Book) follows(c *Command, s protocol.Slot) protocol.Refusal {
	s.Attempt--
	_, void := c.Body.(*protocol.Void)
	switch e := b.Escrow(s.On(b.ledger), false); {
	case e != nil && !void && b.paidBefore(s):
		return protocol.AttemptOutOfOrder
	case e != nil:
		return unless(e.State == protocol.Refunded || e.State == protocol.Voided, protocol.AttemptOutOfOrder)
	case !b.forgot(s):
		return protocol.AttemptOutOfOrder
	}
	return unless(void && c.Verified, protocol.TooOld)
}

// NeedsArchive reports whether a Void would be refused unless it is Verified.
func (b *Book) NeedsArchive(c *Command, m *protocol.Void) bool {
	if m.Attempt == 0 && !b.Floor().Passed(m.Deadline) || m.Attempt > 0 && b.Floor().Cursor == 0 {
		return false
	}
	_, r := b.slot(c, m.Slot)
	return r.Refusal == protocol.TooOld
}

// Repeats is OK if a transfer is the one that has filled its slot.
func Repeats(t *protocol.Transfer, e *protocol.Escrow) protocol.Refusal {
	return repeat(e, &protocol.Prepare{Slot: t.Slot, Payee: t.Payee, Amount: t.Amount}).Refusal
}
