package accounts_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/memdisk"
	"example.com/relay/lab/pocket"
	"example.com/relay/lab/slow"
)

// restore loses the wallet's disk too, and returns once the ledger has reconciled.
func (f firm) restore(backup *memdisk.Disk) {
	f.Restart("A/wallet", func(*pocket.Node) {
		f.Wipe("A/wallet")
		f.Stop("A/0")
		f.Restore("A/0", backup)
		f.Start("A/0")
	})
	f.Eventually("the ledger to open", func() bool { return wallet.RefusalOf(second(f.api.Payment(f.Context(), "A:1", "none"))) == "not_found" })
}

func TestARestoreThatLosesAProvidersFirstDeedStillHalts(t *testing.T) {
	slow.Test(t)
	n := pocket.New(t, local.Options{AutoAccept: true})
	f, backup := firm{n, n.Wallet("A")}, n.Backup("A/0")
	f.refuses("unsupported", second(f.api.ChangeAccounts(t.Context(), client.AccountChange{Action: client.Freeze, Accounts: []string{"A:1"}})))
	f.Restart("A/wallet", func(n *pocket.Node) { n.Config.Wallet.Freezes = true })
	f.change(client.Freeze, "", "A:1")
	f.restore(backup)
	f.refuses("unavailable", second(f.api.Pay(t.Context(), order("a", "A:1", "B:2", 1))))
	f.change(client.Freeze, "", "A:1")
	f.refuses("unavailable", second(f.api.Pay(t.Context(), order("a", "A:2", "B:2", 1))))
	f.Check(second(f.api.Confirm(t.Context(), "freezes")))
	f.loseDisk()
	f.pay("a", "A:1", "B:2", 1, "frozen")
	f.pay("a", "A:2", "B:2", 1, "paid")
}

func TestALostWithdrawalIsMadeAgainBeforeItsMoneyCanBeSpent(t *testing.T) {
	slow.Test(t)
	f := newFirm(t)
	backup, cash := f.Backup("A/0"), client.Cash{Key: "slip", Amount: 100_000}
	f.Check(second(f.api.Withdraw(t.Context(), "A:1", cash)))
	f.restore(backup)
	f.refuses("unavailable", second(f.api.Withdraw(t.Context(), "A:1", cash)))
	cash.PaidOut = true
	for range 2 {
		f.Check(second(f.api.Withdraw(t.Context(), "A:1", cash)))
	}
	f.Check(second(f.api.Confirm(t.Context(), "freezes")))
	f.pay("again", "A:1", "B:1", 90_000, "insufficient_funds")
}

func TestAnExportDoesNotGoOnFromACursorThatARestoreHasLost(t *testing.T) {
	slow.Test(t)
	f := newFirm(t)
	_, closed, kept, _ := f.export(client.Period{})
	backup := f.Backup("A/0")
	f.pay("rent", "A:1", "B:1", 100, "paid")
	_, _, lost, _ := f.export(client.Period{After: kept})
	f.restore(backup)

	var text strings.Builder
	err := f.api.Export(t.Context(), client.Period{After: lost}, &text)
	if err == nil || !strings.Contains(err.Error(), fmt.Sprint("lost the cursor ", lost)) {
		t.Errorf("the next export gets %v:\n%s", err, &text)
	}
	opening, closing, next, _ := f.export(client.Period{After: kept})
	if opening["A:1"] != closed["A:1"] || closing["A:1"] != 99_898 {
		t.Errorf("from the backup, A:1 goes from %d to %d", opening["A:1"], closing["A:1"])
	}
	f.export(client.Period{After: next})
}
