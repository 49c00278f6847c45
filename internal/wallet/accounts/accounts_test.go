package accounts_test

import (
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

const float = "A:" + client.Float

// A firm is the provider of a pocket network's ledger A. Its float has 500.00.
type firm struct {
	*pocket.Network
	api *client.Client
}

func newFirm(t *testing.T) firm {
	t.Parallel()
	n := pocket.New(t, local.Options{AutoAccept: true})
	f := firm{n, n.Wallet("A")}
	f.change(client.Open, "", float, "A:amina")
	f.pay("funding", "A:0", float, 50_000, "paid")
	return f
}

func (f firm) refuses(code string, err error) {
	if f.Helper(); string(wallet.RefusalOf(err)) != code || code == "" && err != nil {
		f.Fatalf("got %v, and want the refusal %q", err, code)
	}
}

func second[T any](_ T, err error) error { return err }

// change expects some refusals, each as its place and its code.
func (f firm) change(action client.Action, want string, accounts ...string) {
	f.Helper()
	result, err := f.api.ChangeAccounts(f.Context(), client.AccountChange{Action: action, Accounts: accounts, Reason: "case 7"})
	f.Check(err)
	var got []string
	for i := range accounts {
		if why := result.Refused[i]; why != nil {
			got = append(got, fmt.Sprint(i, ":", why.Code))
		}
	}
	if strings.Join(got, " ") != want {
		f.Fatalf("%s is refused as %q, and not as %q", action, got, want)
	}
}

func order(key, sender, receiver string, amount int64) client.Order {
	return client.Order{Key: key, Sender: sender, Receiver: receiver, Amount: amount, MaxCost: 1 << 30}
}

func (f firm) pay(key, sender, receiver string, amount int64, want string) {
	f.Helper()
	f.Check(second(f.api.Pay(f.Context(), order(key, sender, receiver, amount))))
	p, err := f.api.Wait(f.Context(), sender, key)
	if f.Check(err); string(p.State) != want && (p.Failure == nil || p.Failure.Code != want) {
		f.Fatalf("%s is %s (%v), and not %s", key, p.State, p.Failure, want)
	}
}

func (f firm) loseDisk() { f.Restart("A/wallet", func(*pocket.Node) { f.Wipe("A/wallet") }) }

func (f firm) token(r client.TokenRequest) *client.Client {
	f.Helper()
	issued, err := f.api.IssueToken(f.Context(), r)
	f.Check(err)
	url, _, _ := f.Local.API("A")
	return client.New(url, issued.Secret)
}

func may(name string, scopes ...client.Scope) client.TokenRequest {
	return client.TokenRequest{Name: name, Scopes: scopes}
}

func TestAccountsAreOpenedAndListedInBulk(t *testing.T) {
	f := newFirm(t)
	var many, listed []string
	for i := range client.MaxBatch {
		many = append(many, fmt.Sprint("A:", 254700000000+i))
	}
	f.change(client.Open, "", many...)
	f.change(client.Open, "1:lookalike 2:malformed 3:unknown_account 4:not_authorized 5:malformed", "A:amina", "A:Amina", "amina", "B:x", "A:AB", "A:suspense")
	f.refuses("malformed", second(f.api.ChangeAccounts(t.Context(), client.AccountChange{Action: client.Open, Accounts: append(many, "A:x")})))
	for page, more := (client.AccountPage{}), true; more; more = page.Next != "" {
		var err error
		page, err = f.api.Accounts(t.Context(), page.Next)
		f.Check(err)
		for _, a := range page.Accounts {
			listed = append(listed, a.Account)
		}
	}
	if !slices.Equal(listed[10:], append(many, "A:amina", float)) || listed[9] != "A:9" {
		t.Errorf("%d are listed, from %q", len(listed), listed[:12])
	}
}

func TestOnlyTheProviderLiftsAFreeze(t *testing.T) {
	f := newFirm(t)
	secret, err := f.api.Token(t.Context(), "A:1")
	f.Check(err)
	f.change(client.Freeze, "1:unsupported", "A:1", float)
	f.loseDisk()

	url, _, _ := f.Local.API("A")
	own := client.New(url, secret)
	f.refuses("not_authorized", second(own.ChangeAccounts(t.Context(), client.AccountChange{Action: client.Unfreeze, Accounts: []string{"A:1"}})))
	f.refuses("not_authorized", second(own.Deposit(t.Context(), "A:1", client.Cash{Key: "a", Amount: 1})))
	f.refuses("frozen", second(f.api.Withdraw(t.Context(), "A:1", client.Cash{Key: "a", Amount: 1})))
	f.pay("out", "A:1", "B:1", 5, "frozen")
	f.pay("in", "A:2", "A:1", 5, "paid")
	if a, _ := own.Account(t.Context(), "A:1"); a.Standing != "frozen" || a.Available != 100_005 {
		t.Errorf("the account is %+v", a)
	}
	f.change(client.Unfreeze, "", "A:1")
	f.pay("out again", "A:1", "B:1", 5, "paid")
}

func TestAClosedAccountIsNotPaidFromAnotherLedger(t *testing.T) {
	slow.Medium(t)
	f := newFirm(t)
	b := firm{f.Network, f.Wallet("B")}
	b.change(client.Open, "", "B:kenji")
	b.change(client.Close, "1:not_empty", "B:kenji", "B:1")
	f.pay("a", "A:1", "B:kenji", 5, "unknown_account")
	b.change(client.Reopen, "", "B:kenji")
	f.pay("b", "A:1", "B:kenji", 5, "paid")
	f.Check(second(b.api.Withdraw(t.Context(), "B:kenji", client.Cash{Key: "all", Amount: 5})))
	b.change(client.Close, "", "B:kenji")
	f.pay("c", "A:1", "B:kenji", 5, "unknown_account")
	f.pay("d", "A:1", "B:kenji", 5, "unknown_account")
	f.pay("e", "A:1", "B:kenji", 5, "refused") // By now its wallet is asked first, and knows.
	f.pay("f", "A:1", "B:1", 5, "paid")
}

func TestCashMovesOnceForAKeyAndShowsItsReference(t *testing.T) {
	slow.Medium(t)
	f := newFirm(t)
	till, cash := f.token(may("till", client.MayCash)), client.Cash{Key: "slip-1", Amount: 700, Reference: "=agent 12"}
	events, err := f.api.Events(t.Context(), client.Now)
	f.Check(err)
	defer events.Close()
	f.Check(second(till.Deposit(t.Context(), "A:amina", cash)))
	for e := (client.Event{}); e.Payment.Key != cash.Key || e.Payment.Memo != cash.Reference; {
		e, err = events.Next()
		f.Check(err)
	}
	f.loseDisk()
	f.Check(second(till.Deposit(t.Context(), "A:amina", cash)))
	f.refuses("key_reused", second(till.Deposit(t.Context(), "A:amina", client.Cash{Key: cash.Key, Amount: 701, Reference: cash.Reference})))
	f.refuses("key_reused", second(till.Deposit(t.Context(), "A:amina", client.Cash{Key: cash.Key, Amount: 700})))
	f.refuses("insufficient_funds", second(till.Deposit(t.Context(), "A:amina", client.Cash{Key: "much", Amount: 50_000})))
	f.refuses("not_authorized", second(till.Deposit(t.Context(), "A:AB", cash)))
	f.refuses("unknown_account", second(till.Deposit(t.Context(), "A:nobody", cash)))
	f.refuses("insufficient_funds", second(till.Withdraw(t.Context(), "A:amina", client.Cash{Key: "slip-2", Amount: 701})))
	f.pay("slip-2", "A:amina", "A:1", 1, "paid") // The customer's keys are its own.
	f.Check(second(till.Withdraw(t.Context(), "A:amina", client.Cash{Key: "slip-2", Amount: 200})))

	var statement strings.Builder
	f.Check(f.api.Statement(t.Context(), "A:amina", time.Time{}, time.Time{}, &statement))
	if text := statement.String(); strings.Count(text, "\n") != 4 || !strings.Contains(text, `,,7.00,USD,slip-1,"'=agent 12",`) || !strings.Contains(text, ",2.00,,USD,slip-2,") {
		t.Errorf("the statement is\n%s", text)
	}
	log, err := f.api.Audit(t.Context(), 0)
	f.Check(err)
	var deeds []string
	for _, e := range log.Entries {
		deeds = append(deeds, fmt.Sprint(e.By, " ", e.Action, " ", e.Subject, " ", e.Amount))
	}
	want := []string{"till withdraw A:amina 200", "till deposit A:amina 700", "provider issue-token till 0", "provider open A:amina 0", "provider open " + float + " 0"}
	if !slices.Equal(deeds, want) || log.Entries[3].Text != "case 7" {
		t.Errorf("the audit log is %+v", log)
	}
}

func TestAWebhookHasADepositsKeyAndReference(t *testing.T) {
	f, posted := newFirm(t), make(chan client.Webhook, 16)
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var hook client.Webhook
		json.NewDecoder(r.Body).Decode(&hook)
		if hook.Data.Sender == float {
			posted <- hook
		}
	}))
	defer endpoint.Close()
	f.Restart("A/wallet", func(n *pocket.Node) {
		n.Config.Webhook = &config.Webhook{URL: endpoint.URL, SecretFile: filepath.Join(t.TempDir(), "secret")}
		f.Check(os.WriteFile(n.Config.Webhook.SecretFile, []byte(strings.Repeat("s", 32)), 0o600))
	})
	f.Check(second(f.api.Deposit(t.Context(), "A:amina", client.Cash{Key: "slip-1", Amount: 1, Reference: "agent 12"})))
	if p := (<-posted).Data; p.Key != "slip-1" || p.Memo != "agent 12" || p.Receiver != "A:amina" {
		t.Errorf("it has %+v", p)
	}
}

