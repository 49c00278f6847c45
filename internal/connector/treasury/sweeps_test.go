package treasury_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/treasury"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// stuck is a connector whose ledger never answers.
type stuck struct {
	treasury.Own
	paying chan struct{}
}

func (s stuck) Era(ctx context.Context, _ string) (protocol.Era, error) {
	close(s.paying)
	<-ctx.Done()
	return protocol.Era{}, ctx.Err()
}

// Two rebalancings in opposite directions each wait for the other's account to accept.
func TestATreasuryAccountComesToAcceptPaymentsDuringAPayout(t *testing.T) {
	slow.Medium(t)
	n, ctx := pocket.New(t, local.Options{}), t.Context()
	const address = "B:AB-treasury"
	_, err := n.Wallet("B").ChangeAccounts(ctx, client.AccountChange{Action: client.Open, Accounts: []string{address}})
	n.Check(err)
	token, err := n.Wallet("B").Token(ctx, address)
	n.Check(err)
	file := filepath.Join(t.TempDir(), "token")
	n.Check(os.WriteFile(file, []byte(token), 0o600))
	c, err := n.Local.Config("AB")
	n.Check(err)
	c.Connector.Treasury = map[string]config.Treasury{"B": {TokenFile: file}}

	k := &treasury.Keeper{Config: func() *config.Node { return c }, Active: func(context.Context) bool { return true }}
	paying := make(chan struct{})
	go k.Pay(ctx, client.Payout{Key: "k", From: "B", To: "B:1", Amount: 5}, stuck{paying: paying})
	<-paying
	go k.Run(ctx)
	n.Eventually("automatic acceptance", func() bool { account, _ := n.Wallet("B").Account(ctx, address); return account.AutoAccept })
}
