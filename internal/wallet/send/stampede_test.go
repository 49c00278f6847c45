package send

import (
	"strconv"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
)

// Wallets come back from a power cut, on one machine that finishes 250 payments a second, which is what `meridian` does on four
// cores. Each finds 100 orders waiting, and turns away those that have waited 2.5 s. What they let in must arrive within its 5 s,
// or it is locked on every hop, chased, and refunded in one wave.
func TestWalletsThatComeBackTogetherLetInOnlyWhatCanArrive(t *testing.T) {
	bugs.Open(t, 109, bugs.Always)
	const tick, perSecond, deadline = 20 * time.Millisecond, 250, 5 * time.Second
	for name, wallets := range map[string]int{"control, 4 wallets": 4, "40 wallets": 40} {
		t.Run(name, func(t *testing.T) {
			type moving struct {
				*counter
				*payment
			}
			var all []*counter
			var machine []moving // First come, first served, which is kinder than the real one.
			for range wallets {
				c := newCounter(t)
				c.CaughtUp(1)
				c.Round("", node.Strain(20*time.Millisecond))
				for i := range 100 {
					c.queue = append(c.queue, &payment{note: note{Order: order{Sender: strconv.Itoa(i)}}})
				}
				all = append(all, c)
			}
			arrived := 0
			for elapsed := tick; elapsed <= deadline; elapsed += tick {
				for _, c := range all {
					c.now = clock.Add(elapsed)
					c.adjust()
				}
				for range min(len(machine), int(perSecond*tick/time.Second)) {
					machine[0].arrived(machine[0].payment)
					machine, arrived = machine[1:], arrived+1
				}
				for _, c := range all {
					if elapsed > deadline/2 {
						c.queue = nil
					}
					for p := c.next(); p != nil; p = c.next() {
						machine = append(machine, moving{c, p})
					}
				}
			}
			if len(machine) > 0 {
				t.Errorf("%d were let in, and %d of them had not arrived by their deadline", arrived+len(machine), len(machine))
			}
		})
	}
}
