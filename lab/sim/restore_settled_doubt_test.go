package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// endDoubtWithoutItsConnector restores A from before a universal payment, and B from when that was held. B's operator waives the
// connector and ends the doubt, which refunds the hop. The connector then returns, and has only that refund to show.
func endDoubtWithoutItsConnector(d *disaster, action workload.Action, dismiss bool) *order {
	d.keepsFiles = true
	o, c0 := d.send(time.Second, client.Universal, action, 6*time.Second), d.named["c0"]
	o.Receiver = "B:1"
	d.lose("A", 0, 4*time.Second, time.Second)
	d.lose("B", 1500*ms, 4*time.Second, time.Second)
	d.at(3900*ms, func() { c0.kill(kept) })
	d.runUntil(d.now.Add(8 * time.Second))
	for _, l := range []string{"A", "B"} {
		d.do(l, &protocol.Waive{Era: d.do(l, &protocol.GetBreaks{}).Body.(*protocol.Breaks).Era, Connector: "c0"})
	}
	d.runUntil(d.now.Add(2 * time.Second))
	x := d.doubts("B")[0]
	d.fundFor("B", x)
	d.do("B", &protocol.Settle{Break: x.ID(), Dismiss: dismiss})
	c0.start()
	d.runUntil(d.now.Add(time.Minute))
	return o
}

func TestAPaidOrderStaysPaidThoughItsLastHopWasRefundedAsInDoubt(t *testing.T) {
	for _, dismiss := range []bool{false, true} {
		t.Run(fmt.Sprint("dismissed ", dismiss), func(t *testing.T) {
			attack(t, func(d *disaster) {
				o := endDoubtWithoutItsConnector(d, workload.Accept, dismiss)
				if len(d.confirmed[o]) != 1 {
					t.Fatalf("set-up: the sender was told %+v", d.confirmed[o])
				}
				o.answer = nil
				d.order(o)
				if d.runUntil(d.now.Add(time.Minute)); o.answer == nil || o.answer.State != client.Paid || len(d.confirmed[o]) != 1 {
					t.Errorf("a repeat is told %+v", o.answer)
				}
				sender, receiver, suspense := d.available("A", "1"), d.available("B", "1"), d.available("B", protocol.Suspense)
				if sender != customerBalance-102 || receiver != customerBalance+100 || suspense != 100 {
					t.Errorf("the sender ends with %d, the receiver with %d, and the suspense account with %d", sender, receiver, suspense)
				}
			})
		})
	}
}

func TestADeclinedOrderWhoseLastHopWasDismissedEndsOnItsOwnOperatorsWord(t *testing.T) {
	attack(t, func(d *disaster) {
		o := endDoubtWithoutItsConnector(d, workload.Decline, true)
		listed := d.doubts("A")
		if len(listed) != 1 {
			t.Fatalf("A lists %+v", listed)
		}
		d.do("A", &protocol.Settle{Break: listed[0].ID(), Dismiss: true})
		o.answer = nil
		d.order(o)
		d.runUntil(d.now.Add(time.Minute))
		if o.answer == nil || o.answer.State != client.Refunded || d.available("A", "1") != customerBalance || d.available("B", "1") != customerBalance {
			t.Errorf("a repeat is told %+v, and the sender has %d", o.answer, d.available("A", "1"))
		}
	})
}
