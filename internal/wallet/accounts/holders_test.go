package accounts_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// name expects a refusal, "unchanged" or nothing.
func (f firm) name(action client.Action, account, name, want string) {
	f.Helper()
	if got := f.tryName(action, account, name); got != want {
		f.Fatalf("to %s %s for %q gets %q, and not %q", action, account, name, got, want)
	}
}

func (f firm) tryName(action client.Action, account, name string) string {
	switch result, err := f.api.ChangeAccounts(f.Context(), client.AccountChange{Action: action, Accounts: []string{account}, Names: []string{name}}); {
	case err != nil:
		return err.Error()
	case result.Refused[0] != nil:
		return result.Refused[0].Code
	case len(result.Unchanged) > 0:
		return "unchanged"
	}
	return ""
}

func (f firm) isNamed(account, want string) {
	f.Helper()
	if a, err := f.api.Account(f.Context(), account); err != nil || a.Name != want {
		f.Fatalf("%s is in the name %q (%v), and not %q", account, a.Name, err, want)
	}
}

func (f firm) empty(account string) {
	f.Helper()
	a, err := f.api.Account(f.Context(), account)
	if f.Check(err); a.Available > 0 {
		f.Check(second(f.api.Withdraw(f.Context(), account, client.Cash{Key: client.NewKey(), Amount: a.Available})))
	}
}

// handOver gives an account to a new holder, who deposits 10.00.
func (f firm) handOver(account string) {
	f.Helper()
	f.empty(account)
	f.change(client.Close, "", account)
	f.change(client.Reopen, "", account)
	f.Check(second(f.api.Deposit(f.Context(), account, client.Cash{Key: client.NewKey(), Amount: 1000, Reference: "first deposit"})))
}

func (f firm) openWayBack() {
	f.Restart("AB", func(n *pocket.Node) {
		n.Config.Connector.Pairs = append(n.Config.Connector.Pairs, config.Pair{From: "B", To: "A", Rate: [2]uint64{1, 1}, Fee: 2})
	})
	f.pay("for the way back", "A:9", "B:9", 50_000, "paid")
	f.Eventually("the way back", func() bool { return second(f.Wallet("B").Quote(f.Context(), order("", "B:1", "A:1", 100))) == nil })
}

func (f firm) end(o client.Order) client.Payment {
	f.Helper()
	api := f.Wallet(o.Sender[:1])
	f.Check(second(api.Pay(f.Context(), o)))
	p, err := api.Wait(f.Context(), o.Sender, o.Key)
	if f.Check(err); p.State == client.Paid {
		f.Eventually("the receiver to have it", func() bool { return second(f.Wallet(p.Receiver[:1]).Received(f.Context(), p.Receiver, p.ID)) == nil })
	}
	return p
}

func TestAnAccountWithAWaitingOrderDoesNotChangeHands(t *testing.T) {
	f := newFirm(t)
	f.stopPeer("B/wallet")
	o := order("old", "A:1", "B:1", 500)
	o.Deadline = time.Now().Add(time.Hour - time.Minute)
	f.Check(second(f.api.Batch(t.Context(), client.Batch{Orders: []client.Order{o}})))
	f.empty("A:1")
	f.change(client.Close, "0:not_empty", "A:1")
	f.Start("B/wallet")
	f.Check(second(f.api.Wait(t.Context(), "A:1", "old")))
	f.handOver("A:1")
	f.has("A:1", 1000)
}

