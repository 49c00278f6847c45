package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

const loneStoreDamageNetwork = `{"format": 1, "bounds": {"message_ms": 500, "commit_ms": 0, "skew_ms": 50, "down_ms": 0},
 "ledgers": [{"id": "A", "asset": "USD", "scale": 0, "replicas": 1, "customers": 5, "balance": 100000, "trust": "none"}],
 "trust": {"none": {"notaries": [], "f": 0}}}`

// A lone replica's store is damaged, and its log is whole. It must refuse to start, or else have all that it confirmed.
func TestALoneReplicaDoesNotStartAfreshOnADamagedStore(t *testing.T) {
	slow.Heavy(t)
	for name, damage := range map[string]func(state string) error{
		"control":            func(string) error { return nil },
		"manifest cut short": func(state string) error { return os.Truncate(loneStoreFile(state, "MANIFEST-*"), 120) },
		"marker missing":     func(state string) error { return os.Remove(loneStoreFile(state, "marker.manifest.*")) },
	} {
		t.Run(name, func(tt *testing.T) {
			t := newTerminal(tt)
			t.write("network.json", loneStoreDamageNetwork)
			t.run("relay init network.json")
			n := t.network()
			t.check(n.Up(t.Context()))
			wallet, err := n.Client("A")
			t.check(err)
			const payments = 6000 // Enough for a checkpoint.
			for first := 0; first < payments; first += 200 {
				var batch client.Batch
				for i := first; i < first+200; i++ {
					batch.Orders = append(batch.Orders, client.Order{Key: fmt.Sprint(i), Sender: "A:1", Receiver: "A:2", Amount: 1, MaxCost: 1, Mode: client.Universal, Memo: strings.Repeat("x", 256)})
				}
				_, err := wallet.Batch(t.Context(), batch)
				t.check(err)
				for _, o := range batch.Orders {
					_, err = wallet.Wait(t.Context(), o.Sender, o.Key)
					t.check(err)
				}
			}
			before, err := wallet.Account(t.Context(), "A:2")
			t.check(err)
			n.Stop("A/0")
			n.Stop("A/wallet")
			t.check(damage(filepath.Join(n.Path("A/0", local.DataFolder), "replica", "state")))
			t.check(n.Start("A/0"))
			t.check(n.Start("A/wallet"))

			within := 10 * time.Second // It need not come back at all.
			if name == "control" {
				within = patience
			}
			ctx, cancel := context.WithTimeout(t.Context(), within)
			defer cancel()
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				if after, err := wallet.Account(ctx, "A:2"); err == nil {
					if after != before {
						t.Errorf("A:2 had %d, and now has %d", before.Available, after.Available)
					}
					return
				}
			}
			if name == "control" {
				t.Error("the ledger did not come back from a sound disk")
			}
		})
	}
}

func loneStoreFile(state, pattern string) string {
	paths, _ := filepath.Glob(filepath.Join(state, pattern))
	return paths[len(paths)-1]
}
