package notary_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// Every member's process is running and reads its links, but its core is in a long round, as when it counts a large block on a
// starved machine. The signature reaches all of them 600 ms before the deadline, which the audit calls good time.
func TestASignatureThatReachesBusyMembersInTimeExecutes(t *testing.T) {
	bugs.Open(t, 65, bugs.Always)
	for name, busyFor := range map[string]time.Duration{"control, until 300 ms before": 700 * time.Millisecond, "until 100 ms after": 1100 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			var shells [4]atomic.Pointer[node.Shell]
			c.world = func(member int, w *node.World) { w.Attach = shells[member].Store }
			c.start(c.everyone()...)
			c.found()
			c.pay()
			c.listen(time.Second, func() bool { return false })

			terms := c.terms(in(time.Second))
			c.send(ask(terms), c.everyone()...)
			c.listen(100*time.Millisecond, func() bool { return false })
			free := terms.Deadline.Time().Add(busyFor - time.Second)
			for i := range shells {
				go func() {
					_ = shells[i].Load().Inspect(t.Context(), func(protocol.Instant, node.Core) { time.Sleep(time.Until(free)) })
				}()
			}
			time.Sleep(time.Until(terms.Deadline.Time()) - 600*time.Millisecond)
			c.send(c.submit(terms, true), c.everyone()...)
			c.mesh.Flush()
			if left := time.Until(terms.Deadline.Time()); left < 500*time.Millisecond {
				t.Fatalf("set-up: the signature left with only %v to go", left)
			}
			c.expect(terms, true, ask(terms), c.everyone()...)
		})
	}
}
