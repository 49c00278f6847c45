package e2e

import (
	"strings"
	"testing"

	"example.com/relay/lab/testkit/slow"
)

// A thief of the keeper's key has admitted a firm, which a node knows of. The keeper's own file has never had its entry.
func TestAKeeperCanExpelAFirmThatOnlyTheNodesKnow(test *testing.T) {
	slow.Test(test)
	const (
		ours   = " --directory honest.json --identities relay-net/identities"
		thiefs = " --directory relay-net/directory.json --identities relay-net/identities"
		node   = "relay-net/nodes/A.0/node.toml"
	)
	t := newTerminal(test)
	t.write("network.json", revokedSignerNetwork)
	t.run("relay init network.json && cp relay-net/directory.json honest.json")
	t.check(t.network().Up(t.Context()))
	t.run("relay keygen notary thief --address 127.0.0.1:1" + thiefs + " >thief.json && relay directory add thief.json" + thiefs)
	t.run("relay admin reload " + node + " && relay admin stop " + node + " && cp honest.json relay-net/directory.json")

	t.run("relay directory --config "+node, "thief")
	t.run("relay directory remove thief --config " + node + ours + " && cp honest.json relay-net/directory.json")
	if output, status := t.try("relay directory --config " + node); status != 0 || strings.Contains(output, "thief") {
		t.Errorf("the node would start with:\n%s", output)
	}
}
