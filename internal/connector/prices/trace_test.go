package prices_test

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/protocol"
)

// A voidWatch shows the deadline of each Void that a ledger is sent.
type voidWatch struct {
	node.Core
	seen func(from string, deadline protocol.Instant)
}

func (w voidWatch) Step(now protocol.Instant, from string, input any) {
	if m, ok := input.(*protocol.Request); ok {
		if void, ok := m.Body.(*protocol.Void); ok {
			w.seen(from, void.Deadline)
		}
	}
	w.Core.Step(now, from, input)
}

// A ledger archives nothing after a Void until that one's deadline is a horizon old.
func TestATraceDoesNotHoldUpItsLedgersArchive(t *testing.T) {
	n, traced := pocket.New(t, local.Options{AutoAccept: true}), make(chan protocol.Instant, 1)
	n.Restart("A/0", func(replica *pocket.Node) {
		replica.Wrap = func(c node.Core) node.Core {
			return voidWatch{c, func(from string, deadline protocol.Instant) {
				if from == "AB" && len(traced) == 0 {
					traced <- deadline
				}
			}}
		}
	})
	_, err := n.Wallet("A").Pay(t.Context(), client.Order{Key: "a", Sender: "A:1", Receiver: "B:1", Amount: 5, MaxCost: 100})
	n.Check(err)
	n.Eventually("a trace", func() bool { return len(traced) > 0 })
	if deadline := (<-traced).Time(); deadline.After(time.Now()) {
		t.Errorf("it holds the ledger's floor for %v", time.Until(deadline))
	}
}
