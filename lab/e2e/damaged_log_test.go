package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

const damagedLogNetwork = `{"format": 1, "bounds": {"message_ms": 500, "commit_ms": 0, "skew_ms": 50, "down_ms": 0},
 "ledgers": [{"id": "A", "asset": "USD", "scale": 0, "replicas": %d, "customers": 5, "balance": 1000, "trust": "none"}],
 "trust": {"none": {"notaries": [], "f": 0}}}`

// One bit flips in the middle of a replica's log, with many synced records after it. No power cut does that. If no peer can
// make up for it, the replica may refuse to serve, but it must not serve without the transfers that it confirmed.
func TestABitFlippedInTheLogLosesNothingInSilence(t *testing.T) {
	slow.Test(t)
	for _, c := range []struct {
		replicas int
		flip     bool
	}{{1, false}, {1, true}, {3, false}, {3, true}} {
		t.Run(fmt.Sprintf("replicas=%d,flipped=%v", c.replicas, c.flip), func(tt *testing.T) {
			t := newTerminal(tt)
			t.write("network.json", fmt.Sprintf(damagedLogNetwork, c.replicas))
			t.run("relay init network.json")
			n := t.network()
			t.check(n.Up(t.Context()))
			if c.replicas == 3 {
				t.run("relay admin wait relay-net/nodes/A.?/node.toml")
				n.Kill("A/1") // So only A/0 and A/2 have what follows.
			}
			t.run("for i in $(seq 20); do relay issue A:1 5 --key deposit-$i >/dev/null || exit 1; done")
			n.Stop("A/0")

			var path string
			var log []byte
			files, err := filepath.Glob(filepath.Join(n.Path("A/0", local.DataFolder), "replica", "log-?"))
			t.check(err)
			for _, file := range files {
				if data, _ := os.ReadFile(file); len(bytes.TrimRight(data, "\x00")) > len(bytes.TrimRight(log, "\x00")) {
					path, log = file, data
				}
			}
			if c.flip {
				log[len(bytes.TrimRight(log, "\x00"))/2] ^= 1
				t.check(os.WriteFile(path, log, 0o600))
			}
			if c.replicas == 3 { // A/2 is down, and the operator vouches for two disks that were never restored or replaced.
				n.Kill("A/2")
				n.Launch = func(_ string, cmd *exec.Cmd) error { cmd.Args = append(cmd.Args, "--vouch"); return nil }
				t.check(n.Start("A/1"))
			}
			t.check(n.Start("A/0"))

			wallet, err := n.Client("A")
			t.check(err)
			within := patience
			if c.flip { // It need not come back at all.
				within = 15 * time.Second
			}
			ctx, cancel := context.WithTimeout(t.Context(), within)
			defer cancel()
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				if account, err := wallet.Account(ctx, "A:1"); err == nil {
					if account.Available != 1100 {
						t.Errorf("twenty deposits of 5 were confirmed on top of 1000, and the balance is %d", account.Available)
					}
					return
				}
			}
			if !c.flip {
				t.Error("the ledger did not come back from a sound disk")
			}
		})
	}
}
