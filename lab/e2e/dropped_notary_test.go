package e2e

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
)

// A wallet stops trusting a member of a committee that it has used, and that notary then changes its key.
func TestAWalletOutlivesANewKeyOfANotaryThatItHasDropped(test *testing.T) {
	slow.Test(test)
	const files, wallet = " --directory relay-net/directory.json --identities relay-net/identities", "relay-net/nodes/A.wallet/node.toml"
	t := newTerminal(test)
	t.write("network.json", strings.NewReplacer(`{"id": "N3"}`, `{"id": "N3"}, {"id": "N4"}`, `"N3"]`, `"N3", "N4"]`).Replace(expelledMemberNetwork))
	t.run("relay init network.json")
	n := t.network()
	t.check(n.Up(t.Context()))
	t.run("relay pay A:1 B:1 10 --mode atomic", "Paid.")

	dropped := "N0"
	if status, _ := t.try("relay admin status relay-net/nodes/N0/node.toml"); !strings.Contains(status, `"committee"`) {
		dropped = "N1" // Only one of the five has no seat.
	}
	settings, err := os.ReadFile(n.Path("A/wallet", "node.toml"))
	t.check(err)
	t.write(wallet, regexp.MustCompile("(?m)^"+dropped+" = .*\n").ReplaceAllString(string(settings), ""))
	t.run("relay admin reload " + wallet)
	notary := "relay-net/nodes/" + dropped + "/node.toml"
	t.run("relay keys change " + notary + files + " >entry.json && relay directory add entry.json" + files + " && relay admin reload " + notary)
	time.Sleep(3 * time.Second)
	t.check(n.Err())
	t.run("relay pay A:1 B:1 10 --mode atomic", "Paid.")
}
