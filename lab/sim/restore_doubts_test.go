package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// doubts returns a ledger's open breaks of that kind.
func (d *disaster) doubts(ledger string) []protocol.Break {
	return slices.DeleteFunc(d.do(ledger, &protocol.GetBreaks{}).Body.(*protocol.Breaks).Breaks, func(x protocol.Break) bool { return !openDoubt(x) })
}

// hideSightedSignatures is a listener that keeps origins from reading a signature on its last ledger.
func hideSightedSignatures(_ *machine, e node.Envelope) { hideSignature(e.Message) }

// One offer is declined after the backup. Another is still open, and keeps its connector from finishing before that goes silent.
func TestAConnectorThatHasReportedAndGoneSilentKeepsNoEscrowLockedPastAWaiver(t *testing.T) {
	slow.Medium(t)
	attack(t, func(d *disaster) {
		declined := d.send(time.Second, client.Universal, workload.Decline, time.Minute)
		declined.Receiver = "B:1"
		d.send(time.Second, client.Atomic, workload.Accept, time.Minute).wait = 50 * time.Second
		d.lose("A", 1500*ms, 4*time.Second, time.Second)
		d.runUntil(d.now.Add(10 * time.Second))
		d.named["c0"].kill(kept)
		d.runUntil(d.now.Add(10 * time.Minute))
		listed := d.doubts("A")
		if len(listed) != 1 || !listed[0].Frozen() {
			t.Fatalf("A lists %+v", listed)
		}
		dismissal := &protocol.Settle{Break: listed[0].ID(), Dismiss: true}
		if r := d.do("A", dismissal); r.Refusal != protocol.Unavailable {
			t.Errorf("a dismissal before the waiver gets %q", r.Refusal)
		}
		d.do("A", &protocol.Waive{Era: d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks).Era, Connector: "c0"})
		if r := d.do("A", dismissal); r.Refusal != protocol.OK || len(d.doubts("A")) > 0 {
			t.Errorf("a dismissal after it gets %q", r.Refusal)
		}
	})
}

// c1 has paid on C, and claims on B, where its escrow is frozen. c0 is waived, so nothing thaws that.
func TestAClaimOfAnEscrowInDoubtDoesNotKeepItsConnectorOutOfUniversalMode(t *testing.T) {
	attack(t, func(d *disaster) {
		d.spec.signedLost = true
		d.send(time.Second, client.Universal, workload.Accept, 5*time.Second)
		d.lose("B", 1500*ms, 1600*ms, time.Second)
		d.keepAway(d.named["c0"], 1600*ms, 5*time.Second)
		d.runUntil(d.now.Add(2 * time.Minute))
		if listed := d.doubts("B"); len(listed) != 1 || !listed[0].Frozen() {
			t.Fatalf("set-up: B lists %+v", listed)
		}
		later := d.send(time.Second, client.Universal, workload.Accept, 10*time.Second)
		if d.runUntil(d.now.Add(time.Minute)); later.answer == nil || later.answer.State != client.Paid {
			t.Errorf("a later payment over c1 ends as %+v", later.answer)
		}
	})
}

// toldAlone is when a flight's receiver has been told that it is paid, though its origin has never said that the signature is kept.
const toldAlone = 3200 * ms

// loseEverySignature keeps the news of a payment over some ledgers from all but its receiver until then, and has every wallet and connector forget it.
func (d *disaster) loseEverySignature(ledgers string) {
	d.spec.signedLost = true
	d.at(time.Second+90*ms, d.named[fmt.Sprint("c", len(ledgers)-1)].pause)
	d.forgetAll(time.Second + toldAlone + ms)
	d.runUntil(d.end)
	d.awaitBooks()
}

// Every copy of the signature is destroyed, so the earlier hops are refunded. The receiver's operator is told, and pays from its suspense account.
func TestAReceiverWhosePaymentIsLostWithBothWalletsIsListedAndPaidOnce(t *testing.T) {
	slow.Medium(t)
	for _, loss := range [][2]string{{"AB", "B"}, {"ABC", "BC"}, {"ABCD", "CD"}, {"ABC", "AC"}} {
		for _, outage := range []time.Duration{flightDeadline + time.Second, time.Minute} {
			last := loss[0][len(loss[0])-1:]
			_, counts := flight{ledgers: loss[0], lost: loss[1], answer: 100 * ms, down: toldAlone, outage: outage}.play(t, func(d *disaster) {
				d.loseEverySignature(loss[0])
				listed := d.doubts(last)
				if !slices.Contains(d.received[d.orders[0]], client.Paid) || d.available(last, "1") != customerBalance {
					t.Fatalf("set-up: %v, and the receiver is told %v", loss, d.received[d.orders[0]])
				}
				if len(listed) != 1 || listed[0].Payee != "1" || listed[0].Amount != 100 || d.toldPaid[listed[0].Payment] == nil {
					t.Errorf("%v for %v: the receiver's ledger lists %+v", loss, outage, listed)
				}
				d.finish()
				if d.unaudited = true; d.available(last, "1") != customerBalance+100 {
					t.Errorf("%v for %v: the receiver ends with %d", loss, outage, d.available(last, "1"))
				}
			})
			if counts["orders, paid"] != 0 {
				t.Errorf("%v for %v: the run had %v", loss, outage, counts)
			}
		}
	}
}

