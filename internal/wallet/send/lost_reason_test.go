package send

import (
	"testing"
	"time"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

func TestALostWordOfTheReceiversBankIsNotTakenForADecline(t *testing.T) {
	for restored, want := range map[string]protocol.Refusal{"A": protocol.Declined, "B": protocol.Declined, "AB": customer.PossibleRepeat} {
		c := newCounter(t)
		c.PayFor(nil, spaceOrder, nil)
		c.Round("")
		tag, prepare := c.agree()
		c.Round("A/0", &protocol.Reply{Tag: tag, Body: &protocol.Escrow{Prepare: *prepare, PreparedAt: clock}})
		p := c.attempts[prepare.Terms.ID()]
		c.ledgers.Of("B")
		c.Round("B/0", &protocol.Leading{Term: 1})
		for _, ledger := range restored {
			era := protocol.Era{ID: protocol.EraID{1}, Began: clock.Add(-24 * time.Hour)}
			c.Round(string(ledger)+"/0", &protocol.Leading{Term: 2, Era: era.ID}, &protocol.Eras{Eras: protocol.Lineage{era}})
		}
		c.enter(p, refunded)
		p.pursue()
		p.heldFrom, p.refundedAt = clock, clock
		c.abandon(p)
		c.Round("")
		for range 2 {
			for tag := range requests[*protocol.Probe](c) {
				handedBack := &protocol.Sighting{Found: true, State: protocol.Refunded, SettledAt: clock, Expiry: p.Deadline, Now: clock}
				c.Round("B/0", &protocol.Reply{Tag: tag, Body: handedBack})
			}
		}
		if p.Failure.Refusal != want {
			t.Errorf("with %s restored, it fails as %q", restored, p.Failure.Refusal)
		}
	}
}

func TestTheLastLedgersWordCountsThoughTheDeadlinePassesOnItsWay(t *testing.T) {
	c := newCounter(t)
	p := c.hold("A:0", "k")
	left := p.Deadline.Sub(clock)
	c.At(left - 30*time.Millisecond)
	c.ledgers.Of("B")
	c.Step(c.now, "B/0", &protocol.Leading{Term: 1})
	c.enter(p, refunded)
	p.pursue()
	p.heldFrom, p.refundedAt = clock, p.Deadline.Add(-time.Second)
	c.abandon(p)
	c.At(left - 30*time.Millisecond)
	for tag := range requests[*protocol.Probe](c) {
		c.Step(p.Deadline.Add(5*time.Millisecond), "B/0", &protocol.Reply{Tag: tag, Body: &protocol.Sighting{Now: p.Deadline}})
	}
	if p.stage != closing || p.Failure != (failure{Refusal: protocol.DeadlinePassed}) {
		t.Errorf("the receiver's ledger has no hop, and the payment is %v with %+v", p.stage, p.Failure)
	}
}
