package payroll_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/cli/payroll"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

func wages() (rows []*payroll.Row) {
	for i := range 10 {
		rows = append(rows, &payroll.Row{Line: i + 2, Receiver: fmt.Sprint("B:", i), Amount: 100, State: payroll.Unsent})
	}
	return rows
}

func play(ctx context.Context, wallet payroll.Wallet, rows []*payroll.Row, retry bool) (payroll.Summary, error) {
	run := &payroll.Run{Name: "january", Rows: rows, Wallet: wallet, Order: client.Order{Sender: "A:1"}, Within: time.Minute, Retry: retry}
	err := run.Survey(ctx)
	if err == nil {
		err = run.Pay(ctx)
	}
	return payroll.Summarize(rows), err
}

func wantSpent(n *pocket.Network, want int64) {
	n.Helper()
	if a, err := n.Wallet("A").Account(n.Context(), "A:1"); err != nil || 100_000-a.Available != want {
		n.Errorf("the sender has spent %d, and not %d: %v", 100_000-a.Available, want, err)
	}
}

// A dying wallet takes four orders and answers none, and then the command is interrupted.
type dying struct {
	*client.Client
	sent, taken atomic.Int32
	interrupt   func()
}

func (d *dying) Pay(ctx context.Context, o client.Order) (client.Payment, error) {
	if d.sent.Add(1) <= 4 {
		if d.Client.Pay(ctx, o); d.taken.Add(1) == 4 {
			d.interrupt()
		}
	}
	<-ctx.Done()
	return client.Payment{}, errors.New("the connection broke")
}

func TestRunsOfOneNamePayEachReceiverOnce(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	ctx, interrupt := context.WithCancel(t.Context())
	if sum, err := play(ctx, &dying{Client: n.Wallet("A"), interrupt: interrupt}, wages(), false); err == nil || sum.Unfinished.Rows < 4 {
		t.Fatalf("an interrupted run ends with %+v, %v", sum, err)
	}
	var both sync.WaitGroup
	for range 2 {
		both.Go(func() {
			rows := wages()
			slices.Reverse(rows)
			if sum, err := play(t.Context(), n.Wallet("A"), rows, false); err != nil || sum.PaidEarlier.Rows < 4 || sum.Paid.Rows+sum.PaidEarlier.Rows != 10 {
				t.Errorf("a repeat ends with %+v, %v", sum, err)
			}
		})
	}
	both.Wait()
	wantSpent(n, 1020)

	edited := append(wages(), &payroll.Row{Line: 12, Receiver: "A:2", Amount: 5, State: payroll.Unsent})
	edited[3].Amount++
	if _, err := play(t.Context(), n.Wallet("A"), edited, true); err == nil || !strings.Contains(err.Error(), "line 5: the run january has already sent B:3 another amount") {
		t.Errorf("an edited amount gets %v", err)
	}
	wantSpent(n, 1020)
}

// A hopeful wallet quotes as if each receiver had an account.
type hopeful struct{ *client.Client }

func (h hopeful) Quote(ctx context.Context, o client.Order) (client.Quote, error) {
	o.Receiver = "B:0"
	return h.Client.Quote(ctx, o)
}

func TestTheCheckNamesARowForNobody(t *testing.T) {
	n, rows := pocket.New(t, local.Options{AutoAccept: true}), wages()
	rows[7].Receiver = "B:kenji"
	if _, err := play(t.Context(), n.Wallet("A"), rows, false); err == nil || !strings.HasSuffix(err.Error(), "rows:\n  line 9: B/wallet: there is no such account") {
		t.Errorf("the run ends with %v", err)
	}
	wantSpent(n, 0)
}

func TestTheCheckPassesNoReceiverThatItCouldNotAskAbout(t *testing.T) {
	slow.Medium(t)
	n, rows := pocket.New(t, local.Options{AutoAccept: true}), wages()
	rows[7].Receiver = "B:kenji"
	for range 40 { // These use up the sender's guesses.
		_, _ = n.Wallet("A").Quote(t.Context(), client.Order{Sender: "A:1", Receiver: "B:nobody", Amount: 1})
	}
	run := &payroll.Run{Name: "january", Wallet: n.Wallet("A"), Order: client.Order{Sender: "A:1"}, Rows: rows, Within: time.Minute, Patience: time.Second}
	if run.Survey(t.Context()) == nil {
		t.Error("the file passes")
	}
}

func TestAFailedRowIsSentAgainOnlyIfAsked(t *testing.T) {
	slow.Medium(t)
	n := pocket.New(t, local.Options{AutoAccept: true})
	again := func(retry bool) (payroll.Summary, string) {
		rows := []*payroll.Row{{Line: 2, Receiver: "B:kenji", Amount: 100, Memo: "=1+1", State: payroll.Unsent}}
		sum, err := play(t.Context(), hopeful{n.Wallet("A")}, rows, retry)
		n.Check(err)
		info, _ := n.Wallet("A").Info(t.Context())
		return sum, string(payroll.Reader{Sender: "A:1", Ledgers: info.Ledgers}.Results(rows))
	}
	if sum, results := again(false); sum.Failed.Rows != 1 || !strings.Contains(results, ",unknown_account,") {
		t.Fatalf("a row for nobody ends with %+v\n%s", sum, results)
	}
	_, err := n.Wallet("B").ChangeAccounts(t.Context(), client.AccountChange{Action: client.Open, Accounts: []string{"B:kenji"}})
	n.Check(err)
	again(false)
	wantSpent(n, 0)
	again(true)
	again(true)
	if sum, results := again(false); sum.PaidEarlier.Rows != 1 || !strings.Contains(results, "\n2,B:kenji,100,JPY,'=1+1,paid,1.02,USD,january/b:kenji/2,") {
		t.Errorf("at last it has %+v\n%s", sum, results)
	}
	wantSpent(n, 102)
}

