package accounts

import (
	"context"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/restore/halt"
	"example.com/relay/protocol"
)

// Balance reads an account's from the ledger, with the cursor at which it stood so. That of a pooled account is the pool's.
func (o *Office) Balance(ctx context.Context, address string) (_ *protocol.Balance, pooled bool, _ error) {
	account, refusal := customer.AccountOn(o.ledger.ID, address)
	if refusal != nil {
		return nil, false, refusal
	}
	balance, err := ask[*protocol.Balance](ctx, o, &protocol.GetBalance{Account: account})
	return balance, o.pooled(account), err
}

// Sweep moves all that a connector's treasury account has free into that connector's own account, and returns the amount.
//
// It needs no key. Both accounts are the connector's, so a repeat, or another node's sweep, only finds less to move. A restore
// loses it and leaves the money in the treasury account, from which the next sweep takes it once the halt is over.
func (o *Office) Sweep(ctx context.Context, address, connector string) (client.Swept, error) {
	none := client.Swept{}
	account, refusal := o.account(address)
	if refusal != nil {
		return none, refusal
	}
	balance, err := ask[*protocol.Balance](ctx, o, &protocol.GetBalance{Account: account})
	if err != nil || balance.Available == 0 {
		return none, err
	}
	if o.rows.Peek().Restored() { // The balance may still have money that a lost payment has spent.
		if _, err := o.wallet.Reopened(ctx); err != nil {
			return none, err
		}
	}
	if halt.InForce(o.rows.Peek()) {
		return none, halt.Refusal
	}
	// An order that has yet to lock, or may try again, needs its money where it is.
	if ordering, err := o.wallet.Ordering(ctx, []string{account}); err != nil || ordering[account] {
		return none, err
	}
	// A customer may have had that name before the connector joined.
	theirs, err := ask[*protocol.Balance](ctx, o, &protocol.GetBalance{Account: connector, Stale: true})
	switch why := wallet.RefusalOf(err); {
	case err == nil && !theirs.Watched, why == protocol.UnknownAccount:
		return none, wallet.Refuse(protocol.UnknownAccount, "the connector %s has no account of its own on %s", connector, o.ledger.ID)
	case err != nil && why != protocol.NotAuthorized:
		return none, err
	}
	_, err = ask[*protocol.Escrow](ctx, o, &protocol.Transfer{
		Slot: protocol.SlotOf(account, client.NewKey()), Payee: connector, Amount: min(balance.Available, protocol.MaxAmount), Note: protocol.ReferenceNote("swept from the treasury account"),
	})
	if wallet.RefusalOf(err) == protocol.InsufficientFunds { // Another sweep came first.
		return none, nil
	}
	return client.Swept{Amount: int64(min(balance.Available, protocol.MaxAmount))}, err
}
