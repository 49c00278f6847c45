package openpayments_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/api"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
)

// run starts a wallet beside those of the network, and returns how to stop it. It may be deposed.
func (c app) run(settings *config.Node, world node.World) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := api.Run(ctx, settings, world); err != nil && !strings.HasPrefix(err.Error(), "deposed") {
			c.Errorf("%s: %v", settings.Name, err)
		}
	})
	return func() { cancel(); running.Wait() }
}

func TestAFullDiskDoesNotStopOpenPayments(t *testing.T) {
	slow.Medium(t)
	for name, fullAtStart := range map[string]bool{"it fills": false, "it is full at the start": true} {
		t.Run(name, func(t *testing.T) {
			c := newApp(t)
			var full atomic.Bool
			full.Store(fullAtStart)
			c.Stop("B/wallet")
			wallet := c.Nodes["B/wallet"]
			stop := c.run(wallet.Config, node.World{Now: node.Real().Now, Disk: errorfs.Wrap(wallet.Disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if full.Load() && op.Kind == errorfs.OpFileWrite {
					return syscall.ENOSPC
				}
				return nil
			}))})
			defer stop()
			c.Ready()
			full.Store(true)
			bill := c.bill(yen(100))
			c.wantEnd(c.offer(bill, 60), client.Paid)
			c.awaitReceived(bill, "60")

			stop()
			c.restartWith("B/wallet", memdisk.New())
			c.fetch(bill).want(200, "relay.due=40")
		})
	}
}
