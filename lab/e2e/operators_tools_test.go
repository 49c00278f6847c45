package e2e

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/loopback"
	"example.com/relay/lab/testkit/slow"
)

const notarizedNetwork = `{"format": 1, "bounds": {"message_ms": 500, "commit_ms": 0, "skew_ms": 50, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "USD", "scale": 0, "replicas": 1, "customers": 5, "balance": 1000, "trust": "one"},
  {"id": "B", "asset": "JPY", "scale": 0, "replicas": 1, "customers": 5, "balance": 1000, "trust": "one"}],
 "notaries": [{"id": "N"}], "trust": {"one": {"notaries": ["N"], "f": 0}},
 "connectors": [{"id": "K", "trust": "one", "accounts": {"A": 0, "B": 100000}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 1}]}]}`

const operatorsFile = "relay-net/nodes/A.operator/node.toml"

func upWith(test *testing.T, network string) (terminal, *local.Network) {
	t := newTerminal(test)
	t.write("network.json", network)
	t.run("relay init network.json")
	n := t.network()
	t.check(n.Up(t.Context()))
	return t, n
}

func TestSitesAreNamedWithOfflineIdentities(test *testing.T) {
	slow.Test(test)
	t, _ := upWith(test, booksAfterNewKeysNetwork)
	t.run("relay ledger replicas relay-net/nodes/A.0/node.toml --site A/0=east --identities relay-net/identities", "east")
}

func TestAServedBookOutlastsAChangeOfItsKey(test *testing.T) {
	bugs.Open(test, 5431, bugs.Always)
	t, _ := upWith(test, booksAfterNewKeysNetwork)
	address, token := loopback.Address(test), strings.Repeat("secret", 8)
	t.run(fmt.Sprintf(`umask 077; echo %s >relay-net/nodes/A.operator/book.token; printf "[admin]\nlisten = '%s'\ntoken_file = 'book.token'\n" >>%s`, token, address, operatorsFile))
	t.start("relay book serve "+operatorsFile, "The book of A")
	book := client.NewBook("http://"+address, token)
	_, err := book.Totals(t.Context())
	t.check(err)
	const files = " --directory relay-net/directory.json --identities relay-net/identities"
	t.run("relay keys change " + operatorsFile + " --stolen 24h" + files + " >entry.json && relay directory add entry.json" + files)
	t.run("relay admin reload relay-net/nodes/A.0/node.toml && relay book balance A")
	_, err = book.Freeze(t.Context(), client.FreezeOrder{Key: "order", Account: "A:1", Reason: "order 12"})
	t.check(err)
}

func TestAConsoleSaysWhyItHasNoBook(test *testing.T) {
	slow.Test(test)
	t := newTerminal(test)
	t.write("network.json", booksAfterNewKeysNetwork)
	t.run("relay init network.json")
	if said := t.start("relay console --listen "+loopback.Address(test)+" relay-net/nodes/A.0/node.toml "+operatorsFile, "Ctrl-C").String(); !strings.Contains(said, "relay book serve") {
		t.Errorf("it says only:\n%s", said)
	}
}

func TestATraceSaysWhetherTheReceiverOrTheNotariesAreAwaited(test *testing.T) {
	bugs.Open(test, 5241, bugs.Always)
	t, n := upWith(test, notarizedNetwork)
	t.run("relay auto-accept B:1 off")
	a, err := n.Client("A")
	t.check(err)
	b, err := n.Client("B")
	t.check(err)
	_, err = a.Pay(t.Context(), client.Order{Key: "rent", Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 101, Mode: client.Atomic, Deadline: time.Now().Add(10 * time.Minute)})
	t.check(err)
	t.await("relay offers B:1", "100")
	p, err := a.Payment(t.Context(), "A:1", "rent")
	t.check(err)
	n.Kill("N")
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	t.Log("the acceptance gets", b.Accept(ctx, p.ID)) // The wallet has signed, though no notary confirms that.
	if said := t.run("relay status A:1 rent; true", "Pending"); strings.Contains(said, "to sign") {
		t.Errorf("the receiver has signed:\n%s", said)
	}
}

func TestTheRepeatOfAnIssueWhoseVolumeIsAwayIsNotCalledRefused(test *testing.T) {
	slow.Test(test)
	t, n := upWith(test, booksAfterNewKeysNetwork)
	t.run("relay issue A:1 5 --key invoice-7")
	n.Kill("A/0")
	t.run(`mkdir tape && sed -i "s/^format = 1/&\nhorizon = '1s'/" relay-net/nodes/A.0/node.toml`)
	t.check(n.Start("A/0"))
	var said string
	t.eventually("the issue to be out of reach", func() bool {
		t.try("relay issue A:2 1; mv relay-net/nodes/A.0/data/archive/* tape")
		said, _ = t.try("relay issue A:1 5 --key invoice-7")
		return strings.Contains(said, "too_old") || strings.Contains(said, "archived")
	})
	if strings.Contains(said, "changed nothing") || !containsAll(said, []string{"cannot say", "--key invoice-7"}) {
		t.Errorf("it says: %s", said)
	}
}
