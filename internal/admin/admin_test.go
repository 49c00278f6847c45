package admin

import (
	"context"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestAWalletStopsThoughItsDiskHangs(t *testing.T) {
	slow.Medium(t)
	network := &config.Directory{
		Format: config.Format, Ledgers: []config.Ledger{{ID: "A"}},
		Members: []config.Member{
			{Name: "A/0", Role: config.Replica, Ledger: "A", Key: protocol.PublicKey{1}},
			{Name: "A/wallet", Role: config.Wallet, Ledger: "A", Key: protocol.PublicKey{2}},
		},
	}
	if err := network.Index(); err != nil {
		t.Fatal(err)
	}
	c := &config.Node{Network: network}
	c.Name, c.Data = "A/wallet", t.TempDir()
	c.Wallet, c.Trust = new(config.WalletSettings), new(config.Trust)
	ctx, stop := context.WithCancel(t.Context())
	hang := func(context.Context, *config.Node, node.World) error {
		stop()
		<-t.Context().Done()
		return nil
	}
	stopped := make(chan error, 1)
	go func() { stopped <- Serve(ctx, func() (*config.Node, error) { return c, nil }, hang) }()
	select {
	case err := <-stopped:
		if err != nil {
			t.Error(err)
		}
	case <-time.After(10 * time.Second):
		t.Error("it is still waiting for its disk")
	}
}
