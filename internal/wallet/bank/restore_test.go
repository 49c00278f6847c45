package bank_test

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/examples/bank/books"
	"example.com/relay/internal/cli/payroll"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

// restore loses the wallet's disk too. It returns the new wallet's view of its bank.
func (w *world) restore(ledger string, backup *memdisk.Disk) func() client.BankStatus {
	return w.restoreAndRepeat(ledger, backup, func() {})
}

// restoreAndRepeat lets the provider repeat its deeds before it ends the halt.
func (w *world) restoreAndRepeat(ledger string, backup *memdisk.Disk, repeat func()) func() client.BankStatus {
	started := make(chan *wallet.Wallet, 1)
	w.Restart(ledger+"/wallet", func(n *pocket.Node) {
		n.Wrap = func(c node.Core) node.Core { started <- c.(*wallet.Wallet); return c }
		w.Stop(ledger + "/0")
		w.Restore(ledger+"/0", backup)
		w.Wipe(ledger + "/wallet")
		w.Start(ledger + "/0")
	})
	repeat()
	_, err := w.Wallet(ledger).Confirm(w.Context(), "auto-accept", "freezes")
	w.Check(err)
	return (<-started).Bank
}

func TestAReinstatedPaymentIsPostedOnceAtEitherEnd(t *testing.T) {
	slow.Test(t)
	for _, ledger := range []string{"A", "B"} {
		t.Run(ledger, func(t *testing.T) {
			w := newWorld(t)
			backup := w.Backup(ledger + "/0")
			w.pay("a", "A:2541", "B:811", 100, "paid")
			w.Eventually("both postings", func() bool { return w.a.Account("2541").Balance == 898 && w.b.Account("811").Balance == 100 })
			w.restore(ledger, backup)
			w.pay("later", "A:2542", "B:812", 1, "paid") // Ends are posted in order.
			w.agree(w.a, "A", map[string]int64{"2541": 898, "2542": 8997})
			w.agree(w.b, "B", map[string]int64{"811": 100, "812": 1})
		})
	}
}

// loseAPosting has a restore lose a payment of 70 from A:1, which the core has posted to a pooled account.
func (w *world) loseAPosting() func() client.BankStatus {
	backup := w.Backup("A/0")
	w.pay("a", "A:1", "A:2541", 70, "paid")
	w.agree(w.a, "A", map[string]int64{"2541": 1070})
	return w.restore("A", backup)
}

func TestAPaymentThatARestoreLosesForGoodIsReportedWhileOthersGoOn(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	status := w.loseAPosting()
	w.Eventually("a difference", func() bool {
		w.pay(client.NewKey(), "A:2", "A:2542", 1, "paid")
		return status().Difference != 0
	})
	if got := status().Difference; got != 70 {
		t.Fatalf("the difference is %d", got)
	}
	w.a.With(func(r *books.Round) { r.Accounts["2541"].Balance -= 70; r.Accounts[books.Mirror].Balance += 70 })
	w.Eventually("the correction to end it", func() bool { return status().Difference == 0 })
}

func TestAPayrollWithinOneBankIsNotPaidAgainAfterARestore(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	backup := w.Backup("A/0")
	play := func() payroll.Summary {
		run := &payroll.Run{
			Name: "january", Rows: []*payroll.Row{{Line: 2, Receiver: "A:2541", Amount: 100, State: payroll.Unsent}},
			Wallet: w.Wallet("A"), Order: client.Order{Sender: "A:2542"}, Within: time.Minute, Retry: true,
		}
		w.Check(run.Survey(t.Context()))
		w.Check(run.Pay(t.Context()))
		w.agree(w.a, "A", map[string]int64{"2541": 1100, "2542": 8900})
		return payroll.Summarize(run.Rows)
	}
	play()
	w.restore("A", backup)
	for range 2 {
		if sum := play(); sum.Doubtful.Rows != 1 {
			t.Errorf("the run ends with %+v", sum)
		}
	}
}

func TestARowThatWasPaidAtItsSecondTryIsNotCalledFailedAfterARestore(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	backup := w.Backup("A/0")
	play := func(amount int64) payroll.Summary {
		run := &payroll.Run{
			Name: "january", Rows: []*payroll.Row{{Line: 2, Receiver: "A:2541", Amount: amount, State: payroll.Unsent}},
			Wallet: w.Wallet("A"), Order: client.Order{Sender: "A:2542"}, Within: time.Minute, Retry: true,
		}
		w.Check(run.Survey(t.Context()))
		w.Check(run.Pay(t.Context()))
		return payroll.Summarize(run.Rows)
	}
	if first, second := play(20_000), play(100); first.Failed.Rows != 1 || second.Paid.Rows != 1 {
		t.Fatalf("the tries end with %+v and %+v", first, second)
	}
	w.agree(w.a, "A", map[string]int64{"2541": 1100, "2542": 8900})
	w.restore("A", backup)
	if sum := play(100); sum.Doubtful.Rows != 1 {
		t.Errorf("the run ends with %+v", sum)
	}
}

func TestAPaymentToAnUnknownPooledNameLocksNothing(t *testing.T) {
	newWorld(t).pay("a", "A:2541", "B:819", 100, "refused unknown_account")
}

func TestAPooledSenderCanSpendAllThatItHasOnAPayroll(t *testing.T) {
	w, row := newWorld(t), &payroll.Row{Line: 2, Receiver: "B:811", Amount: 998, State: payroll.Unsent}
	run := &payroll.Run{Name: "january", Rows: []*payroll.Row{row}, Wallet: w.Wallet("A"), Order: client.Order{Sender: "A:2541"}, Within: time.Minute}
	w.Check(run.Survey(t.Context()))
	if w.Check(run.Pay(t.Context())); row.State != client.Paid {
		t.Errorf("the row ends with %v", row.Failure)
	}
}
