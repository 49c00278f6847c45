package bank

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/relay/client/banking"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

const (
	// prefixRows has a row for each prefix that the ledger may have pooled.
	prefixRows = "bank/prefix/"
	// beganRow has a cursor from before the pool's first movement. Without it, any of the history may concern the core.
	beganRow = "bank/began"
)

// Found has the ledger pool the prefixes, before the wallet serves. Every wallet calls it, since it fails if a
// prefix has left the configuration: any such name could then spend the whole pool, and nobody would ask the core.
func (p Pool) Found(ctx context.Context, w Wallet, rows state.View, write state.Importer) error {
	for row := range rows.Scan(prefixRows, "", false) {
		if prefix := strings.TrimPrefix(row.Key, prefixRows); !slices.Contains(p, prefix) {
			return fmt.Errorf("the accounts that begin with %q are pooled for good: the configuration needs a [bank] section with that among its prefixes", prefix)
		}
	}
	if _, begun := rows.Get(cursorRow); !begun && len(p) > 0 {
		cursor, err := beforePool(ctx, w)
		if err == nil {
			err = write(ctx, func(t *state.Tx) error {
				saveCursor(t, cursor)
				saveUnmarked(t, 0)
				t.Put(beganRow, strconv.AppendUint(nil, cursor, 10))
				return nil
			})
		}
		if err != nil {
			return err
		}
	}
	for _, prefix := range p {
		row := state.Row{Key: prefixRows + prefix, Value: []byte{1}}
		_, known := rows.Get(row.Key)
		if !known {
			if err := write(ctx, func(t *state.Tx) error { t.Vital(); t.Set(row); return nil }); err != nil {
				return err
			}
		}
		reply, err := w.AskLedger(ctx, &protocol.Pool{Account: banking.Pool, Prefix: prefix})
		if err != nil {
			return err
		}
		if reply.Refusal == protocol.AccountExists {
			_ = write(ctx, func(t *state.Tx) error { t.Delete(row.Key); return nil }) // Or the next start does.
			return fmt.Errorf("the ledger cannot pool the accounts that begin with %q: it has such an account already, or an ordinary one named %q", prefix, banking.Pool)
		}
		if reply.Refusal != protocol.OK {
			return fmt.Errorf("the ledger will not pool the accounts that begin with %q: %w", prefix, reply.Refusal)
		}
	}
	return nil
}

// beforePool returns a cursor from before the pool's first movement.
func beforePool(ctx context.Context, w Wallet) (uint64, error) {
	latest, err := w.AskLedger(ctx, new(protocol.ListAccounts))
	if err != nil {
		return 0, err
	}
	pool, err := w.AskLedger(ctx, &protocol.GetBalance{Account: banking.Pool})
	if page, ok := latest.Body.(*protocol.Balances); ok && err == nil && pool.Refusal == protocol.UnknownAccount {
		return page.Cursor, nil
	}
	return 0, err
}
