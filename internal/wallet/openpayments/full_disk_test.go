package openpayments_test

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/api"
)

// runOn starts a stopped wallet on a disk that does something before each operation, and returns how to stop it.
func (c app) runOn(name string, before errorfs.InjectorFunc) (stop func()) {
	wallet := c.Nodes[name]
	world := node.World{Disk: errorfs.Wrap(wallet.Disk, before), Now: node.Real().Now}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := api.Run(ctx, wallet.Config, world); err != nil {
			c.Errorf("%s: %v", name, err)
		}
	})
	return func() { cancel(); running.Wait() }
}

func TestAFullDiskStopsOnlyOpenPayments(t *testing.T) {
	for name, fullAtStart := range map[string]bool{"it fills": false, "it is full at the start": true} {
		t.Run(name, func(t *testing.T) {
			c := newApp(t)
			bill, token := c.bill(yen(100)), c.token(c.b, "incoming-payment", "create")
			var full atomic.Bool
			full.Store(fullAtStart)
			c.Stop("B/wallet")
			stop := c.runOn("B/wallet", func(op errorfs.Op) error {
				if full.Load() && op.Kind == errorfs.OpFileWrite {
					return syscall.ENOSPC
				}
				return nil
			})
			defer stop()
			c.Ready()
			full.Store(true)
			if a := c.call("POST", c.b+"/incoming-payments", token, object{"walletAddress": c.receiver()}); a.status < 503 {
				t.Errorf("a bill that cannot be saved: %d %s", a.status, a.body)
			}
			c.fetch(bill).want(503)
			_, err := c.Wallet("A").Pay(t.Context(), client.Order{Key: "k", Sender: "A:1", Receiver: "B:2", Amount: 1, MaxCost: 3})
			c.Check(err)
			c.wantEnd("k", client.Paid)

			stop()
			c.Nodes["B/wallet"].Disk = c.Backup("B/wallet")
			c.Start("B/wallet")
			c.Ready()
			c.fetch(bill).want(200, "relay.due=100")
		})
	}
}
