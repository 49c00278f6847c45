package bank_test

import (
	"context"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

// An emptiedCore has no accounts while gone is set.
type emptiedCore struct {
	*core
	gone     atomic.Bool
	unmarked atomic.Bool // It keeps no mark, as if the wallet left none.
}

func (c *emptiedCore) Do(ctx context.Context, calls []banking.Call) ([]banking.Answer, error) {
	for i := range calls {
		if calls[i].Do == banking.LookUp && c.gone.Load() {
			calls[i].Account = "2549"
		}
		if calls[i].Do == banking.Release && c.unmarked.Load() {
			calls[i].ID = "mark-of-nothing"
		}
	}
	return c.core.Do(ctx, calls)
}

func TestWhatAPooledAccountsHolderHadCanBeEndedOnceItsCoreHasRemovedIt(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	bank := &emptiedCore{core: w.a}
	server := httptest.NewServer(banking.Handler(bank, []byte(strings.Repeat("s", 32))))
	t.Cleanup(server.Close)
	w.Restart("A/wallet", func(n *pocket.Node) { n.Config.Bank.URL = server.URL })
	provider := w.Wallet("A")
	closing := func() (client.ChangeResult, error) {
		return provider.ChangeAccounts(ctx, client.AccountChange{Action: client.Close, Accounts: []string{"A:2541"}})
	}
	w.pay("rent", "A:2541", "B:811", 100, "paid")
	for i, end := range []func() error{
		func() error { return provider.RevokeAccountToken(ctx, "A:2541") },
		func() error { _, err := closing(); return err },
	} {
		token, err := provider.Token(ctx, "A:2541")
		w.Check(err)
		bank.gone.Store(true)
		w.Check(end())
		bank.gone.Store(false)
		url, _, _ := w.Local.API("A")
		if _, err := client.New(url, token).Account(ctx, "A:2541"); wallet.RefusalOf(err) != "unauthenticated" {
			t.Errorf("the token of holder %d gets %v", i, err)
		}
	}
	if _, err := provider.Pay(ctx, order("rent", "A:2541", "B:811", 100)); wallet.RefusalOf(err) != "key_reused" {
		t.Errorf("the last holder's key gets %v", err)
	}
	if result, err := closing(); err != nil || len(result.Refused) != 1 {
		t.Errorf("a late repeat of the closing gets %v (%v)", result.Refused, err)
	}
	w.agree(w.a, "A", map[string]int64{"2541": 898})
}

func TestAPooledClosingThatIsRepeatedCountsOneHolder(t *testing.T) {
	slow.Medium(t)
	w, closing := loseClosings(t, false)
	closing()
	w.pay("rent", "A:2541", "B:811", 100, "paid")
}

// The second closing may be a repeat of the first, or end the holder who paid.
func TestAKeyIsInDoubtIfItsHolderCannotBeKnown(t *testing.T) {
	slow.Medium(t)
	for name, restoredBefore := range map[string]bool{"first restore": false, "second restore": true} {
		t.Run(name, func(t *testing.T) {
			w, closing := loseClosings(t, restoredBefore)
			closing()
			closing()
			_, repeat := w.Wallet("A").Pay(t.Context(), order("rent", "A:2541", "B:811", 100))
			_, read := w.Wallet("A").Payment(t.Context(), "A:2541", "rent")
			_, first := w.Wallet("A").Payment(t.Context(), "A:2541", "gift")
			if wallet.RefusalOf(repeat) != "already_debited" || wallet.RefusalOf(read) != "already_debited" || wallet.RefusalOf(first) != "key_reused" {
				t.Errorf("a repeat gets %v, a read %v, and the first holder's key %v", repeat, read, first)
			}
		})
	}
}

// loseClosings has a restore lose a closing that was made twice, and put the next holder's payment back.
func loseClosings(t *testing.T, restoredBefore bool) (*world, func()) {
	w, ctx := newWorld(t), t.Context()
	bank := &emptiedCore{core: w.a}
	server := httptest.NewServer(banking.Handler(bank, []byte(strings.Repeat("s", 32))))
	t.Cleanup(server.Close)
	w.Restart("A/wallet", func(n *pocket.Node) { n.Config.Bank.URL = server.URL })
	closing := func() {
		bank.gone.Store(true)
		defer bank.gone.Store(false)
		w.Eventually("the closing", func() bool {
			result, err := w.Wallet("A").ChangeAccounts(ctx, client.AccountChange{Action: client.Close, Accounts: []string{"A:2541"}})
			return err == nil && len(result.Refused) == 0
		})
	}
	if restoredBefore {
		w.restore("A", w.Backup("A/0"))
	}
	w.pay("gift", "A:2541", "B:811", 100, "paid")
	w.agree(w.a, "A", map[string]int64{"2541": 898})
	backup := w.Backup("A/0")
	closing()
	closing()
	w.pay("rent", "A:2541", "B:811", 100, "paid")
	w.agree(w.a, "A", map[string]int64{"2541": 796})
	w.restore("A", backup)
	w.Eventually("the payment to be put back", func() bool {
		p, err := w.Wallet("A").Payment(ctx, "A:2541", "rent")
		return err == nil && p.State == client.Paid
	})
	return w, closing
}

func TestALostClosingCanBeRepeatedThoughTheCoreHasANewHolder(t *testing.T) {
	slow.Medium(t)
	w := newWorld(t)
	w.pay("rent", "A:2541", "B:811", 100, "paid")
	w.restoreAndRepeat("A", w.Backup("A/0"), func() {
		change := client.AccountChange{Action: client.Close, Accounts: []string{"A:2541"}}
		w.Eventually("the refusal of a closing that is not called lost", func() bool {
			result, err := w.Wallet("A").ChangeAccounts(t.Context(), change)
			if err == nil && len(result.Refused) == 0 {
				t.Fatal("an account that the core has is said to be closed")
			}
			return err == nil && result.Refused[0].Code == "unsupported"
		})
		change.Lost = true
		w.Eventually("the closing", func() bool {
			result, err := w.Wallet("A").ChangeAccounts(t.Context(), change)
			if refusal := result.Refused[0]; refusal != nil && refusal.Code == "unsupported" {
				t.Fatal(refusal)
			}
			return err == nil && len(result.Refused) == 0
		})
	})
	if p, err := w.Wallet("A").Pay(t.Context(), order("rent", "A:2541", "B:811", 100)); wallet.RefusalOf(err) != "key_reused" {
		t.Errorf("the next holder's order is told %s (%v)", p.State, err)
	}
}
