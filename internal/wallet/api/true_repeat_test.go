package api_test

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
)

// A key belongs to the order that was paid under it, though another order with that key is in the wallet's hands.
func TestAPaidOrderIsNeverToldThatItsKeyIsAnothers(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	wallet := n.Wallet("A")
	order := client.Order{Key: "rent", Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 300}
	_, err := wallet.Pay(t.Context(), order)
	n.Check(err)
	if p, err := wallet.Wait(t.Context(), order.Sender, order.Key); err != nil || p.State != client.Paid {
		t.Fatal(p, err)
	}
	other := order
	other.Amount = 200
	result, err := wallet.Batch(t.Context(), client.Batch{Orders: []client.Order{other, order}})
	if n.Check(err); result.Orders[1] != nil {
		t.Errorf("the order that was paid is told: %v", result.Orders[1])
	}
}
