package operator_test

import (
	"errors"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/operator"
	"example.com/relay/lab/testkit/pocket"
)

func TestTheBookIsServedAsItWasAtACutOff(t *testing.T) {
	n, ctx := pocket.New(t, local.Options{AutoAccept: true}), t.Context()
	c, err := n.Local.Config(local.Operator("B"))
	n.Check(err)
	direct, err := operator.NewBook(operator.NewLine(c, c.Network.Ledger("B")))
	n.Check(err)
	server := httptest.NewServer(operator.Handler(direct, func() (string, error) { return "the secret", nil }))
	defer server.Close()
	book := client.NewBook(server.URL, "the secret")
	pay := func(key string) client.Payment {
		_, err := n.Wallet("A").Pay(ctx, client.Order{Key: key, Sender: "A:1", Receiver: "B:1", Amount: 7, MaxCost: 9})
		n.Check(err)
		p, err := n.Wallet("A").Wait(ctx, "A:1", key)
		n.Check(err)
		return p
	}
	want := func(text *strings.Builder, err error, parts ...string) {
		t.Helper()
		for _, part := range parts {
			if n.Check(err); !strings.Contains(text.String(), part) {
				t.Errorf("%q is not in:\n%s", part, text)
			}
		}
		text.Reset()
	}

	first := pay("first")
	cut := time.Now()
	pay("second")
	text := new(strings.Builder)
	want(text, book.TrialBalance(ctx, cut, text), "account,B:1,100007,", "account,B:AB,999993,", "total,,2000000,", "issued,,2000000,")
	want(text, book.Statement(ctx, "B:AB", time.Time{}, cut, text), first.ID, "Z,,,,,999993,JPY,\n")

	freeze := client.FreezeOrder{Key: "order", Account: "B:AB", Reason: "order 12"}
	lift := client.FreezeOrder{Key: "order", Account: "B:AB", Reason: "ended", Lift: true}
	for i, order := range []client.FreezeOrder{freeze, freeze, lift, lift} {
		if a, err := book.Freeze(ctx, order); err != nil || a.ByOperator != (i < 2) {
			t.Errorf("after order %d it is %+v: %v", i, a, err)
		}
	}
	if page, err := book.Journal(ctx, 0); err != nil || len(page.Entries) < 2 || page.Entries[0].Action != "unfreeze" || page.Entries[1].Reference != "order 12" {
		t.Errorf("the journal is %+v: %v", page, err)
	}

	second := func(_ any, err error) error { return err }
	for name, err := range map[string]error{
		"a wrong token":      second(client.NewBook(server.URL, "another").Totals(ctx)),
		"a late repeat":      second(book.Freeze(ctx, freeze)),
		"a future cut-off":   book.TrialBalance(ctx, time.Now().Add(time.Hour), text),
		"another ledger":     second(book.Account(ctx, "A:1")),
		"an unknown account": second(book.Freeze(ctx, client.FreezeOrder{Key: "k", Account: "B:nobody", Reason: "r"})),
		"no key":             second(book.Freeze(ctx, client.FreezeOrder{Account: "B:1", Reason: "r"})),
	} {
		if _, refused := errors.AsType[*client.Error](err); !refused || text.Len() > 0 {
			t.Errorf("%s gets %v", name, err)
		}
	}
}
