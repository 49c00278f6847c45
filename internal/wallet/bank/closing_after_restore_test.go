package bank_test

import (
	"cmp"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

var closePooled = client.AccountChange{Action: client.Close, Accounts: []string{"A:2541"}}

func TestALostClosingOfAnIdleHolderLeavesTheNextItsPayments(t *testing.T) {
	slow.Medium(t)
	w, ctx := newWorld(t), t.Context()
	bank := &emptiedCore{core: w.a}
	server := httptest.NewServer(banking.Handler(bank, []byte(strings.Repeat("s", 32))))
	t.Cleanup(server.Close)
	w.Restart("A/wallet", func(n *pocket.Node) { n.Config.Bank.URL = server.URL })
	closing := func() {
		bank.gone.Store(true)
		defer bank.gone.Store(false)
		w.Eventually("the closing", func() bool {
			result, err := w.Wallet("A").ChangeAccounts(ctx, closePooled)
			return err == nil && len(result.Refused) == 0
		})
	}
	closing()
	backup := w.Backup("A/0")
	closing()
	w.pay("rent", "A:2541", "B:811", 100, "paid")
	w.agree(w.a, "A", map[string]int64{"2541": 898})
	w.restore("A", backup)
	w.Eventually("the payment to be put back", func() bool {
		p, err := w.Wallet("A").Payment(ctx, "A:2541", "rent")
		return err == nil && p.State == client.Paid
	})
	closing()
	if _, err := w.Wallet("A").Payment(ctx, "A:2541", "rent"); err != nil {
		t.Errorf("the holder's own payment is refused: %v", err)
	}
}

func TestAPooledAccountWithMoneyIsNotClosedDuringAHalt(t *testing.T) {
	slow.Medium(t)
	w, closed := newWorld(t), false
	w.restoreAndRepeat("A", w.Backup("A/0"), func() {
		w.Eventually("an answer", func() bool {
			result, err := w.Wallet("A").ChangeAccounts(t.Context(), closePooled)
			closed = len(result.Refused) == 0
			return err == nil && (closed || result.Refused[0].Code == "unsupported")
		})
	})
	if closed {
		t.Error("it is said to be closed, though it was never removed from the core")
	}
}

func TestALostClosingThatIsRepeatedTwiceCountsOneHolder(t *testing.T) {
	slow.Medium(t)
	w, ctx := newWorld(t), t.Context()
	bank := &emptiedCore{core: w.a}
	server := httptest.NewServer(banking.Handler(bank, []byte(strings.Repeat("s", 32))))
	t.Cleanup(server.Close)
	w.Restart("A/wallet", func(n *pocket.Node) { n.Config.Bank.URL = server.URL })
	closing := func(lost bool) {
		w.Eventually("the closing", func() bool {
			result, err := w.Wallet("A").ChangeAccounts(ctx, client.AccountChange{Action: client.Close, Accounts: []string{"A:2541"}, Lost: lost})
			return err == nil && len(result.Refused) == 0
		})
	}
	own := func() error { _, err := w.Wallet("A").Payment(ctx, "A:2541", "rent"); return err }
	backup := w.Backup("A/0")
	bank.gone.Store(true)
	closing(false)
	bank.gone.Store(false)
	w.pay("rent", "A:2541", "B:811", 100, "paid")
	w.agree(w.a, "A", map[string]int64{"2541": 898})
	w.restoreAndRepeat("A", backup, func() {
		w.Eventually("the payment to be put back", func() bool { return own() == nil })
		closing(true)
		w.Check(own())
		closing(true)
	})
	if err := own(); err != nil {
		t.Errorf("the holder's own payment is refused: %v", err)
	}
}

// A lettings has a pooled account that changes hands while its ledger is lost and restored.
type lettings struct {
	*world
	bank *emptiedCore
}

func newLettings(t *testing.T) lettings {
	w := newWorld(t)
	bank := &emptiedCore{core: w.a}
	server := httptest.NewServer(banking.Handler(bank, []byte(strings.Repeat("s", 32))))
	t.Cleanup(server.Close)
	w.Restart("A/wallet", func(n *pocket.Node) { n.Config.Bank.URL = server.URL })
	w.Restart("AB", func(n *pocket.Node) {
		n.Config.Connector.Pairs = append(n.Config.Connector.Pairs, config.Pair{From: "B", To: "A", Rate: [2]uint64{1, 1}, Fee: 2})
	})
	w.pay("for the way back", "A:9", "B:9", 50_000, "paid")
	return lettings{w, bank}
}

// close is of an account that the core has removed, unless the closing is lost.
func (l lettings) close(key string, lost bool) (result client.ChangeResult) {
	l.bank.gone.Store(!lost)
	defer l.bank.gone.Store(false)
	change := closePooled
	change.Key, change.Lost = key, lost
	l.Eventually("the closing", func() bool {
		var err error
		result, err = l.Wallet("A").ChangeAccounts(l.Context(), change)
		return err == nil && len(result.Refused) == 0
	})
	return result
}

// paid has the account's holder pay under a key, and returns the payment's ID.
func (l lettings) paid(key string) string {
	l.pay(key, "A:2541", "B:1", 100, "paid")
	l.agree(l.a, "A", nil)
	p, err := l.Wallet("A").Payment(l.Context(), "A:2541", key)
	l.Check(err)
	return p.ID
}

// wantOwner checks what the present holder is told of a payment's key, and how a return of that payment ends.
func (l lettings) wantOwner(key, id, want string) {
	l.Helper()
	_, err := l.Wallet("A").Payment(l.Context(), "A:2541", key)
	l.Eventually("the way back", func() bool {
		_, err := l.Wallet("B").Quote(l.Context(), client.Order{Sender: "B:1", Receiver: "A:1", Amount: 50})
		return err == nil
	})
	back := client.Order{Key: client.NewKey(), Sender: "B:1", Returns: id, Send: 20, MinAmount: 1}
	_, failure := l.Wallet("B").Pay(l.Context(), back)
	l.Check(failure)
	p, failure := l.Wallet("B").Wait(l.Context(), back.Sender, back.Key)
	l.Check(failure)
	got := cmp.Or(string(wallet.RefusalOf(err)), "own") + " " + string(p.State)
	if p.Failure != nil {
		got += " " + p.Failure.Code
	}
	if got != want {
		l.Errorf("the key and the return of %s get %q, and not %q", key, got, want)
	}
}

func TestTwoLostClosingsGiveTheLastHolderItsOwnPaymentsAlone(t *testing.T) {
	slow.Test(t)
	for name, c := range map[string]struct {
		made, repeated []string // Keys.
		unchanged      []int    // Among the repeats.
		last           string
	}{
		"with keys":      {[]string{"one", "two"}, []string{"one", "two", "one", "two"}, []int{2, 3}, "own paid"},
		"with none":      {[]string{"", ""}, []string{"", "", ""}, []int{1, 2}, "own paid"},
		"with one":       {[]string{"one", ""}, []string{"one", "", ""}, []int{2}, "own paid"},
		"out of order":   {[]string{"one", "two"}, []string{"two", "one"}, []int{1}, "own paid"},
		"with a slip":    {[]string{"one", "two"}, []string{"one", "tow"}, nil, "already_debited refunded holder_in_doubt"},
		"with it mended": {[]string{"one", "two"}, []string{"one", "tow", "two"}, nil, "own paid"},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLettings(t)
			backup := l.Backup("A/0")
			l.close(c.made[0], false)
			gift := l.paid("gift")
			l.close(c.made[1], false)
			rent := l.paid("rent")
			l.restoreAndRepeat("A", backup, func() {
				for i, key := range c.repeated {
					result := l.close(key, true)
					if unchanged := len(result.Unchanged) > 0; unchanged != slices.Contains(c.unchanged, i) {
						t.Errorf("repeat %d is said to be unchanged: %v", i, unchanged)
					}
					if list := result.PutBack[0]; len(list) != 2 || list[0].ID == list[1].ID || !slices.Contains([]string{gift, rent}, list[0].ID) {
						t.Errorf("repeat %d lists %v as put back", i, list)
					}
				}
			})
			l.wantOwner("gift", gift, "already_debited refunded holder_in_doubt")
			l.wantOwner("rent", rent, c.last)
		})
	}
}

