// Package bank keeps a wallet in step with its bank's own core, which has the balances of the accounts in its pool.
//
// The core reserves before a payment locks or is accepted (approvals.go). It commits or releases only when the ledger has shown how
// the payment ended (ends.go). Nothing is written before a reserve, so the core's own list finds what a crash left behind (sweep.go).
// Either side may be restored from a backup, so their totals are compared (compare.go).
package bank

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/outcomes"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A Wallet is the wallet's core, as plain calls.
type Wallet interface {
	// InTurn has f run in the core's turn.
	InTurn(ctx context.Context, f func()) error
	// AskLedger sends a request until it is answered.
	AskLedger(ctx context.Context, request wire.Value) (*protocol.Reply, error)
	Pay(ctx context.Context, o client.Order) (client.Payment, error)
	Payment(ctx context.Context, sender, key string, final bool) (client.Payment, error)
	// Incoming reads a payment that has been made to an account.
	Incoming(ctx context.Context, address, id string) (client.Payment, error)
	// Present is the cursor up to which the wallet has told of every outcome.
	Present(ctx context.Context) (uint64, error)
	Outcomes() *outcomes.Source
}

// A Pool is the prefixes of the accounts whose balances the core has.
type Pool []string

// Has reports whether the core must agree to an account's payments.
func (p Pool) Has(account string) bool { return (&config.Bank{Prefixes: p}).Pools(account) }

// A Desk is a wallet's end of the contract.
type Desk struct {
	// Eras are the ledger's. It must be set before the wallet's first step, and is called in the core's turn.
	Eras func() protocol.Lineage

	core   banking.Core
	wallet Wallet
	rows   *state.Store
	ledger string
	pool   Pool

	questions questions
	clashes   questions // Those that have met another ticket.
	forgone   sync.Map  // The IDs of orders that the sweep is ending.
	warnings  rate.Sometimes

	mu     sync.Mutex
	status client.BankStatus
}

// New returns a desk that does nothing until it is run.
func New(core banking.Core, w Wallet, rows *state.Store, ledger string, pool Pool) *Desk {
	return &Desk{
		core: core, wallet: w, rows: rows, ledger: ledger, pool: pool,
		questions: newQuestions(), clashes: newQuestions(), warnings: rate.Sometimes{Interval: 10 * time.Second},
	}
}

// Run returns when ctx ends.
func (d *Desk) Run(ctx context.Context) {
	var parts sync.WaitGroup
	for range askers {
		parts.Go(func() { d.ask(ctx) })
	}
	parts.Go(func() { d.judgeClashes(ctx) })
	for len(d.pool) > 0 { // Each era begins afresh. A core that only screens has no books to keep.
		life, err := d.rows.Life(ctx)
		if err != nil {
			break
		}
		parts.Go(func() { d.sweep(life) })
		parts.Go(func() { d.backfill(life) })
		posted := new(progress)
		parts.Go(func() { d.compare(life, posted) })
		d.postEnds(life, posted)
	}
	parts.Wait()
}

// Account returns the account in an address, and whether it is in the pool.
func (d *Desk) Account(address string) (account string, pooled bool) {
	ledger, account, _ := strings.Cut(address, ":")
	return account, ledger == d.ledger && d.pool.Has(account) && protocol.ValidName(account)
}

// Status never waits for the core.
func (d *Desk) Status() client.BankStatus {
	d.mu.Lock()
	defer d.mu.Unlock()
	status := d.status
	for row := range d.rows.Peek().Scan(gapRows, "", false) {
		after, _, _ := gapIn(row.Key) // One that cannot be read begins at zero.
		status.Posted = min(status.Posted, after)
	}
	return status
}

func (d *Desk) count(change func(*client.BankStatus)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change(&d.status)
}

// try makes one request of the core, and gives it so long.
func try[T any](ctx context.Context, d *Desk, limit time.Duration, request func(context.Context) (T, error)) (T, error) {
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	answer, err := request(limited)
	switch {
	case err == nil:
		d.count(func(s *client.BankStatus) { s.Answered++ })
	case ctx.Err() == nil:
		d.count(func(s *client.BankStatus) { s.Failed, s.LastError = s.Failed+1, err.Error() })
		d.warnings.Do(func() { slog.Warn("the bank's core will be asked again", "error", err) })
	}
	return answer, err
}

// tryAgain is the pause after a request has failed. The desk has only a few under way, so it needs no longer one.
const tryAgain = 200 * time.Millisecond