func TestTheNextHolderInheritsNothing(t *testing.T) {
	slow.Medium(t)
	f, ctx := newFirm(t), t.Context()
	f.openWayBack()
	cash := client.Cash{Key: "slip", Amount: 500}
	f.Check(second(f.api.Deposit(ctx, "A:1", cash)))
	f.Check(second(f.api.Withdraw(ctx, "A:1", cash)))
	f.pay("rent", "A:1", "B:1", 100, "paid")
	f.pay("lost", "A:1", "C:1", 100, "unknown_ledger")
	gift := f.end(order("gift", "B:1", "A:1", 100))
	f.Check(f.api.SetAutoAccept(ctx, "A:1", false))
	f.handOver("A:1")
	f.loseDisk()

	next := f.holder("A:1")
	f.refuses("key_reused", second(f.api.Deposit(ctx, "A:1", cash)))
	f.refuses("key_reused", second(f.api.Withdraw(ctx, "A:1", cash)))
	for _, api := range []*client.Client{next, f.api} {
		f.refuses("key_reused", second(api.Pay(ctx, order("rent", "A:1", "B:1", 100))))
		f.refuses("key_reused", second(api.Pay(ctx, order("lost", "A:1", "C:1", 100))))
		f.refuses("key_reused", second(api.Payment(ctx, "A:1", "rent")))
		f.refuses("key_reused", second(api.Receipt(ctx, "A:1", "rent")))
		f.refuses("key_reused", second(api.Trace(ctx, "A:1", "rent")))
	}
	f.refuses("not_found", second(next.Received(ctx, "A:1", gift.ID)))
	f.refuses("no_original", second(next.Quote(ctx, client.Order{Sender: "A:1", Returns: gift.ID, Whole: true})))
	if a, err := next.Account(ctx, "A:1"); err != nil || !a.AutoAccept || a.Available != 1000 {
		t.Errorf("the account is %+v (%v)", a, err)
	}
	if h, err := next.History(ctx, "A:1", 0); err != nil || len(h.Events) != 1 || h.Before != 0 {
		t.Errorf("its history is %+v (%v)", h, err)
	}
	var statement strings.Builder
	if err := next.Statement(ctx, "A:1", time.Time{}, time.Time{}, &statement); err != nil || strings.Count(statement.String(), "\n") != 2 {
		t.Errorf("its statement is (%v):\n%s", err, &statement)
	}
	events, err := next.Events(ctx, 0)
	f.Check(err)
	defer events.Close()
	if e, err := events.Next(); err != nil || e.Payment.Memo != "first deposit" {
		t.Errorf("its first event is %+v (%v)", e, err)
	}
	if h, err := f.api.History(ctx, "A:1", 0); err != nil || len(h.Events) != 7 {
		t.Errorf("the provider's history has %d events (%v)", len(h.Events), err)
	}
	f.pay("own", "A:1", "B:1", 100, "paid")
}

func TestAReturnPassesOnlyBetweenTheHoldersOfItsOriginal(t *testing.T) {
	slow.Medium(t)
	f := newFirm(t)
	f.openWayBack()
	back := func(p client.Payment) string {
		o := order(client.NewKey(), p.Receiver, p.Sender, 10)
		o.Returns = p.ID
		if end := f.end(o); end.Failure != nil {
			return end.Failure.Code
		}
		return "paid"
	}
	for _, other := range []string{"B:1", "A:2"} {
		o := order(client.NewKey(), "A:1", other, 100)
		o.Deadline = time.Now().Add(30 * time.Minute)
		sent, received := f.end(o), f.end(order(client.NewKey(), other, "A:1", 100))
		if got := back(sent) + " " + back(received); got != "paid paid" {
			t.Errorf("with %s, the holder's own returns are %s", other, got)
		}
		f.handOver("A:1")
		if got := back(sent) + " " + back(received); got != "unknown_account no_original" {
			t.Errorf("with %s, the returns of the last holder's payments are %s", other, got)
		}
		f.has("A:1", 1000)
	}
}

func TestACallOfTheLastHolderThatIsSlowToArriveSpendsNothing(t *testing.T) {
	endTokenDuringCall(t, func(f firm) { f.handOver("A:1") })
}

func TestACallThatIsSlowToArriveDoesNotOutliveItsToken(t *testing.T) {
	endTokenDuringCall(t, func(f firm) { f.Check(f.api.RevokeAccountToken(t.Context(), "A:1")) })
}