// keepTheOriginDown plays longOutage to its end without the sender's wallet.
func (d *disaster) keepTheOriginDown() {
	d.away("A/wallet", 1500*ms, 40*time.Second)
	d.runUntil(d.end)
}

// The sender's wallet cannot claim, the receiver's reaches no connector, and the first hop expires while the ledgers between are down. The connector that is left unpaid lists that.
func TestAPaymentWhoseOriginIsDownThroughTheOutageIsListedAndPaidOnce(t *testing.T) {
	longOutage.play(t, func(d *disaster) {
		d.spec.signedLost = true
		d.keepTheOriginDown()
		owed := slices.DeleteFunc(d.awaitBooks().breaks["C"], openDoubt)
		if len(owed) != 1 || owed[0].Kind != protocol.Unpaid || owed[0].Payee != "c3" || owed[0].Amount != 102 {
			t.Errorf("C lists %+v", owed)
		}
		d.finish()
		d.unaudited = true
		if sender, receiver, c3 := d.available("A", "1"), d.available("D", "1"), d.available("C", "c3"); sender != customerBalance || receiver != customerBalance+100 || c3 != 100_102 {
			t.Errorf("the sender ends with %d, the receiver with %d, and c3 with %d", sender, receiver, c3)
		}
	})
}

// The only connector that could show the payment never does. No record is left on A, so the receiver's wallet brings it back.
func TestAPaymentThatOnlyAQuietConnectorKnowsIsInTheLostWindowAndChargedAtMostOnce(t *testing.T) {
	attack(t, func(d *disaster) {
		o, ordered := d.send(time.Second, client.Universal, workload.Accept, 20*time.Second), d.now.Add(time.Second)
		o.Receiver = "B:1"
		d.lose("A", 0, 4*time.Second, time.Second)
		d.keepAway(d.named["c0"], 4*time.Second, 7*time.Second)
		d.runUntil(d.now.Add(time.Minute))
		b := d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks)
		if len(d.confirmed[o]) != 1 || b.Kept > ordered || b.Began < ordered.Add(2*time.Second) || !slices.Equal(b.Away, []string{"c0"}) {
			t.Errorf("it was ordered at %v, and A reports %+v", ordered, b)
		}
		d.order(o)
		d.runUntil(d.now.Add(time.Minute))
		if sender, receiver := d.available("A", "1"), d.available("B", "1"); sender != customerBalance-102 || receiver != customerBalance+100 {
			t.Errorf("the sender ends with %d, and the receiver with %d", sender, receiver)
		}
	})
}

// repeatAHiddenPayment has A lose a payment to B:1, of which no connector shows anything, and repeats its order twice.
func (d *disaster) repeatAHiddenPayment() *order {
	d.listener = func(from *machine, e node.Envelope) {
		switch m := e.Message.(type) {
		case *protocol.Replay:
			m.Stub, m.Proof = nil, nil
		case *protocol.Request:
			if _, lists := m.Body.(*protocol.Break); lists {
				m.Body = &protocol.GetBalance{Account: from.Name}
			}
		}
	}
	o := d.send(time.Second, client.Universal, workload.Accept, 5*time.Minute)
	o.Receiver = "B:1"
	d.lose("A", 0, 4*time.Second, time.Second)
	d.runUntil(d.now.Add(time.Minute))
	for range 2 {
		d.order(o)
		d.runUntil(d.now.Add(time.Minute))
	}
	return o
}

// The connector reports, and shows the sender's wallet nothing. The repeat is then a new order, and the first payment is that connector's gift.
func TestAPaymentThatAConnectorHidesIsChargedOnceWhenItIsRepeated(t *testing.T) {
	attack(t, func(d *disaster) {
		o := d.repeatAHiddenPayment()
		cost := protocol.Amount(o.answer.Cost)
		if sender, receiver := d.available("A", "1"), d.available("B", "1"); sender != customerBalance-cost || receiver != customerBalance+200 {
			t.Errorf("the repeat costs %d, the sender ends with %d, and the receiver with %d", cost, sender, receiver)
		}
		if other := d.available("A", "dear") + d.available("B", "dear"); other < 200_000 {
			t.Errorf("the other connector ends with %d", other)
		}
	})
}

// forgetTheLocalOffer has the wallet of restoreLocalOffer lose its disk too, and waits until long after the expiry.
func (d *disaster) forgetTheLocalOffer() {
	d.forgetAll(4500 * ms)
	d.runUntil(d.now.Add(10 * time.Minute))
}

