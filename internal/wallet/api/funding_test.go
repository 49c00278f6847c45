package api_test

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/pocket"
)

// The account is opened as the connector's guide says: the connector owns it, and the wallet does not watch it.
func TestACustomerCanFundAConnector(t *testing.T) {
	bugs.Open(t, 3417, bugs.Always)
	n := pocket.New(t, local.Options{AutoAccept: true})
	o := client.Order{Key: "top-up", Sender: "B:1", Receiver: "B:AB", Amount: 1000, MaxCost: 1000}
	_, err := n.Wallet("B").Pay(t.Context(), o)
	n.Check(err)
	p, err := n.Wallet("B").Wait(t.Context(), o.Sender, o.Key)
	if n.Check(err); p.State != client.Paid {
		t.Errorf("it is %s: %v", p.State, p.Failure)
	}
}
