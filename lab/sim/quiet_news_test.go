package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// c1 has 100,000 on C. It cannot use a payment's money again until it hears that the payment has ended.
func TestAConnectorWaitsOnlyForNewsOfLittleMoneyAndOnlyBriefly(t *testing.T) {
	for _, c := range []struct {
		amount      int64
		action      workload.Action
		least, most time.Duration
	}{{100, workload.Accept, 100 * ms, 210 * ms}, {5000, workload.Accept, 0, 10 * ms}, {100, workload.Decline, 0, 10 * ms}} {
		attack(t, func(d *disaster) {
			var waits []time.Duration
			d.listener = func(from *machine, e node.Envelope) {
				if m, ok := e.Message.(*protocol.Changes); ok && from.Name == "C/0" && e.To == "c1" {
					for _, b := range m.EveryBrief() {
						if b.State != protocol.Prepared {
							waits = append(waits, from.clock().Sub(b.At))
						}
					}
				}
			}
			for i := range time.Duration(5) {
				o := d.send(i*1370*ms, client.Atomic, c.action, 20*time.Second)
				o.Amount, o.MaxCost = c.amount, 2*c.amount
			}
			if d.runUntil(d.end.Add(2 * time.Second)); len(waits) != 5 || slices.Max(waits) < c.least || slices.Max(waits) > c.most {
				t.Errorf("payments of %d that the receiver would %v: the news waited %v", c.amount, c.action, waits)
			}
		})
	}
}
