package connector

import (
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A ledger can miss an abort, and then asks for it only at the deadline. Whoever declines chooses which ledgers the notaries
// tell, and a new leader knows nothing of an abort that came before its escrow. Our incoming escrow shows what has happened:
// it is refunded, or it never comes. So we try to void the outgoing slot, which has that ledger ask the committee.

const (
	// abortLag is how long a ledger is given to hear of an abort by itself, as it nearly always does.
	abortLag = 250 * time.Millisecond
	// backingLag is far longer than an incoming escrow usually takes to follow its Lock.
	backingLag = 2 * time.Second
)

// doubts are the forwards whose outgoing escrows may be held for a payment that has been aborted.
type doubts struct{ refunded, unbacked node.Delays[*forward] }

func newDoubts() doubts {
	return doubts{node.Delays[*forward]{Wait: abortLag}, node.Delays[*forward]{Wait: backingLag}}
}

// outgoingHeld takes note that a forward's outgoing escrow has been prepared.
func (d *doubts) outgoingHeld(now protocol.Instant, f *forward) {
	d.incomingSettled(now, f)
	if f.advance.Unbacked() {
		d.unbacked.Add(now, f)
	}
}

func (d *doubts) incomingSettled(now protocol.Instant, f *forward) {
	if f.outHeld && f.in.Terms.Mode == protocol.Atomic && f.in.State == protocol.Refunded && !f.aborted {
		f.aborted = true
		d.refunded.Add(now, f)
	}
}

func (c *Connector) promptLedgers() {
	for f := range c.doubts.refunded.Due(c.now) {
		c.prompt(f)
	}
	for f := range c.doubts.unbacked.Due(c.now) {
		if f.advance.Unbacked() {
			c.prompt(f)
		}
	}
	c.out.WakeAt(c.doubts.refunded.NextThat(func(f *forward) bool { return f.stage != ended }))
	c.out.WakeAt(c.doubts.unbacked.NextThat(func(f *forward) bool { return f.advance.Unbacked() }))
}

func (c *Connector) prompt(f *forward) {
	if f.stage != ended && c.now < f.in.Terms.Deadline && !f.to.swamped(f.place.Party) {
		f.to.ledger.DoFor(c.now, f.place.Party, f.void(), nil)
	}
}
