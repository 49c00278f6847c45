package api_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestAnOldPaymentIsToldFromTheArchiveOrRefusedByName(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	n := pocket.New(t, local.Options{AutoAccept: true})
	hooks, ctx := newEndpoint(n), t.Context()
	hooks.setDown(true)
	n.Restart("A/wallet", func(node *pocket.Node) { node.Config.Webhook = hooks.hook })
	a, first, unused := n.Wallet("A"), map[string]client.Payment{}, client.NewKey()
	deadline := time.Now().Add(15 * time.Second)
	order := func(key string) (client.Payment, error) {
		return a.Pay(ctx, client.Order{Key: key, Sender: "A:1", Receiver: "A:2", Amount: 10, MaxCost: 10, Memo: key, Deadline: deadline})
	}
	// Each kind of key, with what a repeat is told if the archive is out of reach.
	keys := map[string]protocol.Refusal{
		client.NewKey(): protocol.TooOld, client.KeyAt(time.Now().Add(time.Hour), [10]byte{}): protocol.TooOld,
		"invoice-7": protocol.Archived, "3f2c1a9e-5b7d-4c1e-9a2b-6d8e0f1a2b3c": protocol.Archived,
	}
	for key := range keys {
		_, err := order(key)
		n.Check(err)
		if first[key], err = a.Wait(ctx, "A:1", key); err != nil || first[key].Receipt == nil {
			t.Fatalf("%s ends as %+v, %v", key, first[key], err)
		}
	}
	n.Restart("A/0", func(node *pocket.Node) { node.Config.Horizon.Duration = time.Second })
	n.Forget("A")
	since := time.Now()
	back := n.MoveVolumes("A")
	n.Restart("A/wallet", func(*pocket.Node) { n.Wipe("A/wallet") })
	hooks.setDown(false)

	refused := func(what string, want protocol.Refusal, err error) {
		t.Helper()
		if wallet.RefusalOf(err) != want {
			t.Errorf("%s gets %v, and not %s", what, err, want)
		}
	}
	history := func() (lines int, _ error) {
		for page, err := a.History(ctx, "A:1", 0); ; page, err = a.History(ctx, "A:1", page.Before) {
			if lines += len(page.Events); err != nil || page.Before == 0 {
				return lines, err
			}
		}
	}
	var text strings.Builder
	for key, want := range keys {
		_, err := order(key)
		refused("a repeat of "+key, want, err)
		_, err = a.Receipt(ctx, "A:1", key)
		refused("the receipt of "+key, protocol.Archived, err)
	}
	_, err := history()
	refused("the history", protocol.Archived, err)
	refused("a statement", protocol.Archived, a.Statement(ctx, "A:1", time.Time{}, time.Time{}, &text))
	refused("an export", protocol.Archived, a.Export(ctx, client.Period{}, &text))
	stream, err := a.Follow(ctx, 0)
	if err == nil {
		_, err = stream.Next()
		stream.Close()
	}
	refused("a stream from the beginning", protocol.Archived, err)
	n.Check(a.Statement(ctx, "A:1", since, time.Time{}, &text))
	n.Check(a.Export(ctx, client.Period{From: since}, &text))

	back()
	for key := range keys {
		if again, err := order(key); err != nil || !reflect.DeepEqual(again, first[key]) {
			t.Errorf("a repeat of %s gets %+v and %v, and not %+v", key, again, err, first[key])
		}
		hooks.await("outgoing.paid "+key, 1)
		hooks.await("incoming.paid "+key, 1)
	}
	_, err = order(unused)
	refused("an old key that was never used", protocol.TooOld, err)
	text.Reset()
	n.Check(a.Statement(ctx, "A:2", time.Time{}, time.Time{}, &text))
	lines, err := history()
	account, _ := a.Account(ctx, "A:1")
	if err != nil || lines != len(keys) || strings.Count(text.String(), ",paid,") != len(keys) || account.Available != int64(100_000-10*len(keys)) {
		t.Errorf("the history has %d lines (%v), the account is %+v, and the receiver's statement is\n%s", lines, err, account, &text)
	}
}

func TestTheExportOfAQuietPeriodEndsWhereTheNextCanGoOn(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	n := pocket.New(t, local.Options{AutoAccept: true})
	a, ctx := n.Wallet("A"), t.Context()
	_, err := a.Pay(ctx, client.Order{Key: "old", Sender: "A:1", Receiver: "A:2", Amount: 10, MaxCost: 10, Deadline: time.Now().Add(15 * time.Second)})
	n.Check(err)
	if p, err := a.Wait(ctx, "A:1", "old"); err != nil || p.State != client.Paid {
		t.Fatalf("it ends as %+v, %v", p, err)
	}
	n.Restart("A/0", func(node *pocket.Node) { node.Config.Horizon.Duration = time.Second })
	n.Forget("A")

	var quiet, next strings.Builder
	n.Check(a.Export(ctx, client.Period{From: time.Now(), Until: time.Now()}, &quiet))
	_, total, _ := strings.Cut(quiet.String(), "\ntotal,")
	var cursor uint64
	_, err = fmt.Sscanf(total, "%d", &cursor)
	n.Check(err)
	if n.Check(a.Export(ctx, client.Period{After: cursor}, &next)); strings.Contains(next.String(), "\nentry,") {
		t.Errorf("the export after the cursor %d has earlier payments again", cursor)
	}
}
