package bank_test

import (
	"context"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/examples/bank/books"
	"example.com/relay/lab/banks"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

func TestAnOrderThatWaitedIsScreenedBeforeItLocks(t *testing.T) {
	slow.Medium(t)
	w := newWorld(t)
	w.b.With(func(r *books.Round) { r.Watched = []string{"Trudy"} })
	w.Stop("B/wallet")
	watched, sound := order("watched", "A:1", "B:1", 100), order("sound", "A:1", "B:1", 100)
	watched.Parties, watched.Deadline, sound.Deadline = client.Parties(`{"name":"Trudy"}`), time.Now().Add(5*time.Minute), time.Now().Add(5*time.Minute)
	w.Stop("A/wallet")
	w.Wipe("A/wallet")
	w.Start("A/wallet")
	w.Eventually("the orders to be taken", func() bool {
		result, err := w.Wallet("A").Batch(t.Context(), client.Batch{Orders: []client.Order{watched, sound}})
		return err == nil && len(result.Orders) == 0
	})
	w.Nodes["B/wallet"].Config.Bank.Screen = true
	w.Start("B/wallet")
	w.end(watched, "refused declined")
	w.end(sound, "paid")
}

// A limiter approves what is under 500, and knows who A:1 is.
type limiter struct{ *banks.Memory }

func (limiter) Do(_ context.Context, calls []banking.Call) (answers []banking.Answer, _ error) {
	for _, c := range calls {
		if c.Amount >= 500 {
			answers = append(answers, banking.Answer{Refusal: banking.Declined, Reason: "daily_limit"})
		} else {
			answers = append(answers, banking.Answer{State: banking.Approved, Parties: client.Parties(fmt.Sprintf(`{"originator":{"via":"%v"}}`, c.Route))})
		}
	}
	return answers, nil
}

func TestACoreScreensCashAndGivesReasonsAndTheSendersData(t *testing.T) {
	w := newWorld(t)
	server := httptest.NewServer(banking.Handler(limiter{banks.NewMemory(nil)}, []byte(strings.Repeat("s", 32))))
	defer server.Close()
	a, ctx := w.Wallet("A"), t.Context()
	old := client.Cash{Key: "old", Amount: 900}
	_, err := a.Withdraw(ctx, "A:1", old)
	w.Check(err)
	w.Restart("A/wallet", func(n *pocket.Node) { n.Config.Bank.URL, n.Config.Bank.Screen = server.URL, true })
	if _, err := a.Withdraw(ctx, "A:1", old); err != nil {
		t.Errorf("a repeat of cash that has moved gets %v", err)
	}
	for _, move := range []func(context.Context, string, client.Cash) (client.Payment, error){a.Deposit, a.Withdraw} {
		_, err := move(ctx, "A:1", client.Cash{Key: "large", Amount: 500})
		if refusal, _ := err.(*client.Error); refusal == nil || refusal.Code != "not_approved" || refusal.Reason != "daily_limit" {
			t.Errorf("cash over the limit gets %v", err)
		}
		_, err = move(ctx, "A:1", client.Cash{Key: "small", Amount: 499})
		w.Check(err)
	}
	w.pay("large", "A:1", "B:1", 500, "refused not_approved")
	if p, _ := a.Payment(ctx, "A:1", "large"); p.Failure.Reason != "daily_limit" || p.Failure.By != "A/core" {
		t.Errorf("it has failed for %+v", *p.Failure)
	}
	w.pay("small", "A:1", "B:1", 100, "paid")
	if sent, err := a.SentParties(ctx, "A:1", "small"); !strings.Contains(string(sent), "{[A B] [AB]}") {
		t.Errorf("it has sent %s (%v)", sent, err)
	}
}

func TestATransferToAConnectorIsScreenedAndExported(t *testing.T) {
	bugs.Open(t, 5411, bugs.Always)
	w := newWorld(t)
	server := httptest.NewServer(banking.Handler(limiter{banks.NewMemory(nil)}, []byte(strings.Repeat("s", 32))))
	defer server.Close()
	a, ctx, treasury := w.Wallet("A"), t.Context(), "A:AB"+client.TreasurySuffix
	_, err := a.ChangeAccounts(ctx, client.AccountChange{Action: client.Open, Accounts: []string{treasury}})
	w.Check(err)
	_, err = a.Withdraw(ctx, "A:1", client.Cash{Key: "for the float", Amount: 1200})
	w.Check(err)
	w.Restart("A/wallet", func(n *pocket.Node) { n.Config.Bank.URL, n.Config.Bank.Screen = server.URL, true })
	sweep := func(deposits ...string) int64 {
		for _, key := range deposits {
			_, err := a.Deposit(ctx, treasury, client.Cash{Key: key, Amount: 400})
			w.Check(err)
		}
		swept, _ := a.Sweep(ctx, treasury)
		return swept.Amount
	}
	if sweep("small") != 400 {
		t.Fatal("set-up: a small sum is not swept")
	}
	var export strings.Builder
	if w.Check(a.TravelRuleExport(ctx, time.Time{}, time.Time{}, &export)); !strings.Contains(export.String(), treasury) {
		t.Errorf("the regulator's export lacks it:\n%s", &export)
	}
	if swept := sweep("first", "second"); swept > 0 {
		t.Errorf("%d has left, which is over the core's limit", swept)
	}
}

func TestAReservationDoesNotCoverDataThatChangedBeforeARestart(t *testing.T) {
	w := newWorld(t)
	identify := func(name string) {
		w.Check(w.Wallet("A").Identify(t.Context(), client.Originator{Account: "A:2541", Parties: client.Parties(`{"originator":{"name":"` + name + `"}}`)}))
	}
	w.a.unlisted.Store(true) // No sweep ends the order first.
	identify("Amina")
	w.Stop("AB")
	o := order("rent", "A:2541", "B:811", 100)
	o.Deadline = time.Now().Add(5 * time.Minute)
	_, err := w.Wallet("A").Batch(t.Context(), client.Batch{Orders: []client.Order{o}})
	w.Check(err)
	w.Eventually("the reserve", func() bool { return w.a.Account("2541").Reserved > 0 })
	identify("Trudy")
	w.Stop("A/wallet")
	w.Start("A/wallet")
	w.Start("AB")
	w.Ready()
	w.end(o, "refused originator_changed")
}
