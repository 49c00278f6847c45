package bank_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/cli/payroll"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// wages runs a payroll of one row.
func (w *world) wages(sender, receiver string, amount int64, retry bool) payroll.Summary {
	w.Helper()
	run := &payroll.Run{
		Name: "january", Rows: []*payroll.Row{{Line: 2, Receiver: receiver, Amount: amount, State: payroll.Unsent}},
		Wallet: w.Wallet("A"), Order: client.Order{Sender: sender}, Within: time.Minute, Retry: retry,
	}
	w.Check(run.Survey(w.Context()))
	w.Check(run.Pay(w.Context()))
	return payroll.Summarize(run.Rows)
}

// posted waits until A's core has been told of all that has ended, and then wants one balance.
func (w *world) posted(account string, want int64) {
	w.Helper()
	before := w.a.Account(banking.Pool).Balance
	w.pay(client.NewKey(), "A:3", "A:pool", 1, "paid")
	w.Eventually("a later payment to be posted", func() bool { return w.a.Account(banking.Pool).Balance > max(before, 5000) })
	if got := w.a.Account(account).Balance; got != want {
		w.Fatalf("%s has %d in the core, and not %d", account, got, want)
	}
}

func TestAnOrderThatWasHeldInTheBackupAndThenPostedIsNotCalledUnpaid(t *testing.T) {
	slow.Test(t)
	for sender, want := range map[string]string{"A:2542": "refunded already_debited", "A:1": "refunded already_posted"} {
		t.Run(sender, func(t *testing.T) {
			w, o := newWorld(t), order("a", sender, "A:2541", 100)
			o.Mode, o.Deadline = client.Universal, time.Now().Add(10*time.Minute)
			w.Check(w.Wallet("A").SetAutoAccept(t.Context(), o.Receiver, false))
			p, err := w.Wallet("A").Pay(t.Context(), o)
			w.Check(err)
			var offers []client.Payment // The first attempt may have counted on automatic acceptance, and been turned away.
			w.Eventually("the offer", func() bool { offers, _ = w.Wallet("A").Offers(t.Context()); return len(offers) > 0 })
			backup := w.Backup("A/0")
			w.Eventually("the acceptance", func() bool { return w.Wallet("A").Accept(t.Context(), offers[0].ID) == nil })
			w.end(o, "paid")
			w.posted("2541", 1100)
			w.a.fails.Store(banking.Reserve) // Or its answer would have the payment put back.
			w.restore("A", backup)
			progress := func() *protocol.Breaks { return w.Operate("A", new(protocol.GetBreaks)).Body.(*protocol.Breaks) }
			w.Eventually("the wait for the core alone", func() bool { return slices.Equal(progress().Unfinished, []string{"A/wallet"}) })
			w.Operate("A", &protocol.Waive{Era: progress().Era, Connector: "A/wallet"})
			w.DismissDoubt("A")
			w.Eventually("its refund", func() bool {
				payer, err := w.Wallet("A").Account(t.Context(), map[string]string{"A:2542": "A:pool", "A:1": "A:1"}[sender])
				return err == nil && payer.Held == 0
			})
			w.a.fails.Store(banking.Verb(""))
			w.Eventually("its end", func() bool {
				p, _ = w.Wallet("A").Payment(t.Context(), o.Sender, o.Key)
				return p.State.Final()
			})
			w.end(o, want)
			w.posted("2541", 1100)
		})
	}
}

func TestALostOrderHasNoFinalAnswerWhileTheCoreIsSilent(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	backup := w.Backup("A/0")
	w.pay("a", "A:2542", "A:2541", 100, "paid")
	w.posted("2541", 1100)
	w.restore("A", backup)
	w.a.fails.Store(banking.Reserve)
	o := order("a", "A:2542", "A:2541", 100)
	o.Deadline = time.Now().Add(300 * time.Millisecond)
	if p, _ := w.Wallet("A").Pay(t.Context(), o); p.State.Final() {
		t.Fatalf("it is called %s: %v", p.State, p.Failure)
	}
	w.a.fails.Store(banking.Verb(""))
	w.end(o, "refused already_debited")
}