func TestATokenDoesOnlyWhatItsScopesAllow(t *testing.T) {
	f, ctx := newFirm(t), t.Context()
	reader, clerk, shop := f.token(may("reader", client.MayRead)), f.token(may("clerk", client.MayOpen)), f.token(may("shop", client.MayReceive))
	phone := f.token(client.TokenRequest{Name: "phone", Scopes: []client.Scope{client.MayPay, client.MayRead}, Account: "A:1"})
	one := func(action client.Action) client.AccountChange {
		return client.AccountChange{Action: action, Accounts: []string{"A:2"}}
	}
	f.Check(second(reader.Accounts(ctx, "")))
	f.Check(second(clerk.ChangeAccounts(ctx, one(client.Open))))
	f.Check(second(phone.Pay(ctx, order("a", "A:1", "A:2", 1))))
	for i, err := range []error{
		second(reader.Pay(ctx, order("b", "A:1", "A:2", 1))),
		second(reader.Token(ctx, "A:1")),
		second(reader.IssueToken(ctx, may("more", client.MayRead))),
		second(reader.Audit(ctx, 0)),
		second(clerk.ChangeAccounts(ctx, one(client.Unfreeze))),
		second(shop.Batch(ctx, client.Batch{Orders: []client.Order{order("c", "A:1", "A:2", 1)}})),
		second(phone.Batch(ctx, client.Batch{Accept: []string{strings.Repeat("0", 64)}})),
		second(phone.Pay(ctx, order("d", "A:2", "A:1", 1))),
		second(phone.Token(ctx, "A:1")),
		second(phone.Accounts(ctx, "")),
		phone.Export(ctx, client.Period{}, new(strings.Builder)),
	} {
		if wallet.RefusalOf(err) != "not_authorized" {
			t.Errorf("call %d gets %v", i, err)
		}
	}
	f.refuses("name_taken", second(f.api.IssueToken(ctx, may("reader", client.MayPay))))
	f.refuses("malformed", second(f.api.IssueToken(ctx, client.TokenRequest{Name: "x", Scopes: []client.Scope{client.MayCash}, Account: "A:1"})))
}

