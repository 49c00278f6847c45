package ledger

import (
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/protocol"
)

// A connector hurries a claim only if it knows that we hold the escrow, since no other claim earns it time here.
// Anyone can keep its stream from showing that, by paying it dust. So a short notice of each escrow with a reserved
// claim goes ahead of the backlog and the window, as the escrow falls due. The book bounds how many do.

// noticeSize is the most bytes of one.
const noticeSize = 128 + protocol.MaxName

// giveNotices tells each stream of the escrows in the periods that have come near since it was last told.
func (l *leader) giveNotices() {
	until := book.EndOfPeriod(l.now.Add(l.dueWithin()))
	if l.watchers.noticed == until {
		return
	}
	l.watchers.noticed = until
	for _, c := range l.watchers.all {
		s := c.stream
		// Before the barrier, our book might hold an escrow that another leader has shown as settled.
		if s.barrier != barrierPassed || s.noticed == until || !c.mayClaim() {
			continue
		}
		if s.noticed == 0 && !l.watchers.firstNotices.Allow(l.now, c.name, 1) {
			l.watchers.noticed = 0
			continue
		}
		from := max(s.noticed, l.now)
		if s.noticed > until { // Our clock was ahead, and the stream missed the periods that it skipped.
			from = l.now
		}
		for _, e := range l.book.DueTo(c.key, from, until) {
			l.notify(c, e)
			if s.size >= l.chunk {
				l.sendChanges(c)
			}
		}
		s.noticed = until
	}
}

// noticeLate tells a stream of a new escrow, if it has already been told of that one's period.
func (l *leader) noticeLate(c *caller, p party, e *protocol.Escrow) {
	if p.payee && e.State == protocol.Prepared && e.Expiry < c.stream.noticed && l.book.Reserves(&e.Prepare) {
		l.notify(c, e)
	}
}

func (l *leader) notify(c *caller, e *protocol.Escrow) {
	m := l.changes(c, true)
	m.Due = append(m.Due, e.Notice())
	c.stream.size += noticeSize
}

// noticeSettled tells a stream at once that there is no more to claim, when the change that says so is put in its backlog.
func (l *leader) noticeSettled(c *caller, p party, e *protocol.Escrow) {
	recent := l.now.Sub(e.SettledAt) < maxDueWithin
	if c.mayClaim() && p.payee && e.State != protocol.Prepared && recent && l.book.Reserves(&e.Prepare) {
		m := l.changes(c, false)
		m.Settled = append(m.Settled, e.ID)
	}
}

// mayClaim reports whether a caller could be a connector or its standby.
func (c *caller) mayClaim() bool { return !c.wallet && !c.operator }
