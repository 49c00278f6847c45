package sim

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/workload"
)

func TestAHopOnALedgerWhoseTimeLagsIsFound(t *testing.T) {
	for _, mode := range []client.Mode{client.Atomic, client.Universal} {
		counts := rehearse(t, func(d *disaster) {
			d.skewClock(-3*time.Minute, d.named["B/0"])
			d.skewClock(-3*time.Minute, d.named["C/0"])
			d.runUntil(d.now.Add(4 * time.Minute))
			d.send(0, mode, workload.Accept, 10*time.Second)
			d.runUntil(d.now.Add(5 * time.Second))
			o := d.send(time.Second, mode, workload.Accept, 10*time.Second)
			d.lose("A", 0, 4*time.Second, time.Second)
			d.runUntil(d.now.Add(3500 * ms))
			if o.answer.State != client.Paid {
				t.Fatalf("it is %s", o.answer.State)
			}
			d.runUntil(d.now.Add(20 * time.Second))
		})
		if counts["hops reinstated, "+string(mode)] != 1 {
			t.Errorf("the run has %v", counts)
		}
	}
}
