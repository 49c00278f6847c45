package accounts

import (
	"context"
	"slices"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

const (
	// clockRow is written only to have the ledger commit an entry.
	clockRow = "accounts/clock"
	// A ledger whose clock is behind ours is given so many pauses to catch up.
	clockTries = 40
	clockPause = 50 * time.Millisecond
)

// AwaitEnd refuses a period unless nothing more can be dated in it. Entries bear the ledger's time, and commit
// after that. So it takes a committed entry from beyond the period's end, which may be zero for no end.
func (o *Office) AwaitEnd(ctx context.Context, until time.Time) error {
	return o.awaitTime(ctx, until, "the period has not ended, since the ledger's time is %s: leave until out to read up to the present")
}

// awaitStart does the same for all that comes before a period, on which its opening balances rest.
func (o *Office) awaitStart(ctx context.Context, from time.Time) error {
	return o.awaitTime(ctx, from, "the period has not begun, since the ledger's time is %s")
}

// awaitTime is given the format of its refusal, which takes the ledger's time.
func (o *Office) awaitTime(ctx context.Context, until time.Time, tooSoon string) error {
	for range clockTries {
		if until.IsZero() || !o.rows.Peek().Written().Time().Before(until) {
			return nil
		}
		err := o.rows.Do(ctx, func(t *state.Tx) error {
			t.Vital()
			t.Set(state.Row{Key: clockRow, Value: []byte{1}})
			return nil
		})
		switch left := until.Sub(o.rows.Peek().Written().Time()); {
		case err == protocol.Unavailable, err == protocol.Deposed, err == protocol.Busy:
			return errCatchingUp
		case err != nil, left > clockTries*clockPause:
			return o.findLater(ctx, until, tooSoon, refusalOfRows(err))
		case left > 0 && !node.Sleep(ctx, clockPause):
			return ctx.Err()
		}
	}
	return o.findLater(ctx, until, tooSoon, nil)
}

// findLater looks for such an entry in the history. A full ledger can commit no other, and one whose time was put back has some that are dated ahead.
func (o *Office) findLater(ctx context.Context, until time.Time, tooSoon string, unwritten error) error {
	end := protocol.Instant(until.UnixMicro())
	page, err := ask[*protocol.Page](ctx, o, &protocol.History{Since: end, Limit: customer.PageSize})
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(page.Escrows, func(e protocol.Escrow) bool { return e.SettledAt >= end }):
		return nil
	case unwritten != nil:
		return unwritten
	}
	return wallet.Refuse(protocol.Malformed, tooSoon+". A day without an offset is in UTC",
		o.rows.Peek().Written().Time().Format(time.RFC3339))
}
