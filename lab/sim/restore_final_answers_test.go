package sim

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// The backup holds its first hop, and the connector that has the proof is slow to return.
func TestAPaidOrderIsNotToldAsPendingAfterARestore(t *testing.T) {
	bugs.Open(t, 5490, bugs.Always)
	attack(t, func(d *disaster) {
		o := d.send(time.Second, client.Universal, workload.Accept, time.Minute)
		o.Receiver = "B:1"
		d.lose("A", 1500*ms, 4*time.Second, time.Second)
		d.forgetAll(4100 * ms)
		d.away("c0", 4200*ms, 20*time.Second)
		if d.runUntil(d.now.Add(10 * time.Second)); len(d.confirmed[o]) != 1 {
			t.Fatalf("set-up: the sender was told %+v", d.confirmed[o])
		}
		var told client.State
		d.walletFor("A:1").call(func(_ *process, core *wallet.Wallet) {
			core.Payment("A:1", o.Key, false, func(p client.Payment, _ *client.Error) { told = p.State })
		})
		if d.runUntil(d.now.Add(time.Second)); told == client.Pending {
			t.Error("an order that was paid is told as pending")
		}
	})
}

// A is down until its hop has expired, while the receiver is paid. It is then restored from before the payment.
func TestARefundedOrderIsNotChargedAfterARestore(t *testing.T) {
	bugs.Open(t, 5491, bugs.Always)
	attack(t, func(d *disaster) {
		o := d.send(time.Second, client.Universal, workload.Accept, 3*time.Second)
		o.Receiver = "B:1"
		d.away("A/0", 1500*ms, 40*time.Second)
		d.lose("A", 0, 50*time.Second, time.Second)
		if d.runUntil(d.now.Add(49 * time.Second)); o.answer == nil || o.answer.State != client.Refunded {
			t.Fatalf("set-up: the sender was told %+v", o.answer)
		}
		d.runUntil(d.now.Add(time.Minute))
		if charged := customerBalance - d.available("A", "1"); charged != 0 {
			t.Errorf("the sender was told that it was refunded, and has been charged %d", charged)
		}
	})
}

// c1 never claims the middle hop, which expires. The origin then claims the first, since the receiver was paid, and A is restored from before it all.
func TestAPaidOrderWhoseMiddleHopExpiredIsNotRefundedAfterARestore(t *testing.T) {
	bugs.Open(t, 7160, bugs.Always)
	attack(t, func(d *disaster) {
		d.keepsFiles = true
		s := d.named["A/wallet"]
		o, began := d.send(time.Second, client.Universal, workload.Accept, 3*time.Second), d.now
		d.lose("A", 0, 80*time.Second, time.Second)
		d.at(1500*ms, func() { d.named["c1"].kill(kept); s.kill(kept) })
		d.away("c0", 1500*ms, 40*time.Second) // Or it would hand the first hop back.
		var middle protocol.Instant
		d.listener = func(from *machine, e node.Envelope) {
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
		var told client.State
		d.walletFor("A:1").call(func(_ *process, core *wallet.Wallet) {
			core.Payment("A:1", o.Key, false, func(p client.Payment, _ *client.Error) { told = p.State })
		})
		if d.runUntil(d.now.Add(time.Second)); told == client.Refunded {
			t.Error("an order that was paid is told as refunded")
		}
	})
}