// The last release told the core nothing of its closings.
func TestTwoLostClosingsThatTheCoreDoesNotKnowAreTwoHolders(t *testing.T) {
	slow.Test(t)
	l := newLettings(t)
	closeUnmarked := func() {
		l.bank.unmarked.Store(true)
		defer l.bank.unmarked.Store(false)
		l.close("", false)
	}
	backup := l.Backup("A/0")
	closeUnmarked()
	gift := l.paid("gift")
	closeUnmarked()
	rent := l.paid("rent")
	l.restoreAndRepeat("A", backup, func() {
		for i, key := range []string{"", "earlier-release:2", "earlier-release:2"} {
			if unchanged := len(l.close(key, true).Unchanged) > 0; unchanged != (i == 2) {
				t.Errorf("whether repeat %d is unchanged is said to be %t", i, unchanged)
			}
		}
	})
	l.wantOwner("gift", gift, "already_debited refunded holder_in_doubt")
	l.wantOwner("rent", rent, "own paid")
}

// The core has no mark of the closing, as after one by an earlier release.
func TestAHolderKeepsItsPaymentThoughALostClosingIsRepeatedTwice(t *testing.T) {
	slow.Medium(t)
	l := newLettings(t)
	backup := l.Backup("A/0")
	l.bank.unmarked.Store(true)
	l.close("", false)
	l.bank.unmarked.Store(false)
	rent := l.paid("rent")
	l.restoreAndRepeat("A", backup, func() {
		l.close("", true)
		again := closePooled
		again.Lost = true
		result, err := l.Wallet("A").ChangeAccounts(t.Context(), again)
		if refusal := result.Refused[0]; err != nil || refusal == nil || !strings.Contains(refusal.Message, "earlier-release:") {
			t.Errorf("the second repeat gets %+v (%v)", result, err)
		}
	})
	l.wantOwner("rent", rent, "own paid")
}

func TestALateRepeatOfAClosingWithItsKeyLeavesTheNextHolderAlone(t *testing.T) {
	l := newLettings(t)
	l.close("moved out", false)
	rent := l.paid("rent")
	change := closePooled
	change.Key = "moved out"
	if result, err := l.Wallet("A").ChangeAccounts(t.Context(), change); err != nil || len(result.Unchanged) != 1 {
		t.Errorf("the repeat gets %+v (%v)", result, err)
	}
	l.wantOwner("rent", rent, "own paid")
	l.close("moved out too", false)
	l.wantOwner("rent", rent, "key_reused refunded unknown_account")
}
