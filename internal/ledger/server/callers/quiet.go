package callers

import (
	"time"

	"example.com/relay/protocol"
)

// Of a payment's four changes at a connector, only the incoming escrow has anything waiting for it. To wake a connector costs
// more than all its work for a payment, so the other three wait for a message that must be sent anyway.

const (
	// quietTicks is the longest that they wait.
	quietTicks = 2
	// quietShare is the part of the connector's free money that they may move. It cannot use that money again until it is told.
	quietShare = 64
	// maxQuiet is how many may wait. So many share the cost of a message well enough.
	maxQuiet = 64
)

// quiet is what decides whether a stream's next message may wait.
type quiet struct {
	since int             // The tick in which it was begun.
	moved protocol.Amount // By its changes.
	// refunds says that a payment has failed. Its connector may have to prompt another ledger.
	refunds bool
}

func (q *quiet) add(e *protocol.Escrow) {
	q.moved = min(q.moved+e.Amount, protocol.MaxAmount)
	q.refunds = q.refunds || e.State == protocol.Refunded || e.State == protocol.Voided
}

// MayWait reports whether a caller's next message may be left for a later round.
func (cs *Set) MayWait(c *Caller) bool {
	s := c.stream
	if s == nil || s.next == nil || s.urgent || !c.Connector && !c.Waits || s.writer.Places == 0 || len(c.replies)+len(c.asPayee) > 0 {
		return false
	}
	// A connector takes a ledger to be slow once an answer has taken half of the worst delay.
	ticks := min(quietTicks, int(cs.bounds.Worst()/8/cs.tickEvery))
	switch q := &s.quiet; {
	case cs.ticks-q.since >= ticks, q.refunds, s.writer.Len() >= maxQuiet:
		return false
	case s.incomplete(), s.backlog.queue.Len() > 0, !cs.open(s):
		return false
	default:
		return c.Waits || q.moved <= cs.book.Balance(c.Name).Available/quietShare
	}
}

// spareTime is how far off an escrow's expiry must be, for its news to be kept from a waiting node for quietTicks. That one's partner is told at once.
const spareTime = 2 * time.Second
