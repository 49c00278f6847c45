package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// signAnyway waits for the first hop of the one order over A to D, and a while longer. It returns the hops, and the receiver's signature.
func (d *disaster) signAnyway(after time.Duration) ([]protocol.EscrowID, protocol.PaymentSignature) {
	var first *protocol.Escrow
	for d.runUntil(d.now.Add(time.Second)); first == nil; {
		for _, e := range readFrom[*protocol.Page](d, d.leader("A"), &protocol.Export{}).Escrows {
			if e.Terms.Mode == protocol.Universal {
				first = &e
			}
		}
	}
	d.runUntil(d.now.Add(after))
	key, _ := d.named["D/wallet"].config.Holding(first.Terms.Signer())
	id, route := first.Terms.ID(), []protocol.Hop{{Ledger: "A", Payee: "c1"}, {Ledger: "B", Payee: "c2"}, {Ledger: "C", Payee: "c3"}, {Ledger: "D"}}
	return first.Terms.Escrows(first.Slot, route), protocol.PaymentSignature{Payment: id, Signature: key.Sign(id.Acceptance())}
}

func (d *disaster) sendAsReceiver(to string, m wire.Value) {
	receiver := d.named["D/wallet"].process
	receiver.send(node.Envelope{To: to, Message: m})
	receiver.post(node.Tick{})
}

// showSignature has the receiver's wallet send the origin a signature, whatever the customer does, with some node's word that the last hop has executed.
func (d *disaster) showSignature(after time.Duration, witness string) {
	hops, signed := d.signAnyway(after)
	word := d.named[witness].config.Key.SignPayouts([]protocol.Hash{protocol.PayoutLeaf(hops[3], signed.Payment)})
	signed.Replica, signed.Payout.Signature = word.Replica, word.Signature
	d.sendAsReceiver("A/wallet", &protocol.Signed{Payments: []protocol.PaymentSignature{signed}})
}

// The wallet declines the payment, and sends its signature at any moment from the first lock to the last refund.
func TestASignedChargesNoSenderWhoseLastHopIsRefunded(t *testing.T) {
	slow.Medium(t)
	for at := time.Duration(0); at < 180*ms; at += 3 * ms {
		declineAnd(t, at, func(d *disaster) { d.showSignature(at, "D/wallet") })
	}
	declineAnd(t, 0, func(d *disaster) { d.showSignature(0, d.leader("C").Name) })
}

func TestAnOriginClaimsNothingOnABareSignature(t *testing.T) {
	slow.Medium(t)
	for at := time.Duration(0); at < 180*ms; at += 15 * ms {
		declineAnd(t, at, func(d *disaster) {
			startEmpty(d.named["A/wallet"])
			_, signed := d.signAnyway(at)
			d.sendAsReceiver("A/wallet", &protocol.Signed{Payments: []protocol.PaymentSignature{signed}})
		})
	}
}

// The slot of the last hop names the escrow before it.
func TestAReceiverThatDeclinesCannotClaimAnEarlierHop(t *testing.T) {
	declineAnd(t, 0, func(d *disaster) {
		hops, signed := d.signAnyway(0)
		claim := &protocol.Claim{Escrow: hops[2], Signature: signed.Signature}
		d.sendAsReceiver(d.leader("C").Name, &protocol.Request{Body: claim})
	})
}

// declineAnd expects a declined payment to be refunded on every hop, whatever else its receiver's wallet does.
func declineAnd(t *testing.T, at time.Duration, mischief func(*disaster)) {
	flight{ledgers: "ABCD", answer: 100 * ms}.play(t, func(d *disaster) {
		d.unaudited, d.orders[0].action = true, workload.Decline
		mischief(d)
		d.runUntil(d.now.Add(2 * time.Second))
		executed := ""
		for _, e := range d.awaitBooks().all {
			if e.State == protocol.Executed && e.Terms.Mode == protocol.Universal {
				executed += e.ledger
			}
		}
		if executed != "" || d.orders[0].answer.State != client.Refunded {
			t.Errorf("at %v: it has executed on %q, and the sender is told %s", at, executed, d.orders[0].answer.State)
		}
	})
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
		d.showSignature(1500*ms, d.leader("D").Name)
	})
}

func TestASignatureReachesAnOriginsStandby(t *testing.T) {
	slow.Medium(t)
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

// Each connector sees its outgoing hop refunded, and so has no use for the signature.
func TestNoConnectorClaimsWithTheSignatureOfAReceiverThatDeclines(t *testing.T) {
	declineAnd(t, 0, func(d *disaster) {
		_, signed := d.signAnyway(30 * ms)
		for _, connector := range []string{"c1", "c2", "c3"} {
			d.sendAsReceiver(connector, &protocol.Signed{Payments: []protocol.PaymentSignature{signed}, Spare: true})
		}
	})
}
