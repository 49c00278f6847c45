package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// The backup holds its first hop, and the connector that has the proof is slow to return.
func TestAPaidOrderIsNotToldAsPendingAfterARestore(t *testing.T) {
	attack(t, func(d *disaster) {
		o := d.send(time.Second, client.Universal, workload.Accept, time.Minute)
		o.Receiver, d.listener = "B:1", hideSightedSignatures
		d.lose("A", 1500*ms, 4*time.Second, time.Second)
		d.forgetAll(4100 * ms)
		d.away("c0", 4200*ms, 20*time.Second)
		if d.runUntil(d.now.Add(10 * time.Second)); len(d.confirmed[o]) != 1 {
			t.Fatalf("set-up: the sender was told %+v", d.confirmed[o])
		}
		told := d.stateOf(o)
		d.walletFor(o.Sender).call(func(_ *process, core *wallet.Wallet) {
			core.Pay(o.Order, func(p client.Payment, _ *client.Error) { told = cmp.Or(told, p.State) })
		})
		if d.runUntil(d.now.Add(time.Second)); told == client.Pending {
			t.Error("an order that was paid is told as pending")
		}
		if d.runUntil(d.now.Add(20 * time.Second)); d.stateOf(o) != client.Paid {
			t.Error("it is not told as paid once the proof is back")
		}
	})
}

// loseARefund has A down until its hop has expired, while the receiver is paid. A is then restored, and every break is ended.
func (d *disaster) loseARefund(t *testing.T, backUp time.Duration, atTheLoss func()) *order {
	d.keepsFiles = true
	o := d.send(time.Second, client.Universal, workload.Accept, 3*time.Second)
	o.Receiver = "B:1"
	d.away("A/0", 1500*ms, 40*time.Second)
	d.lose("A", backUp, 50*time.Second, time.Second)
	d.at(50*time.Second, atTheLoss)
	if d.runUntil(d.now.Add(49 * time.Second)); o.answer == nil || o.answer.State != client.Refunded {
		t.Fatalf("set-up: the sender was told %+v", o.answer)
	}
	d.runUntil(d.now.Add(time.Minute))
	for _, x := range d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks).Breaks {
		d.fundFor("A", x)
		d.do("A", &protocol.Settle{Break: x.ID(), Dismiss: x.Kind == protocol.InDoubt})
	}
	d.runUntil(d.now.Add(10 * time.Second))
	return o
}

// The backup is from before the payment, or from while that was held.
func TestARefundedOrderIsNotChargedAfterARestore(t *testing.T) {
	for _, backUp := range []time.Duration{0, 1200 * ms} {
		attack(t, func(d *disaster) {
			o := d.loseARefund(t, backUp, d.cutPower("A/wallet"))
			told, refusal := d.read(o)
			if charged := customerBalance - d.available("A", "1"); charged != 0 || told != client.Refunded {
				t.Errorf("with a backup at %v, a sender that was told refunded lacks %d, and is told %q (%s)", backUp, charged, told, refusal)
			}
		})
	}
}

// The order is in a row by then, and the wallet's own record of its answer is gone.
func TestARefundedOrderEndsAgainThoughItsWalletLosesItsDiskBeforeTheLedgerOpens(t *testing.T) {
	attack(t, func(d *disaster) {
		d.keepsFiles = true
		o := d.send(time.Second, client.Universal, workload.Accept, 3*time.Second)
		o.Receiver = "B:1"
		d.away("A/0", 1500*ms, 40*time.Second)
		d.lose("A", 0, 50*time.Second, time.Second)
		d.runUntil(d.now.Add(90 * time.Second))
		startEmpty(d.named["A/wallet"])
		breaks := d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks).Breaks
		if len(breaks) != 1 || breaks[0].Kind != protocol.Unpaid {
			t.Fatalf("set-up: the breaks are %+v", breaks)
		}
		d.do("A", &protocol.Settle{Break: breaks[0].ID(), Dismiss: true})
		d.runUntil(d.now.Add(10 * time.Second))
		if charged, told := customerBalance-d.available("A", "1"), d.stateOf(o); charged != 0 || told != client.Refunded {
			t.Errorf("a sender that was told refunded lacks %d, and is told %q", charged, told)
		}
	})
}

// hideReceived is a listener that keeps a receiver's wallet from finding what its customers have had.
// After a waiver of unknown keys it would bring the payment back, and so mend it before the case under test.
func hideReceived(_ *machine, e node.Envelope) {
	if reply, ok := e.Message.(*protocol.Reply); ok && e.To != "A/wallet" {
		if page, ok := reply.Body.(*protocol.Page); ok {
			page.Escrows = nil
		}
	}
}

// cutPower returns what restarts a node with only what its disk has synced.
func (d *disaster) cutPower(name string) func() {
	return func() {
		d.named[name].kill(synced)
		d.named[name].start()
	}
}

