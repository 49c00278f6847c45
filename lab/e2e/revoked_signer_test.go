package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

const revokedSignerNetwork = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 4000, "skew_ms": 50, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "USD", "scale": 0, "replicas": 1, "customers": 5, "balance": 1000, "trust": "all"},
  {"id": "B", "asset": "USD", "scale": 0, "replicas": 1, "customers": 5, "balance": 1000, "trust": "all"}],
 "notaries": [{"id": "N0"}], "trust": {"all": {"notaries": ["N0"], "f": 0}},
 "connectors": [{"id": "K", "trust": "all", "accounts": {"A": 0, "B": 1000}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 1}]}]}`

// A thief can date a receipt as it likes, so whoever checks one must be told that its key was stolen, by the exit status too.
func TestVerifyWarnsOfARevokedSigner(test *testing.T) {
	slow.Test(test)
	const files = " --directory relay-net/directory.json --identities relay-net/identities"
	t := newTerminal(test)
	t.write("network.json", revokedSignerNetwork)
	t.run("relay init network.json")
	t.check(t.network().Up(t.Context()))
	t.run("relay pay A:1 B:1 10 --mode atomic --receipt paid.json", "Paid.")
	change := func(node, flags string) {
		t.run("relay keys change relay-net/nodes/" + node + "/node.toml " + flags + files + " >entry.json && relay directory add entry.json" + files)
	}

	change("B.wallet", "")
	change("A.wallet", "--stolen 24h")
	if output, status := t.try("relay verify paid.json"); status != 0 || strings.Contains(output, "revoked") {
		t.Errorf("none of its signers' keys was stolen: %s", output)
	}
	var early protocol.Receipt
	t.check(json.Unmarshal([]byte(t.run("cat paid.json")), &early))
	time.Sleep(time.Until(early.Terms.Deadline.Time().Add(time.Second))) // Its notary dates it before a theft that comes after its deadline.
	change("B.wallet", "--stolen 1ms")
	t.run("relay verify paid.json", "Valid.", "B/wallet has revoked")
	t.run("relay verify paid.json --json", `"valid": true`, `"signer": "B/wallet"`)
	change("B.wallet", "--stolen 24h")
	t.expect(1, "relay verify paid.json", "NOT proven.", "B/wallet has revoked")
	change("N0", "--stolen 24h")
	t.expect(1, "relay verify paid.json", "NOT proven.", "B/wallet has revoked", "N0 has revoked")

	t.check(os.Rename(filepath.Join(t.dir, "relay-net", "directory.json"), filepath.Join(t.dir, "elsewhere.json")))
	t.run("relay verify paid.json", "Valid.", "Revocations were not checked")
	t.run("relay verify paid.json --json", `"revocations_checked": false`)
	t.expect(1, "mkdir post && cp paid.json post && cp elsewhere.json post/directory.json && relay verify post/paid.json", "B/wallet has revoked")
	t.expect(1, "relay verify paid.json --directory elsewhere.json --json", `"valid": false`, `"signer": "B/wallet"`)
}

// The entry has room for the grants of 16 keys, and a theft revokes only those. The stolen file has the older ones too.
func TestVerifyWarnsOfAKeyTooOldToBeRevoked(test *testing.T) {
	const files = " --directory relay-net/directory.json --identities relay-net/identities"
	const change = "relay keys change relay-net/nodes/B.wallet/node.toml%s >entry.json && relay directory add entry.json" + files
	slow.Test(test)
	t := newTerminal(test)
	t.write("network.json", revokedSignerNetwork)
	t.run("relay init network.json")
	t.check(t.network().Up(t.Context()))
	t.run("relay pay A:1 B:1 10 --mode universal --receipt paid.json", "Paid.")
	for range 17 {
		t.run(fmt.Sprintf(change, files))
	}
	t.run("relay verify paid.json --json", `"revoked": []`)
	t.run(fmt.Sprintf(change, " --stolen 24h"+files))
	t.expect(1, "relay verify paid.json", "NOT proven.", "B/wallet has revoked")
}
