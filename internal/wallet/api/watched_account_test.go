package api_test

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/pocket"
	"example.com/relay/protocol"
)

// The ledger can save nothing for such an order, so no event would ever tell of it.
func TestABatchRefusesAnOrderFromAnAccountThatTheWalletOnlyWatches(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	identity := func(name string) protocol.PublicKey { return n.Nodes[name].Config.Self().Identity() }
	n.Restart("B/0", func(l *pocket.Node) {
		n.Wipe("B/0")
		l.Config.Ledger.Accounts = append(l.Config.Ledger.Accounts,
			config.Account{Name: "watched", Owner: identity("AB"), Watcher: new(identity("B/wallet")), Balance: 500},
			config.Account{Name: "owned", Owner: identity("B/wallet"), Watcher: new(identity("B/wallet")), Balance: 500})
	})
	pay(n, "first", "A:1", "B:watched", 1) // The wallet has then heard of the account.
	for _, key := range []string{"k", "again"} {
		order := func(sender string) client.Order {
			return client.Order{Key: key, Sender: sender, Receiver: "B:1", Amount: 10, MaxCost: 10}
		}
		result, err := n.Wallet("B").Batch(t.Context(), client.Batch{Orders: []client.Order{order("B:watched"), order("B:owned")}})
		if n.Check(err); len(result.Orders) != 1 || result.Orders[0] == nil || result.Orders[0].Code != string(protocol.NotAuthorized) {
			t.Errorf("the batch's refusals are %v", result.Orders)
		}
	}
}
