package sim

import (
	"fmt"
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
	orderInAnOutage(t, func(d *disaster) { d.named["A/0"].kill(kept) }, func(d *disaster) { d.named["A/0"].start() })
}

func TestAnOrderWhoseDeadlinePassesWhileItsLedgerIsPausedIsNotCalledBusy(t *testing.T) {
	orderInAnOutage(t, func(d *disaster) { d.named["A/0"].pause() }, func(d *disaster) { d.named["A/0"].resume() })
}

func orderInAnOutage(t *testing.T, begin, end func(*disaster)) {
	rehearse(t, func(d *disaster) {
		d.at(500*ms, func() { begin(d) })
		for i := range 2000 {
			d.send(time.Second+time.Duration(i)*10*ms, bothModes[i%2], workload.Accept, 10*time.Second)
		}
		d.runUntil(d.now.Add(35 * time.Second))
		end(d)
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

func TestARefundedOrderWhoseKeyIsAheadIsStillRefundedAfterARestore(t *testing.T) {
	rehearse(t, func(d *disaster) {
		o := d.send(time.Second, client.Universal, workload.Decline, 10*time.Second)
		ahead := d.now.Add(20 * time.Second).Time().UnixMilli()
		delete(d.byKey, o.Key)
		o.Key = fmt.Sprintf("%08x-%04x-7000-8000-000000000001", ahead>>16, ahead&0xffff)
		o.Memo, d.byKey[o.Key] = o.Key, o
		d.lose("A", 0, 4*time.Second, time.Second)
		d.runUntil(d.now.Add(25 * time.Second))
		o.answer = nil
		d.order(o)
		if d.runUntil(d.now.Add(5 * time.Second)); o.answer == nil || o.answer.State != client.Refunded {
			t.Errorf("its repeat is told %+v", o.answer)
		}
	})
}
