package api_test

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/pocket"
)

// A quote asks the receiver's wallet about the account and the name, and a miss uses up one of the sender's tries.
func TestOnlyATokenThatMayPayAsksAboutAnotherProvidersCustomer(t *testing.T) {
	n := pocket.New(t, local.Options{})
	for scope, allowed := range map[client.Scope]bool{client.MayRead: false, client.MayPay: true} {
		token, err := n.Wallet("A").IssueToken(t.Context(), client.TokenRequest{Name: string(scope), Scopes: []client.Scope{scope}})
		n.Check(err)
		holder := client.New("http://"+n.Nodes["A/wallet"].Config.Wallet.Listen, token.Secret)
		for _, o := range []client.Order{{Receiver: "B:1", ReceiverName: "Ren Example"}, {Receiver: "B:nobody"}} {
			o.Sender, o.Amount = "A:1", 10
			if _, err := holder.Quote(t.Context(), o); (wallet.RefusalOf(err) != "not_authorized") != allowed {
				t.Errorf("with the scope %s, a quote to %s gets %v", scope, o.Receiver, err)
			}
		}
	}
}