func TestALostOrderFromTheLedgerIsNotCreditedAgain(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	backup := w.Backup("A/0")
	w.wages("A:1", "A:2541", 100, false)
	if first, second := w.wages("A:1", "A:2542", 1<<40, false), w.wages("A:1", "A:2542", 100, true); first.Failed.Rows != 1 || second.Paid.Rows != 1 {
		t.Fatalf("the tries end with %+v and %+v", first, second)
	}
	w.posted("2541", 1100)
	w.restore("A", backup)
	for _, receiver := range []string{"A:2541", "A:2542", "A:2541", "A:2542"} {
		if sum := w.wages("A:1", receiver, 100, true); sum.Doubtful.Rows != 1 {
			t.Errorf("the run for %s ends with %+v", receiver, sum)
		}
	}
	w.pay("new", "A:1", "A:2541", 5, "paid")
	w.posted("2541", 1105)
	w.pay("new", "A:1", "A:2541", 5, "paid")
	w.posted("2542", 9100)
}

func TestALostReturnWithinOneBankIsNotMadeAgain(t *testing.T) {
	slow.Test(t)
	c := &corridor{world: newWorld(t)}
	back := func(key string, original client.Payment, amount int64, want string) {
		t.Helper()
		c.ends(client.Order{Key: key, Sender: "A:2541", Returns: original.ID, Send: amount, MinAmount: 1}, want)
	}
	lost, kept := c.ends(order("a", "A:2542", "A:2541", 100), "paid 100 100 0"), c.ends(order("b", "A:2542", "A:2541", 100), "paid 100 100 0")
	back("b1", kept, 30, "paid 30 30 0")
	c.posted("2541", 1170)
	backup := c.Backup("A/0")
	back("a1", lost, 100, "paid 100 100 0")
	c.posted("2541", 1070)
	c.restore("A", backup)
	back("a2", lost, 100, "refused already_posted")
	back("b2", kept, 30, "paid 30 30 0")
	back("b3", kept, 40, "paid 40 40 0")
	c.posted("2541", 1000)
}

func TestAPayrollGoesOnPastAReservationThatADeadWalletLeft(t *testing.T) {
	w := newWorld(t)
	w.a.fails.Store(banking.Reserve)
	dying, kill := context.WithCancel(t.Context())
	go w.Wallet("A").Pay(dying, order("january/b:811/1", "A:2541", "B:811", 100))
	w.Eventually("the reserve", func() bool { return w.a.Account("2541").Reserved > 0 })
	kill()
	w.Restart("A/wallet", func(*pocket.Node) { w.a.fails.Store(banking.Verb("")) })
	// On a slow machine the order may have been kept, or swept, and then it takes a second run.
	if w.wages("A:2541", "B:811", 100, true); w.wages("A:2541", "B:811", 100, true).Doubtful.Rows != 0 {
		t.Error("the row is left in doubt")
	}
	w.agree(w.b, "B", map[string]int64{"811": 100})
}

func (w *world) restoreBoth(a, b *memdisk.Disk) {
	w.Stop("A/0")
	w.Stop("AB")
	w.Restart("B/0", func(*pocket.Node) {
		w.Restore("A/0", a)
		w.Restore("B/0", b)
		w.Wipe("AB")
		w.Start("A/0")
		w.Start("AB")
	})
	for _, ledger := range []string{"A", "B"} {
		for _, what := range []string{"freezes", "auto-accept"} {
			w.Eventually("a confirmation", func() bool { _, err := w.Wallet(ledger).Confirm(w.Context(), what); return err == nil })
		}
	}
}

func TestAReturnThatBothLedgersLoseIsNotMadeAgainUnderAnotherKey(t *testing.T) {
	slow.Test(t)
	loseAReturn(t, false)
}

func TestAReturnThatIsPutBackDoesNotHideOneThatIsLost(t *testing.T) {
	slow.Test(t)
	loseAReturn(t, true)
}

