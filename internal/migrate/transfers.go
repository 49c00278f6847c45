package migrate

import (
	"context"
	"fmt"

	"example.com/relay/internal/wallet/receive"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// keepTransfers marks the end of the history in which a payment whose letter was not believed counted as a transfer.
func keepTransfers(ctx context.Context, m *Rows) error {
	present, used, err := m.present(ctx)
	if err != nil {
		return err
	}
	var restored protocol.Instant
	if m.Peek().Restored() { // This step is not in the backup, so that is an earlier release's.
		reply, err := m.Ask(ctx, new(protocol.GetBreaks))
		if err != nil {
			return err
		}
		window, ok := reply.Body.(*protocol.Breaks)
		if !ok {
			return fmt.Errorf("reading the lost window: %w", reply.Refusal)
		}
		restored = window.Began
	}
	if !used && restored == 0 {
		return nil
	}
	return m.Do(ctx, func(t *state.Tx) error { receive.KeepTransfers(t, present, restored); return nil })
}
