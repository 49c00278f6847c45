package banks_test

import (
	"context"
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/slow"
)

// An office is the staff of ledger A's provider, and all that they have been told.
type office struct {
	*world
	api, till *client.Client
	accounts  []string
	frozen    sync.Map // The accounts whose freezes have been answered.
	told      sync.Map // How many entries each key must have.

	cursor  uint64
	closing map[string]int64
	entries map[string]int
	exports int
}

// insist repeats a call until it has a lasting answer.
func insist[T any](call func() (T, error)) (T, error) {
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		result, err := call()
		if why := wallet.RefusalOf(err); err == nil || why != "" && why != "unavailable" && why != "busy" || time.Since(began) > patience {
			return result, err
		}
	}
}

func TestCashFreezesAndExportsHoldWhateverFails(t *testing.T) {
	slow.Heavy(t)
	o := newOffice(t)
	ctx, stop := context.WithCancel(t.Context())
	var staff sync.WaitGroup
	repeat := func(pause time.Duration, job func()) {
		staff.Go(func() {
			for node.Sleep(ctx, pause) {
				job()
			}
		})
	}
	for range 16 {
		repeat(20*time.Millisecond, o.serve)
	}
	repeat(50*time.Millisecond, o.freeze)
	repeat(200*time.Millisecond, o.export)
	for range 2 {
		for _, name := range []string{"A/wallet", "A/0"} {
			o.fail(name)
		}
	}
	stop()
	staff.Wait()
	o.export()
	counts := map[int]int{}
	for key, want := range o.told.Range {
		if counts[want.(int)]++; o.entries[key.(string)] != want {
			t.Errorf("%s has %d entries, and not %d", key, o.entries[key.(string)], want)
		}
	}
	t.Logf("%d exports, %d refusals, %d payments, and %d deposits and withdrawals", o.exports, counts[0], counts[1], counts[2])
	if len(counts) < 3 {
		t.Error("some kind of end never happened, so the test has shown too little")
	}
}

func newOffice(t *testing.T) *office {
	o := &office{world: newWorld(t), entries: map[string]int{}}
	o.up()
	o.api = o.wallet("A")
	for n := 1; n < 1000; n++ { // The float is on the next page.
		o.accounts = append(o.accounts, fmt.Sprint("A:", n))
	}
	token, err := o.api.IssueToken(t.Context(), client.TokenRequest{Name: "till", Scopes: []client.Scope{client.MayCash}})
	o.check(err)
	url, _, _ := o.net.API("A")
	o.till = client.New(url, token.Secret)
	_, err = o.till.Withdraw(t.Context(), "A:0", client.Cash{Key: "funding", Amount: funding})
	o.check(err)
	return o
}

// fail pauses a node, and then kills it. A wallet loses its disk.
func (o *office) fail(name string) {
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		time.Sleep(2 * time.Second)
		o.check(o.net.Signal(name, signal))
	}
	time.Sleep(2 * time.Second)
	o.net.Kill(name)
	if c, _ := o.net.Config(name); c.Wallet != nil {
		o.check(os.RemoveAll(c.Resolve(c.Data)))
	}
	o.check(o.net.Start(name))
}

// serve makes a deposit, a withdrawal, or a payment by a batch.
func (o *office) serve() {
	ctx, account, key, kind := o.Context(), o.accounts[rand.N(len(o.accounts))], client.NewKey(), rand.N(3)
	_, frozen := o.frozen.Load(account)
	entries := 0
	if kind < 2 {
		move := []func(context.Context, string, client.Cash) (client.Payment, error){o.till.Deposit, o.till.Withdraw}[kind]
		if _, err := insist(func() (client.Payment, error) { return move(ctx, account, client.Cash{Key: key, Amount: 7}) }); err == nil {
			entries = 2
			if _, err := insist(func() (client.Payment, error) { return move(ctx, account, client.Cash{Key: key, Amount: 8}) }); wallet.RefusalOf(err) != "key_reused" {
				o.Errorf("another amount under %s gets %v", key, err)
			}
		} else if kind == 0 || wallet.RefusalOf(err) != "frozen" {
			o.Errorf("%s gets %v", key, err)
		}
	} else if o.pay(client.Order{Key: key, Sender: account, Receiver: "B:1", Amount: 5, MaxCost: 9}) == client.Paid {
		entries = 1
	}
	if o.told.Store(key, entries); frozen && kind > 0 && entries > 0 {
		o.Errorf("%s has left %s after its freeze", key, account)
	}
}

func (o *office) pay(order client.Order) client.State {
	p, err := insist(func() (client.Payment, error) {
		o.api.Batch(o.Context(), client.Batch{Orders: []client.Order{order}})
		p, err := o.api.Wait(o.Context(), order.Sender, order.Key)
		if wallet.RefusalOf(err) == "not_found" {
			err = fmt.Errorf("%s was not taken", order.Key)
		}
		return p, err
	})
	if err != nil {
		o.Error(err)
	}
	return p.State
}

func (o *office) freeze() {
	change := client.AccountChange{Action: client.Freeze, Accounts: []string{o.accounts[rand.N(len(o.accounts))]}}
	if result, err := insist(func() (client.ChangeResult, error) { return o.api.ChangeAccounts(o.Context(), change) }); err != nil || len(result.Refused) > 0 {
		o.Errorf("a freeze gets %v, %v", result, err)
	}
	o.frozen.Store(change.Accounts[0], true)
}

// export checks that the next one opens as the last closed, and that its entries lead to its closing balances.
func (o *office) export() {
	lines, err := insist(func() ([][]string, error) {
		var text strings.Builder
		if err := o.api.Export(o.Context(), client.Period{After: o.cursor}, &text); err != nil {
			return nil, err
		}
		return csv.NewReader(strings.NewReader(text.String())).ReadAll()
	})
	if err != nil {
		o.Error(err)
		return
	}
	number := func(text string) int64 { n, _ := strconv.ParseInt(text, 10, 64); return n }
	closing, unexplained := map[string]int64{}, map[string]int64{}
	for _, line := range lines[1:] {
		switch account := line[2]; line[0] {
		case "balance":
			if o.closing != nil && o.closing[account] != number(line[3]) {
				o.Errorf("at %d, %s closes with %d and opens with %s", o.cursor, account, o.closing[account], line[3])
			}
			closing[account], unexplained[account] = number(line[6]), number(line[6])-number(line[3])
		case "entry":
			unexplained[account] -= number(line[5]) - number(line[4])
			o.entries[strings.TrimPrefix(line[11], "'")]++
		case "total":
			o.cursor = uint64(number(line[1]))
		}
	}
	for account, amount := range unexplained {
		if amount != 0 {
			o.Errorf("up to %d, no entry explains %d of %s", o.cursor, amount, account)
		}
	}
	o.closing, o.exports = closing, o.exports+1
}
