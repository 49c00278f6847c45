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
		for i := range 2000 {
			d.send(time.Second+time.Duration(i)*10*ms, bothModes[i%2], workload.Accept, 10*time.Second)
		}
		d.runUntil(d.now.Add(35 * time.Second))
		d.named["A/0"].start()
		d.runUntil(d.now.Add(20 * time.Second))
		codes := map[string]int{}
		for _, o := range d.orders {
			if o.answer == nil || o.answer.Failure == nil {
				t.Fatalf("%s is told %+v", o.Key, o.answer)
			}
			codes[o.answer.Failure.Code]++
		}
		if codes["busy"] > 0 {
			t.Errorf("100 orders a second are told %v", codes)
		}
	})
}

// The connector's slot on the next ledger still has the refund of the lost attempt.
func TestARepeatOfAForgottenOrderIsNotToldThatItsKeyIsAnothers(t *testing.T) {
	for left := 500 * ms; left < 6*time.Second; left += 500 * ms {
		rehearse(t, func(d *disaster) {
			o := d.send(time.Second, client.Atomic, workload.Decline, 20*time.Second)
			d.lose("A", 0, 4*time.Second, time.Second)
			d.runUntil(d.now.Add(21*time.Second - left))
			o.answer = nil
			d.order(o)
			if d.runUntil(d.now.Add(20 * time.Second)); o.answer == nil || o.answer.Failure == nil || o.answer.Failure.Code == "key_reused" {
				t.Errorf("with %v left it is told %+v", left, o.answer)
			}
		})
	}
}
