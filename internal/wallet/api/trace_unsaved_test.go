package api_test

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

// An order waits for a connector to come back. A trace, which is what "relay status" asks for, must not deny it.
func TestATraceDoesNotDenyAnOrderThatIsUnderWay(t *testing.T) {
	slow.Test(t)
	n := pocket.New(t, local.Options{AutoAccept: true})
	wallet := n.Wallet("A")
	n.Stop("AB")
	n.Eventually("the wallet to miss the connector", func() bool {
		info, err := wallet.Info(t.Context())
		return err == nil && info.Unheard > 0
	})
	order := client.Order{Key: "rent", Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 200}
	_, err := wallet.Batch(t.Context(), client.Batch{Orders: []client.Order{order}})
	n.Check(err)
	_, denied := wallet.Trace(t.Context(), order.Sender, order.Key)
	n.Start("AB")
	end, err := wallet.Wait(t.Context(), order.Sender, order.Key)
	if n.Check(err); denied != nil {
		t.Errorf("the trace said %q, and the payment was then %s", denied, end.State)
	}
}
