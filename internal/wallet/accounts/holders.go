package accounts

import (
	"context"
	"crypto/rand"
	"slices"

	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/accounts/choices"
	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/restore/halt"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file has what belongs to an account's holder, and must not pass to the next.

// generationRows has a row for each address whose derived token has been revoked.
const generationRows = "accounts/generation/"

// Generation is what an address's derived token is made from, beside the provider's. It changes when that is revoked,
// and at a restore, which may have lost a revocation or a change of holder.
// It refuses while the rows have yet to be read.
func (o *Office) Generation(address string) ([]byte, error) {
	rows := o.rows.Peek()
	if rows.Now() == 0 {
		return nil, errCatchingUp
	}
	row, _ := rows.Get(generationRows + address)
	return slices.Concat(row.Value, halt.Salt(rows)), nil
}

func newGeneration(t *state.Tx, address string) {
	t.Vital()
	t.Set(state.Row{Key: generationRows + address, Value: []byte(" " + rand.Text())})
}

// RevokeDerived ends an account's derived token. It does so even if the ledger has no space to record that.
func (o *Office) RevokeDerived(ctx context.Context, address string) error {
	if err := o.log(ctx, customer.Deed{By: Provider, Action: "revoke-token", Subject: address}); err != nil && wallet.RefusalOf(err) != protocol.DiskFull {
		return err
	}
	return refusalOfRows(o.rows.Do(ctx, func(t *state.Tx) error { newGeneration(t, address); return nil }))
}

// handOver ends all that some closed accounts' holders had, and refuses those that still have orders.
// The tokens end first, so that no order can follow. The next holder's history begins only after the last has ended.
// It calls name to settle who is next.
func (o *Office) handOver(ctx context.Context, all []*target, name step) error {
	if err := o.forgetHolders(ctx, all, func(*state.Tx, *target) {}); err != nil {
		return err
	}
	if err := o.refuseBusy(ctx, all); err != nil {
		return err
	}
	if err := name(ctx, live(all)); err != nil {
		return err
	}
	present, err := ask[*protocol.Balances](ctx, o, new(protocol.ListAccounts))
	if err != nil {
		return err
	}
	return o.forgetHolders(ctx, live(all), func(tx *state.Tx, t *target) { holders.Begin(tx, t.account, present.Cursor, t.next) })
}

func (o *Office) forgetHolders(ctx context.Context, all []*target, also func(*state.Tx, *target)) error {
	return refusalOfRows(o.rows.Do(ctx, func(tx *state.Tx) error {
		ended := map[string]bool{}
		for _, t := range all {
			ended[o.address(t.account)] = true
			also(tx, t)
			newGeneration(tx, o.address(t.account))
			choices.Forget(tx, t.account)
			o.Forget(tx, t.account)
		}
		for row := range tx.Scan(tokenRows, "", false) {
			var named token
			_ = wire.Decode(row.Stated(), &named) // One that cannot be read is suspended.
			if ended[named.Account] {
				tx.Delete(row.Key)
			}
		}
		return nil
	}))
}

// refuseBusy refuses the accounts that have orders. The ledger knows only of those that have locked.
func (o *Office) refuseBusy(ctx context.Context, all []*target) error {
	var accounts []string
	for _, t := range all {
		accounts = append(accounts, t.account)
	}
	rows := o.rows.Peek()
	ordering, err := o.wallet.Ordering(ctx, accounts)
	for _, t := range all {
		if ordering[t.account] || o.Owes(rows, t.account) {
			t.refusal = wallet.Refuse(protocol.NotEmpty, "the account has orders under way: wait for them to end")
		}
	}
	return err
}
