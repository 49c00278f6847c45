package ledgerclient

import (
	"testing"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/protocol"
)

func TestALedgerCannotHaveEverythingRepeatedForEachWord(t *testing.T) {
	var out node.Outbox
	c := New(&config.Ledger{Replicas: []string{"L/0"}}, &out)
	out.Take()
	for range 100 {
		c.Do(1, &protocol.Probe{}, nil)
		c.Step(1, "L/0", &protocol.Leading{Term: 1})
	}
	if c.Ready(1); len(out.Take().Send) != c.Pending() {
		t.Error("a round did not send each request just once")
	}
}
