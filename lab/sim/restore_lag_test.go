package sim

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
)

func TestAHopOnALedgerWhoseTimeLagsIsFound(t *testing.T) {
	slow.Medium(t)
	for _, mode := range []client.Mode{client.Atomic, client.Universal} {
		counts := rehearse(t, func(d *disaster) {
			d.skewClock(-3*time.Minute, d.named["B/0"])
			d.skewClock(-3*time.Minute, d.named["C/0"])
			d.runUntil(d.now.Add(4 * time.Minute))
			d.send(0, mode, workload.Accept, 10*time.Second)
			d.runUntil(d.now.Add(5 * time.Second))
			o := d.send(time.Second, mode, workload.Accept, 10*time.Second)
			d.lose("A", 0, 8*time.Second, time.Second) // Connectors may call such ledgers slow for some seconds.
			d.runUntil(d.now.Add(7500 * ms))
			if o.answer == nil || o.answer.State != client.Paid {
				t.Errorf("before the loss, its %s order is told %+v", mode, o.answer)
			}
			d.runUntil(d.now.Add(20 * time.Second))
		})
		if counts["hops reinstated, "+string(mode)] != 1 {
			t.Errorf("the run has %v", counts)
		}
	}
}
