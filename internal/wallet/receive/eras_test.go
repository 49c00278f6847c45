package receive

import (
	"testing"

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