func TestATokenEndsByItselfOrWithTheProviders(t *testing.T) {
	slow.Medium(t)
	f := newFirm(t)
	brief := f.token(client.TokenRequest{Name: "brief", Scopes: []client.Scope{client.MayRead}, Expires: time.Now().Add(time.Hour)})
	revoked, kept := f.token(may("revoked", client.MayRead)), f.token(may("kept", client.MayRead))
	events, err := revoked.Events(t.Context(), client.Now)
	f.Check(err)
	f.Check(f.api.RevokeToken(t.Context(), "revoked"))
	f.refuses("unauthenticated", second(revoked.Info(t.Context())))
	for err == nil { // Its stream must end.
		_, err = events.Next()
	}
	f.loseDisk()
	f.Check(second(brief.Info(t.Context())))
	f.Nodes["A/wallet"].Ahead.Store(int64(2 * time.Hour))
	f.refuses("unauthenticated", second(brief.Info(t.Context())))
	f.Nodes["A/wallet"].Ahead.Store(0)
	f.refuses("unauthenticated", second(revoked.Info(t.Context())))
	f.Check(second(kept.Info(t.Context())))

	f.Restart("A/wallet", func(n *pocket.Node) {
		f.Check(os.WriteFile(n.Config.Resolve(n.Config.Wallet.TokenFile), []byte(client.NewKey()), 0o600))
	})
	f.refuses("unauthenticated", second(kept.Info(t.Context())))
}

