package node

import (
	"testing"
	"time"

	"example.com/relay/lab/bugs"
)

// Behind a proxy that keeps both ports, a link is neither said to be proxied nor seen to stall.
func TestACutThatAProxyHidesIsGoneRoundWithinASecond(t *testing.T) {
	bugs.Open(t, 6320, bugs.Always)
	w := newTriangle(t)
	for _, n := range w.nodes {
		n.ToldOfStalls = true
	}
	w.run(40*time.Second, "wallet")
	w.cut[pair{"wallet", "L/0"}], w.cut[pair{"L/0", "wallet"}] = true, true
	var took time.Duration
	for heard := w.nodes["L/0"].heard; w.nodes["L/0"].heard == heard && took < time.Minute; took += 100 * time.Millisecond {
		w.run(100*time.Millisecond, "wallet")
	}
	if took > time.Second {
		t.Errorf("nothing went round the cut for %v", took)
	}
}
