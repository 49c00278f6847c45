package e2e

import (
	"context"
	"net"
	"os"
	"strings"
	"testing"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// An operator edits the admin port for the next start, and then stops the node. A guide goes on to delete its data.
func TestANodeIsNotCalledStoppedBecauseItsAdminPortWasEdited(test *testing.T) {
	slow.Test(test)
	b := newBank(test)
	b.up("A/0")
	path := b.net.Path("A/0", local.ConfigFile)
	b.await("relay admin status "+path, "A/0")
	endpoint, err := admin.ClientOf(path)
	b.check(err)
	text, err := os.ReadFile(path)
	b.check(err)
	address := strings.TrimPrefix(endpoint.URL, "http://")
	host, _, _ := net.SplitHostPort(address)
	b.check(os.WriteFile(path, []byte(strings.Replace(string(text), address, net.JoinHostPort(host, "1"), 1)), 0o644))
	b.expect(1, "relay admin stop --timeout 1s "+path, "gave up")
	b.expect(1, "relay admin reload "+path, "it is running")

	b.down("A/0")
	b.run("relay admin stop "+path, "stopped")
	b.run("relay admin reload "+path, "not running")
}

func twoLedgers(test *testing.T) terminal {
	t := newTerminal(test)
	t.write("network.json", `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 400, "skew_ms": 50, "down_ms": 0},
	 "ledgers": [{"id": "A", "asset": "USD", "scale": 0, "replicas": 1, "customers": 5, "balance": 0, "trust": "none"},
	  {"id": "B", "asset": "USD", "scale": 0, "replicas": 1, "customers": 5, "balance": 0, "trust": "none"}],
	 "notaries": [], "trust": {"none": {"notaries": [], "f": 0}}, "connectors": []}`)
	t.run("relay init network.json")
	return t
}

func TestANetworkStartsAfterALedgerHasLeft(test *testing.T) {
	t := twoLedgers(test)
	t.run("relay directory remove B B/wallet --directory relay-net/directory.json --identities relay-net/identities")
	t.start("relay up", "2 processes are up")
	t.run("relay status")
}

func TestANetworkStartsAfterALedgerHasLeftWithoutItsWallet(test *testing.T) {
	slow.Medium(test)
	t := twoLedgers(test)
	t.run("relay directory remove B --directory relay-net/directory.json --identities relay-net/identities")
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	t.check(t.network().Up(ctx))
}

func TestANetworkStartsAfterAFirmHasLeft(test *testing.T) {
	slow.Medium(test)
	t := newTerminal(test)
	t.write("network.json", `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 400, "skew_ms": 50, "down_ms": 0},
	 "ledgers": [{"id": "A", "asset": "USD", "scale": 0, "replicas": 1, "customers": 5, "balance": 0, "trust": "none"}],
	 "notaries": [{"id": "N0"}], "trust": {"none": {"notaries": [], "f": 0}}, "connectors": []}`)
	t.run("relay init network.json")
	t.run("relay directory remove N0 --directory relay-net/directory.json --identities relay-net/identities")
	t.start("relay up", "2 processes are up")
	t.run("relay status")
}

func TestStatusSaysWhyAReplicaWaits(test *testing.T) {
	slow.Medium(test)
	t := twoLedgers(test)
	t.start("relay up", "4 processes are up").stop(os.Interrupt)
	t.run("mv relay-net moved")
	t.start("relay up --net moved --only '*'", "4 processes")
	t.eventually("the reason", func() bool {
		out, _ := t.command("relay status --net moved").Output()
		return strings.Contains(string(out), "--old-machines-off")
	})
}
