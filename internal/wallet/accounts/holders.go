package accounts

import (
	"context"
	"crypto/rand"
	"slices"

	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/halt"
	"example.com/relay/internal/wallet/payee"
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

// forgetHolders comes before some accounts are opened. For any that is closed, it ends its last holder's name, tokens and grants.
func (o *Office) forgetHolders(ctx context.Context, accounts []string) error {
	var reads []wire.Value
	for _, account := range accounts {
		reads = append(reads, &protocol.GetBalance{Account: account})
	}
	replies, err := o.wallet.AskAll(ctx, reads...)
	var closed []string
	for _, r := range replies {
		if b, ok := r.Body.(*protocol.Balance); ok && b.Standing == protocol.Closed {
			closed = append(closed, b.Account)
		}
	}
	if len(closed) == 0 {
		return err
	}
	return refusalOfRows(o.rows.Do(ctx, func(t *state.Tx) error {
		for _, account := range closed {
			newGeneration(t, o.address(account))
			payee.SetName(t, account, "")
			o.Forget(t, account)
		}
		for row := range t.Scan(tokenRows, "", false) {
			var named token
			_ = wire.Decode(row.Value, &named) // One that cannot be read is suspended.
			if account, _ := customer.AccountOn(o.ledger.ID, named.Account); slices.Contains(closed, account) {
				t.Delete(row.Key)
			}
		}
		return nil
	}))
}

// saveNames takes those of some accounts' holders.
func (o *Office) saveNames(ctx context.Context, names map[string]string) error {
	if len(names) == 0 {
		return nil
	}
	return refusalOfRows(o.rows.Do(ctx, func(t *state.Tx) error {
		for account, name := range names {
			payee.SetName(t, account, name)
		}
		return nil
	}))
}
