// Package treasury moves a connector's own money in and out as a customer would: through an account with each ledger's provider.
//
// The connector's own account then sees only plain transfers, so such money is never taken for a hop or counted as a trade,
// and the payments have all that any other has: screening, receipts, and reconciling after a restore.
//
// The provider is another firm. It can take what is in the treasury account, so its word never decides how much goes there.
// Nothing is saved here: a payout's key is the wallet's, which pays once for it, and the ledger has the record of what was brought for it.
package treasury

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/shortage"
	"example.com/relay/protocol"
)

const (
	sweepEvery = time.Second
	// patience is for one sweep, and longestPayout for a payout, whose deadline is in half of that.
	patience      = 10 * time.Second
	longestPayout = time.Minute
)

// A Keeper has one connector's treasury accounts. A refusal is a *client.Error.
type Keeper struct {
	// Config returns the settings in force.
	Config func() *config.Node
	// Active reports whether this node is the connector's active one.
	Active func(context.Context) bool

	mu       sync.Mutex
	accounts map[string]*account // By ledger.
}

type account struct {
	turn chan struct{} // Held by a payout or a sweep, since a sweep would take the money that a payout has just brought.
	// tended is set while a sweep is under way. It is not the turn, since the account must accept payments while a payout has that.
	tended atomic.Bool

	// The keeper's lock guards the rest.
	reach   reach
	wallet  *client.Client
	trouble string
	// owed has the keys that a restored ledger may be waiting to put back or has left short, and when each was last asked for.
	owed map[string]time.Time
}

func refuse(code protocol.Refusal, format string, args ...any) error {
	return &client.Error{Code: string(code), Message: fmt.Sprintf(format, args...)}
}

// Address is that of the treasury account on a ledger, or empty if the settings have none.
func (k *Keeper) Address(ledger string) string {
	c := k.Config()
	if c.Connector == nil || c.Connector.Treasury[ledger].TokenFile == "" {
		return ""
	}
	return ledger + ":" + c.Principal().Name + client.TreasurySuffix
}

func (k *Keeper) account(ledger string) *account {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.accounts == nil {
		k.accounts = map[string]*account{}
	}
	if k.accounts[ledger] == nil {
		k.accounts[ledger] = &account{turn: make(chan struct{}, 1), owed: map[string]time.Time{}}
	}
	return k.accounts[ledger]
}

// Run sweeps each account until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var sweeps sync.WaitGroup
	defer sweeps.Wait()
	for period := sweepEvery; node.SleepInStep(ctx, period); {
		c := k.Config()
		if period = sweepEvery; c.Connector == nil || len(c.Connector.Treasury) == 0 {
			period *= 2 // That of a node's other chores.
			continue
		}
		if !k.Active(ctx) {
			continue
		}
		for ledger := range c.Connector.Treasury {
			if !k.account(ledger).tended.Swap(true) {
				sweeps.Go(func() { k.sweepAndRelease(ctx, ledger) })
			}
		}
	}
}

func (k *Keeper) sweepAndRelease(ctx context.Context, ledger string) {
	a, trouble := k.account(ledger), ""
	defer a.tended.Store(false)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if refusal, failed := errors.AsType[*client.Error](explain(ledger, k.sweep(ctx, ledger))); failed {
		trouble = refusal.Message
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	a.trouble = trouble
}

func (k *Keeper) sweep(ctx context.Context, ledger string) error {
	wallet, err := k.walletOf(ledger)
	if err != nil {
		return err
	}
	found, err := wallet.Account(ctx, k.Address(ledger))
	if err == nil && !found.AutoAccept { // As it is at first, and after a restore.
		err = wallet.SetAutoAccept(ctx, k.Address(ledger), true)
	}
	if err != nil || found.Available == 0 {
		return err
	}
	select {
	case k.account(ledger).turn <- struct{}{}:
		defer func() { <-k.account(ledger).turn }()
	default:
		return nil
	}
	if k.owes(ledger) {
		return nil
	}
	swept, err := wallet.Sweep(ctx, k.Address(ledger))
	if swept.Amount > 0 && err == nil {
		slog.Info("money has come in from the treasury account", "ledger", ledger, "amount", swept.Amount)
	}
	return err
}

// owes reports whether a payout has lately waited to be put back. The ledger gives money to whichever such payment it suffices for,
// so what was brought for one must stay until the others have brought theirs.
func (k *Keeper) owes(ledger string) bool {
	a := k.account(ledger)
	k.mu.Lock()
	defer k.mu.Unlock()
	maps.DeleteFunc(a.owed, func(_ string, asked time.Time) bool { return time.Since(asked) > longestPayout })
	return len(a.owed) > 0
}

func (k *Keeper) setOwed(ledger, key string, owed bool) {
	a := k.account(ledger)
	k.mu.Lock()
	defer k.mu.Unlock()
	if delete(a.owed, key); owed {
		a.owed[key] = time.Now()
	}
}

// Trouble says why the last sweep of a ledger's account failed, or is empty.
func (k *Keeper) Trouble(ledger string) string {
	if k.Address(ledger) == "" {
		return ""
	}
	a := k.account(ledger)
	k.mu.Lock()
	defer k.mu.Unlock()
	return a.trouble
}

// Shortages has the accounts from which no money can come in.
func (k *Keeper) Shortages() (all shortage.List) {
	if c := k.Config(); c.Connector != nil {
		for _, ledger := range slices.Sorted(maps.Keys(c.Connector.Treasury)) {
			all.Add(shortage.Treasury, ledger, k.Trouble(ledger) != "", false, k.Trouble(ledger))
		}
	}
	return all
}

// Payments reads the history of the account on a ledger.
func (k *Keeper) Payments(ctx context.Context, ledger string, before uint64) (client.History, error) {
	wallet, err := k.walletOf(ledger)
	if err != nil {
		return client.History{}, err
	}
	history, err := wallet.History(ctx, k.Address(ledger), before)
	return history, explain(ledger, err)
}
