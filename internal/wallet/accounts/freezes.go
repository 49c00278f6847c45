package accounts

import (
	"context"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// A restore of the ledger may have lost a freeze, and nothing can say whose. So a provider that may freeze,
// or has used its back office at all, has a row, and while that is in doubt no money leaves any account.
const freezesRow = "accounts/freezes"

// SuspendedFreezes is how the provider is asked to end that.
var SuspendedFreezes = client.Suspended{
	ID:          "freezes",
	Description: "all orders and withdrawals, since the restore may have lost a freeze; first repeat the withdrawals and the freezes of the lost time",
}

func setFreezesRow(t *state.Tx) error {
	t.Vital()
	t.Set(state.Row{Key: freezesRow, Value: []byte{1}})
	return nil
}

// Found comes after each load of the rows. A restore can lose the row too, along with the wallet's disk,
// so only the configuration can say that there may have been a freeze. On a restored ledger, the new row is in doubt.
func (o *Office) Found(ctx context.Context, write state.Importer) error {
	if _, noted := o.rows.Peek().Get(freezesRow); noted || !o.Freezes {
		return nil
	}
	return write(ctx, setFreezesRow)
}

var errNoFreezes = wallet.Refuse(protocol.Unsupported,
	"nothing was frozen: set freezes = true under [wallet] and restart the wallet, so that no restore of the ledger can undo a freeze in silence")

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
