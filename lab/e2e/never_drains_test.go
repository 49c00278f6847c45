package e2e

import (
	"os"
	"regexp"
	"testing"

	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// A connector has given up its pair, and the ledger has since left for good. The connector must still be able to leave.
func TestAConnectorDrainsAfterAFormerLedgerHasLeft(test *testing.T) {
	slow.Test(test)
	t := newTerminal(test)
	t.write("network.json", drainingNetwork)
	t.run("relay init network.json")
	n := t.network()
	t.check(n.Up(t.Context()))
	connector := n.Path("K", local.ConfigFile)
	t.run("relay admin wait " + connector)
	text, err := os.ReadFile(connector)
	t.check(err)
	t.check(os.WriteFile(connector, regexp.MustCompile(`(?s)\[\[connector\.pairs]].*?\nfee = 1`).ReplaceAll(text, nil), 0o600))
	t.run("relay admin reload " + connector)
	n.Stop("B/wallet")
	n.Stop("B/0")
	t.run("relay directory remove B --directory relay-net/directory.json --identities relay-net/identities")
	t.run("relay admin reload " + connector)
	n.Stop("K")
	t.check(n.Start("K"))
	t.run("relay admin wait " + connector)

	t.rewrite(connector, "draining = false", "draining = true")
	t.run("relay admin reload " + connector)
	t.run("relay admin drained --timeout 10s "+connector, "drained")
}
