package sim

import (
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// Only the receiver's wallet can show the payment. While that is down too, no old key pays.
func TestAKeyPaysOnceThoughTheOperatorWaivesUnknownKeys(t *testing.T) {
	for _, mode := range bothModes {
		for _, walletDown := range []bool{false, true} {
			attack(t, func(d *disaster) {
				o, receivers := d.send(time.Second, mode, workload.Accept, 5*time.Minute), d.named["B/wallet"]
				o.Receiver = "B:1"
				d.lose("A", 0, 4*time.Second, time.Second)
				d.keepAway(d.named["c0"], 4*time.Second, 7*time.Second)
				repeat := func() client.State {
					o.answer = nil
					d.order(o)
					if d.runUntil(d.now.Add(time.Minute)); o.answer == nil {
						return ""
					}
					return o.answer.State
				}
				if walletDown {
					d.at(4*time.Second, func() { receivers.kill(kept) })
					if d.runUntil(d.now.Add(time.Minute)); repeat().Final() {
						t.Errorf("in %s mode, with nobody to show the payment, its repeat is %s", mode, o.answer.State)
					}
					startEmpty(receivers)
				}
				d.runUntil(d.now.Add(time.Minute))
				told := repeat()
				if got, paid := d.available("B", "1")-customerBalance, customerBalance-d.available("A", "1"); told != client.Paid || got != 100 || paid != 102 {
					t.Errorf("in %s mode an order of 100 is told %q, has paid its receiver %d, and has cost %d", mode, told, got, paid)
				}
				fresh := d.send(time.Second, mode, workload.Accept, time.Minute)
				fresh.Receiver = "A:2"
				if d.runUntil(d.now.Add(time.Minute)); fresh.answer == nil || fresh.answer.State != client.Paid {
					t.Errorf("in %s mode a new order is told %+v", mode, fresh.answer)
				}
			})
		}
	}
}

// The connector's note names the lost slot, though nothing names the order.
func TestAKeyWithNoStubStaysUnavailableThoughTheOperatorOpensItsLedger(t *testing.T) {
	for _, mode := range bothModes {
		attack(t, func(d *disaster) {
			d.leaveOutStubs(true)
			o := d.send(time.Second, mode, workload.Accept, 5*time.Minute)
			d.lose("A", 0, 6*time.Second, time.Second)
			d.waiveKeys("A", 10*time.Second)
			d.runUntil(d.now.Add(time.Minute))
			o.answer = nil
			d.order(o)
			fresh := d.send(time.Second, mode, workload.Accept, time.Minute)
			fresh.Receiver = "C:2"
			d.runUntil(d.now.Add(time.Minute))
			if got := d.available("C", "1") - customerBalance; got != 100 || o.answer != nil && o.answer.State.Final() {
				t.Errorf("in %s mode an order of 100 has paid its receiver %d, and is told %+v", mode, got, o.answer)
			}
			if fresh.answer == nil || fresh.answer.State != client.Paid {
				t.Errorf("in %s mode a new order is told %+v", mode, fresh.answer)
			}
		})
	}
}

// It has a quote, and the longest names, key and memo.
func TestALongOrderIsPutBackFromItsLastHop(t *testing.T) {
	for _, mode := range bothModes {
		attack(t, func(d *disaster) {
			long := strings.Repeat("n", protocol.MaxName)
			for _, ledger := range []string{"A", "C"} {
				d.do(ledger, &protocol.Open{Account: long, Owner: d.named[ledger+"/wallet"].Identity()})
			}
			d.do("A", &protocol.Transfer{Slot: protocol.SlotOf(protocol.Mint, "funds"), Payee: long, Amount: 1000})
			o := d.send(2*time.Second, mode, workload.Accept, 5*time.Minute)
			o.Sender, o.Receiver, o.Key, o.Memo = "A:"+long, "C:"+long, strings.Repeat("k", 128), strings.Repeat("m", protocol.MaxMemo)
			d.byKey[o.Key], d.byKey[o.Memo] = o, o
			d.at(1900*ms, func() {
				d.walletFor(o.Sender).call(func(_ *process, core *wallet.Wallet) {
					q, refusal := core.Quote(o.Order)
					if refusal != nil {
						t.Errorf("set-up: %v", refusal)
					}
					o.Quote, o.Amount, o.MaxCost = q.ID, 0, 0
				})
			})
			d.lose("A", time.Second, 7*time.Second, time.Second)
			d.lose("B", time.Second, 7*time.Second, time.Second)
			if d.runUntil(d.now.Add(6 * time.Second)); o.answer == nil || o.answer.State != client.Paid {
				t.Fatalf("set-up: the sender was told %+v, %v", o.answer, o.refusal)
			}
			first := o.answer.ID
			d.runUntil(d.now.Add(time.Minute))
			o.answer = nil
			d.order(o)
			d.runUntil(d.now.Add(time.Minute))
			if got := d.available("C", long); got != 100 || o.answer == nil || o.answer.ID != first || d.available("A", long) > 900 {
				t.Errorf("in %s mode its receiver has %d and its sender %d, and a repeat is told %+v", mode, got, d.available("A", long), o.answer)
			}
		})
	}
}
