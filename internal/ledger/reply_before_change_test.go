package ledger

import (
	"testing"
	"time"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// "A command's Reply comes after its commit, and after the Changes that it caused." The reply to a Prepare has
// no body, so its caller must by then have been shown the escrow, in whatever state.
func TestAReplyFollowsItsChangeThoughTheEscrowSettlesWhileTheStreamIsBehind(t *testing.T) {
	bugs.Open(t, 78, bugs.Always)
	t.Parallel()
	const history, prepares = 10_000, 100
	for name, lasts := range map[string]time.Duration{"control, they stay held": time.Hour, "they expire meanwhile": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 0)
			c.options.CheckpointBytes, c.trace = 0, nil
			carol := c.up().member("carol")
			for i := range history {
				carol.do(&protocol.Void{Slot: slot("carol", -1-i)}, nil)
			}
			c.await("some history", time.Minute, func() bool { return carol.client.Pending() == 0 })

			// The caller's stream has much to catch up with, and the caller is slow to read for a moment.
			seen, answered, early := carol.watch(protocol.Watch{}, nil), 0, 0
			for i := range prepares {
				p := escrow(protocol.Universal, slot("carol", i), "1", c.now.Add(lasts))
				p.Route.Origin = "" // So they take one turn with the history.
				carol.do(p, func(r *protocol.Reply) {
					if _, shown := seen[p.On("L")]; r.Refusal == protocol.OK && r.Body == nil && !shown {
						early++
					}
					answered++
				})
			}
			c.pass(ms)
			carol.host.deaf = true
			c.pass(3 * time.Second)
			carol.host.deaf = false
			c.await("the replies", time.Minute, func() bool { return answered == prepares })
			if early > 0 {
				t.Errorf("%d of %d replies came before any change to their escrows", early, prepares)
			}
		})
	}
}
