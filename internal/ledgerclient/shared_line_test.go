package ledgerclient

import (
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// One queue carries the links to all the replicas, so a copy for a follower is behind the batch too.
func TestAClaimCrossesASlowLineToThreeReplicasInTime(t *testing.T) {
	bugs.Open(t, 855, bugs.Always)
	const kbits, now = 200, protocol.Instant(1)
	c := New(&config.Ledger{Replicas: []string{"L/0", "L/1", "L/2"}}, new(node.Outbox))
	c.KeepClear()
	c.Step(now, "L/0", &protocol.Leading{Term: 1})
	c.Ready(now)
	for range 1000 {
		c.Do(now, &protocol.Prepare{Route: protocol.Route{Letters: [][]byte{make([]byte, 256)}}}, nil)
	}
	claim := &protocol.Claim{}
	c.ClaimNow(now, "", claim, now, nil)
	c.Ready(now.Add(2 * copyAfter))

	ahead := 0
	for _, e := range c.out.Take().Send {
		if r, ok := e.Message.(*protocol.Request); ok && r.Body == claim {
			if wait := time.Duration(ahead*8/kbits) * time.Millisecond; wait > usualGap {
				t.Errorf("at %d kbit/s, the claim waits %v for the line", kbits, wait)
			}
			return
		}
		ahead += len(wire.Encode(e.Message))
	}
	t.Error("the claim was not sent")
}
