package api

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A webhook's ID names a cursor and a time, since a restored ledger gives its cursors out again.
// Earlier releases left the time out, and an outcome that they may have posted must keep its ID for good.
// So the ledger keeps the seam: the time of the last outcome whose ID is of the old kind.

const seamName = "seam of webhook IDs"

func (h *hooks) id(e *client.Event, side string, seam protocol.Instant) string {
	id := fmt.Sprintf("%s-%d-%s", h.ledger, e.Cursor, side)
	if at := protocol.InstantOf(e.Payment.Updated); at > seam {
		return fmt.Sprintf("%s-%d", id, int64(at))
	}
	return id
}

// proposeSeam returns a time after which no earlier release has posted anything in the ledger's present history.
// If that is another history than the saved progress was made in, whatever came after the progress is new.
func (h *hooks) proposeSeam(ctx context.Context, saved progress, resumed wallet.Landmark) protocol.Instant {
	if saved.Settled != 0 && resumed.Time != saved.Settled {
		return saved.Settled
	}
	return h.nearestPage(ctx, protocol.Present, true).Latest.Time
}

// agreeSeam returns the ledger's seam, which is the proposed one if it had none. A wallet has no account of its own,
// so it uses the first in the ledger's history that it may write to. If it only watches them all, the seam is yet to come.
func (h *hooks) agreeSeam(ctx context.Context, proposed protocol.Instant) protocol.Instant {
	tried := map[string]bool{}
	for page := (wallet.Page{More: true}); page.More; {
		page = h.nearestPage(ctx, page.Next, false)
		for _, address := range page.Parties {
			if tried[address] {
				continue
			}
			if seam, ok := h.seamAt(ctx, address, proposed); ok {
				return seam
			}
			tried[address] = true
		}
	}
	return math.MaxInt64
}

// seamAt fails only if the account is not ours, or ctx has ended.
func (h *hooks) seamAt(ctx context.Context, address string, proposed protocol.Instant) (seam protocol.Instant, ok bool) {
	for ctx.Err() == nil {
		text, err := h.core.Inscribe(ctx, address, seamName, nil)
		if refused(err, protocol.NotFound) {
			text, err = h.core.Inscribe(ctx, address, seamName, wire.Encode(&proposed))
		}
		if err == nil {
			err = wire.Decode(text, &seam)
		}
		if err == nil || refused(err, protocol.NotAuthorized) || refused(err, protocol.UnknownAccount) {
			return seam, err == nil
		}
		if node.Sleep(ctx, idleTime) {
			slog.Warn("webhooks of outcomes wait for the ledger", "error", err)
		}
	}
	return 0, false
}

func refused(err error, why protocol.Refusal) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.Code == string(why)
}

// nearestPage returns the first page beyond a cursor that has an escrow in it, or else an empty one.
func (h *hooks) nearestPage(ctx context.Context, from uint64, backward bool) wallet.Page {
	for ctx.Err() == nil {
		switch page, err := h.core.History(ctx, "", from, backward); {
		case err != nil:
			node.Sleep(ctx, gatherTime)
		case page.Latest.Cursor != 0 || !page.More:
			return page
		default:
			from = page.Next
		}
	}
	return wallet.Page{}
}
