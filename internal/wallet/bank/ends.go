package bank

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/state"
)

const (
	// cursorRow says how far the core has answered for every end. It may lag, since calls are safe to repeat.
	cursorRow = "bank/cursor"
	// gapRows has a row for each part of the history before that which was out of reach. Its key ends in two cursors.
	gapRows   = "bank/gap/"
	saveEvery = time.Second
	// longestPost is the most that a request of ends is given, however slow the core has been.
	longestPost = time.Minute
)

func saveCursor(t *state.Tx, cursor uint64) {
	t.Vital()
	t.Set(state.Row{Key: cursorRow, Value: strconv.AppendUint(nil, cursor, 10)})
}

// postEnds tells the core of each movement of the pool, and each payment that has failed, in the ledger's order, until ctx ends.
func (d *Desk) postEnds(ctx context.Context, posted *progress) {
	row, _ := d.rows.Peek().Get(cursorRow)
	after, _ := strconv.ParseUint(string(row.Stated()), 10, 64) // Without one, all the history is told again.
	concerns := func(p *client.Payment) bool {
		debits, credits := d.sides(p)
		return debits || credits || d.leavesMarks(p)
	}
	saved := time.Now()
	var gaps sync.WaitGroup
	defer gaps.Wait()
	for row := range d.rows.Peek().Scan(gapRows, "", false) {
		gaps.Go(func() { d.postGap(ctx, row.Key) })
	}
	around := func(after, through uint64) error {
		row := fmt.Sprintf("%s%d-%d", gapRows, after, through)
		err := d.save(ctx, func(t *state.Tx) { t.Put(row, []byte{1}); saveCursor(t, through) })
		gaps.Go(func() { d.postGap(ctx, row) })
		return err
	}
	if row.Withheld { // A thief may have moved it past anything, so all is told again, behind what is new.
		present, err := d.present(ctx)
		if after = min(after, present); err != nil || around(0, after) != nil {
			return
		}
	}
	_ = d.wallet.Outcomes().FollowAround(ctx, after, concerns, func(ended []client.Event, through uint64) error {
		if err := posted.advance(through, func() error { return d.postEnded(ctx, ended) }); err != nil {
			return err
		}
		d.count(func(s *client.BankStatus) { s.Posted = through })
		if time.Since(saved) >= saveEvery {
			_ = d.rows.Do(ctx, func(t *state.Tx) error { saveCursor(t, through); return nil }) // If this fails, the next will do.
			saved = time.Now()
		}
		return nil
	}, around)
}

// present is the wallet's, repeated until it is answered or ctx ends.
func (d *Desk) present(ctx context.Context) (uint64, error) {
	for {
		if cursor, err := d.wallet.Present(ctx); err == nil || !node.Sleep(ctx, tryAgain) {
			return cursor, err
		}
	}
}

// postGap waits for the volumes that a gap lacks, and posts what they have. Calls may come in any order, so later ones have gone ahead.
func (d *Desk) postGap(ctx context.Context, row string) {
	after, through, err := gapIn(row)
	if err != nil {
		slog.Error("the wallet cannot read which payments it owes the bank's core", "row", row, "error", err)
		return
	}
	if d.wallet.Outcomes().Read(ctx, after, through, func(ended []client.Event, _ uint64) error { return d.postEnded(ctx, ended) }, nil) == nil {
		_ = d.save(ctx, func(t *state.Tx) { t.Delete(row) }) // If this fails, the gap is posted again.
	}
}

func gapIn(row string) (after, through uint64, err error) {
	_, err = fmt.Sscanf(row, gapRows+"%d-%d", &after, &through)
	return after, through, err
}

// save repeats a change of the rows until it is committed, or ctx ends.
func (d *Desk) save(ctx context.Context, change func(*state.Tx)) error {
	for d.rows.Do(ctx, func(t *state.Tx) error { t.Vital(); change(t); return nil }) != nil && node.Sleep(ctx, tryAgain) {
	}
	return ctx.Err()
}

func (d *Desk) postEnded(ctx context.Context, ended []client.Event) error {
	var calls []banking.Call
	for i := range ended {
		first := len(calls)
		p, err := d.asCredited(ctx, &ended[i].Payment)
		if err != nil {
			return err
		}
		calls = d.appendEnds(calls, p, ended[i].Cursor)
		for c := first; c < len(calls); c++ {
			if calls[c].Do == banking.Commit {
				calls[c].Cursor = ended[i].Cursor
			}
		}
	}
	return d.post(ctx, calls)
}

// post repeats commits and releases until the core has taken them all, or ctx ends.
func (d *Desk) post(ctx context.Context, all []banking.Call) error {
	for calls := range slices.Chunk(all, banking.MaxCalls) {
		once := func(ctx context.Context) ([]banking.Answer, error) {
			answers, err := d.core.Do(ctx, calls)
			for i := 0; err == nil && i < len(calls); i++ {
				if a := answers[i]; a.State != banking.Committed && (a.State != banking.Released || calls[i].Do == banking.Commit) {
					err = fmt.Errorf("the core must take the %s of %s, and answers %+v", calls[i].Do, calls[i].ID, a)
				}
			}
			return answers, err
		}
		for limit := answerTime; ; limit = min(2*limit, longestPost) {
			if answers, err := try(ctx, d, limit, once); err == nil {
				d.noteBreaks(calls, answers)
				break
			}
			if !node.Sleep(ctx, tryAgain) {
				return ctx.Err()
			}
		}
	}
	return nil
}

// noteBreaks reports the payments that the core has as paid, and the ledger as failed. Only a restore of the ledger can cause that.
func (d *Desk) noteBreaks(calls []banking.Call, answers []banking.Answer) {
	for i, call := range calls {
		if call.Do == banking.Release && answers[i].State == banking.Committed {
			d.count(func(s *client.BankStatus) { s.Breaks++ })
			slog.Error("the bank's core has committed a payment that the ledger now has as failed", "id", call.ID, "account", call.Account)
		}
	}
}
