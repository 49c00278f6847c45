package ledger

import (
	"testing"
	"time"

	"example.com/relay/lab/bugs"
)

// A follower was cut off, and is catching up from a checkpoint when its leader is paused. It has lost
// nothing, and with the other follower it makes a majority. The ledger publishes a failover of 1.5 s.
func TestAFollowerThatIsCopyingDoesNotPutOffAFailover(t *testing.T) {
	bugs.Open(t, 22, bugs.Always)
	t.Parallel()
	for name, copying := range map[string]bool{"control, it has caught up": false, "it is still copying": true} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				c := newCluster(t, 3, seed).up()
				h, leader := c.follower(), c.leader()
				h.cut = true
				c.pay(400)
				c.hangUp(h, leader)
				c.links[[2]string{leader.name, h.name}].queue = nil
				h.cut = false
				c.await("the follower to begin copying", time.Minute, func() bool { return !h.serving() })
				if !copying {
					c.pass(3 * time.Second)
				}

				start := c.now
				leader.paused = c.now.Add(time.Hour)
				c.pay(1)
				if took, bound := c.now.Sub(start), c.directory.Ledger("L").Bounds().Failover; took > bound {
					t.Errorf("seed %d: the next commit came %v after the leader was paused, and the bound is %v", seed, took.Round(ms), bound)
				}
			}
		})
	}
}
