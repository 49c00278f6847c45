package e2e

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
)

const hastyKeysNetwork = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 0, "skew_ms": 50, "down_ms": 0},
 "ledgers": [{"id": "A", "asset": "USD", "scale": 0, "replicas": 1, "customers": 5, "balance": 1000, "trust": "none"}],
 "trust": {"none": {"notaries": [], "f": 0}}}`

// A wallet's key is changed several times running, as the guide says. A change may be refused or put off. It may not cut the wallet off from its ledger.
func TestHastyChangesOfKeyCutNoWalletOff(t *testing.T) {
	slow.Timed(t)
	const files = " --directory relay-net/directory.json --identities relay-net/identities"
	for _, changes := range []int{3, 14} {
		t.Run(fmt.Sprint(changes, " changes"), func(tt *testing.T) {
			t := newTerminal(tt)
			t.write("network.json", hastyKeysNetwork)
			t.run("relay init network.json")
			n := t.network()
			t.check(n.Up(t.Context()))
			for i := range changes {
				t.try("relay keys change relay-net/nodes/A.wallet/node.toml" + files + " >entry.json && relay directory add entry.json" + files +
					" && relay admin reload relay-net/nodes/A.wallet/node.toml")
				time.Sleep(200 * time.Millisecond)
				began := time.Now()
				output, status := t.try("relay balance A:1")
				if took := time.Since(began); status != 0 || took > 3*time.Second {
					t.Fatalf("after change %d, reading a balance took %v: %s", i+1, took.Round(time.Millisecond), output)
				}
			}
		})
	}
}
