package migrate

import (
	"context"
	"log/slog"
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// findReopenings gives a holder's row to each account that 4ac16274 reopened. That release
// changed the account's token then, and left the deeds "close" and "open" in the audit log.
func findReopenings(ctx context.Context, m *Rows) error {
	const generations = "accounts/generation/"
	opened := map[string]*protocol.Escrow{} // By address: the earliest opening since the last closing, as far back as we have read.
	for row := range m.Peek().Scan(generations, "", false) {
		opened[strings.TrimPrefix(row.Key, generations)] = nil
	}
	for page := (&protocol.Page{Next: protocol.Present, More: true}); page.More && len(opened) > 0; {
		reply, err := m.Ask(ctx, &protocol.History{Account: client.Float, From: page.Next, Backward: true, Limit: pageSize})
		if err != nil || reply.Refusal == protocol.UnknownAccount {
			return err
		}
		if page, _ = reply.Body.(*protocol.Page); page == nil {
			slog.Error("the audit log cannot all be read, so an account that was reopened long ago keeps its last holder's history until a start at which it can", "refusal", reply.Refusal)
			return errNothingYet
		}
		for i := range page.Escrows {
			e := &page.Escrows[i]
			deed, _ := customer.DeedIn(e)
			switch reopening, sought := opened[deed.Subject]; {
			case !sought, e.Payer != client.Float:
			case deed.Action == "open":
				opened[deed.Subject] = e
			case deed.Action == "close":
				delete(opened, deed.Subject)
				if err := m.noteReopening(ctx, deed.Subject, reopening); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (m *Rows) noteReopening(ctx context.Context, address string, e *protocol.Escrow) error {
	_, account, _ := strings.Cut(address, ":")
	if e == nil || holders.Since(m.Peek(), account) != 0 {
		return nil
	}
	return m.Do(ctx, func(t *state.Tx) error { holders.Began(t, account, e.Cursor, 1, e.SettledAt); return nil })
}
