package sim

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/workload"
)

func TestAnOrderThatWasRefundedIsStillRefundedAfterARestore(t *testing.T) {
	rehearse(t, func(d *disaster) {
		o := d.send(time.Second, client.Universal, workload.Decline, 10*time.Second)
		d.lose("A", 0, 4*time.Second, time.Second)
		d.runUntil(d.now.Add(3500 * ms))
		first := o.answer.State
		d.runUntil(d.now.Add(20 * time.Second))
		o.answer = nil
		d.order(o)
		if d.runUntil(d.now.Add(5 * time.Second)); o.answer == nil || o.answer.State != first {
			t.Errorf("it was told %s, and then %+v", first, o.answer)
		}
	})
}

func TestAnOrderWhoseDeadlinePassesInAnOutageIsNotCalledBusy(t *testing.T) {
	rehearse(t, func(d *disaster) {
		d.at(500*ms, func() { d.named["A/0"].kill(kept) })
		var orders []*order
		for _, mode := range bothModes {
			orders = append(orders, d.send(time.Second, mode, workload.Accept, 10*time.Second), d.send(5*time.Second, mode, workload.Accept, 10*time.Second))
		}
		d.runUntil(d.now.Add(20 * time.Second))
		d.named["A/0"].start()
		d.runUntil(d.now.Add(20 * time.Second))
		for _, o := range orders {
			if o.answer == nil || o.answer.Failure == nil || o.answer.Failure.Code == "busy" {
				t.Errorf("%s is told %+v", o.Key, o.answer)
			}
		}
	})
}
