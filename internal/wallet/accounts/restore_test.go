package accounts_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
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

// restoreUnderTheWallet follows a stop of the replica, and returns once the ledger has reconciled.
func (f firm) restoreUnderTheWallet(backup *memdisk.Disk) {
	f.Restore("A/0", backup)
	f.Start("A/0")
	f.Eventually("the ledger to open", func() bool { return wallet.RefusalOf(second(f.api.Payment(f.Context(), "A:1", "none"))) == "not_found" })
}

// stopPeer returns once A's wallet knows that a peer is down. Until then it may lock an order unasked.
func (f firm) stopPeer(name string) {
	f.Stop(name)
	f.Eventually("the link to end", func() bool {
		info, err := f.api.Info(f.Context())
		return err == nil && info.Unheard > 0
	})
}

func (f firm) holder(account string) *client.Client {
	f.Helper()
	secret, err := f.api.Token(f.Context(), account)
	f.Check(err)
	url, _, _ := f.Local.API(account[:1])
	return client.New(url, secret)
}

func (f firm) has(account string, want int64) {
	f.Helper()
	a, err := f.Wallet(account[:1]).Account(f.Context(), account)
	if f.Check(err); a.Available != want {
		f.Fatalf("%s has %d, and not %d", account, a.Available, want)
	}
}

func TestARestoreHaltsAProviderWhoseBackOfficeIsNewerThanTheBackup(t *testing.T) {
	t.Parallel()
	n := pocket.New(t, local.Options{AutoAccept: true})
	f := firm{n, n.Wallet("A")}
	f.pay("kept", "A:2", "B:2", 1, "paid")
	backup := n.Backup("A/0")
	f.Check(second(f.api.Withdraw(t.Context(), "A:1", client.Cash{Key: "slip", Amount: 100_000})))
	f.restore(backup)
	f.refuses("unavailable", second(f.api.Pay(t.Context(), order("a", "A:1", "B:2", 1))))
	f.change(client.Open, "", "A:amina") // A deed is not the provider's word.
	f.refuses("unavailable", second(f.api.Pay(t.Context(), order("a", "A:1", "B:2", 1))))
	f.pay("kept", "A:2", "B:2", 1, "paid")
	f.refuses("key_reused", second(f.api.Pay(t.Context(), order("kept", "A:2", "B:2", 2))))
	f.Check(second(f.api.Confirm(t.Context(), "freezes")))
	f.pay("a", "A:1", "B:2", 1, "paid")
}

func TestAnOrderThatWaitsThroughARestoreIsNotPaid(t *testing.T) {
	slow.Test(t)
	f := newFirm(t)
	backup := f.Backup("A/0")
	f.stopPeer("B/wallet")
	o := order("a", "A:1", "B:1", 500)
	o.Deadline = time.Now().Add(30 * time.Minute)
	f.Check(second(f.api.Batch(t.Context(), client.Batch{Orders: []client.Order{o}})))
	f.change(client.Freeze, "", "A:1")
	f.has("A:1", 100_000) // It has not locked.
	f.Stop("A/0")
	f.restoreUnderTheWallet(backup)
	f.Start("B/wallet")
	f.Check(second(f.api.Withdraw(t.Context(), "A:1", client.Cash{Key: "slip", Amount: 100_000, PaidOut: true})))
	f.Eventually("the account to close, though all is halted", func() bool {
		result, err := f.api.ChangeAccounts(t.Context(), client.AccountChange{Action: client.Close, Accounts: []string{"A:1"}})
		return err == nil && len(result.Refused) == 0
	})
	if p, err := f.api.Payment(t.Context(), "A:1", "a"); p.Failure == nil || p.Failure.Code != "halted" {
		t.Fatalf("the order is %s (%v, %v)", p.State, p.Failure, err)
	}
}

func TestAWaitingOrderThatABackupHasIsListedUntilItIsHalted(t *testing.T) {
	slow.Medium(t)
	f := newFirm(t)
	f.stopPeer("AB") // The restored ledger stays shut until it is back.
	o := order("rent", "A:1", "B:1", 500)
	o.Deadline = time.Now().Add(30 * time.Minute)
	f.Check(second(f.api.Batch(t.Context(), client.Batch{Orders: []client.Order{o}})))
	backup := f.Backup("A/0")
	f.Stop("A/wallet")
	f.Stop("A/0")
	f.Restore("A/0", backup)
	f.Start("A/0")
	f.Start("A/wallet")
	var list client.UnderWay
	f.Eventually("a list", func() bool {
		var err error
		list, err = f.api.UnderWay(t.Context(), "")
		return err == nil
	})
	if list.Count != 1 {
		t.Errorf("%d orders are under way", list.Count)
	}
	f.Start("AB")
	if p := f.end(o); p.Failure == nil || p.Failure.Code != "halted" {
		t.Errorf("it is %s (%v)", p.State, p.Failure)
	}
}

type deafToTransfers struct {
	node.Core
	sent *atomic.Bool
}

func (d deafToTransfers) Step(now protocol.Instant, from string, input any) {
	if r, ok := input.(*protocol.Request); ok {
		if _, ok := r.Body.(*protocol.Transfer); ok {
			d.sent.Store(true)
			return
		}
	}
	d.Core.Step(now, from, input)
}

func TestAWithdrawalThatWaitsThroughARestoreIsNotMade(t *testing.T) {
	f := newFirm(t)
	backup := f.Backup("A/0")
	f.change(client.Freeze, "", "A:1")
	var sent atomic.Bool
	f.Restart("A/0", func(n *pocket.Node) { n.Wrap = func(c node.Core) node.Core { return deafToTransfers{c, &sent} } })
	url, token, _ := f.Local.API("A")
	asked, answered := context.WithCancel(t.Context())
	go func() {
		defer answered()
		call, _ := http.NewRequestWithContext(asked, "POST", url+"/v1/accounts/A:1/withdrawals", strings.NewReader(`{"key":"slip","amount":500}`))
		call.Header.Set("Authorization", "Bearer "+token)
		if answer, err := http.DefaultClient.Do(call); err == nil {
			answer.Body.Close()
		}
	}()
	f.Eventually("its transfer to be sent", sent.Load)
	f.Stop("A/0")
	f.Nodes["A/0"].Wrap = nil
	f.restoreUnderTheWallet(backup)
	<-asked.Done()
	f.has("A:1", 100_000)
}

func TestNoRestoreBringsBackAnAccountsOwnToken(t *testing.T) {
	slow.Medium(t)
	f := newFirm(t)
	for range 2 {
		revoked, backup := f.holder("A:1"), f.Backup("A/0")
		f.Check(f.api.RevokeAccountToken(t.Context(), "A:1"))
		f.restore(backup)
		f.refuses("unauthenticated", second(revoked.Account(t.Context(), "A:1")))
		renewed := f.holder("A:1")
		f.Check(second(f.api.Confirm(t.Context(), "freezes")))
		f.loseDisk()
		f.refuses("unauthenticated", second(revoked.Account(t.Context(), "A:1")))
		f.refuses("", second(renewed.Account(t.Context(), "A:1")))
	}
}