// The ledger and its wallet lose all that they have had since the backup. Only the sender's receipt, if it has kept that, can show how the payment ended.
func TestAPaidPaymentWithinOneLedgerIsListedAfterARestoreAndPaidAtMostOnce(t *testing.T) {
	slow.Medium(t)
	for _, kept := range []bool{true, false} {
		restoreLocalOffer(t, workload.Accept, 2500*ms, func(d *disaster) {
			d.forgetTheLocalOffer()
			o, listed := d.orders[0], d.doubts("A")
			if told := d.received[o]; len(listed) != 1 || !listed[0].Frozen() || !slices.Contains(told, client.Paid) || slices.Contains(told, client.Refunded) {
				t.Fatalf("the receiver is told %v, and A lists %+v", told, listed)
			}
			want := protocol.Amount(customerBalance)
			if kept {
				var receipt protocol.Receipt
				if err := json.Unmarshal(d.confirmed[o][0].Receipt, &receipt); err != nil {
					t.Fatal(err)
				}
				d.do("A", &protocol.Prove{Escrow: listed[0].Escrow, Signature: receipt.Acceptance.Signature})
				want -= 100
			}
			d.finish()
			if d.unaudited = true; d.available("A", "1") != want || d.available("A", "2") != customerBalance+100 {
				t.Errorf("with the receipt kept %v, the sender ends with %d, and the receiver with %d", kept, d.available("A", "1"), d.available("A", "2"))
			}
		})
	}
}

// The order cannot be ended while its key is in doubt. Its connector then returns, with or without a proof, and nobody repeats the order.
func TestAnOrderThatIsDismissedWhileItsKeyIsInDoubtEndsOnceItsConnectorReports(t *testing.T) {
	for action, want := range map[workload.Action]client.State{workload.Decline: client.Refunded, workload.Accept: client.Paid} {
		attack(t, func(d *disaster) {
			o, c0 := d.send(time.Second, client.Universal, action, 20*time.Second), d.named["c0"]
			o.Receiver, d.listener = "B:1", hideSightedSignatures
			d.lose("A", 1500*ms, 4*time.Second, time.Second)
			d.at(4*time.Second, func() { c0.kill(kept) })
			d.at(4500*ms, func() { startEmpty(d.named["A/wallet"]); startEmpty(d.named["B/wallet"]) })
			d.runUntil(d.now.Add(10 * time.Second))
			d.do("A", &protocol.Waive{Era: d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks).Era, Connector: "c0"})
			d.runUntil(d.now.Add(time.Second))
			o.answer = nil
			d.do("A", &protocol.Settle{Break: d.doubts("A")[0].ID(), Dismiss: true})
			if d.runUntil(d.now.Add(5 * time.Second)); o.answer != nil {
				t.Fatalf("it has ended as %s, though c0 may show that it was paid", o.answer.State)
			}
			c0.start()
			d.runUntil(d.now.Add(5 * time.Second))
			for _, x := range d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks).Breaks {
				d.fundFor("A", x)
				d.do("A", &protocol.Settle{Break: x.ID()})
			}
			if d.runUntil(d.now.Add(5 * time.Second)); o.answer == nil || o.answer.State != want {
				t.Errorf("after %v it ends as %+v", action, o.answer)
			}
		})
	}
}

// The lost attempt is handed back with time left for another. The audit's operator pays the listed one, whose receiver was told that it was paid.
func TestNoFurtherAttemptFollowsOneThatIsListedInDoubt(t *testing.T) {
	slow.Medium(t)
	for _, outage := range []time.Duration{time.Second, 10 * time.Second, 30 * time.Second} {
		for _, left := range []time.Duration{11 * time.Second, 23 * time.Second} {
			attack(t, func(d *disaster) {
				o := d.send(time.Second, client.Universal, workload.Accept, left)
				o.Receiver, o.wait, d.spec.signedLost = "B:1", 2*time.Second, true
				d.at(2900*ms, d.named["c0"].pause)
				d.lose("B", 0, 6500*ms, outage)
				d.forgetAll(6501 * ms)
				d.runUntil(d.now.Add(3 * time.Minute))
				d.endDoubts(d.awaitBooks())
				if got := d.available("B", "1") - customerBalance; got != 100 {
					t.Errorf("with %v left and an outage of %v, the receiver has %d", left, outage, got)
				}
			})
		}
	}
}

// The audit must not take that doubt for a false one.
func TestADoubtStaysListedThoughASecondRestoreLosesTheRefundThatRaisedIt(t *testing.T) {
	rehearse(t, func(d *disaster) {
		o := d.send(time.Second, client.Universal, workload.Accept, 3*time.Second)
		o.Receiver, o.wait = "B:1", time.Minute
		d.lose("B", 500*ms, 2*time.Second, 20*time.Second)
		d.lose("A", 500*ms, 30*time.Second, time.Second)
		d.runUntil(d.now.Add(40 * time.Second))
		if listed := d.doubts("B"); len(listed) != 1 || listed[0].Frozen() {
			t.Fatalf("B lists %+v", listed)
		}
	})
}
