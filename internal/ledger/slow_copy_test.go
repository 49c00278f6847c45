package ledger

import (
	"testing"
	"time"

	"example.com/relay/lab/bugs"
)

// A follower is down while the log grows by more than one part of a copy, and comes back to an idle ledger.
// Its line carries all that it lacks in under 10 s. At twice the rate it catches up.
func TestAReplicaCatchesUpOverASlowLine(t *testing.T) {
	bugs.Open(t, 935, bugs.Always)
	c := newCluster(t, 3, 0)
	c.options, c.trace = Options{}, nil
	h := c.up().follower()
	c.kill(h)
	c.payWithLongNotes(300)
	h.line = 125_000
	c.start(h)
	if !c.until(30*time.Second, h.serving) {
		t.Error("it has not caught up after 30 s")
	}
}