func loseAReturn(t *testing.T, onePutBack bool) {
	c := &corridor{world: newWorld(t)}
	c.Restart("AB", func(n *pocket.Node) {
		n.Config.Connector.Pairs = append(n.Config.Connector.Pairs, config.Pair{From: "B", To: "A", Rate: [2]uint64{1, 1}, Fee: 2})
	})
	c.pay("for the way back", "A:9", "B:9", 50_000, "paid")
	c.pay("a", "A:2542", "B:1", 1000, "paid")
	original, err := c.Wallet("A").Payment(t.Context(), "A:2542", "a")
	c.Check(err)
	back := func(key string, amount int64, want string) {
		c.Eventually("the way back", func() bool {
			_, unpaid := c.Wallet("B").Received(t.Context(), "B:1", original.ID)
			_, err := c.Wallet("B").Quote(t.Context(), client.Order{Sender: "B:1", Receiver: "A:1", Amount: 900})
			return err == nil && unpaid == nil
		})
		c.ends(client.Order{Key: key, Sender: "B:1", Returns: original.ID, Send: amount, MinAmount: 1}, want)
	}
	c.agree(c.a, "A", map[string]int64{"2542": 9000 - original.Cost})
	a, balance := c.Backup("A/0"), 9898-original.Cost
	if onePutBack {
		back("put back", 50, "paid 48 50 0")
		balance += 48
	}
	b := c.Backup("B/0")
	back("first", 900, "paid 898 900 0")
	c.agree(c.a, "A", map[string]int64{"2542": balance})
	c.restoreBoth(a, b)
	back("second", 900, "refunded already_posted")
}

func TestAnOrderThatBothLedgersLoseIsNotCreditedAgain(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	a, b := w.Backup("A/0"), w.Backup("B/0")
	w.pay("a", "A:1", "B:811", 100, "paid")
	w.agree(w.b, "B", map[string]int64{"811": 100})
	w.restoreBoth(a, b)
	w.pay("a", "A:1", "B:811", 100, "refunded already_posted")
	w.pay("later", "A:1", "B:812", 1, "paid")
	w.Eventually("the later payment to be posted", func() bool { return w.b.Account("812").Balance == 1 })
	if got := w.b.Account("811").Balance; got != 100 {
		t.Errorf("one order of 100 has credited %d", got)
	}
}

func TestALostKeyThatTheCoreHasPostedIsNotReadAsUnused(t *testing.T) {
	slow.Test(t)
	for sender, want := range map[string]string{"A:2542": "already_debited", "A:1": "already_posted"} {
		t.Run(sender, func(t *testing.T) {
			w := newWorld(t)
			w.wages(sender, "A:2541", 1<<40, false)
			backup := w.Backup("A/0")
			w.wages(sender, "A:2541", 100, true)
			w.posted("2541", 1100)
			w.restore("A", backup)
			if sum := w.wages(sender, "A:2541", 100, false); sum.Doubtful.Rows != 1 {
				t.Errorf("a row whose first try failed and whose second is lost ends with %+v", sum)
			}
			for key, want := range map[string]string{"january/a:2541/2": want, "unused": "not_found"} {
				if _, err := w.Wallet("A").Payment(t.Context(), sender, key); string(wallet.RefusalOf(err)) != want {
					t.Errorf("%s is read as %v", key, err)
				}
			}
		})
	}
}

func TestALostOrderThatEndedUnpaidIsNotToldThatItsKeyIsAnothers(t *testing.T) {
	for _, sender := range []string{"A:2542", "A:1"} {
		t.Run(sender, func(t *testing.T) {
			w := newWorld(t)
			backup := w.Backup("A/0")
			w.pay("a", sender, "A:2541", 1<<40, "refused insufficient_funds")
			w.posted("2541", 1000)
			w.restore("A", backup)
			w.pay("a", sender, "A:2541", 1<<40, "refunded already_ended")
		})
	}
}
