package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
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
	slow.Medium(t)
	orderInAnOutage(t, func(d *disaster) { d.named["A/0"].kill(kept) }, func(d *disaster) { d.named["A/0"].start() })
}

func TestAnOrderWhoseDeadlinePassesWhileItsLedgerIsPausedIsNotCalledBusy(t *testing.T) {
	slow.Medium(t)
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
	slow.Medium(t)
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

// The order has time left when it is repeated, and its receiver would now accept. The rival connector keeps the ledger shut for a while.
func TestARefundedOrderWithASurvivingHopIsNotPaidAfterARestore(t *testing.T) {
	slow.Medium(t)
	for _, mode := range bothModes {
		for name, meanwhile := range map[string]func(d *disaster, repeat func()){
			"the repeat comes once the ledger is open": func(d *disaster, repeat func()) { d.at(15*time.Second, repeat) },
			"it waits for the ledger when the stub comes": func(d *disaster, repeat func()) {
				d.after(8*time.Second, d.partition([]*machine{d.named["c0"], d.named["c1"]}, d.replicas("A"), false))
				d.at(3*time.Second, repeat)
			},
			"it comes before the stub": func(d *disaster, repeat func()) {
				d.after(5*time.Second, d.freeze(d.named["c0"]))
				d.after(5*time.Second, d.freeze(d.named["c1"]))
				d.at(3*time.Second, repeat)
			},
			"the wallet loses its disk while the ledger is shut": func(d *disaster, repeat func()) {
				d.after(10*time.Second, d.freeze(d.named["dear"]))
				d.at(6*time.Second, func() { d.crash(empty, d.named["A/wallet"])() })
				d.at(15*time.Second, repeat)
			},
		} {
			t.Run(fmt.Sprint(mode, ", ", name), func(t *testing.T) {
				rehearse(t, func(d *disaster) {
					o := d.send(time.Second, mode, workload.Decline, 50*time.Second)
					d.lose("A", 0, 4*time.Second, time.Second)
					if d.runUntil(d.now.Add(3900 * ms)); o.answer.State != client.Refunded {
						t.Fatalf("at first it is told %+v", o.answer)
					}
					o.answer, o.action = nil, workload.Accept
					meanwhile(d, func() { d.order(o) })
					if d.runUntil(d.now.Add(25 * time.Second)); o.answer == nil || o.answer.State != client.Refunded || o.answer.Failure.Code != "lost_in_restore" {
						t.Errorf("its repeat is told %+v", o.answer)
					}
				})
			})
		}
	}
}

// The first attempt is refunded on the middle ledger, and the second is paid.
func TestARefundedAttemptDoesNotEndAnOrderThatALaterOnePaid(t *testing.T) {
	for _, mode := range bothModes {
		rehearse(t, func(d *disaster) {
			o := d.send(time.Second, mode, workload.Accept, 50*time.Second)
			d.lose("A", 0, 20*time.Second, time.Second)
			d.send(700*ms, mode, workload.Accept, 50*time.Second).wait = 0 // So that c1 is not asked first.
			d.at(990*ms, func() { d.after(4*time.Second, d.freeze(d.named["c1"])) })
			if d.runUntil(d.now.Add(19 * time.Second)); o.answer == nil || o.answer.State != client.Paid || o.answer.Attempt == 0 {
				t.Fatalf("at first it is told %+v", o.answer)
			}
			first := o.answer.ID
			o.answer = nil
			d.at(3*time.Second, func() { d.order(o) })
			if d.runUntil(d.now.Add(25 * time.Second)); o.answer == nil || o.answer.State != client.Paid || o.answer.ID != first {
				t.Errorf("its repeat is told %+v", o.answer)
			}
		})
	}
}
