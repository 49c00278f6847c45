package bank_test

import (
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/pocket"
)

var closePooled = client.AccountChange{Action: client.Close, Accounts: []string{"A:2541"}}

func TestALostClosingOfAnIdleHolderLeavesTheNextItsPayments(t *testing.T) {
	bugs.Open(t, 3045, bugs.Always)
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
