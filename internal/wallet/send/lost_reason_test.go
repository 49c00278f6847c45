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
		c.Pay(spaceOrder, nil)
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
