package bank_test

import (
	"strings"
	"testing"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// The provider sees its slip, and repeats both in their order before it ends the halt.
func TestLostClosingsThatWereRepeatedOutOfOrderCanBeMended(t *testing.T) {
	slow.Medium(t)
	l := newLettings(t)
	backup := l.Backup("A/0")
	l.close("one", false)
	gift := l.paid("gift")
	l.close("two", false)
	rent := l.paid("rent")
	l.restoreAndRepeat("A", backup, func() {
		for _, key := range []string{"two", "one", "one", "two"} {
			l.close(key, true)
		}
	})
	l.wantOwner("gift", gift, "already_debited refunded holder_in_doubt")
	l.wantOwner("rent", rent, "own paid")
}

func (l lettings) breaks() *protocol.Breaks {
	return l.Operate("A", new(protocol.GetBreaks)).Body.(*protocol.Breaks)
}

// loseGift has a restore lose a payment of 70 to the pooled account before its core has posted it. Its connector stays away, as may others.
func (l lettings) loseGift(away ...string) {
	backup := l.Backup("A/0")
	l.a.fails.Store(banking.Commit)
	l.Eventually("the way back", func() bool {
		_, err := l.Wallet("B").Quote(l.Context(), client.Order{Sender: "B:1", Receiver: "A:1", Amount: 70})
		return err == nil
	})
	_, err := l.Wallet("B").Pay(l.Context(), order("gift", "B:1", "A:2541", 70))
	l.Check(err)
	if p, err := l.Wallet("B").Wait(l.Context(), "B:1", "gift"); err != nil || p.State != client.Paid {
		l.Fatalf("set-up: the payment is %s (%v)", p.State, err)
	}
	for _, name := range append(away, "AB", "A/wallet", "A/0") {
		l.Stop(name)
	}
	l.Restore("A/0", backup)
	l.a.fails.Store(banking.Verb(""))
	l.Start("A/0")
	l.Start("A/wallet")
	for _, name := range []string{"AB", restore.UnknownKeys} {
		l.Operate("A", &protocol.Waive{Era: l.breaks().Era, Connector: name})
	}
}

// Only the sender's wallet can list the break.
func TestNoAccountIsClosedWhileABreakMayYetBeListedForIt(t *testing.T) {
	slow.Medium(t)
	l := newLettings(t)
	change := func(action client.Action, account string) error {
		result, err := l.Wallet("A").ChangeAccounts(t.Context(), client.AccountChange{Action: action, Accounts: []string{account}})
		if err == nil && result.Refused[0] != nil {
			return result.Refused[0]
		}
		return err
	}
	l.loseGift("B/wallet")
	l.Eventually("a new account", func() bool { return l.breaks().Open && change(client.Open, "A:new") == nil })
	l.LiftHalt("A")
	l.bank.gone.Store(true)
	accounts := []string{"A:2541", "A:new"}
	for _, account := range accounts {
		if err := change(client.Close, account); wallet.RefusalOf(err) != protocol.Unavailable || !strings.Contains(err.Error(), "B/wallet") {
			t.Errorf("the closing of %s gets %v", account, err)
		}
	}
	l.Operate("A", &protocol.Waive{Era: l.breaks().Era, Connector: "B/wallet"})
	for _, account := range accounts {
		l.Eventually("the closing", func() bool { return change(client.Close, account) == nil })
	}
}

// The account changes hands after the restore, and so no closing is lost.
func TestABreakOfAPooledAccountDoesNotPayItsNextHolder(t *testing.T) {
	slow.Medium(t)
	l := newLettings(t)
	l.loseGift()
	l.Eventually("the break", func() bool { return len(l.breaks().Breaks) == 1 })
	owed := l.breaks().Breaks[0]
	l.Eventually("the end of B's check", func() bool { return len(l.breaks().Unchecked) == 0 })
	l.LiftHalt("A")
	l.bank.gone.Store(true)
	result, err := l.Wallet("A").ChangeAccounts(t.Context(), client.AccountChange{Action: client.Close, Accounts: []string{"A:2541"}, Key: "left"})
	l.Check(err)
	if refusal := result.Refused[0]; refusal != nil {
		if refusal.Code != string(protocol.NotEmpty) {
			t.Errorf("the closing gets %v", refusal)
		}
		return
	}
	l.bank.gone.Store(false)
	before := l.a.Account("2541").Balance
	l.FundSuspense("A", owed.Amount)
	l.Operate("A", &protocol.Settle{Break: owed.ID()})
	l.agree(l.a, "A", map[string]int64{"2541": before})
	token, err := l.Wallet("A").Token(t.Context(), "A:2541")
	l.Check(err)
	url, _, _ := l.Local.API("A")
	if history, err := client.New(url, token).History(t.Context(), "A:2541", 0); err != nil || len(history.Events) > 0 {
		t.Errorf("the next holder is shown %d of the last one's payments (%v)", len(history.Events), err)
	}
}

// No closing is lost: the account changes hands after the restore, while the provider has yet to end the halt.
func TestABreakDoesNotPayTheHolderThatCameDuringTheHalt(t *testing.T) {
	slow.Test(t)
	l := newLettings(t)
	l.loseGift("B/wallet")
	l.Eventually("the ledger", func() bool { return l.breaks().Open })
	l.bank.gone.Store(true)
	var result client.ChangeResult
	var err error
	l.Eventually("an answer to the closing", func() bool {
		result, err = l.Wallet("A").ChangeAccounts(t.Context(), client.AccountChange{Action: client.Close, Accounts: []string{"A:2541"}, Key: "left"})
		return err == nil || strings.Contains(err.Error(), "B/wallet")
	})
	if err != nil || len(result.Refused) > 0 {
		return
	}
	l.bank.gone.Store(false)
	l.LiftHalt("A")
	l.Start("B/wallet")
	l.Eventually("the break", func() bool { return len(l.breaks().Breaks) == 1 })
	owed, before := l.breaks().Breaks[0], l.a.Account("2541").Balance
	l.FundSuspense("A", owed.Amount)
	l.Operate("A", &protocol.Settle{Break: owed.ID()})
	l.agree(l.a, "A", nil)
	if after := l.a.Account("2541").Balance; after != before {
		t.Errorf("the next holder is paid %d of the last one's", after-before)
	}
}

// The payment is found by its sender's wallet, or brought back by its connector.
func TestABreakDoesNotPayTheHolderThatCameAfterAWaiver(t *testing.T) {
	slow.Medium(t)
	for _, returns := range []string{"B/wallet", "AB"} {
		t.Run(returns, func(t *testing.T) {
			l := newLettings(t)
			l.loseGift("B/wallet")
			l.Eventually("the wallet to take changes", func() bool {
				result, err := l.Wallet("A").ChangeAccounts(t.Context(), client.AccountChange{Action: client.Open, Accounts: []string{"A:new"}})
				return l.breaks().Open && err == nil && len(result.Refused) == 0
			})
			l.LiftHalt("A")
			l.Operate("A", &protocol.Waive{Era: l.breaks().Era, Connector: "B/wallet"})
			l.close("left", false)
			l.Start(returns)
			l.Eventually("the break", func() bool { return len(l.breaks().Breaks) == 1 })
			owed, before := l.breaks().Breaks[0], l.a.Account("2541").Balance
			l.FundSuspense("A", owed.Amount)
			l.Operate("A", &protocol.Settle{Break: owed.ID()})
			l.agree(l.a, "A", nil)
			if after := l.a.Account("2541").Balance; after != before {
				t.Errorf("the next holder is paid %d of the last one's", after-before)
			}
			if float, err := l.Wallet("A").Account(t.Context(), "A:"+client.Float); err != nil || float.Available != 70 {
				t.Errorf("the provider has %d of the last holder's 70 (%v)", float.Available, err)
			}
		})
	}
}
