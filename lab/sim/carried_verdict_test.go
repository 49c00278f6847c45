package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// One ledger of three hears the verdict, and no notary is heard from again. The connectors may have lost their memory since.
func TestAVerdictThatReachedOneHopSettlesThemAll(t *testing.T) {
	slow.Medium(t)
	for action, outcome := range map[workload.Action]string{workload.Accept: "paid", workload.Decline: "refunded"} {
		for _, told := range []string{"A", "B", "C"} {
			for _, forgetful := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s on %s, forgetful: %v", outcome, told, forgetful), func(t *testing.T) {
					counts := rehearse(t, func(d *disaster) {
						d.send(time.Second, client.Atomic, action, 5*time.Second)
						d.runUntil(d.now.Add(1500 * ms))
						var deaf []*machine
						for _, id := range []string{"A", "B", "C"} {
							if id != told {
								deaf = append(deaf, d.leader(id))
							}
						}
						heal := d.partition(deaf, d.all(config.Notary), false)
						d.runUntil(d.now.Add(3 * time.Second))
						if n := d.heldHops(); n != 2 {
							t.Fatalf("%d escrows are held after the verdict", n)
						}
						if forgetful {
							d.forgetAll(0)
						}
						d.runUntil(d.now.Add(30 * time.Second))
						if n := d.heldHops(); n != 0 {
							t.Errorf("%d escrows stay locked", n)
						}
						heal()
					})
					if counts["orders, "+outcome] != 1 {
						t.Errorf("the run had %v", counts)
					}
				})
			}
		}
	}
}

// heldHops counts those of the route A, c0, B, c1, C.
func (d *disaster) heldHops() (n int) {
	for ledger, account := range map[string]string{"A": "c0", "B": "c1", "C": "c1"} {
		n += len(d.do(ledger, &protocol.ReadHops{Account: account, Held: true}).Body.(*protocol.Hops).Hops)
	}
	return n
}
