package callers

import (
	"time"

	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/protocol"
)

// A connector hurries a claim only if it knows that we hold the escrow, since no other claim earns it time here.
// Anyone can keep its stream from showing that, by paying it dust. So a short notice of each escrow with a reserved
// claim goes ahead of the backlog and the window, as the escrow falls due. The book bounds how many do.

// noticeSize is the most bytes of one.
const noticeSize = 128 + protocol.MaxName

const (
	DueSoon = 4 * time.Second
	// maxDueWithin bounds the periods that are looked through, if a ledger publishes very long bounds.
	maxDueWithin = 3 * time.Minute
)

// DueWithin reaches as far as a claim is pressing, or one that earned no time yet could be in the way of one that is due.
func DueWithin(b protocol.Bounds) time.Duration { return min(max(DueSoon, b.Pressing()), maxDueWithin) }

// giveNotices tells each stream of the escrows in the periods that have come near since it was last told.
func (cs *Set) giveNotices() {
	until := book.EndOfPeriod(cs.now.Add(DueWithin(cs.bounds)))
	if cs.watchers.noticed == until {
		return
	}
	cs.watchers.noticed = until
	for _, c := range cs.watchers.all {
		s := c.stream
		// Before the barrier, our book might hold an escrow that another leader has shown as settled.
		if s.barrier != barrierPassed || s.noticed == until || !c.mayClaim() {
			continue
		}
		if s.noticed == 0 && !cs.watchers.firstNotices.Allow(cs.now, c.Name, 1) {
			cs.watchers.noticed = 0
			continue
		}
		from := max(s.noticed, cs.now)
		if s.noticed > until { // Our clock was ahead, and the stream missed the periods that it skipped.
			from = cs.now
		}
		for _, e := range cs.book.DueTo(c.Key, from, until) {
			cs.notify(c, e)
			if s.size >= cs.chunk {
				cs.sendChanges(c)
			}
		}
		s.noticed = until
	}
}

// noticeLate tells a stream of a new escrow, if it has already been told of that one's period.
func (cs *Set) noticeLate(c *Caller, p party, e *protocol.Escrow) {
	if p.payee && e.State == protocol.Prepared && e.Expiry < c.stream.noticed && cs.book.Reserves(&e.Prepare) {
		cs.notify(c, e)
	}
}

func (cs *Set) notify(c *Caller, e *protocol.Escrow) {
	m := cs.changes(c, true)
	m.Due = append(m.Due, e.Notice())
	c.stream.size += noticeSize
}

// noticeSettled tells a stream at once that there is no more to claim, when the change that says so is put in its backlog.
func (cs *Set) noticeSettled(c *Caller, p party, e *protocol.Escrow) {
	recent := cs.now.Sub(e.SettledAt) < maxDueWithin
	if c.mayClaim() && p.payee && e.State != protocol.Prepared && recent && cs.book.Reserves(&e.Prepare) {
		m := cs.changes(c, false)
		m.Settled = append(m.Settled, e.ID)
	}
}

// mayClaim reports whether a caller could be a connector or its standby.
func (c *Caller) mayClaim() bool { return !c.Wallet && !c.Operator }