// stateOf reads an order by its key. It is empty if the read is refused.
func (d *disaster) stateOf(o *order) client.State {
	told, _ := d.read(o)
	return told
}

func (d *disaster) read(o *order) (told client.State, refusal protocol.Refusal) {
	d.walletFor(o.Sender).call(func(_ *process, core *wallet.Wallet) {
		core.Payment(o.Sender, o.Key, false, func(p client.Payment, err *client.Error) {
			if told = p.State; err != nil {
				refusal = protocol.Refusal(err.Code)
			}
		})
	})
	d.runUntil(d.now.Add(time.Second))
	return told, refusal
}

// loseAPaidFirstHop has c1 never claim the middle hop, which expires. The origin then claims the first, since the receiver was paid, and A is restored from before it all.
func (d *disaster) loseAPaidFirstHop(t *testing.T, atTheLoss func()) *order {
	d.keepsFiles = true
	s := d.named["A/wallet"]
	o, began := d.send(time.Second, client.Universal, workload.Accept, 3*time.Second), d.now
	d.lose("A", 0, 80*time.Second, time.Second)
	d.at(80*time.Second, atTheLoss)
	d.at(1500*ms, func() { d.named["c1"].kill(kept); s.kill(kept) })
	d.away("c0", 1500*ms, 40*time.Second) // Or it would hand the first hop back.
	var middle protocol.Instant
	d.listener = func(from *machine, e node.Envelope) {
		hideReceived(from, e)
		if r, ok := e.Message.(*protocol.Request); ok && from.Name == "c0" {
			if m, ok := r.Body.(*protocol.Prepare); ok {
				middle = m.Expiry
			}
		}
	}
	d.runUntil(d.now.Add(3 * time.Second))
	d.runUntil(middle.Add(time.Second))
	s.start()
	d.order(o)
	if d.runUntil(began.Add(79 * time.Second)); o.answer == nil || o.answer.State != client.Paid {
		t.Fatalf("set-up: the sender was told %+v", o.answer)
	}
	d.runUntil(began.Add(90 * time.Second))
	for _, waived := range []string{"c1", restore.UnknownKeys} {
		d.do("A", &protocol.Waive{Era: d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks).Era, Connector: waived})
	}
	d.runUntil(d.now.Add(10 * time.Second))
	return o
}

func TestAPaidOrderWhoseMiddleHopExpiredIsNotRefundedAfterARestore(t *testing.T) {
	attack(t, func(d *disaster) {
		if told := d.stateOf(d.loseAPaidFirstHop(t, d.cutPower("A/wallet"))); told != client.Paid {
			t.Errorf("an order that was paid is told as %q", told)
		}
	})
}

// The operator goes on without c0, and dismisses the doubt. c0 then returns with the proof.
func TestAnOrderThatWasDismissedAndToldRefundedIsNotThenPaid(t *testing.T) {
	attack(t, func(d *disaster) {
		o, c0 := d.send(time.Second, client.Universal, workload.Accept, 20*time.Second), d.named["c0"]
		o.Receiver = "B:1"
		d.listener = func(from *machine, e node.Envelope) {
			hideSightedSignatures(from, e)
			hideReceived(from, e)
		}
		d.lose("A", 1500*ms, 4*time.Second, time.Second)
		d.at(4*time.Second, func() { c0.kill(kept) })
		d.at(4500*ms, func() { startEmpty(d.named["A/wallet"]); startEmpty(d.named["B/wallet"]) })
		d.runUntil(d.now.Add(10 * time.Second))
		breaks := func() *protocol.Breaks { return d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks) }
		for _, name := range []string{"c0", restore.UnknownKeys} {
			d.do("A", &protocol.Waive{Era: breaks().Era, Connector: name})
		}
		d.runUntil(d.now.Add(time.Second))
		for _, x := range d.doubts("A") {
			d.do("A", &protocol.Settle{Break: x.ID(), Dismiss: true})
		}
		var told []client.State
		repeat := func() {
			o.answer = nil
			d.order(o)
			if d.runUntil(d.now.Add(5 * time.Second)); o.answer != nil && o.answer.State.Final() {
				told = append(told, o.answer.State)
			}
		}
		repeat()
		startEmpty(d.named["A/wallet"])
		c0.start()
		d.runUntil(d.now.Add(5 * time.Second))
		for _, x := range breaks().Breaks {
			d.fundFor("A", x)
			d.do("A", &protocol.Settle{Break: x.ID()})
		}
		if repeat(); !slices.Equal(told, []client.State{client.Refunded, client.Refunded}) || d.available("A", "c0") != 100_102 {
			t.Errorf("the sender is told %v, and c0 has %d", told, d.available("A", "c0"))
		}
	})
}
