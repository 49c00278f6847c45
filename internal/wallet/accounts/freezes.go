package accounts

import (
	"context"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/restore/halt"
	"example.com/relay/protocol"
)

// SuspendedFreezes is how the provider is asked to end the halt that follows a restore.
var SuspendedFreezes = client.Suspended{
	ID:          "freezes",
	Description: "all orders and withdrawals, since the restore may have lost a freeze or a withdrawal; first repeat the withdrawals, closings and freezes of the lost time",
}

var errCatchingUp = wallet.Refuse(protocol.Unavailable, "the wallet is catching up with its ledger")

// ConfirmFreezes is the provider's word that every account which should be frozen is.
func (o *Office) ConfirmFreezes(ctx context.Context) error {
	if err := o.log(ctx, customer.Deed{By: Provider, Action: "confirm", Subject: SuspendedFreezes.ID}); err != nil {
		return err
	}
	return refusalOfRows(o.rows.Do(ctx, halt.Lift))
}
