package openpayments_test

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// Ajax is one more ledger. Its wallet is the only dishonest party, and runs the ordinary program.
const borrowedURLSpec = `{"format": 1, "bounds": {"message_ms": 3000, "commit_ms": 2000, "skew_ms": 200, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "USD", "scale": 2, "replicas": 1, "customers": 10, "balance": 100000, "trust": "none"},
  {"id": "Ajax", "asset": "JPY", "scale": 0, "replicas": 1, "customers": 10, "balance": 100000, "trust": "none"},
  {"id": "B", "asset": "JPY", "scale": 0, "replicas": 1, "customers": 10, "balance": 100000, "trust": "none"}],
 "trust": {"none": {"notaries": [], "f": 0}},
 "connectors": [{"id": "C", "trust": "none", "accounts": {"A": 0, "Ajax": 1000000, "B": 1000000},
  "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 2}, {"from": "A", "to": "Ajax", "rate": [1, 1], "fee": 2}]}]}`

// newAppBesideAjax starts that network. Ajax's wallet then signs a new entry of its own, and tells only its own node.
func newAppBesideAjax(t *testing.T, api func(*local.Network) string) app {
	n := &pocket.Network{T: t, Nodes: map[string]*pocket.Node{}}
	spec, err := local.ParseSpec([]byte(borrowedURLSpec))
	n.Check(err)
	n.Local, err = local.Create(t.TempDir(), spec, local.Options{AutoAccept: true, OpenPayments: true})
	n.Check(err)
	t.Cleanup(n.Local.Close)
	for _, member := range spec.Nodes() {
		c, err := n.Local.Config(member.Name)
		n.Check(err)
		n.Nodes[member.Name] = &pocket.Node{Config: c}
		n.Wipe(member.Name)
		n.Start(member.Name)
		t.Cleanup(func() { n.Stop(member.Name) })
	}
	n.Ready()

	const hostile = "Ajax/wallet"
	draft, err := config.Safe(filepath.Join(n.Local.Dir, local.SafeFolder)).Open(hostile, n.Local.Directory.Member(hostile).Firm)
	n.Check(err)
	draft.Nodes[0].API = api(n.Local)
	n.Restart(hostile, func(own *pocket.Node) {
		next, _ := own.Config.Network.Signed.With(&protocol.Directory{Entries: []protocol.Entry{draft.Sign()}}, directory.Operator)
		own.Config = own.Config.With(next)
		own.Config.Wallet.OpenPayments = false // So that it accepts whatever comes.
	})
	time.Sleep(time.Second) // For the entry to spread.
	op := func(wallet string) string { return n.Local.Directory.Member(wallet).API + "/op" }
	return app{Network: n, a: op("A/wallet"), b: op("B/wallet")}.as("B:8")
}

func TestAWalletThatListsAnothersURLGetsNoneOfItsPayments(t *testing.T) {
	slow.Test(t)
	for name, listed := range map[string]string{"control, it lists its own": "Ajax/wallet", "it lists B's": "B/wallet"} {
		t.Run(name, func(t *testing.T) {
			c := newAppBesideAjax(t, func(n *local.Network) string { return n.Directory.Member(listed).API })
			grant, bill := c.spender(object{"debitAmount": usd(1000)}), c.bill(yen(500)) // B:2's bill, at B's wallet.
			quote := c.quote(bill, "receiveAmount", nil)                                 // To refuse it would let any wallet shut another out.
			paid := c.outcome(grant, c.pay(grant, quote.want(201)))
			gain := func(ledger string) int64 {
				account, err := c.Wallet(ledger).Account(c.Context(), ledger+":2")
				c.Check(err)
				return account.Available - 100000
			}
			if paid.at("failed") == "false" {
				c.Eventually("the money to arrive", func() bool { return gain("B")+gain("Ajax") > 0 })
			}
			if gain("Ajax") != 0 {
				t.Errorf("the payment to %s has failed=%s and sentAmount=%s. B:2 has gained %d, and Ajax:2 %d",
					paid.at("receiver"), paid.at("failed"), paid.at("sentAmount.value"), gain("B"), gain("Ajax"))
			}
		})
	}
}

// fetch.go: "A stranger chooses the URL of its keys, and must not be able to aim us at the provider's own network."
func TestAWalletsListedURLCannotAimUsAtAnyPrivatePath(t *testing.T) {
	slow.Medium(t)
	var asked atomic.Pointer[string]
	private := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { asked.Store(&r.URL.Path) }))
	defer private.Close()
	api := private.URL + "/internal/drop-everything?x="
	c := newAppBesideAjax(t, func(*local.Network) string { return api })
	c.quote(api+"/op/incoming-payments/1.a", "receiveAmount", yen(1))
	if path := asked.Load(); path != nil && *path == "/internal/drop-everything" {
		t.Errorf("another firm had A's wallet get %s on its own loopback", *path)
	}
}

// A plain URL can still name any host. B's is on loopback, and A's operator has not said that such will do.
func TestAWalletCallsNoPrivateAddressUnlessItsOperatorAllows(t *testing.T) {
	c := newApp(t)
	theirs := c.bill(yen(1))
	c.Restart("A/wallet", func(n *pocket.Node) { n.Config.Wallet.PrivateWallets = false })
	c.ask(c.a, object{"type": "quote", "actions": []string{"create"}}, nil).want(401, "error.code=invalid_client")

	c = c.as("A:8")
	c.quote(theirs, "receiveAmount", nil).want(503)
	body := object{"walletAddress": c.a + "/accounts/2", "incomingAmount": usd(1)}
	ours := c.call("POST", c.a+"/incoming-payments", c.token(c.a, "incoming-payment", "create"), body).want(201).at("id")
	c.quote(ours, "receiveAmount", nil).want(201)
}