func endTokenDuringCall(t *testing.T, end func(firm)) {
	f := newFirm(t)
	secret, err := f.api.Token(t.Context(), "A:1")
	f.Check(err)
	url, _, _ := f.Local.API("A")
	body, write := io.Pipe()
	call, _ := http.NewRequestWithContext(t.Context(), "POST", url+"/v1/payments", body)
	call.Header.Set("Authorization", "Bearer "+secret)
	call.Header.Set("Expect", "100-continue") // So its body is read only once its token has passed.
	status := make(chan int, 1)
	go func() {
		defer close(status)
		if answer, err := http.DefaultClient.Do(call); err == nil {
			answer.Body.Close()
			status <- answer.StatusCode
		}
	}()
	fmt.Fprint(write, "{")
	end(f)
	fmt.Fprint(write, `"key":"late","sender":"A:1","receiver":"A:2","amount":500,"max_cost":500}`)
	write.Close()
	if got := <-status; got != http.StatusUnauthorized {
		t.Errorf("it is answered with %d", got)
	}
}

func TestAClosedAccountIsNoAccount(t *testing.T) {
	slow.Medium(t)
	f, ctx := newFirm(t), t.Context()
	f.openWayBack()
	for _, account := range []string{"A:5", "A:ada"} {
		f.name(client.Open, account, "Ada Obi", "")
		f.Check(second(f.api.Deposit(ctx, account, client.Cash{Key: "slip", Amount: 500})))
		f.pay("before", account, "B:1", 100, "paid")
		f.empty(account)
		f.change(client.Close, "", account)
		for range 2 {
			for _, receiver := range []string{"B:1", "A:1", "C:1"} {
				f.refuses("unknown_account", second(f.api.Pay(ctx, order("rent", account, receiver, 100))))
			}
			f.pay("before", account, "B:1", 100, "paid")
			f.loseDisk()
		}
		f.Eventually("the wallets' link", func() bool {
			return second(f.Wallet("B").CheckName(ctx, client.NameCheck{Sender: "B:1", Receiver: "A:1", Name: "Ada Obi"})) == nil
		})
		if got, err := f.Wallet("B").CheckName(ctx, client.NameCheck{Sender: "B:1", Receiver: account, Name: "Ada Obi"}); got.Result != "no_match" {
			t.Errorf("a check of %s's name gets %q (%v)", account, got.Result, err)
		}
		f.refuses("unknown_account", second(f.Wallet("B").Quote(ctx, order("", "B:1", account, 100))))
		f.change(client.Reopen, "", account)
		f.Check(second(f.api.Deposit(ctx, account, client.Cash{Key: "another", Amount: 500})))
		f.pay("rent", account, "B:1", 100, "paid")
	}
}

func TestOpeningNeverRenamesOrSharesAnAccount(t *testing.T) {
	slow.Medium(t)
	f := newFirm(t)
	for _, account := range []string{"A:7", "A:grace"} {
		f.name(client.Open, account, "Grace Achieng", "")
		f.name(client.Open, account, "David Kiprop", "account_exists")
		f.name(client.Open, account, "", "account_exists")
		f.name(client.Open, account, "Grace Achieng", "unchanged")
		f.name(client.Reopen, account, "Grace Achieng", "account_exists")
		f.isNamed(account, "Grace Achieng")
		f.name(client.Rename, account, "Grace Otieno", "")
		f.isNamed(account, "Grace Otieno")
		f.empty(account)
		f.change(client.Close, "", account)
		f.name(client.Open, account, "Grace Otieno", "account_exists")
		f.name(client.Rename, account, "David Kiprop", "unknown_account")
		f.name(client.Reopen, account, "David Kiprop", "")
		david := f.holder(account)
		f.name(client.Reopen, account, "David Kiprop", "unchanged")
		f.name(client.Reopen, account, "Joyce Wanjala", "account_exists")
		f.isNamed(account, "David Kiprop")
		f.Check(second(david.Account(t.Context(), account)))
	}
	f.name(client.Open, "A:amina", "David Kiprop", "account_exists")
	f.name(client.Reopen, "A:nobody", "David Kiprop", "unknown_account")
	f.change(client.Open, "0:malformed 2:malformed", "A:twice", "A:once", "A:twice")
}

func TestOfOpeningsAtOnceOnlyOneGetsTheAccount(t *testing.T) {
	f := newFirm(t)
	for _, action := range []client.Action{client.Open, client.Reopen} {
		var clerks sync.WaitGroup
		won := make(chan string, 8)
		for _, name := range strings.Fields("Amina Brian Chege David Esther Faith Grace Hassan") {
			clerks.Go(func() {
				if f.tryName(action, "A:shared", name) == "" {
					won <- name
				}
			})
		}
		if clerks.Wait(); len(won) != 1 {
			t.Fatalf("%d calls to %s it succeed", len(won), action)
		}
		f.isNamed("A:shared", <-won)
		f.change(client.Close, "", "A:shared")
	}
}

