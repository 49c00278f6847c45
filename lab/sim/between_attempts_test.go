package sim

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
)

// Its only connector hangs just after it has agreed, so its first attempt is called off.
func TestAnOrderBetweenAttemptsOutlastsItsWalletsRestart(t *testing.T) {
	slow.Medium(t)
	for _, alsoOut := range []string{"N0", "C/wallet", "C/0"} {
		retried := false
		for hangs := ms; hangs < 12*ms; hangs += ms {
			rehearse(t, func(d *disaster) {
				d.send(0, client.Atomic, workload.Accept, 10*time.Second) // It founds the committee.
				d.runUntil(d.now.Add(2 * time.Second))
				o := d.send(0, client.Atomic, workload.Accept, 90*time.Second)
				d.at(hangs, d.named["c1"].pause)
				d.runUntil(d.now.Add(20 * time.Second))
				d.named[alsoOut].kill(kept)
				d.named["A/wallet"].kill(kept)
				d.named["A/wallet"].start()
				d.runUntil(d.now.Add(15 * time.Second))
				d.named[alsoOut].start()
				d.named["c1"].resume()
				if d.runUntil(d.now.Add(30 * time.Second)); o.answer.State != client.Paid {
					t.Errorf("with a hang after %v and %s out too, it is %s: %v", hangs, alsoOut, o.answer.State, o.answer.Failure)
				}
				retried = retried || o.answer.Attempt > 0
			})
		}
		if !retried {
			t.Errorf("with %s out, no order had a second attempt", alsoOut)
		}
	}
}
