package api_test

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/pocket"
	"example.com/relay/lab/slow"
)

// The repeat has the lost escrow's ID, so the connector's slot on B is taken by the old offer.
func TestAConnectorIsNotBlamedForAnOrderThatIsRepeatedAfterARestore(t *testing.T) {
	slow.Test(t)
	t.Parallel() // It only waits, for the repeat's deadline.
	n := pocket.New(t, local.Options{})
	backup := n.Backup("A/0")
	order := client.Order{Key: "rent", Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 200, Mode: client.Universal}
	order.Deadline = time.Now().Add(10 * time.Second)
	_, err := n.Wallet("A").Pay(t.Context(), order)
	n.Check(err)
	n.Eventually("the offer", func() bool {
		offers, _ := n.Wallet("B").Offers(t.Context())
		return len(offers) == 1
	})
	n.Restart("AB", func(*pocket.Node) {
		n.Stop("A/wallet")
		n.Stop("A/0")
		n.Nodes["A/0"].Disk = backup
		n.Start("A/0")
		n.Start("A/wallet")
	})
	order.Deadline = time.Now().Add(30 * time.Second) // As when the wallet chooses it.
	_, err = n.Wallet("A").Pay(t.Context(), order)
	n.Check(err)
	p, err := n.Wallet("A").Wait(t.Context(), order.Sender, order.Key)
	n.Check(err)
	if p.Failure != nil && p.Failure.Code == "stalled" && p.Failure.By == "AB" {
		t.Errorf("the connector did all that it could, and the order ends with: %v", p.Failure)
	}
}
