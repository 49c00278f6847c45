package accounts_test

import (
	"slices"
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
)

func TestAHolderKeepsItsHistoryThoughARestoreLosesTheReopening(t *testing.T) {
	bugs.Open(t, 2597, bugs.Always)
	f := loseAReopening(t)
	history, err := f.holder("A:1").History(t.Context(), "A:1", 0)
	f.Check(err)
	if !slices.ContainsFunc(history.Events, func(e client.Event) bool { return e.Payment.Key == "rent" }) {
		t.Errorf("the holder has paid its rent, which is not among the %d events of its history", len(history.Events))
	}
}

func TestAChoiceToBeAskedOutlastsAThiefsDeletions(t *testing.T) {
	bugs.Open(t, 3560, bugs.Always)
	f := newFirm(t)
	f.Check(f.api.SetAutoAccept(t.Context(), "A:1", false))
	f.rob(deleteEveryRow)
	a, err := f.api.Account(t.Context(), "A:1")
	if f.Check(err); a.AutoAccept {
		t.Error("the customer chose to be asked, and the wallet accepts for it again")
	}
}

func TestCashAndPaymentsWithinOneLedgerOutlastARestore(t *testing.T) {
	bugs.Open(t, 6010, bugs.Always)
	f := newFirm(t)
	backup := f.Backup("A/0")
	f.Check(second(f.api.Deposit(t.Context(), "A:1", client.Cash{Key: "in", Amount: 500})))
	f.Check(second(f.api.Withdraw(t.Context(), "A:2", client.Cash{Key: "out", Amount: 300})))
	f.pay("rent", "A:3", "A:4", 100, "paid")
	balances := func() (all []int64) {
		for _, account := range []string{"A:1", "A:2", "A:3", "A:4"} {
			a, err := f.api.Account(t.Context(), account)
			f.Check(err)
			all = append(all, a.Available)
		}
		return all
	}
	confirmed := balances()
	f.restore(backup)
	if after := balances(); !slices.Equal(after, confirmed) {
		t.Errorf("the balances were %v, and are %v", confirmed, after)
	}
}