func TestARowThatWasPaidAtItsSecondTryIsNotPaidAgainAfterARestore(t *testing.T) {
	slow.Test(t)
	n := pocket.New(t, local.Options{AutoAccept: true})
	again := func(retry bool) payroll.Summary {
		sum, err := play(t.Context(), hopeful{n.Wallet("A")}, []*payroll.Row{{Line: 2, Receiver: "B:kenji", Amount: 100, State: payroll.Unsent}}, retry)
		n.Check(err)
		return sum
	}
	backup := n.Backup("A/0")
	again(false)
	_, err := n.Wallet("B").ChangeAccounts(t.Context(), client.AccountChange{Action: client.Open, Accounts: []string{"B:kenji"}})
	n.Check(err)
	again(true)
	wantSpent(n, 102)
	n.Restart("A/0", func(*pocket.Node) { n.Restore("A/0", backup) })
	if sum := again(false); sum.PaidEarlier.Rows != 1 {
		t.Errorf("the run ends with %+v", sum)
	}
	wantSpent(n, 102)
}

func TestARowIsNotCalledPaidForANameInAnotherCase(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	_, err := n.Wallet("B").ChangeAccounts(t.Context(), client.AccountChange{Action: client.Open, Accounts: []string{"B:kenji"}})
	n.Check(err)
	for _, receiver := range []string{"B:kenji", "B:Kenji"} {
		sum, err := play(t.Context(), n.Wallet("A"), []*payroll.Row{{Line: 2, Receiver: receiver, Amount: 100, State: payroll.Unsent}}, false)
		if (err == nil) != (receiver == "B:kenji") {
			t.Errorf("the run for %s ends with %+v, %v", receiver, sum, err)
		}
	}
	wantSpent(n, 102)
}

// The row was paid, and a restore has lost that. Its receiver's operator may have paid it from the suspense account.
func TestARowThatARestoreLeftInDoubtIsNotSentAgain(t *testing.T) {
	slow.Test(t)
	n := pocket.New(t, local.Options{AutoAccept: true})
	wallet, row := n.Wallet("A"), func() []*payroll.Row {
		return []*payroll.Row{{Line: 2, Receiver: "A:2", Amount: 100, State: payroll.Unsent}}
	}
	n.Check(wallet.SetAutoAccept(t.Context(), "A:2", false))
	var first sync.WaitGroup
	first.Go(func() {
		if sum, err := play(t.Context(), wallet, row(), false); err != nil || sum.Paid.Rows != 1 {
			t.Errorf("the first run ends with %+v, %v", sum, err)
		}
	})
	var offers []client.Payment
	n.Eventually("the offer", func() bool { offers, _ = wallet.Offers(t.Context()); return len(offers) > 0 })
	backup := n.Backup("A/0")
	n.Eventually("the answer", func() bool { return wallet.Accept(t.Context(), offers[0].ID) == nil })
	first.Wait()
	n.Restart("A/wallet", func(*pocket.Node) {
		n.Wipe("A/wallet")
		n.Stop("A/0")
		n.Restore("A/0", backup)
		n.Start("A/0")
	})
	n.DismissDoubt("A")
	n.LiftHalt("A")
	n.Check(wallet.SetAutoAccept(t.Context(), "A:2", true))
	for range 2 { // The first may find the order still pending, and only wait for it.
		if sum, err := play(t.Context(), wallet, row(), true); err != nil || sum.Doubtful.Rows != 1 {
			t.Errorf("a run that retries ends with %+v, %v", sum, err)
		}
	}
	wantSpent(n, 0)
}

// The first try's last hop survives, so that try comes back as lost_in_restore.
func TestARowThatWasDeclinedAndThenPaidIsPaidAfterARestore(t *testing.T) {
	slow.Test(t)
	n := pocket.New(t, local.Options{AutoAccept: true})
	again := func(retry bool) payroll.Summary {
		sum, err := play(t.Context(), n.Wallet("A"), wages()[:1], retry)
		if err != nil {
			t.Error(err)
		}
		return sum
	}
	backup := n.Backup("A/0")
	n.Check(n.Wallet("B").SetAutoAccept(t.Context(), "B:0", false))
	var first sync.WaitGroup
	first.Go(func() { again(false) })
	n.Eventually("the decline", func() bool {
		offers, _ := n.Wallet("B").Offers(t.Context())
		return len(offers) > 0 && n.Wallet("B").Decline(t.Context(), offers[0].ID) == nil
	})
	first.Wait()
	n.Check(n.Wallet("B").SetAutoAccept(t.Context(), "B:0", true))
	again(true)
	n.Restart("A/0", func(*pocket.Node) { n.Restore("A/0", backup) })
	n.LiftHalt("A")
	for range 2 { // The first may find that try still pending.
		if sum := again(true); sum.PaidEarlier.Rows != 1 {
			t.Errorf("the run ends with %+v", sum)
		}
	}
	wantSpent(n, 102)
}
