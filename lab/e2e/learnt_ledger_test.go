package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

const learntLedgerNetwork = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 0, "skew_ms": 50, "down_ms": 5000},
 "ledgers": [
  {"id": "A", "asset": "USD", "scale": 0, "replicas": 1, "customers": 5, "balance": 1000, "trust": "none"},
  {"id": "B", "asset": "JPY", "scale": 0, "replicas": 1, "customers": 5, "balance": 1000, "trust": "none"},
  {"id": "C", "asset": "KES", "scale": 0, "replicas": 1, "customers": 5, "balance": 1000, "trust": "none"}],
 "trust": {"none": {"notaries": [], "f": 0}},
 "connectors": [{"id": "K", "trust": "none", "accounts": {"A": 0, "B": 100000}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 1}]}]}`

// Ledger C joined after K's directory file was written. K hears of it from its peers, and starts trading on it.
// K then crashes with a payment from A to B under way, and is started again at once. It must claim, with or without its disk.
func TestAConnectorStartsWithoutTheDiskThatKnewOfALedger(t *testing.T) {
	slow.Test(t)
	for _, test := range []struct {
		lost, onlyPair bool // The second means that K has no pair left between ledgers that it knows, and so no reason for any link.
		to             string
	}{{false, false, "B"}, {true, false, "B"}, {true, false, "C"}, {true, true, "C"}} {
		t.Run(fmt.Sprintf("%+v", test), func(tt *testing.T) {
			t := newTerminal(tt)
			t.write("network.json", learntLedgerNetwork)
			t.run("relay init network.json --auto-accept=false")
			n := t.network()
			read := func(path string) string { data, err := os.ReadFile(path); t.check(err); return string(data) }
			const config = "relay-net/nodes/K/node.toml"
			const pair = "\n[[connector.pairs]]\nfrom = 'A'\nto = 'C'\nrate = [1, 1]\nfee = 1\n"

			var file map[string]any
			decoder := json.NewDecoder(strings.NewReader(read(filepath.Join(n.Dir, local.DirectoryFile))))
			decoder.UseNumber()
			t.check(decoder.Decode(&file))
			for _, list := range []string{"entries", "admissions"} {
				file[list] = slices.DeleteFunc(file[list].([]any), func(firm any) bool { return strings.HasPrefix(firm.(map[string]any)["name"].(string), "C") })
			}
			older, err := json.Marshal(file)
			t.check(err)
			t.write("relay-net/nodes/K/directory.json", string(older))
			t.write(config, strings.Replace(read(n.Path("K", local.ConfigFile)), "../../directory.json", "directory.json", 1))
			t.check(os.RemoveAll(n.Path("K", local.DataFolder)))
			t.check(n.Up(t.Context()))

			t.run("relay open C:K --owner K && relay issue C:K 100000")
			t.write(config, read(n.Path("K", local.ConfigFile))+pair)
			t.await("relay check "+config+" && relay admin reload "+config, "reloaded")
			t.await("relay quote A:1 C:1 10 --mode universal --json", `"cost"`)

			a, err := n.Client("A")
			t.check(err)
			b, err := n.Client(test.to)
			t.check(err)
			_, err = a.Pay(t.Context(), client.Order{Key: "k", Sender: "A:1", Receiver: test.to + ":1", Amount: 100, MaxCost: 101, Mode: client.Universal, Deadline: time.Now().Add(5 * time.Second)})
			t.check(err)
			var offers []client.Payment
			t.eventually("the offer", func() bool { offers, _ = b.Offers(t.Context()); return len(offers) == 1 })
			n.Kill("K")
			if test.onlyPair { // The first pair becomes the second.
				settings, _, _ := strings.Cut(read(n.Path("K", local.ConfigFile)), pair)
				t.write(config, strings.Replace(settings, "to = 'B'", "to = 'C'", 1))
			}
			if test.lost {
				t.check(os.RemoveAll(n.Path("K", local.DataFolder)))
			}
			t.check(b.Accept(t.Context(), offers[0].ID))
			t.check(n.Start("K"))

			p, err := a.Wait(t.Context(), "A:1", "k")
			t.check(err)
			receiver, err := b.Account(t.Context(), test.to+":1")
			t.check(err)
			if p.State != client.Paid {
				t.Errorf("the receiver has %d, and the sender's payment was %s, so K paid out for nothing: %v", receiver.Available, p.State, n.Err())
			}
		})
	}
}
