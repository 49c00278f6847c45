package treasury

import (
	"cmp"
	"context"
	"errors"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// A payout is one call's. It is refused only once the wallet has said that its key is free, and the ledger that no order
// was sent for it, so that none can be on its way. Until then every failure is in doubt.
type payout struct {
	client.Payout
	keeper *Keeper
	own    Own
	wallet *client.Client
	asked  client.Order // With only the caller's limits.
}

func refused(err error, code protocol.Refusal) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.Code == string(code)
}

// inDoubt is the answer to a key that may have paid, whatever has kept us from finding out.
func (p *payout) inDoubt(err error) error {
	refusal, _ := errors.AsType[*client.Error](explain(p.From, err))
	if refusal.Code == string(protocol.TooOld) { // No repeat will learn more.
		return refusal
	}
	return refuse(protocol.Unavailable, "%s", refusal.Message)
}

func (k *Keeper) orderOf(p *client.Payout) (client.Order, error) {
	o := client.Order{
		Key: p.Key, Sender: k.Address(p.From), Receiver: p.To, Memo: p.Reference, Mode: p.Mode,
		Amount: p.Amount, MaxCost: p.MaxCost, Send: p.Send, MinAmount: p.MinAmount,
	}
	to, err := protocol.ParseAddress(p.To)
	if err != nil {
		return o, refuse(protocol.Malformed, "%v", err)
	}
	if to.Account == k.Config().Principal().Name {
		o.Receiver += client.TreasurySuffix
	}
	return o, nil
}

// checkAccount refuses a treasury account from which money could not be swept. Only its token shows that the name is still ours.
// One that is to receive is made to accept, since the first sweep may not have come yet.
func (k *Keeper) checkAccount(ctx context.Context, ledger string, receives bool) error {
	wallet, err := k.walletOf(ledger)
	if err != nil {
		return err
	}
	found, err := wallet.Account(ctx, k.Address(ledger))
	if err == nil && found.Standing != "active" {
		return refuse(protocol.AccountFrozen, "the treasury account %s is %.20s: ask its provider", k.Address(ledger), found.Standing)
	}
	if err == nil && receives && !found.AutoAccept {
		err = wallet.SetAutoAccept(ctx, k.Address(ledger), true)
	}
	return explain(ledger, err)
}

// checkReceiver is checkAccount for a payout to the connector itself, under either of its names.
func (k *Keeper) checkReceiver(ctx context.Context, address string) error {
	if to, _ := protocol.ParseAddress(address); to.Account == k.Config().Principal().Name || address == k.Address(to.Ledger) {
		return k.checkAccount(ctx, to.Ledger, true)
	}
	return nil
}

// Quote prices a payout, and refuses a price that Pay would.
func (k *Keeper) Quote(ctx context.Context, p client.Payout, own Own) (client.Quote, error) {
	wallet, err := k.walletOf(p.From)
	o, wrong := k.orderOf(&p)
	if err = cmp.Or(err, wrong); err == nil {
		err = k.checkReceiver(ctx, p.To)
	}
	if err != nil {
		return client.Quote{}, err
	}
	q, err := wallet.Quote(ctx, o)
	if err == nil && p.MaxCost|p.Send == 0 {
		_, err = (&payout{Payout: p, keeper: k, own: own}).bound(ctx, q)
	}
	return q, explain(p.From, err)
}

// Pay makes a payout.
func (k *Keeper) Pay(ctx context.Context, in client.Payout, own Own) (none client.Payment, err error) {
	p := &payout{Payout: in, keeper: k, own: own}
	if p.asked, err = k.orderOf(&in); err != nil {
		return none, err
	}
	if p.wallet, err = k.walletOf(p.From); refused(err, protocol.UnknownLedger) {
		return none, err
	} else if err != nil { // Our other node may have the settings, or we may have had them.
		return none, p.inDoubt(err)
	}
	ctx, cancel := context.WithTimeout(ctx, longestPayout)
	defer cancel()
	select {
	case k.account(p.From).turn <- struct{}{}:
		defer func() { <-k.account(p.From).turn }()
	case <-ctx.Done():
		return none, refuse(protocol.Unavailable, "another payout from %s is still under way", p.From)
	}
	payment, err := p.start(ctx)
	if err != nil {
		return none, err
	}
	if !payment.State.Final() {
		if ended, err := p.wallet.Wait(ctx, p.asked.Sender, p.Key); err == nil {
			return ended, nil
		}
	}
	return payment, nil
}

