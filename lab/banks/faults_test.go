package banks_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"example.com/relay/client"
	"example.com/relay/examples/bank/books"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/banks"
	"example.com/relay/lab/testkit/slow"
)

const (
	customers = 200
	opening   = 3000 // Little enough that many orders are refused, and that money which is freed too soon gets spent twice.
	perSecond = 300
)

// A sent order is what a customer ordered, and the final state that it was told, if any.
type sent struct {
	client.Order
	told client.State
}

func TestEachCustomerIsDebitedOrCreditedOnceWhateverFails(t *testing.T) {
	slow.Heavy(t)
	w := newWorld(t)
	w.try(w.faults)
}

// try runs two banks under load, over bad lines and through some faults, and audits them.
func (w *world) try(faults func([]*bank) []func()) {
	t := w.TB
	var lines []*banks.Line
	badLine := func(core string) string {
		target, _ := url.Parse(core)
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.ErrorLog = log.New(io.Discard, "", 0)
		lines = append(lines, &banks.Line{To: proxy})
		server := httptest.NewServer(lines[len(lines)-1])
		t.Cleanup(server.Close)
		return server.URL
	}
	both := []*bank{w.newBank("A", customers, opening, badLine), w.newBank("B", customers, opening, badLine)}
	w.up(both...)
	for i, b := range both {
		_, err := b.books.Exec(t.Context(), `UPDATE accounts SET frozen = true WHERE name = 'c0';
			CREATE TABLE overdrafts (name text);
			CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO overdrafts VALUES (new.name); RETURN NULL; END $$;
			CREATE TRIGGER note AFTER UPDATE ON accounts FOR EACH ROW WHEN (new.name LIKE 'c%' AND new.balance < new.reserved) EXECUTE FUNCTION note()`)
		w.check(err)
		lines[i].Bad.Store(true)
	}

	stop := w.load(both)
	for _, fault := range faults(both) {
		time.Sleep(1500 * time.Millisecond)
		fault()
	}
	orders := stop()
	for _, l := range lines {
		l.Bad.Store(false)
		t.Logf("a line has mistreated %d requests", l.Mistreated.Load())
	}
	for i, b := range both {
		w.eventually(b.unsettled)
		lines[i].Late.Wait()
	}
	w.audit(both, orders)
}

// faults kill and pause each part in turn, and then kill all three at once.
func (w *world) faults(both []*bank) (all []func()) {
	pause := func(signal func(syscall.Signal)) func() {
		return func() { signal(syscall.SIGSTOP); time.Sleep(3500 * time.Millisecond); signal(syscall.SIGCONT) }
	}
	crash := func(kill, start func()) func() {
		return func() { kill(); time.Sleep(500 * time.Millisecond); start() }
	}
	for _, b := range both {
		wallet := b.ledger + "/wallet"
		c, err := w.net.Config(wallet)
		w.check(err)
		killWallet, startWallet := func() { w.net.Kill(wallet) }, func() { w.check(w.net.Start(wallet)) }
		all = append(all,
			crash(killWallet, startWallet), pause(func(s syscall.Signal) { w.check(w.net.Signal(wallet, s)) }),
			crash(b.killCore, b.startCore), pause(func(s syscall.Signal) { w.check(b.core.Process.Signal(s)) }),
			crash(w.postgres.Kill, w.postgres.Start), pause(w.postgres.Signal),
			crash(func() { killWallet(); b.killCore(); w.postgres.Kill(); w.check(os.RemoveAll(c.Resolve(c.Data))) },
				func() { startWallet(); w.postgres.Start(); b.startCore() }),
		)
	}
	return all
}

