package sim

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/workload"
)

// The notaries die while one payment is locked. They are each ledger's registrars.
func TestUniversalPaymentsGoOnWhileEveryNotaryIsDown(t *testing.T) {
	rehearse(t, func(d *disaster) {
		d.send(time.Second, client.Universal, workload.Accept, 10*time.Second)
		d.at(1500*ms, func() {
			for _, name := range []string{"N0", "N1", "N2", "N3"} {
				d.named[name].kill(kept)
			}
		})
		d.send(20*time.Second, client.Universal, workload.Accept, 10*time.Second)
		d.runUntil(d.now.Add(time.Minute))
		for _, o := range d.orders {
			if o.answer == nil || o.answer.State != client.Paid {
				t.Errorf("%s is not paid: %+v", o.Key, o.answer)
			}
		}
		for _, name := range []string{"N0", "N1", "N2", "N3"} {
			d.named[name].start()
		}
	})
}
