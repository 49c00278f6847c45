package bank

import (
	"context"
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
	from, err := d.wallet.Outcomes().Resume(ctx, after)
	if after = from; err == nil {
		err = d.wallet.Outcomes().Read(ctx, from, present, func(ended []client.Event, through uint64) error {
			err := d.postEnded(ctx, ended)
			if err == nil {
				after = through
			}
			return err
		}, nil)
	}
	if err != nil && after == from {
		return client.Repost{}, wallet.Refuse(protocol.Unavailable, "the ledger's history is out of reach, or the bank's core does not answer: %s", d.Status().LastError)
	}
	return client.Repost{After: after, More: after < present}, nil
}