func TestARestoreUndoesNoFreezeAndNoRevocationInSilence(t *testing.T) {
	slow.Medium(t)
	f := newFirm(t)
	fired, backup := f.token(may("fired", client.MayRead)), f.Backup("A/0")
	f.Check(f.api.RevokeToken(t.Context(), "fired"))
	f.change(client.Freeze, "", "A:1")
	f.Restart("A/wallet", func(*pocket.Node) {
		f.Stop("A/0")
		f.Restore("A/0", backup)
		f.Start("A/0")
	})

	o := order("a", "A:1", "A:2", 1)
	f.refuses("unauthenticated", second(fired.Info(t.Context())))
	f.refuses("unavailable", second(f.api.Pay(t.Context(), o)))
	batch, err := f.api.Batch(t.Context(), client.Batch{Orders: []client.Order{o}})
	if f.Check(err); len(batch.Orders) != 1 || batch.Orders[0].Code != "unavailable" {
		t.Fatalf("a batch's refusals are %v", batch.Orders)
	}
	f.refuses("unavailable", second(f.api.Withdraw(t.Context(), "A:1", client.Cash{Key: "a", Amount: 1})))
	f.change(client.Freeze, "", "A:1")
	if list, _ := f.api.Suspended(t.Context(), ""); len(list) == 0 || list[0].ID != "freezes" {
		t.Errorf("suspended are %+v", list)
	}
	f.Check(second(f.api.Confirm(t.Context(), "freezes")))
	f.pay("a", "A:1", "B:2", 1, "frozen")
	f.pay("a", "A:2", "B:2", 1, "paid")
}

// export checks that each account's entries lead from its opening balance to its closing one, and returns those and the closing cursor.
func (f firm) export(p client.Period) (opening, closing map[string]int64, cursor uint64, text string) {
	f.Helper()
	var whole strings.Builder
	f.Check(f.api.Export(f.Context(), p, &whole))
	lines, err := csv.NewReader(strings.NewReader(whole.String())).ReadAll()
	f.Check(err)
	cents := func(text string) int64 {
		n, _ := strconv.ParseInt(strings.Replace(text, ".", "", 1), 10, 64)
		return n
	}
	opening, closing, gain := map[string]int64{}, map[string]int64{}, map[string]int64{}
	for _, line := range lines[1:] {
		if account := line[2]; line[0] == "entry" {
			gain[account] += cents(line[5]) - cents(line[4])
			gain[""] += cents(line[5]) - cents(line[4])
		} else {
			opening[account], closing[account] = cents(line[3]), cents(line[6])
		}
	}
	for account := range closing {
		if opening[account]+gain[account] != closing[account] {
			f.Errorf("%q goes from %d by %d to %d", account, opening[account], gain[account], closing[account])
		}
	}
	cursor, _ = strconv.ParseUint(lines[len(lines)-1][1], 10, 64)
	return opening, closing, cursor, whole.String()
}

func TestEachExportOpensAsTheLastClosedWhileMoneyMoves(t *testing.T) {
	f := newFirm(t)
	var many []string
	for i := range client.MaxBatch { // The float is then on a later page than the numbered accounts.
		many = append(many, fmt.Sprint("A:c", 5000+i))
	}
	f.change(client.Open, "", many...)
	f.pay("=rent", "A:1", "B:1", 100, "paid")
	midnight := time.Now()

	ctx, stop := context.WithCancel(t.Context())
	var moving sync.WaitGroup
	for _, account := range []string{"A:1", "A:2", "A:amina", many[999]} {
		moving.Go(func() {
			for ctx.Err() == nil {
				f.api.Deposit(ctx, account, client.Cash{Key: client.NewKey(), Amount: 5})
				f.api.Pay(ctx, order(client.NewKey(), account, "B:1", 1))
			}
		})
	}
	defer moving.Wait()
	defer stop()

	opening, closed, cursor, first := f.export(client.Period{Until: midnight})
	if opening["A:1"] != 100_000 || closed["A:1"] != 99_898 || closed[float] != 50_000 || !strings.Contains(first, ",B:1,'=rent,") {
		t.Fatalf("the first day is\n%s", first)
	}
	if opening, _, _, _ = f.export(client.Period{From: midnight}); opening[""] != closed[""] {
		t.Errorf("the first day closes with %d, and the next opens with %d", closed[""], opening[""])
	}
	if _, _, _, again := f.export(client.Period{Through: cursor}); again != first {
		t.Errorf("by its cursor, the first day is\n%s", again)
	}
	for range 5 {
		opening, closing, next, _ := f.export(client.Period{After: cursor})
		for account := range closed {
			if opening[account] != closed[account] {
				t.Errorf("at %d, %q closes with %d and opens with %d", cursor, account, closed[account], opening[account])
			}
		}
		closed, cursor = closing, next
	}
}

func TestADayThatHasNotEndedIsNotClosed(t *testing.T) {
	f := newFirm(t)
	f.refuses("malformed", f.api.Export(t.Context(), client.Period{Until: time.Now().Add(3 * time.Hour)}, new(strings.Builder)))
}
