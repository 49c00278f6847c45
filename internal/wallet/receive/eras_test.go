package receive

import (
	"testing"

	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// The escrow's payer may make it again, and a record that is older than its escrow does not name it.
func TestNoRecordOfALostEscrowIsFiledInTheNextEra(t *testing.T) {
	c, e := newCounter(t), universal(1)
	records := func() (sent int) {
		for _, m := range c.Sent {
			if r, ok := m.(*protocol.Request); ok {
				if filing, ok := r.Body.(*protocol.Receive); ok {
					sent += len(filing.Records)
				}
			}
		}
		return sent
	}
	first, second := protocol.EraID{1}, protocol.EraID{2}
	c.Round("A/0", &protocol.Leading{Term: 1, Era: first})
	c.Changed(&e)
	if c.Round(""); records() != 1 {
		t.Fatal("the escrow is not filed")
	}
	c.NewEra()
	c.Round("A/0", &protocol.Leading{Term: 2, Era: second}, &protocol.Eras{Eras: protocol.Lineage{{ID: first}, {ID: second}}})
	if records() != 0 {
		t.Error("its record is sent to a ledger that has lost it")
	}
	c.Changed(&e)
	if c.Round(""); records() != 1 {
		t.Error("it is not filed when it comes again")
	}
}

// Connectors keep a restored ledger shut until the wallet has answered them, and a shut ledger takes no record.
func TestAStartDoesNotWaitForARecordThatARestoredLedgerLacks(t *testing.T) {
	c, e := newCounter(t).restarted(), universal(1)
	era := protocol.Era{ID: protocol.EraID{2}, Kept: protocol.Head{Time: clock}, Began: clock}
	c.Round("A/0", &protocol.Leading{Term: 2, Era: era.ID}, &protocol.Eras{Eras: protocol.Lineage{era}})
	c.rebuilt = false
	c.Changed(&e)
	c.CaughtUp()
	c.Round("")
	finds := wallettest.Requests[*protocol.Find](c.Counter)
	if len(finds) != 1 || c.Recalled() {
		t.Fatalf("set-up: %d records are sought", len(finds))
	}
	for tag := range finds {
		c.Round("A/0", &protocol.Reply{Tag: tag, Refusal: protocol.NotFound})
	}
	if !c.Recalled() || len(c.Offers("")) > 0 {
		t.Errorf("the wallet may serve: %v, and it shows %d offers that have no record", c.Recalled(), len(c.Offers("")))
	}
}
