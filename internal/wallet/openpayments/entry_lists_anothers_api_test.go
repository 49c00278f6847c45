package openpayments_test

import (
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/pocket"
	"example.com/relay/protocol"
)

// A pays, B has the merchant, and AA is one more ledger of yen, whose wallet is the thief.
const borrowedURLNetwork = `{"format": 1, "bounds": {"message_ms": 3000, "commit_ms": 2000, "skew_ms": 200, "down_ms": 0},
 "ledgers": [
  {"id": "A",  "asset": "USD", "scale": 2, "replicas": 1, "customers": 10, "balance": 100000, "trust": "none"},
  {"id": "B",  "asset": "JPY", "scale": 0, "replicas": 1, "customers": 10, "balance": 100000, "trust": "none"},
  {"id": "AA", "asset": "JPY", "scale": 0, "replicas": 1, "customers": 10, "balance": 100000, "trust": "none"}],
 "trust": {"none": {"notaries": [], "f": 0}},
 "connectors": [{"id": "C", "trust": "none", "accounts": {"A": 0, "B": 1000000, "AA": 1000000},
  "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 2}, {"from": "A", "to": "AA", "rate": [1, 1], "fee": 2}]}]}`

// borrowedURLWatcher only notes when a wallet has been told of the thief's new entry.
type borrowedURLWatcher struct {
	node.Core
	api   string
	heard *atomic.Bool
}

func (w borrowedURLWatcher) Step(now protocol.Instant, from string, input any) {
	if m, ok := input.(node.Reload); ok {
		if thief := m.Config.Network.Member("AA/wallet"); thief != nil && thief.API == w.api {
			w.heard.Store(true)
		}
	}
	w.Core.Step(now, from, input)
}

// A wallet signs an entry for itself whose api is another wallet's URL. It runs the ordinary program.
func TestAWalletThatBorrowsAnothersURLGetsNoneOfItsMoney(t *testing.T) {
	bugs.Open(t, 7, bugs.Always)
	n := &pocket.Network{T: t, Nodes: map[string]*pocket.Node{}}
	spec, err := local.ParseSpec([]byte(borrowedURLNetwork))
	n.Check(err)
	n.Local, err = local.Create(t.TempDir(), spec, local.Options{AutoAccept: true, OpenPayments: true})
	n.Check(err)
	t.Cleanup(n.Local.Close)
	api := func(wallet string) string { return n.Local.Directory.Member(wallet).API }
	borrowed, heard := api("B/wallet")+"/", new(atomic.Bool)
	for _, member := range spec.Nodes() {
		settings, err := n.Local.Config(member.Name)
		n.Check(err)
		n.Nodes[member.Name] = &pocket.Node{Config: settings}
		switch member.Name {
		case "A/wallet":
			n.Nodes[member.Name].Wrap = func(core node.Core) node.Core { return borrowedURLWatcher{core, borrowed, heard} }
		case "AA/wallet":
			settings.Wallet.OpenPayments = false // So it accepts whatever comes.
		}
		n.Wipe(member.Name)
		n.Start(member.Name)
		t.Cleanup(func() { n.Stop(member.Name) })
	}
	n.Ready()
	c := app{Network: n, a: api("A/wallet") + "/op", b: api("B/wallet") + "/op"}.as("B:8")
	gain := func(ledger string) int64 {
		account, err := n.Wallet(ledger).Account(t.Context(), ledger+":2")
		n.Check(err)
		return account.Available - 100000
	}

	// The control: before the attack, the merchant's bill pays the merchant.
	first := c.bill(yen(100))
	grant := c.spender(object{"receiver": first})
	c.outcome(grant, c.pay(grant, c.quote(first, "receiveAmount", nil).want(201))).want(200, "failed=false")
	c.awaitReceived(first, "100")

	// The attack is "Change an entry" in docs/guides/keys.md. The thief uses only its own identity and its own node.
	thief := n.Nodes["AA/wallet"].Config
	listed := thief.Network.Signed.Firm("AA/wallet").Entry
	safe := config.Safe(filepath.Join(n.Local.Dir, local.SafeFolder))
	draft, err := safe.Open("AA/wallet", listed)
	n.Check(err)
	draft.Node("AA/wallet").API = borrowed
	news := &protocol.Directory{Entries: []protocol.Entry{draft.Sign()}}
	register, err := thief.Network.Signed.With(news, directory.Self)
	if err != nil {
		t.Logf("the entry is refused: %v", err)
		return
	}
	n.Restart("AA/wallet", func(node *pocket.Node) { node.Config = thief.With(register) })
	for began := time.Now(); !heard.Load() && time.Since(began) < 25*time.Second; {
		time.Sleep(20 * time.Millisecond) // A fix may be that it never hears.
	}
	time.Sleep(200 * time.Millisecond)

	// The sender allows payments to this one bill of the merchant's, and to nothing else.
	bill := c.bill(yen(5000))
	grant = c.spender(object{"receiver": bill})
	quote := c.quote(bill, "receiveAmount", nil)
	if quote.status != 201 {
		t.Logf("no quote, which is safe: %d %s", quote.status, quote.body)
		return
	}
	payment := c.outcome(grant, c.pay(grant, quote))
	time.Sleep(500 * time.Millisecond)
	if stolen := gain("AA"); stolen != 0 {
		t.Errorf("AA:2 got %d yen that were meant for B:2, which got %d of them. The sender is told:\nreceiver=%s receiveAmount=%s failed=%s state=%s",
			stolen, gain("B")-100, payment.at("receiver"), payment.at("receiveAmount"), payment.at("failed"), payment.at("metadata.relay.state"))
	}
}