func TestAConfirmationForOneAccountLiftsNoHalt(t *testing.T) {
	f := newFirm(t)
	f.restore(f.Backup("A/0"))
	f.refuses("malformed", second(f.api.ConfirmAt(t.Context(), "A:1", "freezes")))
	f.refuses("unavailable", second(f.api.Pay(t.Context(), order("a", "A:2", "B:2", 1))))
}

func TestAnOrderThatWaitedDoesNotPayItsReceiversNextHolder(t *testing.T) {
	slow.Medium(t)
	f := newFirm(t)
	b := firm{f.Network, f.Wallet("B")}
	b.name(client.Open, "B:ada", "Ada Obi", "")
	f.stopPeer("AB")
	o := order("gift", "A:1", "B:ada", 100)
	o.ReceiverName, o.Deadline = "Ada Obi", time.Now().Add(30*time.Minute)
	f.Check(second(f.api.Pay(t.Context(), o)))
	b.change(client.Close, "", "B:ada")
	b.name(client.Reopen, "B:ada", "Brian Otieno", "")
	f.Start("AB")
	if p := f.end(o); p.Failure == nil || p.Failure.Code != "no_match" {
		t.Errorf("it is %s (%v)", p.State, p.Failure)
	}
	o.Key, o.ReceiverName = "welcome", "Brian Otieno"
	f.Check(second(f.api.Pay(t.Context(), o)))
	if p := f.end(o); p.State != client.Paid {
		t.Errorf("one for the new holder is %s (%v)", p.State, p.Failure)
	}
}

// loseAReopening has a new holder pay its rent, and the provider repeat the reopening once a restore has put that back.
func loseAReopening(t *testing.T) firm {
	f := newFirm(t)
	backup := f.Backup("A/0")
	f.handOver("A:1")
	f.pay("rent", "A:1", "B:1", 100, "paid")
	f.restore(backup)
	a, err := f.api.Account(t.Context(), "A:1")
	f.Check(err)
	f.Check(second(f.api.Withdraw(t.Context(), "A:1", client.Cash{Key: "all", Amount: a.Available, PaidOut: true})))
	f.change(client.Close, "", "A:1")
	f.change(client.Reopen, "", "A:1")
	return f
}

func TestAPaymentStaysItsHoldersThoughARestoreLosesTheReopening(t *testing.T) {
	slow.Medium(t)
	f := loseAReopening(t)
	f.pay("rent", "A:1", "B:1", 100, "paid")
	f.change(client.Close, "", "A:1")
	f.change(client.Reopen, "", "A:1")
	if p, err := f.api.Payment(t.Context(), "A:1", "rent"); err == nil {
		t.Errorf("the next holder is told %s", p.State)
	}
}

