package bank_test

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

func TestAPaymentThatTheCoreHasPostedIsChargedAfterARestore(t *testing.T) {
	bugs.Open(t, 2410, bugs.Always)
	w := newWorld(t)
	balance := func() int64 {
		a, err := w.Wallet("A").Account(t.Context(), "A:1")
		w.Check(err)
		return a.Available
	}
	had := balance()
	w.loseAPosting()
	w.pay("once the ledger has opened", "A:2", "A:2542", 1, "paid")
	if charged, posted := had-balance(), w.a.Account("2541").Balance-1000; charged != posted {
		t.Errorf("the core has posted %d to the receiver, and the sender has paid %d", posted, charged)
	}
}

func TestABreakDoesNotPayTheHolderThatCameAfterAWaiver(t *testing.T) {
	bugs.Open(t, 6040, bugs.Always)
	l := newLettings(t)
	l.loseGift("B/wallet")
	l.Eventually("the wallet to take changes", func() bool {
		result, err := l.Wallet("A").ChangeAccounts(t.Context(), client.AccountChange{Action: client.Open, Accounts: []string{"A:new"}})
		return l.breaks().Open && err == nil && len(result.Refused) == 0
	})
	l.LiftHalt("A")
	l.Operate("A", &protocol.Waive{Era: l.breaks().Era, Connector: "B/wallet"})
	l.close("left", false)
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

// The core has no mark of the closing, as after one by an earlier release.
func TestAHolderKeepsItsPaymentThoughALostClosingIsRepeatedTwice(t *testing.T) {
	bugs.Open(t, 6070, bugs.Always)
	l := newLettings(t)
	backup := l.Backup("A/0")
	l.bank.unmarked.Store(true)
	l.close("", false)
	l.bank.unmarked.Store(false)
	rent := l.paid("rent")
	l.restoreAndRepeat("A", backup, func() {
		l.close("", true)
		l.close("", true)
	})
	l.wantOwner("rent", rent, "own paid")
}
