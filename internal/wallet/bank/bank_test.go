package bank_test

import (
	"context"
	"encoding/base64"
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/examples/bank/books"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/api"
	"example.com/relay/lab/banks"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

// A core fails the requests that begin with one verb, after it has carried them out if they are reserves.
type core struct {
	*banks.Memory
	fails    atomic.Value
	unlisted atomic.Bool
	unmarked atomic.Bool   // It is as if no mark were sent.
	told     atomic.Uint64 // The cursor in the last look-up of the pool.
}

func (c *core) Reservations(ctx context.Context, after string) ([]banking.Reservation, error) {
	if c.unlisted.Load() {
		return nil, nil
	}
	return c.Memory.Reservations(ctx, after)
}

func (c *core) Do(ctx context.Context, calls []banking.Call) ([]banking.Answer, error) {
	for i := range calls {
		if c.unmarked.Load() && strings.HasPrefix(calls[i].ID, "mark-") {
			calls[i].ID = "nothing"
		} else if calls[i].Do == banking.LookUp && calls[i].Account == banking.Pool {
			c.told.Store(calls[i].Cursor)
		}
	}
	fails := c.fails.Load()
	if !slices.ContainsFunc(calls, func(call banking.Call) bool { return call.Do == fails }) {
		return c.Memory.Do(ctx, calls)
	}
	if fails == banking.Reserve {
		c.Memory.Do(ctx, calls)
	}
	return nil, errors.New("it is down")
}

// A world has a bank on each of a pocket network's ledgers. A's pool has 5,000.
type world struct {
	*pocket.Network
	a, b *core
}

func newWorld(t *testing.T) *world {
	t.Parallel()
	w := &world{Network: pocket.New(t, local.Options{AutoAccept: true})}
	w.a, w.b = w.join("A/wallet", "254", map[string]int64{"2541": 1000, "2542": 9000}), w.join("B/wallet", "81", map[string]int64{"811": 0, "812": 0})
	w.pay("funding", "A:1", "A:pool", 5000, "paid")
	return w
}

func (w *world) join(wallet, prefix string, balances map[string]int64) *core {
	secret, secretFile := []byte(strings.Repeat("s", 32)), filepath.Join(w.TempDir(), "secret")
	w.Check(os.WriteFile(secretFile, base64.StdEncoding.AppendEncode(nil, secret), 0o600))
	c := &core{Memory: banks.NewMemory(balances)}
	server := httptest.NewServer(banking.Handler(c, secret))
	w.Cleanup(server.Close)
	w.Restart(wallet, func(n *pocket.Node) {
		n.Config.Bank = &config.Bank{URL: server.URL, SecretFile: secretFile, Prefixes: []string{prefix}}
	})
	return c
}

func order(key, sender, receiver string, amount int64) client.Order {
	return client.Order{Key: key, Sender: sender, Receiver: receiver, Amount: amount, MaxCost: amount + 10, Memo: "a memo with \x00"}
}

func (w *world) pay(key, sender, receiver string, amount int64, want string) {
	w.Helper()
	w.end(order(key, sender, receiver, amount), want)
}

func (w *world) end(o client.Order, want string) {
	w.Helper()
	_, err := w.Wallet("A").Pay(w.Context(), o)
	w.Check(err)
	p, err := w.Wallet("A").Wait(w.Context(), o.Sender, o.Key)
	w.Check(err)
	got := string(p.State)
	if p.Failure != nil {
		got += " " + p.Failure.Code
	}
	if got != want {
		w.Fatalf("%s ends as %s (%v), and not as %s", o.Key, got, p.Failure, want)
	}
}

// agree waits until a core has posted all that its ledger has, and then compares some balances.
func (w *world) agree(c *core, ledger string, want map[string]int64) {
	w.Helper()
	w.Eventually("the core to mirror the pool", func() bool {
		pool, err := w.Wallet(ledger).Account(w.Context(), ledger+":pool")
		open, _ := c.Reservations(w.Context(), "")
		return err == nil && pool.Held == 0 && len(open) == 0 && c.Account(books.Mirror).Balance == -pool.Available
	})
	for name, balance := range want {
		if got := c.Account(name); got.Balance != balance || got.Reserved != 0 {
			w.Errorf("%s has %+v, and not %d", name, got, balance)
		}
	}
}

func TestAPaymentGoesFromOneBanksBooksToAnothers(t *testing.T) {
	w := newWorld(t)
	w.pay("rent", "A:2541", "B:811", 100, "paid")
	w.pay("rent", "A:2542", "A:2541", 7, "paid") // Each customer has keys of its own.
	w.agree(w.a, "A", map[string]int64{"2541": 905, "2542": 8993, "pool": 5000})
	w.pay("rent", "A:2541", "B:811", 100, "paid")
	if _, err := w.Wallet("A").Pay(t.Context(), order("rent", "A:2541", "B:811", 101)); err == nil || !strings.HasPrefix(err.Error(), "key_reused") {
		t.Errorf("another order under the key gets %v", err)
	}
	w.agree(w.a, "A", map[string]int64{"2541": 905})
	w.agree(w.b, "B", map[string]int64{"811": 100})

	token, err := w.Wallet("A").Token(t.Context(), "A:2541")
	w.Check(err)
	url, _, _ := w.Local.API("A")
	a, err := client.New(url, token).Account(t.Context(), "A:2541")
	if err != nil || a.Available != 905 {
		t.Errorf("the customer is shown %+v, %v", a, err)
	}
	if history, _ := client.New(url, token).History(t.Context(), "A:2541", 0); len(history.Events) != 2 {
		t.Errorf("its history is %+v", history)
	}
	if _, err := w.Wallet("A").Token(t.Context(), "A:2549"); err == nil {
		t.Error("a name that the core does not know has a token")
	}
}

func TestTheBackOfficeLeavesPooledAccountsToTheCoreAndExportsThemAsOne(t *testing.T) {
	w := newWorld(t)
	w.pay("rent", "A:2541", "B:811", 100, "paid")
	for _, account := range []string{"A:2541", "A:pool"} {
		if _, err := w.Wallet("A").Withdraw(t.Context(), account, client.Cash{Key: "a", Amount: 2000}); err == nil || !strings.HasPrefix(err.Error(), "unsupported") {
			t.Errorf("a withdrawal from %s gets %v", account, err)
		}
	}
	var day strings.Builder
	w.Check(w.Wallet("A").Export(t.Context(), client.Period{}, &day))
	if text := day.String(); !strings.Contains(text, ",A:pool,0.00,1.02,50.00,48.98,") || !strings.Contains(text, ",A:2541,,1.02,,,") {
		t.Errorf("the export is\n%s", text)
	}
}

func TestAPaymentThatFailsLeavesBothBooksAsTheyWere(t *testing.T) {
	w := newWorld(t)
	w.b.With(func(r *books.Round) { r.Accounts["812"].Frozen = true })
	w.pay("a", "A:2541", "B:811", 991, "refused insufficient_funds")
	w.pay("b", "A:2549", "B:811", 1, "refused unknown_account")
	w.pay("c", "A:2542", "B:811", 6000, "refused pool_short")
	w.pay("d", "A:2541", "B:812", 100, "refunded declined")
	w.pay("e", "A:2541", "B:819", 100, "refused unknown_account")
	w.agree(w.a, "A", map[string]int64{"2541": 1000, "2542": 9000, books.Suspense: 0})
	w.agree(w.b, "B", map[string]int64{"811": 0, "812": 0, books.Suspense: 0})
}

func TestNoAnswerMeansNo(t *testing.T) {
	slow.Medium(t)
	w := newWorld(t)
	w.a.fails.Store(banking.Reserve)
	o := order("a", "A:2541", "B:811", 100)
	o.Deadline = time.Now().Add(300 * time.Millisecond)
	w.end(o, "refused unavailable")
	w.agree(w.a, "A", map[string]int64{"2541": 1000})
}

func TestEndsArePostedAfterTheWalletLosesItsDisk(t *testing.T) {
	w := newWorld(t)
	w.a.fails.Store(banking.Commit)
	w.pay("a", "A:2541", "B:811", 100, "paid")
	w.Restart("A/wallet", func(*pocket.Node) {
		w.Wipe("A/wallet")
		w.a.fails.Store(banking.Verb(""))
	})
	w.agree(w.a, "A", map[string]int64{"2541": 898})
}

func TestAReservationThatACrashLeftIsVoidedAndThenReleased(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	w.a.fails.Store(banking.Reserve)
	o := order("a", "A:2541", "B:811", 100)
	go w.Wallet("A").Pay(t.Context(), o)
	w.Eventually("the reserve", func() bool { return w.a.Account("2541").Reserved > 0 })
	w.Restart("A/wallet", func(*pocket.Node) { w.Wipe("A/wallet") })
	w.agree(w.a, "A", map[string]int64{"2541": 1000})
	if p, err := w.Wallet("A").Payment(t.Context(), o.Sender, o.Key); p.State != client.Refused {
		t.Errorf("the money is free, and the ledger has the order as %q, %v", p.State, err)
	}
}

func TestAnEndThatTheCoreLosesIsPostedAgain(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	w.b.fails.Store(banking.Commit)
	w.pay("a", "A:2541", "B:811", 100, "paid")
	open, _ := w.b.Reservations(t.Context(), "")
	w.b.fails.Store(banking.Verb(""))
	w.agree(w.b, "B", map[string]int64{"811": 100})
	w.b.With(func(r *books.Round) {
		r.Reservations[open[0].ID] = books.Reservation{State: banking.Reserved, Account: "811", Ticket: open[0].Ticket}
		r.Accounts["811"].Balance, r.Accounts[books.Mirror].Balance = 0, 0
	})
	w.agree(w.b, "B", map[string]int64{"811": 100})
}

func TestAPaymentThatARestoreLosesAndGetsBackIsDebitedOnce(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	backup := w.Backup("A/0")
	w.pay("a", "A:2541", "B:811", 100, "paid")
	w.agree(w.a, "A", map[string]int64{"2541": 898})
	w.Restart("A/0", func(*pocket.Node) { w.Restore("A/0", backup) })
	w.Eventually("the payment to be reinstated", func() bool {
		p, _ := w.Wallet("A").Payment(t.Context(), "A:2541", "a")
		return p.State == client.Paid
	})
	w.pay("a", "A:2541", "B:811", 100, "paid")
	w.agree(w.a, "A", map[string]int64{"2541": 898})
}

func TestAWalletWillNotServeAPoolWithoutItsCore(t *testing.T) {
	w := newWorld(t)
	w.Stop("A/wallet")
	n := w.Nodes["A/wallet"]
	n.Config.Bank = nil
	w.Wipe("A/wallet")
	if err := api.Run(t.Context(), n.Config, node.World{Disk: n.Disk, Now: node.Real().Now}); err == nil || !strings.Contains(err.Error(), "pooled for good") {
		t.Errorf("it ends with %v", err)
	}
}

func TestAnOrderWhoseKeyIsTooOldLeavesNothingReserved(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	_, err := w.Wallet("A").Pay(t.Context(), order(client.KeyAt(time.Now().Add(-48*time.Hour), [10]byte{}), "A:2541", "B:811", 100))
	if err == nil || !strings.HasPrefix(err.Error(), "too_old") {
		t.Errorf("it gets %v", err)
	}
	w.agree(w.a, "A", map[string]int64{"2541": 1000})
}
