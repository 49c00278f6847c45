package api_test

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/pocket"
)

func TestAListBindsAtOnceAndOutlastsTheWalletsDisk(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	a, ctx := n.Wallet("A"), t.Context()
	pays := func(want string) {
		t.Helper()
		p := settle(n, a, client.Order{Key: client.NewKey(), Sender: "A:1", Receiver: "B:2", Amount: 7, MaxCost: 9})
		if p.Failure != nil && p.Failure.Code != want || p.Failure == nil && want != "" {
			t.Errorf("a payment ends as %s %v", p.State, p.Failure)
		}
	}
	_, err := a.SetTransit(ctx, client.List{Allow: []string{}}) // Neither end is in transit.
	n.Check(err)
	pays("")
	_, err = a.SetConnectors(ctx, client.List{Refuse: []string{"AB"}})
	n.Check(err)
	pays("no_route")
	n.Restart("A/wallet", func(*pocket.Node) { n.Wipe("A/wallet") })
	pays("no_route")
	for _, bad := range []client.List{{Allow: []string{"ab"}}, {Allow: []string{}, Refuse: []string{"AB"}}, {Refuse: []string{"AB", "AB"}}} {
		if _, err := a.SetConnectors(ctx, bad); wallet.RefusalOf(err) == "" {
			t.Errorf("%+v gets %v", bad, err)
		}
	}
	if _, err := customerOf(n, "A:1").SetConnectors(ctx, client.List{}); wallet.RefusalOf(err) != "not_authorized" {
		t.Errorf("a customer gets %v", err)
	}
	lists, err := a.SetConnectors(ctx, client.List{Allow: []string{"AB"}})
	if pays(""); err != nil || lists.Connectors.String()+"; "+lists.Transit.String() != "only AB; none" {
		t.Errorf("the lists are %+v (%v)", lists, err)
	}
}

func TestVerifiedDataGoesWithEveryPaymentOfItsHolder(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	a, ctx := n.Wallet("A"), t.Context()
	const amina = `{"originator":{"name":"Amina"}}`
	n.Check(a.Identify(ctx, client.Originator{Account: "A:1", Parties: amina}))
	n.Check(a.SetTravelRule(ctx, client.TravelRule{Required: true}))
	forged := client.Order{Key: "forged", Sender: "A:1", Receiver: "B:2", Amount: 7, MaxCost: 9, Parties: `{"originator": {"name": "Else"}, "purpose": "rent"}`}
	first := settle(n, customerOf(n, "A:1"), forged)
	local := settle(n, a, client.Order{Key: "local", Sender: "A:1", Receiver: "A:2", Amount: 100000 - 9, MaxCost: 100000})
	unknown := client.Order{Key: "back", Sender: "A:2", Returns: local.ID, Send: 1, MinAmount: 1}
	if p := settle(n, a, unknown); p.Failure == nil || p.Failure.Code != "no_originator" {
		t.Errorf("an account with no data has %+v", p)
	}
	n.Check(a.Identify(ctx, client.Originator{Account: "A:1", Parties: `{"originator":{"name":"Amina Otieno"}}`}))
	if again := settle(n, a, forged); again.ID != first.ID {
		t.Errorf("a repeat after a change of the data gets %+v", again)
	}

	export := func(ledger string) []string {
		write := func(to io.Writer) error { return n.Wallet(ledger).TravelRuleExport(ctx, time.Time{}, time.Time{}, to) }
		return columns(n, write, "line", "sender", "receiver", "sent", "received", "route", "parties")
	}
	const sent = `{"originator":{"name":"Amina"},"purpose":"rent"}`
	if got := export("A"); !slices.Equal(got, []string{"outgoing|A:1|B:2|0.09|7|A > AB > B|" + sent, "outgoing|A:1|A:2|999.91|999.91|A|" + amina, "total||||||"}) {
		t.Errorf("the sender's provider has\n%s", strings.Join(got, "\n"))
	}
	if got := export("B"); !slices.Equal(got, []string{"incoming|A:1|B:2|0.09|7|A > AB > B|" + sent, "total||||||"}) {
		t.Errorf("the receiver's provider has\n%s", strings.Join(got, "\n"))
	}

	for _, bad := range []client.Originator{
		{Account: "A:2", Parties: `{"name":"Amina"}`}, {Account: "A:nobody", Parties: amina}, {Account: "A:AB", Parties: amina}, {Account: "A:3", Parties: amina},
		{Account: "A:2", Parties: client.Parties(`{"originator":{"name":"` + strings.Repeat("a", 1024) + `"}}`)},
	} {
		if err := a.Identify(ctx, client.Originator{Account: "A:3", Parties: amina}, bad); wallet.RefusalOf(err) == "" {
			t.Errorf("%.80v gets %v", bad, err)
		}
	}
	_, err := a.ChangeAccounts(ctx, client.AccountChange{Action: client.Close, Accounts: []string{"A:1"}})
	n.Check(err)
	_, err = a.ChangeAccounts(ctx, client.AccountChange{Action: client.Reopen, Accounts: []string{"A:1"}})
	n.Check(err)
	for _, account := range []string{"A:1", "A:3"} {
		if got, err := a.Originator(ctx, account); wallet.RefusalOf(err) != "not_found" {
			t.Errorf("%s has %v (%v)", account, got, err)
		}
	}
}
