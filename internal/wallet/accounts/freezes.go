package accounts

import (
	"context"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// A restore of the ledger may have lost a freeze, and nothing can say whose. So a provider that
// has ever used its back office has a row, and while that is in doubt no money leaves any account.
const freezesRow = "accounts/freezes"

// SuspendedFreezes is how the provider is asked to end that.
var SuspendedFreezes = client.Suspended{
	ID:          "freezes",
	Description: "all orders and withdrawals, since the restore may have lost a freeze; first freeze again any account that was frozen in the lost time",
}

func setFreezesRow(t *state.Tx) error {
	t.Vital()
	t.Set(state.Row{Key: freezesRow, Value: []byte{1}})
	return nil
}

func (o *Office) mayFreeze(ctx context.Context) error {
	if _, noted := o.rows.Peek().Get(freezesRow); noted {
		return nil
	}
	err := o.rows.Do(ctx, func(t *state.Tx) error {
		if _, noted := t.Get(freezesRow); noted {
			return nil
		}
		return setFreezesRow(t)
	})
	if err == protocol.Unavailable { // The deed itself has not begun.
		return errCatchingUp
	}
	return refusalOfRows(err)
}

var errCatchingUp = wallet.Refuse(protocol.Unavailable, "the wallet is catching up with its ledger")

// Halted refuses while the freezes are in doubt.
func Halted(rows state.View) *client.Error {
	if !rows.Restored() {
		return nil
	}
	if row, _ := rows.Get(freezesRow); !row.Doubted {
		return nil
	}
	return wallet.Refuse(protocol.Unavailable, "the ledger has been restored, and no money leaves an account until the provider has confirmed its freezes")
}

// ConfirmFreezes is the provider's word that every account which should be frozen is.
func (o *Office) ConfirmFreezes(ctx context.Context) error {
	if err := o.log(ctx, customer.Deed{By: Provider, Action: "confirm", Subject: SuspendedFreezes.ID}); err != nil {
		return err
	}
	return refusalOfRows(o.rows.Do(ctx, setFreezesRow))
}
