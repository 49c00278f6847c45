package sim

import (
	"testing"
	"time"

	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// Only the waived connectors can show the payment. Its repeat could go by their rival.
func TestARepeatAfterAWaiverWaitsForTheConnectorAndPaysOnce(t *testing.T) {
	for _, mode := range bothModes {
		var run *disaster
		counts := rehearse(t, func(d *disaster) {
			o := d.send(time.Second, mode, workload.Accept, time.Minute)
			o.Receiver, run = "B:1", d
			d.lose("A", 0, 4*time.Second, time.Second)
			d.at(4500*ms, func() { d.named["c0"].kill(kept) })
			d.runUntil(d.now.Add(8 * time.Second))
			d.do("A", &protocol.Waive{Era: d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks).Era, Connector: "c0"})
			d.at(3*time.Second, func() { d.order(o) })
			d.runUntil(d.now.Add(20 * time.Second))
			d.named["c0"].start()
		})
		paidOnce(t, counts, run.confirmed[run.orders[0]])
	}
}
