// Package treasury moves a connector's own money in and out as a customer would: through an account with each ledger's provider.
//
// The connector's own account then sees only plain transfers, so such money is never taken for a hop or counted as a trade,
// and the payments have all that any other has: screening, receipts, and reconciling after a restore.
//
// Nothing is saved here. A payout's key is the wallet's, which pays once for it. All else only moves money between the connector's
// two accounts on one ledger, by what their balances are now. So a kill, a takeover, a restore or a repeat can at worst leave
// money in the treasury account, and the next sweep brings that in.
package treasury

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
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
}

// reach is all that a wallet's client was made from.
type reach struct {
	config.Treasury
	urls, token string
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
		k.accounts[ledger] = &account{turn: make(chan struct{}, 1)}
	}
	return k.accounts[ledger]
}

// walletOf reads the token each time, since a restore of the ledger ends it.
func (k *Keeper) walletOf(ledger string) (*client.Client, error) {
	c := k.Config()
	l := c.Network.Ledger(ledger)
	switch {
	case l == nil:
		return nil, refuse(protocol.UnknownLedger, "the network has no ledger %.64q", ledger)
	case k.Address(ledger) == "":
		return nil, refuse(protocol.Unsupported, "the connector has no treasury account on %s: add [connector.treasury.%[1]s] to its file", ledger)
	case c.Network.Member(l.Wallet) == nil || c.Network.Member(l.Wallet).API == "":
		return nil, refuse(protocol.Unsupported, "the directory has no api for the wallet of %s", ledger)
	}
	a, r := k.account(ledger), reach{Treasury: c.Connector.Treasury[ledger], urls: c.Network.Member(l.Wallet).APIs()}
	var err error
	if r.token, err = config.ReadToken(c.Resolve(r.TokenFile)); err != nil {
		return nil, refuse(protocol.Unsupported, "%v", err)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if a.reach != r {
		wallet := client.New(r.urls, r.token)
		transport := &http.Transport{Proxy: http.ProxyFromEnvironment, IdleConnTimeout: time.Minute}
		if r.CAFile != "" {
			if transport.TLSClientConfig, err = config.TrustingAlso(c.Resolve(r.CAFile)); err != nil {
				return nil, refuse(protocol.Unsupported, "%v", err)
			}
		}
		// The wallet's firm chooses its URL, and must not be able to send us on to another.
		wallet.HTTP = &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
		wallet.PlainHTTP, a.reach, a.wallet = r.PlainHTTP, r, wallet
	}
	return a.wallet, nil
}

// explain makes a wallet's error one of the desk's.
func explain(ledger string, err error) error {
	switch refusal, refused := errors.AsType[*client.Error](err); {
	case err == nil:
		return nil
	case !refused:
		return refuse(protocol.Unavailable, "the wallet of %s has not answered: %v", ledger, err)
	case refusal.Code == "unauthenticated":
		return refuse(protocol.Unsupported, "the wallet of %s does not take the treasury account's token: ask its provider for a new one", ledger)
	}
	return err
}

// Run sweeps each account until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var sweeps sync.WaitGroup
	defer sweeps.Wait()
	for node.Sleep(ctx, sweepEvery) {
		c := k.Config()
		if c.Connector == nil || len(c.Connector.Treasury) == 0 || !k.Active(ctx) {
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
		err = wallet.SetAutoAccept(ctx, found.Account, true)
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
	swept, err := wallet.Sweep(ctx, found.Account)
	if swept.Amount > 0 && err == nil {
		slog.Info("money has come in from the treasury account", "ledger", ledger, "amount", swept.Amount)
	}
	return err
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

// orderOf returns the wallet that is to have a payout's order.
func (k *Keeper) orderOf(p *client.Payout) (*client.Client, client.Order, error) {
	o := client.Order{
		Key: p.Key, Sender: k.Address(p.From), Receiver: p.To, Memo: p.Reference, Mode: p.Mode,
		Amount: p.Amount, MaxCost: p.MaxCost, Send: p.Send, MinAmount: p.MinAmount,
	}
	wallet, err := k.walletOf(p.From)
	if err != nil {
		return nil, o, err
	}
	to, err := protocol.ParseAddress(p.To)
	if err != nil {
		return nil, o, refuse(protocol.Malformed, "%v", err)
	}
	if to.Account == k.Config().Principal().Name {
		o.Receiver = k.Address(to.Ledger)
		_, err = k.walletOf(to.Ledger)
	}
	return wallet, o, err
}

// Quote prices a payout.
func (k *Keeper) Quote(ctx context.Context, p client.Payout) (client.Quote, error) {
	wallet, o, err := k.orderOf(&p)
	if err != nil {
		return client.Quote{}, err
	}
	q, err := wallet.Quote(ctx, o)
	return q, explain(p.From, err)
}

// Pay makes a payout. bring moves an amount from the connector's own account to an address.
func (k *Keeper) Pay(ctx context.Context, p client.Payout, bring func(ctx context.Context, to string, amount int64) error) (none client.Payment, _ error) {
	wallet, o, err := k.orderOf(&p)
	if err != nil {
		return none, err
	}
	ctx, cancel := context.WithTimeout(ctx, longestPayout)
	defer cancel()
	select {
	case k.account(p.From).turn <- struct{}{}:
		defer func() { <-k.account(p.From).turn }()
	case <-ctx.Done():
		return none, refuse(protocol.Unavailable, "another payout from %s is still under way", p.From)
	}
	payment, err := order(ctx, wallet, o, bring)
	if err != nil {
		return none, explain(p.From, err)
	}
	if !payment.State.Final() {
		if ended, err := wallet.Wait(ctx, o.Sender, o.Key); err == nil {
			return ended, nil
		}
	}
	return payment, nil
}

func order(ctx context.Context, wallet *client.Client, o client.Order, bring func(context.Context, string, int64) error) (client.Payment, error) {
	// A restored ledger calls a key unavailable while it waits to put that payment back, and it may be waiting for this very money.
	payment, err := wallet.Repeat(ctx, o)
	refusal, _ := errors.AsType[*client.Error](err)
	if refusal == nil || refusal.Code != string(protocol.NotFound) && refusal.Code != string(protocol.Unavailable) {
		return payment, err
	}
	// The quote also refuses a bad order before any money has moved. One with no limit may be a hundredth worse, to go round a connector that refuses.
	q, err := wallet.Quote(ctx, o)
	switch {
	case err != nil:
		return payment, err
	case o.Send != 0:
		o.MinAmount = cmp.Or(o.MinAmount, q.Amount-q.Amount/100)
	default:
		o.MaxCost = cmp.Or(o.MaxCost, min(q.Cost+q.Cost/100, int64(protocol.MaxAmount)))
	}
	found, err := wallet.Account(ctx, o.Sender)
	if err == nil && found.Standing != "active" { // What we brought could not be swept back.
		return payment, refuse(protocol.AccountFrozen, "the treasury account %s is %s: ask its provider", o.Sender, found.Standing)
	}
	if short := cmp.Or(o.Send, o.MaxCost) - found.Available; err == nil && short > 0 {
		err = bring(ctx, o.Sender, short)
	}
	if err != nil {
		return payment, err
	}
	return wallet.Pay(ctx, o)
}
