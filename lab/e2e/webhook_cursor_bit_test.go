package e2e

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

const webhookCursorBitNetwork = `{"format": 1, "bounds": {"message_ms": 500, "commit_ms": 0, "skew_ms": 50, "down_ms": 0},
 "ledgers": [{"id": "A", "asset": "USD", "scale": 0, "replicas": 1, "customers": 5, "balance": 1000, "trust": "none"}],
 "trust": {"none": {"notaries": [], "f": 0}}}`

// One bit of each of the wallet's files flips while it is down. Every later outcome must still be sent.
func TestWebhooksOutliveAFlippedBitOfTheirCursor(t *testing.T) {
	slow.Test(t)
	for _, flip := range []bool{false, true} {
		t.Run(fmt.Sprint("flipped=", flip), func(tt *testing.T) {
			var told sync.Map
			endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				var hook struct {
					Type string
					Data client.Payment
				}
				if json.NewDecoder(r.Body).Decode(&hook) == nil && hook.Type == "incoming.paid" {
					told.Store(hook.Data.Memo, true)
				}
			}))
			defer endpoint.Close()
			t := newTerminal(tt)
			t.write("network.json", webhookCursorBitNetwork)
			t.run("relay init network.json")
			t.write("relay-net/nodes/A.wallet/secret", "MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWY=")
			t.run(`printf "\n[webhook]\nurl = '` + endpoint.URL + `'\nsecret_file = 'secret'\n" >>relay-net/nodes/A.wallet/node.toml`)
			n := t.network()
			t.check(n.Up(t.Context()))
			t.run("for i in $(seq 12); do relay pay A:1 A:2 1 --mode universal --memo before-$i >/dev/null || exit 1; done")
			time.Sleep(3 * time.Second)
			n.Stop("A/wallet")

			t.check(filepath.WalkDir(n.Path("A/wallet", local.DataFolder), func(path string, _ fs.DirEntry, err error) error {
				if data, _ := os.ReadFile(path); flip && len(data) > 0 {
					data[len(data)/2] ^= 4
					return os.WriteFile(path, data, 0o600)
				}
				return err
			}))
			t.check(n.Start("A/wallet"))
			t.check(n.WaitReady(t.Context()))
			t.run("for i in $(seq 30); do relay pay A:1 A:2 1 --mode universal --memo after-$i >/dev/null || exit 1; done")

			for i := 1; i <= 30; i++ {
				memo := fmt.Sprint("after-", i)
				t.eventually("the endpoint to be told of "+memo, func() bool { _, ok := told.Load(memo); return ok })
			}
		})
	}
}
