package directory

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A node comes back with an old disk. A firm has signed thirty entries since, a month apart. A member that has kept them is the first to
// reach the node, and goes on offering them, the oldest first. The node has a perfect link to an honest peer, and must catch up within 20 s.
func TestAFirmsOldEntriesHoldUpNoneOfItsNewOnes(t *testing.T) {
	bugs.Open(t, 6, bugs.Always)
	for _, replay := range []bool{false, true} {
		t.Run(fmt.Sprint("replayed: ", replay), func(t *testing.T) {
			firm := connector("firm")
			old, superseded := register(t, firm), []protocol.Entry{}
			for i := range 30 {
				firm.Replace("firm", key(fmt.Sprint("next", i)), 1)
				superseded = append(superseded, firm.Sign())
			}
			current, err := old.With(entries(superseded[29]), Operator)
			if err != nil {
				t.Fatal(err)
			}

			// The honest peer's messages take 20 ms.
			now, began := protocol.Instant(1e15), protocol.Instant(1e15)
			var behind, honest *Gossip
			var inFlight []func()
			link := func(from string, to **Gossip) func(string, wire.Value) {
				return func(name string, m wire.Value) {
					if name != "member" {
						inFlight = append(inFlight, func() { (*to).Hear(now, from, m) })
					}
				}
			}
			behind, honest = NewGossip(old, link("behind", &honest)), NewGossip(current, link("honest", &behind))
			honest.Hear(now, "behind", &protocol.Hello{})
			for ; behind.Held().Firm("firm").Entry.Serial < firm.Serial && now.Sub(began) < time.Hour; now = now.Add(20 * time.Millisecond) {
				for i := 0; replay && i < 29; i++ {
					behind.Hear(now, "member", entries(superseded[i]))
				}
				arriving := inFlight
				inFlight = nil
				for _, arrive := range arriving {
					arrive()
				}
				behind.Ready(now)
				honest.Ready(now)
			}
			if took := now.Sub(began); took > 20*time.Second {
				t.Errorf("PROMISES 8 AND 10 BROKEN: for %v the node refused the firm's key, and took one that was revoked", took)
			}
		})
	}
}
