package migrate

import (
	"context"

	"example.com/relay/internal/wallet/receive"
	"example.com/relay/internal/wallet/state"
)

// keepTransfers marks the end of the history in which a payment whose letter was not believed counted as a transfer.
func keepTransfers(ctx context.Context, m *Rows) error {
	present, used, err := m.present(ctx)
	if !used {
		return err
	}
	return m.Do(ctx, func(t *state.Tx) error { receive.KeepTransfers(t, present); return nil })
}