func (p *payout) start(ctx context.Context) (none client.Payment, _ error) {
	payment, err := p.wallet.Repeat(ctx, p.asked)
	if refused(err, protocol.Unavailable) {
		if err := p.putBack(ctx, err); err != nil {
			return none, p.inDoubt(err)
		}
		if payment, err = p.wallet.Repeat(ctx, p.asked); refused(err, protocol.Unavailable) {
			return none, refuse(protocol.Unavailable, "%s was restored, and has yet to say what became of this key. If it is waiting for money, "+
				"repeat your other payouts too, or bring more with a transfer to %s", p.From, p.asked.Sender)
		}
	}
	if err != nil && !refused(err, protocol.NotFound) && !refused(err, protocol.KeyReused) {
		return none, p.inDoubt(err)
	}
	p.keeper.setOwed(p.From, p.Key, false)
	switch {
	case refused(err, protocol.NotFound):
		return p.order(ctx)
	case err == nil && payment.State == client.Paid && p.keeper.owes(p.From):
		// It may have been put back with another's money. A lasting failure to make that good does not change its answer.
		if err := p.bringAgain(ctx); err != nil && client.Passing(err) {
			return none, p.inDoubt(err)
		}
	}
	return payment, explain(p.From, err)
}

// putBack brings the money for which a restored ledger may be waiting, while it calls the key of a lost payment unavailable.
// It is given that answer, which is all that can be said if the ledger was never restored.
func (p *payout) putBack(ctx context.Context, unknown error) error {
	if era, err := p.own.Era(ctx, p.From); err != nil || !era.Restored() {
		return unknown
	}
	if err := p.bringAgain(ctx); err != nil {
		refusal, _ := errors.AsType[*client.Error](explain(p.From, err))
		return refuse(protocol.Unavailable, "%s was restored, and may be waiting for this payout's money, which cannot be brought: %s", p.From, refusal.Message)
	}
	p.keeper.setOwed(p.From, p.Key, true)
	return nil
}

// bringAgain brings all that the caller allows, since today's quote says nothing of what a lost payment cost.
func (p *payout) bringAgain(ctx context.Context) error {
	if err := p.keeper.checkAccount(ctx, p.From, false); err != nil {
		return err
	}
	allowed, err := p.allowed(ctx)
	if err != nil {
		return err
	}
	f, err := p.readFunding(ctx)
	if err != nil {
		return err
	}
	return f.bringBack(ctx, allowed)
}

// order is for a key that the wallet has called free.
func (p *payout) order(ctx context.Context) (none client.Payment, _ error) {
	f, err := p.readFunding(ctx)
	if refused(err, protocol.UnknownLedger) {
		return none, err
	} else if err != nil {
		return none, p.inDoubt(err)
	}
	o, err := p.prepare(ctx, f)
	if err != nil && f.ordered {
		return none, p.inDoubt(err)
	} else if err != nil {
		return none, explain(p.From, err)
	}
	if err := p.checkBrought(ctx, f, cmp.Or(o.Send, o.MaxCost)); err != nil {
		return none, p.inDoubt(err)
	}
	if err := f.markOrdered(ctx); err != nil {
		return none, p.inDoubt(err)
	}
	payment, err := p.wallet.Pay(ctx, o)
	if refused(err, protocol.KeyReused) { // An earlier try may have got there first, with another quote.
		if payment, err = p.wallet.Repeat(ctx, p.asked); refused(err, protocol.KeyReused) {
			return none, explain(p.From, err)
		}
	}
	if err != nil {
		return none, p.inDoubt(err)
	}
	return payment, nil
}

