package e2e

import (
	"encoding/json"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

const newAPIURLNetwork = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 4000, "skew_ms": 50, "down_ms": 0},
 "ledgers": [{"id": "kenya", "asset": "KES", "scale": 2, "replicas": 1, "customers": 9, "balance": 100000, "trust": "none"}],
 "trust": {"none": {"notaries": [], "f": 0}}}`

// "Change an entry" in docs/guides/keys.md, for a wallet's api.
func TestAReloadGivesOpenPaymentsTheWalletsNewURL(test *testing.T) {
	slow.Medium(test)
	t := newTerminal(test)
	t.write("one.json", newAPIURLNetwork)
	t.run("relay init one.json --open-payments")
	n := t.network()
	t.check(n.Up(t.Context()))
	old, safe := n.Directory.Member("kenya/wallet"), config.Safe(filepath.Join(n.Dir, local.SafeFolder))
	url := strings.Replace(old.API, "127.0.0.1", "localhost", 1)
	draft, err := safe.Open(old.Name, old.Firm)
	t.check(err)
	draft.Node(old.Name).API = url
	_, err = safe.Sign(draft, old.Firm)
	t.check(err)
	t.run("cd relay-net && relay keys sign kenya/wallet >entry.json && relay directory add entry.json")
	if output, status := t.try("relay admin reload relay-net/nodes/kenya.wallet/node.toml"); status != 0 {
		t.Logf("it says that this takes a restart, which is honest: %s", output)
		return
	}
	server := func() string {
		response, err := http.Get(old.API + "/op/accounts/1")
		t.check(err)
		defer response.Body.Close()
		var address struct{ ResourceServer string }
		t.check(json.NewDecoder(response.Body).Decode(&address))
		return address.ResourceServer
	}
	reloaded := server()
	n.Stop(old.Name)
	t.check(n.Start(old.Name))
	t.check(n.WaitReady(t.Context()))
	if restarted := server(); restarted != url+"/op" {
		t.Fatalf("the control: after a restart it is at %s", restarted)
	} else if reloaded != restarted {
		t.Errorf("the reload succeeded, and every wallet now knows this one as %s. It went on making, and checking signatures for, URLs under %s", url, reloaded)
	}
}
