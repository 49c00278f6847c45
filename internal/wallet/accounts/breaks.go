package accounts

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// This file keeps what a restore still owes to an account, or asks of it, from its next holder.

// refuseOwed refuses to close a pooled account that an open break names. The ledger does so for any other, but
// would be too late for these, which are handed over before their deeds are recorded.
// It closes none, even a lost one, while members may still list a break.
func (o *Office) refuseOwed(ctx context.Context, all []*target) error {
	pooled, named, after := those(all, func(t *target) bool { return t.pooled }), map[string]bool{}, protocol.Hash{}
	for more := true; more; {
		page, err := ask[*protocol.Breaks](ctx, o, &protocol.GetBreaks{After: after})
		if err != nil {
			return err
		}
		if names := mayList(page); len(names) > 0 {
			return wallet.Refuse(protocol.Unavailable,
				"since the ledger's restore, a lost payment to any account may still be found by %s: try again later, or have its operator waive them", strings.Join(names, ", "))
		}
		for _, b := range page.Breaks {
			if after = b.ID(); !b.Closed {
				named[b.Payer], named[b.Payee] = true, true
			}
		}
		more = page.More && len(pooled) > 0
	}
	for _, t := range those(pooled, func(t *target) bool { return named[t.account] }) {
		t.refusal = explain(protocol.NotEmpty)
	}
	return nil
}

// awaitChecks gives the members time to finish, since a provider repeats its lost closings as soon as the ledger is back.
// Those that are up need a second or two.
func (o *Office) awaitChecks(ctx context.Context) error {
	const tries, pause = 75, 200 * time.Millisecond
	if _, err := o.wallet.Reopened(ctx); err != nil {
		return err
	}
	for range tries {
		page, err := ask[*protocol.Breaks](ctx, o, new(protocol.GetBreaks))
		if err != nil || len(mayList(page)) == 0 || !node.Sleep(ctx, pause) {
			return cmp.Or(err, ctx.Err())
		}
	}
	return nil // refuseOwed names them.
}

// mayList names the members whose checks the ledger's operator still waits for.
func mayList(b *protocol.Breaks) []string {
	given := func(name string) bool { return slices.Contains(b.Away, name) || slices.Contains(b.Waived, name) }
	return slices.Concat(b.Awaited, slices.DeleteFunc(slices.Clone(b.Unfinished), given), b.Unchecked)
}
