package sim

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/workload"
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
