package bank

import (
	"context"
	"strconv"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/state"
)

// unmarkedRow has the cursor up to which a release that left no marks may have posted the history. Without it, that is all of it.
const unmarkedRow = "bank/unmarked"

func saveUnmarked(t *state.Tx, through uint64) {
	t.Set(state.Row{Key: unmarkedRow, Value: strconv.AppendUint(nil, through, 10)})
}

// backfill leaves the marks of such payments, since a restore from an older backup can still lose them.
// It begins with the latest, which are the likeliest to be lost, and goes back in steps that double.
func (d *Desk) backfill(ctx context.Context) {
	row, _ := d.rows.Peek().Get(unmarkedRow)
	through, err := strconv.ParseUint(string(row.Value), 10, 64)
	if err != nil {
		if through, err = d.present(ctx); err != nil {
			return
		}
	}
	mark := func(ended []client.Event, _ uint64) error {
		var calls []banking.Call
		for i := range ended {
			calls = d.appendMarks(calls, &ended[i].Payment, ended[i].Cursor)
		}
		return d.post(ctx, calls)
	}
	for step := uint64(customer.PageSize); through > 0; step *= 2 {
		after := through - min(step, through)
		if d.wallet.Outcomes().Read(ctx, after, through, mark, nil) != nil || d.save(ctx, func(t *state.Tx) { saveUnmarked(t, after) }) != nil {
			return // Only the end of ctx stops either.
		}
		through = after
	}
}
