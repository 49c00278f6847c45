package api_test

import (
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

func settle(n *pocket.Network, w *client.Client, o client.Order) client.Payment {
	n.Helper()
	_, err := w.Pay(n.Context(), o)
	n.Check(err)
	p, err := w.Wait(n.Context(), o.Sender, o.Key)
	n.Check(err)
	return p
}

// columns returns some of a CSV's, by name, as one text for each line.
func columns(n *pocket.Network, write func(io.Writer) error, names ...string) (lines []string) {
	n.Helper()
	var text strings.Builder
	n.Check(write(&text))
	rows, err := csv.NewReader(strings.NewReader(text.String())).ReadAll()
	n.Check(err)
	for _, row := range rows[1:] {
		var cells []string
		for _, name := range names {
			cells = append(cells, row[slices.Index(rows[0], name)])
		}
		lines = append(lines, strings.Join(cells, "|"))
	}
	return lines
}

func customerOf(n *pocket.Network, account string) *client.Client {
	token, err := n.Wallet(account[:1]).Token(n.Context(), account)
	n.Check(err)
	url, _, _ := n.Local.API(account[:1])
	return client.New(url, token)
}

func TestAPaymentIsFoundByItsIDByThoseWhoMayReadIt(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	a, ctx := n.Wallet("A"), t.Context()
	abroad := settle(n, a, client.Order{Key: "abroad", Sender: "A:1", Receiver: "B:2", Amount: 7, MaxCost: 9})
	local := settle(n, a, client.Order{Key: "local", Sender: "A:1", Receiver: "A:2", Amount: 7, MaxCost: 9})
	cash, err := a.Withdraw(ctx, "A:1", client.Cash{Key: "slip", Amount: 1})
	n.Check(err)
	n.Check(n.Wallet("B").SetAutoAccept(ctx, "B:3", false))
	pending, err := a.Pay(ctx, client.Order{Key: "pending", Sender: "A:1", Receiver: "B:3", Amount: 7, MaxCost: 9, Deadline: time.Now().Add(10 * time.Minute)})
	n.Check(err)
	n.Eventually("an attempt", func() bool { pending, _ = a.Payment(ctx, "A:1", "pending"); return pending.ID != "" })
	declined := client.Order{Key: "declined", Sender: "A:1", Receiver: "B:3", Amount: 7, MaxCost: 9}
	refunded, err := a.Pay(ctx, declined)
	n.Check(err)
	n.Eventually("a refusal", func() bool {
		refunded, _ = a.Payment(ctx, "A:1", "declined")
		return refunded.ID != "" && n.Wallet("B").Decline(ctx, refunded.ID) == nil
	})
	refunded = settle(n, a, declined)
	for at, want := range map[time.Time]int{abroad.Updated: 0, abroad.Updated.Add(time.Microsecond): 1} {
		if found, err := a.FindBetween(ctx, "A:1", abroad.ID, time.Time{}, at); len(found) != want {
			t.Errorf("until %v it finds %v (%v)", at, found, err)
		}
	}
	for _, c := range []struct {
		*client.Client
		account, id, want string
	}{
		{a, "", abroad.ID, "[abroad paid]"}, {a, "A:1", strings.ToUpper(abroad.ID), "[abroad paid]"}, {n.Wallet("B"), "", abroad.ID, "[ paid]"},
		{a, "", local.ID, "[local paid  paid]"}, {customerOf(n, "A:2"), "", local.ID, "[ paid]"}, {a, "A:1", cash.ID, "[slip paid]"},
		{a, "", pending.ID, "[pending pending]"}, {customerOf(n, "A:2"), "", pending.ID, "not_found"},
		{customerOf(n, "A:2"), "", abroad.ID, "not_found"}, {customerOf(n, "A:2"), "A:1", abroad.ID, "not_authorized"},
		{a, "A:1", refunded.ID, "[declined refunded]"}, {a, "", "abroad", "malformed"}, {a, "A:nobody", abroad.ID, "unknown_account"},
	} {
		found, err := c.Find(ctx, c.account, c.id)
		var shown []string
		for _, p := range found {
			shown = append(shown, p.Key, string(p.State))
		}
		if got := fmt.Sprint(shown); got != c.want && string(wallet.RefusalOf(err)) != c.want {
			t.Errorf("%q in %q finds %s (%v), and should %s", c.id, c.account, got, err, c.want)
		}
	}
}

func TestAFilterPicksFromAllOfAHistory(t *testing.T) {
	slow.Medium(t)
	n := pocket.New(t, local.Options{AutoAccept: true})
	a, ctx := n.Wallet("A"), t.Context()
	var batch client.Batch
	for i := range int64(450) {
		batch.Orders = append(batch.Orders, client.Order{Key: fmt.Sprint(i), Sender: "A:1", Receiver: fmt.Sprint("A:", 2+i%3), Amount: 1 + i%100, MaxCost: 200})
	}
	_, err := a.Batch(ctx, batch)
	n.Check(err)
	for _, o := range batch.Orders {
		settle(n, a, o)
	}
	last := settle(n, a, client.Order{Key: "last", Sender: "A:1", Receiver: "B:2", Amount: 500, MaxCost: 600})
	for f, want := range map[client.Filter]int{
		{Counterparty: "A:2"}: 150, {Counterparty: "A"}: 450, {Counterparty: "B"}: 1, {Least: 502, Most: 502}: 1, {Least: 51, Most: 60, Counterparty: "A:9"}: 0,
		{Counterparty: "B:2"}: 1, {Counterparty: "B:3"}: 0, {Most: 10}: 50, {From: last.Updated}: 1, {Until: last.Updated}: 450,
	} {
		keys := map[string]int{}
		for page, err := a.Search(ctx, "A:1", f, 0); ; page, err = a.Search(ctx, "A:1", f, page.Before) {
			n.Check(err)
			for _, e := range page.Events {
				if keys[e.Payment.Key]++; keys[e.Payment.Key] > 1 {
					t.Fatalf("%+v has %s twice", f, e.Payment.Key)
				}
			}
			if page.Before == 0 {
				break
			}
		}
		if len(keys) != want {
			t.Errorf("%+v picks %d, and should %d", f, len(keys), want)
		}
	}
	n.Eventually("its arrival", func() bool { page, _ := n.Wallet("B").History(ctx, "B:2", 0); return len(page.Events) > 0 })
	for with, want := range map[string]int{"A": 1, "A:1": 1, "A:2": 0, "B": 0} {
		if page, err := n.Wallet("B").Search(ctx, "B:2", client.Filter{Counterparty: with}, 0); err != nil || len(page.Events) != want {
			t.Errorf("the receiver has %d payments with %s (%v)", len(page.Events), with, err)
		}
	}
	for _, f := range []client.Filter{{Least: -1}, {Least: 5, Most: 4}, {Counterparty: "a b"}, {From: last.Updated, Until: last.Updated.Add(-1000)}} {
		if _, err := a.Search(ctx, "A:1", f, 0); wallet.RefusalOf(err) == "" {
			t.Errorf("%+v gets %v", f, err)
		}
	}
}

func TestAStatementHasBalancesFeesAndReturns(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	a, ctx := n.Wallet("A"), t.Context()
	n.Check(a.SetTariffs(ctx, []client.Tariff{{To: "B", Fixed: 30}}))
	settle(n, a, client.Order{Key: "before", Sender: "A:1", Receiver: "A:2", Amount: 100, MaxCost: 100})
	first := settle(n, a, client.Order{Key: "abroad", Sender: "A:1", Receiver: "B:2", Amount: 1000, MaxCost: 2000})
	gift := settle(n, a, client.Order{Key: "gift", Sender: "A:2", Receiver: "A:1", Amount: 500, MaxCost: 500})
	back := settle(n, a, client.Order{Key: "back", Sender: "A:1", Returns: gift.ID, Send: 200, MinAmount: 1})
	statement := func(from, until time.Time, want ...string) {
		t.Helper()
		got := columns(n, func(to io.Writer) error { return a.FullStatement(ctx, "A:1", from, until, to) }, "state", "debit", "credit", "balance", "fee", "other_amount", "returns", "returned")
		if !slices.Equal(got, want) {
			t.Errorf("it has\n%s", strings.Join(got, "\n"))
		}
	}
	statement(first.Updated, back.Updated, "opening|||999.00||||", "paid|10.32||988.68|0.30|1000||", "paid||5.00|993.68||||2.00", "closing|||993.68||||")
	statement(back.Updated, time.Time{}, "opening|||993.68||||", "paid|2.00||991.68|||"+gift.ID+"|", "closing|||991.68||||")
	statement(first.Updated.Add(time.Microsecond), gift.Updated, "opening|||988.68||||", "closing|||988.68||||")
}
