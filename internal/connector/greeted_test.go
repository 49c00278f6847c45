package connector_test

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

// Real ledgers must call a connector that comes back, since nothing else tells it of them.
func TestAConnectorWithNoDiskAndNoPairsIsCalledByItsLedgers(t *testing.T) {
	slow.Medium(t)
	n := pocket.New(t, local.Options{})
	n.Check(n.Wallet("B").SetAutoAccept(t.Context(), "B:1", false))
	_, err := n.Wallet("A").Pay(t.Context(), client.Order{Key: "rent", Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 200})
	n.Check(err)
	var offers []client.Payment
	n.Eventually("the offer", func() bool {
		offers, _ = n.Wallet("B").Offers(t.Context())
		return len(offers) == 1
	})
	n.Stop("AB")
	n.Check(n.Wallet("B").Accept(t.Context(), offers[0].ID))
	n.Wipe("AB")
	n.Nodes["AB"].Config.Connector.Pairs = nil
	n.Start("AB")
	if p, err := n.Wallet("A").Wait(t.Context(), "A:1", "rent"); err != nil || p.State != client.Paid {
		t.Errorf("the connector has paid out, and the sender's payment is %s: %v", p.State, err)
	}
}
