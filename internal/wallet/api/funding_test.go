package api_test

import (
	"strings"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/operator"
	"example.com/relay/lab/testkit/pocket"
)

// The accounts are opened as the guides say: the connector owns its own, which the wallet does not watch, and has a treasury account beside it.
func TestACustomerCanFundAConnector(t *testing.T) {
	n, ctx := pocket.New(t, local.Options{AutoAccept: true}), t.Context()
	wallet := n.Wallet("B")
	pay := func(receiver string) client.Payment {
		o := client.Order{Key: receiver, Sender: "B:1", Receiver: receiver, Amount: 1000, MaxCost: 1000}
		_, err := wallet.Pay(ctx, o)
		n.Check(err)
		p, err := wallet.Wait(ctx, o.Sender, o.Key)
		n.Check(err)
		return p
	}
	if p := pay("B:AB"); p.State == client.Paid || !strings.Contains(p.Failure.Message, "treasury account") {
		t.Errorf("a payment to its own account is %s: %v", p.State, p.Failure)
	}
	_, err := wallet.ChangeAccounts(ctx, client.AccountChange{Action: client.Open, Accounts: []string{"B:AB-treasury"}})
	n.Check(err)
	if p := pay("B:AB-treasury"); p.State != client.Paid {
		t.Errorf("it is %s: %v", p.State, p.Failure)
	}
	for range 2 { // As the connector's desk does.
		_, err = wallet.Sweep(ctx, "B:AB-treasury")
		n.Check(err)
	}
	c, err := n.Local.Config(local.Operator("B"))
	n.Check(err)
	book, err := operator.NewBook(operator.NewLine(c, c.Network.Ledger("B")))
	n.Check(err)
	if a, err := book.Account(ctx, "B:AB"); err != nil || a.Available != 1_001_000 {
		t.Errorf("the connector has %+v: %v", a, err)
	}
}
