package sim

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/workload"
)

// The origin takes the payment up again while B is still down. A sender that is told of that obstacle would think that nobody was paid.
func TestAnOrderThatIsDismissedInDoubtBlamesNoPassingObstacle(t *testing.T) {
	attack(t, func(d *disaster) {
		o := d.send(time.Second, client.Universal, workload.Accept, 5*time.Minute)
		o.Receiver, o.wait = "B:1", 2*time.Second
		d.lose("A", 2500*ms, 5*time.Second, time.Second)
		d.lose("B", 0, 5*time.Second, 20*time.Second)
		d.forgetAll(5500 * ms)
		d.runUntil(d.now.Add(time.Minute))
		d.endDoubts(d.awaitBooks())
		o.answer = nil
		d.order(o)
		d.runUntil(d.now.Add(time.Minute))
		if got := d.available("B", "1") - customerBalance; got != 100 || o.answer == nil || o.answer.State != client.Refunded {
			t.Fatalf("set-up: the receiver has %d, and the sender is told %+v", got, o.answer)
		}
		if o.answer.Failure.Code != "lost_in_restore" {
			t.Errorf("the receiver has its money, and the sender is told %v", o.answer.Failure)
		}
	})
}
