package e2e

import (
	"os"
	"slices"
	"strings"
	"testing"

	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/loopback"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// N0's file is older than the other notaries. It loses its data folder, and starts twice while everybody else is down.
func TestAWipedNotaryWithAnOldFileIsReadyOnlyWithItsSeat(test *testing.T) {
	slow.Test(test)
	const settings = "relay-net/nodes/N0/node.toml"
	t := newTerminal(test)
	t.write("network.json", expelledMemberNetwork)
	t.run("relay init network.json")
	n := t.network()
	t.check(n.Up(t.Context()))
	t.run("relay pay A:1 B:1 10 --mode atomic", "Paid.")
	var others []string
	for _, node := range n.Spec.Nodes() {
		if n.Kill(node.Name); node.Name != "N0" {
			others = append(others, node.Name)
		}
	}

	old := config.Entries{Format: config.Format, Keeper: n.Directory.Signed.Keeper, Directory: *n.Directory.Signed.All()}
	later := []string{"N1", "N2", "N3"}
	old.Admissions = slices.DeleteFunc(old.Admissions, func(a protocol.Admission) bool { return slices.Contains(later, a.Name) })
	old.Entries = slices.DeleteFunc(old.Entries, func(e protocol.Entry) bool { return slices.Contains(later, e.Name) })
	t.check(config.WriteJSON(n.Path("N0", "old.json"), old))
	text, err := os.ReadFile(n.Path("N0", local.ConfigFile))
	t.check(err)
	t.write(settings, strings.Replace(string(text), "../../"+local.DirectoryFile, "old.json", 1))
	t.check(os.RemoveAll(n.Path("N0", local.DataFolder)))

	for range 2 {
		n.Kill("N0")
		t.check(n.Start("N0"))
		t.await("relay admin status "+settings, `"seats"`)
		t.expect(1, "relay admin wait --timeout 2500ms "+settings, "too few other notaries have confirmed its directory")
	}
	for _, name := range others {
		t.check(n.Start(name))
	}
	t.run("relay admin wait " + settings)
	t.run("relay admin status "+settings, `"caught_up": true`)

	t.await("relay admin may-stop relay-net/nodes/N1/node.toml", "may stop")
	n.Kill("N0")
	t.expect(1, "relay admin may-stop --timeout 5s relay-net/nodes/N1/node.toml", "have not caught up: N0")
}

func TestANetworksOnlyNotaryIsReadyBeforeAnybodyElseRuns(test *testing.T) {
	slow.Test(test)
	t := newTerminal(test)
	t.run("relay keygen notary solo --address " + loopback.Address(t) + " >solo.json && relay directory add solo.json")
	t.run("sed -i.bak '/^.admin/,/^.notary/s/^listen = .*/listen = \"" + loopback.Address(t) + "\"/' solo/node.toml")
	for range 2 {
		notary := t.start("relay notary solo/node.toml", "")
		t.run("relay admin wait solo/node.toml")
		notary.stop(os.Kill)
	}

	// Once it has lost its folder, it cannot know that it is the only one. Its operator's word is needed once.
	t.run("rm -r solo/data")
	notary := t.start("relay notary solo/node.toml", "")
	t.await("relay admin status solo/node.toml", "--directory-is-current")
	notary.stop(os.Kill)
	for _, flag := range []string{"--directory-is-current", ""} {
		notary := t.start("relay notary solo/node.toml "+flag, "")
		t.run("relay admin wait solo/node.toml")
		notary.stop(os.Kill)
	}
}