// load sends orders within and between the banks, until it is stopped. Half of the customers give up at the first error.
func (w *world) load(both []*bank) (stop func() []*sent) {
	ctx, cancel := context.WithCancel(w.Context())
	wallets := []*client.Client{w.wallet("A"), w.wallet("B")}
	var orders []*sent
	var sending sync.WaitGroup
	sending.Go(func() {
		random, began := rand.New(rand.NewPCG(1, 1)), time.Now()
		for n := 0; node.Sleep(ctx, time.Until(began.Add(time.Duration(n)*time.Second/perSecond))); n++ {
			from, sender, amount := random.IntN(2), random.IntN(customers), 1+random.Int64N(1000)
			receiver := (sender + 1 + random.IntN(customers)) % (customers + 1) // The last is nobody.
			o := &sent{Order: client.Order{
				Key: fmt.Sprint("order ", n), Sender: both[from].customer(sender), Receiver: both[random.IntN(2)].customer(receiver),
				Amount: amount, MaxCost: amount + 20, Mode: []client.Mode{client.Atomic, client.Universal}[random.IntN(2)],
			}}
			o.Memo, orders = o.Key, append(orders, o)
			sending.Go(func() { o.send(ctx, wallets[from], n%2 == 0) })
		}
	})
	return func() []*sent {
		cancel()
		sending.Wait()
		return orders
	}
}

func (o *sent) send(ctx context.Context, wallet *client.Client, insist bool) {
	for {
		p, err := wallet.Pay(ctx, o.Order)
		if err == nil {
			p, err = wallet.Wait(ctx, o.Sender, o.Key)
		}
		if o.told = p.State; err == nil || !insist || !node.Sleep(ctx, time.Second) {
			return
		}
	}
}

// An entry is one change to a customer's balance.
type entry struct {
	account, order string
	change         int64
}

// audit compares the cores' tables with what the ledgers say of each order.
func (w *world) audit(both []*bank, orders []*sent) {
	for _, b := range both {
		w.eventually(b.unsettled)
	}
	want, ends := map[entry]int{}, map[string]int{}
	wallets := map[string]*client.Client{"A": w.wallet("A"), "B": w.wallet("B")}
	for _, o := range orders {
		p, err := wallets[o.Sender[:1]].Wait(w.Context(), o.Sender, o.Key)
		if refusal, _ := errors.AsType[*client.Error](err); refusal == nil || refusal.Code != "not_found" {
			w.check(err)
		}
		if o.told != "" && o.told != p.State {
			w.Errorf("%s was told as %s, and is now %q", o.Key, o.told, p.State)
		}
		if ends[string(p.State)]++; p.Failure != nil {
			ends[string(p.State)+" "+p.Failure.Code]++
		}
		if p.State == client.Paid {
			want[entry{o.Sender, o.Key, -p.Cost}]++
			want[entry{o.Receiver, o.Key, o.Amount}]++
		}
	}
	w.Logf("%d orders: %v", len(orders), ends)
	if ends["paid"] == 0 || ends["refunded"] == 0 || ends["refused insufficient_funds"] == 0 {
		w.Error("some kind of end never happened, so the test has shown too little")
	}
	for _, b := range both {
		if text, err := os.ReadFile(w.net.Path(b.ledger+"/wallet", local.LogFile)); err != nil || bytes.Contains(text, []byte("pooled account differ")) {
			w.Errorf("the wallet of %s has reported a difference, or its log is missing: %v", b.ledger, err)
		}
		want[entry{b.ledger + ":pool", "", funding}]++
		var e entry
		rows, _ := b.books.Query(w.Context(), `SELECT $1 || debit, memo, -amount FROM postings WHERE credit = $2
			UNION ALL SELECT $1 || credit, memo, amount FROM postings WHERE debit = $2`, b.ledger+":", books.Mirror)
		_, err := pgx.ForEachRow(rows, []any{&e.account, &e.order, &e.change}, func() error { want[e]--; return nil })
		w.check(err)
		rows, _ = b.books.Query(w.Context(), `SELECT name FROM overdrafts UNION SELECT name FROM accounts WHERE reserved <> 0 OR
			balance <> (SELECT coalesce(sum(CASE name WHEN credit THEN amount WHEN debit THEN -amount END), 0) FROM postings)`)
		if wrong, err := pgx.CollectRows(rows, pgx.RowTo[string]); err != nil || len(wrong) > 0 {
			w.Errorf("on %s these were overdrawn, have money reserved or disagree with their postings: %v %v", b.ledger, wrong, err)
		}
	}
	for e, missing := range want {
		if missing != 0 {
			w.Errorf("%+v is posted %+d times more than it should be", e, -missing)
		}
	}
}
