package e2e

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

const drainingNetwork = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 400, "skew_ms": 50, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "USD", "scale": 0, "replicas": 1, "customers": 5, "balance": 1000, "trust": "all"},
  {"id": "B", "asset": "JPY", "scale": 0, "replicas": 1, "customers": 5, "balance": 0, "trust": "all"}],
 "notaries": [{"id": "N0"}, {"id": "N1"}, {"id": "N2"}, {"id": "N3"}],
 "trust": {"all": {"notaries": ["N0", "N1", "N2", "N3"], "f": 1}},
 "connectors": [{"id": "K", "trust": "all", "accounts": {"A": 0, "B": 100000}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 1}]}]}`

// A connector has paid out on B, and its incoming escrow on A still waits for the verdict. It has not drained
// until that has come: the guide next has it take its money out, and leave the directory.
func TestAConnectorThatIsStillOwedHasNotDrained(test *testing.T) {
	slow.Test(test)
	t := newTerminal(test)
	t.write("network.json", drainingNetwork)
	t.run("relay init network.json --auto-accept=false")
	n := t.network()
	line, notaries := map[string]*switchboard{}, map[string]*switchboard{}
	line["A/0"] = t.switchboard(n.Directory.Member("A/0").Address)
	for _, name := range []string{"N0", "N1", "N2", "N3"} {
		line[name] = t.switchboard(n.Directory.Member(name).Address)
		notaries[name] = line[name]
		t.dialBy(n.Path(name, local.ConfigFile), map[string]*switchboard{"A/0": line["A/0"]})
	}
	t.dialBy(n.Path("A/0", local.ConfigFile), notaries)
	t.check(n.Up(t.Context()))
	a, err := n.Client("A")
	t.check(err)
	b, err := n.Client("B")
	t.check(err)
	_, err = a.Pay(t.Context(), client.Order{Key: "k", Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 101, Mode: client.Atomic, Deadline: time.Now().Add(patience)})
	t.check(err)
	var offers []client.Payment
	t.eventually("the offer", func() bool { offers, _ = b.Offers(t.Context()); return len(offers) == 1 })

	connector := n.Path("K", local.ConfigFile)
	t.rewrite(connector, "draining = false", "draining = true")
	t.run("relay admin reload " + connector)
	for _, board := range line {
		board.point("")
	}
	t.check(b.Accept(t.Context(), offers[0].ID))
	t.eventually("the receiver's money", func() bool { account, _ := b.Account(t.Context(), "B:1"); return account.Available == 100 })
	output, status := t.try("relay admin drained --timeout 2s " + connector)
	if account, err := a.Account(t.Context(), "A:1"); err != nil || account.Held != 101 {
		t.Fatalf("the incoming escrow should still be held: %+v, %v", account, err)
	}
	if status == 0 {
		t.Errorf("the connector is still owed 101 on A, and the command says: %s", output)
	}

	for name, board := range line {
		board.point(n.Directory.Member(name).Address)
	}
	t.run("relay admin drained "+connector, "drained")
}
