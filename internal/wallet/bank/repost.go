package bank

import (
	"context"
	"strconv"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// repostTime bounds one call, so that its caller can save its place.
const repostTime = 5 * time.Second

// Repost tells the core again of the payments that ended between two cursors, as far as it comes in a few seconds.
func (d *Desk) Repost(ctx context.Context, after, present uint64) (client.Repost, error) {
	ctx, cancel := context.WithTimeout(ctx, repostTime)
	defer cancel()
	row, _ := d.rows.Peek().Get(beganRow)
	began, _ := strconv.ParseUint(string(row.Value), 10, 64) // It is zero if a thief may have written it.
	why := wallet.Refuse(protocol.Unavailable, "the ledger does not answer")
	from, err := d.wallet.Outcomes().Resume(ctx, max(after, began))
	if after = from; err == nil {
		err = d.wallet.Outcomes().Read(ctx, from, present, func(ended []client.Event, through uint64) error {
			err := d.postEnded(ctx, ended)
			if err == nil {
				after = through
			} else {
				why = wallet.Refuse(protocol.Unavailable, "the bank's core has not taken the payments: %s", d.Status().LastError)
			}
			return err
		}, func(after, through uint64) error { // The core must not take itself to have what it may lack.
			why = wallet.Refuse(protocol.Archived, "the history between the cursors %d and %d is in volumes that are away: the ledger's operator must bring them back", after, through)
			return why
		})
	}
	if err != nil && after == from {
		return client.Repost{}, why
	}
	return client.Repost{After: after, More: after < present}, nil
}