// prepare gives the order its limit, and brings exactly that. What the treasury account has already may be another order's.
func (p *payout) prepare(ctx context.Context, f *funding) (o client.Order, err error) {
	// The quote also refuses a bad order before any money has moved.
	if o = p.asked; !f.ordered || p.MaxCost|p.MinAmount == 0 {
		if err := p.limit(ctx, &o); err != nil {
			return o, err
		}
	}
	if err := cmp.Or(p.keeper.checkReceiver(ctx, p.To), p.keeper.checkAccount(ctx, p.From, false)); err != nil {
		return o, err
	}
	return o, f.bring(ctx, cmp.Or(o.Send, o.MaxCost))
}

// checkBrought holds an order back if a restored ledger has given its money to a lost payment, since it would then end for good.
// We may not bring that money again, since a provider can make up a lost payment. The repeat of a true one makes it good.
func (p *payout) checkBrought(ctx context.Context, f *funding, amount int64) error {
	if !f.era.Restored() {
		return nil
	}
	found, err := p.wallet.Account(ctx, p.asked.Sender)
	if err != nil || found.Available >= amount {
		return err
	}
	p.keeper.setOwed(p.From, p.Key, true)
	return refuse(protocol.Unavailable, "%s was restored, and may have given this payout's money to one that it had lost. Repeat your earlier payouts, "+
		"or transfer the %d that it lacks to %s, and then repeat this one", p.From, amount-max(found.Available, 0), p.asked.Sender)
}

// limit lets an order that has none be a hundredth worse than its quote, to go round a connector that refuses.
func (p *payout) limit(ctx context.Context, o *client.Order) error {
	q, err := p.wallet.Quote(ctx, p.asked)
	switch {
	case err != nil || p.MaxCost != 0:
		return err
	case p.Send != 0:
		o.MinAmount = cmp.Or(o.MinAmount, max(q.Amount-q.Amount/100, 1))
		return nil
	}
	o.MaxCost, err = p.bound(ctx, q)
	return err
}

// bound is the limit of a payout whose caller has given none.
func (p *payout) bound(ctx context.Context, q client.Quote) (int64, error) {
	allowed, err := p.allowed(ctx)
	if err != nil {
		return 0, err
	}
	if q.Cost > allowed || q.Cost <= 0 {
		return 0, refuse(protocol.TooExpensive, "the quote is %d, and by the connector's own price the payout should cost at most %d: give max_cost to allow more", q.Cost, allowed)
	}
	return min(q.Cost+q.Cost/100, allowed), nil
}

// allowed is the most that a payout may put in the provider's hands. If its caller has not said, that is a tenth more than its worth to us.
func (p *payout) allowed(ctx context.Context) (int64, error) {
	if limit := cmp.Or(p.Send, p.MaxCost); limit != 0 {
		return limit, nil
	}
	pairs, err := p.own.Pairs(ctx)
	if err != nil {
		return 0, err
	}
	network := p.keeper.Config().Network
	to, _ := protocol.ParseAddress(p.To)
	worth, known := worthOf(protocol.Amount(p.Amount), network.Ledger(p.From), network.Ledger(to.Ledger), pairs)
	if !known {
		return 0, refuse(protocol.Malformed, "the connector has no price of its own between %s and %s by which to check the provider's: give max_cost", p.From, to.Ledger)
	}
	return int64(min(worth+worth/10, protocol.MaxAmount)), nil
}

// worthOf values on one ledger an amount that is on another.
func worthOf(amount protocol.Amount, from, to *config.Ledger, pairs []protocol.Pair) (_ protocol.Amount, known bool) {
	if from == nil || to == nil {
		return 0, false
	}
	for _, pair := range pairs {
		if pair.From == from.ID && pair.To == to.ID {
			return pair.Price(amount)
		}
	}
	for _, pair := range pairs {
		if pair.From == to.ID && pair.To == from.ID {
			return amount.ScaleUp(pair.Den, pair.Num)
		}
	}
	if par, err := config.ParsePrice("1", from, to); err == nil { // Only the same asset has a bare price.
		return amount.ScaleUp(par[0], par[1])
	}
	return 0, false
}
