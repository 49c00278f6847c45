package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// showSignature waits for the first hop of the one order. After a while its receiver's wallet sends the origin a signature, whatever the customer does.
func (d *disaster) showSignature(after time.Duration) {
	var terms *protocol.Terms
	for d.runUntil(d.now.Add(time.Second)); terms == nil; {
		for _, e := range readFrom[*protocol.Page](d, d.leader("A"), &protocol.Export{}).Escrows {
			if e.Terms.Mode == protocol.Universal {
				terms = &e.Terms
			}
		}
	}
	d.runUntil(d.now.Add(after))
	receiver := d.walletFor(d.orders[0].Receiver)
	key, _ := receiver.config.Holding(terms.Signer())
	signed := protocol.PaymentSignature{Payment: terms.ID(), Signature: key.Sign(terms.ID().Acceptance())}
	receiver.process.send(node.Envelope{To: "A/wallet", Message: &protocol.Signed{Payments: []protocol.PaymentSignature{signed}}})
	receiver.process.post(node.Tick{})
}

// The wallet declines the payment, and sends its signature at any moment from the first lock to the last refund.
func TestAHostileSignedCostsNoConnectorAndNoSenderWithoutAReceipt(t *testing.T) {
	charged := map[bool]int{}
	for at := time.Duration(0); at < 180*ms; at += 3 * ms {
		flight{ledgers: "ABCD", answer: 100 * ms}.play(t, func(d *disaster) {
			d.unaudited, d.orders[0].action = true, workload.Decline
			d.showSignature(at)
			d.runUntil(d.now.Add(2 * time.Second))
			executed := ""
			for _, e := range d.awaitBooks().all {
				if e.State == protocol.Executed && e.Terms.Mode == protocol.Universal {
					executed += e.ledger
				}
			}
			charged[executed != ""]++
			if executed != "ABCD"[:len(executed)] || (executed != "") != (d.orders[0].answer.State == client.Paid) {
				t.Errorf("at %v: it has executed on %q, and the sender is told %s", at, executed, d.orders[0].answer.State)
			}
		})
	}
	if len(charged) != 2 {
		t.Errorf("the sender was charged in %v", charged)
	}
}

func TestAnOriginThatHasLostPartOfItsDirectorySurvivesASigned(t *testing.T) {
	flight{ledgers: "ABCD", answer: 2 * time.Second}.play(t, func(d *disaster) {
		origin := d.named["A/wallet"]
		whole := origin.config.Network
		d.at(1200*ms, func() {
			origin.kill(empty)
			origin.reload(func(c *config.Node) {
				c.Network.Ledgers = slices.DeleteFunc(c.Network.Ledgers, func(l config.Ledger) bool { return l.ID == "C" })
				c.Network.Members = slices.DeleteFunc(c.Network.Members, func(m config.Member) bool { return m.Ledger == "C" })
			})
			origin.start()
		})
		d.at(2700*ms, func() { origin.reload(func(c *config.Node) { c.Network = whole }) })
		d.showSignature(1500 * ms)
	})
}

func TestASignatureReachesAnOriginsStandby(t *testing.T) {
	toldFirst := 0
	for down := 2000 * ms; down < 2080*ms; down += 8 * ms {
		told := false
		f := flight{ledgers: "ABC", lost: "BC", answer: 2000 * ms, down: down, outage: flightDeadline, paired: []string{"A/wallet", "C/wallet"}}
		_, counts := f.play(t, func(d *disaster) {
			d.at(1300*ms, func() { d.named["A/wallet"].active().kill(empty) })
			d.at(2990*ms, d.named["c1"].pause)
			d.at(time.Second+down, func() {
				for _, m := range d.all(config.Connector) {
					m.kill(empty)
					m.start()
				}
			})
			d.at(4*time.Second, func() { told = slices.Contains(d.received[d.orders[0]], client.Paid) })
		})
		if told {
			toldFirst++
		}
		if told && counts["orders, paid"] != 1 || counts["takeovers"] == 0 {
			t.Errorf("lost at %v: the run had %v", down, counts)
		}
	}
	if toldFirst == 0 {
		t.Error("the receiver was never told before the loss")
	}
}