// This is bug 2597: nobody knows when the lost reopening was.
func TestAClosingDuringTheHaltListsThePaymentsThatWerePutBack(t *testing.T) {
	slow.Medium(t)
	f := newFirm(t)
	f.openWayBack()
	kept := f.end(order("kept", "B:1", "A:1", 30))
	backup := f.Backup("A/0")
	first := f.end(order("for the first", "B:1", "A:1", 40))
	f.handOver("A:1")
	rent, gift := f.end(order("rent", "A:1", "B:1", 100)), f.end(order("for the second", "B:1", "A:1", 70))
	f.restore(backup)
	f.has("A:1", 100_000+30+40-102+70)
	f.Check(second(f.api.Withdraw(t.Context(), "A:1", client.Cash{Key: "all", Amount: 100_038, PaidOut: true})))
	want := []string{first.ID, rent.ID, gift.ID}
	slices.Sort(want)
	for _, when := range []string{"the closing", "its repeat"} {
		result, err := f.api.ChangeAccounts(t.Context(), client.AccountChange{Action: client.Close, Accounts: []string{"A:1"}, Key: "left"})
		var listed []string
		for _, p := range result.PutBack[0] {
			listed = append(listed, p.ID)
		}
		if slices.Sort(listed); err != nil || !slices.Equal(listed, want) {
			t.Errorf("%s lists %v, and not %v (%v)", when, listed, want, err)
		}
		f.name(client.Reopen, "A:1", "", map[string]string{"its repeat": "unchanged"}[when])
	}
	f.Check(second(f.api.Deposit(t.Context(), "A:1", client.Cash{Key: "again", Amount: 968})))
	f.Check(second(f.api.Confirm(t.Context(), "freezes", "auto-accept")))

	f.pay("rent", "A:1", "B:1", 100, "paid")
	for id, want := range map[string]string{kept.ID: "no_original", first.ID: "holder_in_doubt", gift.ID: "holder_in_doubt"} {
		back := order(client.NewKey(), "A:1", "B:1", 10)
		back.Returns = id
		if p := f.end(back); p.Failure == nil || p.Failure.Code != want {
			t.Errorf("a return is %s (%v), and not %s", p.State, p.Failure, want)
		}
		f.refuses(want, second(f.api.Pay(t.Context(), client.Order{Key: client.NewKey(), Sender: "A:1", Returns: id, Send: 10})))
	}
	f.has("A:1", 968)
}

// The connector stays away, so the operator pays for the lost payment from its suspense account. It returns before the closing, or after.
func TestAClosingDuringTheHaltListsOnceWhatASettledBreakHasPaid(t *testing.T) {
	slow.Test(t)
	for _, returns := range []bool{false, true} {
		t.Run(fmt.Sprint(returns), func(t *testing.T) {
			f := newFirm(t)
			f.openWayBack()
			backup := f.Backup("A/0")
			gift := f.end(order("gift", "B:1", "A:1", 70))
			f.Stop("AB")
			f.Stop("A/0")
			f.Restore("A/0", backup)
			f.Start("A/0")
			breaks := func() *protocol.Breaks { return f.Operate("A", new(protocol.GetBreaks)).Body.(*protocol.Breaks) }
			for _, name := range []string{"AB", restore.UnknownKeys} {
				f.Operate("A", &protocol.Waive{Era: breaks().Era, Connector: name})
			}
			f.Eventually("the break", func() bool { return len(breaks().Breaks) == 1 })
			f.FundSuspense("A", 70)
			f.Operate("A", &protocol.Settle{Break: breaks().Breaks[0].ID()})
			if returns {
				f.Start("AB")
				f.Eventually("the hop", func() bool { return len(breaks().Breaks) == 0 })
			}
			f.Eventually("the withdrawal", func() bool {
				return second(f.api.Withdraw(t.Context(), "A:1", client.Cash{Key: "all", Amount: 100_070, PaidOut: true})) == nil
			})
			result, err := f.api.ChangeAccounts(t.Context(), client.AccountChange{Action: client.Close, Accounts: []string{"A:1"}, Key: "left"})
			if listed := result.PutBack[0]; err != nil || len(listed) != 1 || listed[0].Amount != 70 || !strings.Contains(listed[0].ID+listed[0].Memo, gift.ID) {
				t.Errorf("the closing lists %+v (%v)", listed, err)
			}
		})
	}
}

func TestALateRepeatOfAClosingWithItsKeyClosesNoLaterHoldersAccount(t *testing.T) {
	f := newFirm(t)
	closing := client.AccountChange{Action: client.Close, Accounts: []string{"A:1"}, Key: "left"}
	if result, err := f.api.ChangeAccounts(t.Context(), closing); err != nil || result.Refused[0] == nil {
		t.Fatalf("an account with money gets %+v (%v)", result, err)
	}
	f.empty("A:1")
	for i := range 2 {
		if result, err := f.api.ChangeAccounts(t.Context(), closing); err != nil || len(result.Refused) > 0 || len(result.Unchanged) != i {
			t.Fatalf("call %d gets %+v (%v)", i, result, err)
		}
		f.name(client.Reopen, "A:1", "", []string{"", "unchanged"}[i])
	}
	closing.Action = client.Freeze
	f.refuses("malformed", second(f.api.ChangeAccounts(t.Context(), closing)))
}
