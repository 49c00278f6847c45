package api

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"example.com/relay/client"
	"example.com/relay/internal/webhook"
)

// The ledger's history is the queue of outcomes, so an endpoint can be down for
// as long as it likes and cost the wallet nothing. All that we keep is how far
// it has got. Without that we start from the beginning, and skip nothing.

const (
	cursorFile = "webhooks.json"
	gatherTime = 50 * time.Millisecond // Under load, one read of the ledger serves many outcomes.
)

type hooks struct {
	*webhook.Endpoint
	ledger string
	disk   vfs.FS
	dir    string
}

type savedCursor struct {
	Format int    `json:"format"`
	Cursor uint64 `json:"cursor"`
}

func (h hooks) start(ctx context.Context, s *server, group *errgroup.Group) {
	outcomes := s.watch(func(p *client.Payment) bool { return p.State.Final() })
	offers := s.watch(func(p *client.Payment) bool { return p.State == client.Offered })
	group.Go(func() error { h.postOutcomes(ctx, outcomes); return nil })
	group.Go(func() error { h.postOffers(ctx, offers); return nil })
}

func (h hooks) postOutcomes(ctx context.Context, from core) {
	var saved savedCursor
	if file, err := h.disk.Open(h.disk.PathJoin(h.dir, cursorFile)); err == nil {
		if json.NewDecoder(file).Decode(&saved) != nil || saved.Format != 1 {
			saved.Cursor = 0
		}
		file.Close()
	}
	for cursor := saved.Cursor; ctx.Err() == nil; {
		page, err := from.Ended(ctx, cursor)
		if err != nil {
			pause(ctx, gatherTime)
			continue
		}
		if h.post(ctx, page.Events); ctx.Err() == nil && page.Next != cursor {
			cursor = page.Next
			if err := replaceFile(h.disk, h.dir, cursorFile, savedCursor{1, cursor}); err != nil {
				slog.Warn("webhooks will be repeated after a restart", "error", err)
			}
		}
		if !page.More {
			from.idle(ctx)
			pause(ctx, gatherTime)
		}
	}
}

// postOffers is apart from postOutcomes, since an offer cannot wait behind a backlog.
func (h hooks) postOffers(ctx context.Context, from core) {
	from.untilServing(ctx)
	for posted := uint64(0); ctx.Err() == nil; from.idle(ctx) {
		offers, _ := from.Offers(ctx)
		for len(offers) > 0 && offers[0].Cursor <= posted {
			offers = offers[1:]
		}
		if h.post(ctx, offers); len(offers) > 0 {
			posted = offers[len(offers)-1].Cursor
		}
	}
}

// idle waits for a change, but not for ever: a plain transfer makes no event.
func (c core) idle(ctx context.Context) {
	select {
	case <-c.changed:
	case <-time.After(2 * time.Second):
	case <-ctx.Done():
	}
}

// post returns when every event is delivered, or is an offer past its deadline.
func (h hooks) post(ctx context.Context, events []client.Event) {
	var group errgroup.Group
	group.SetLimit(webhook.Parallel)
	for _, e := range events {
		group.Go(func() error {
			ctx, p, kind := ctx, &e.Payment, "outgoing."
			if p.State == client.Offered {
				var cancel context.CancelFunc
				ctx, cancel = context.WithDeadline(ctx, p.Deadline)
				defer cancel()
			}
			if p.Incoming {
				kind = "incoming."
			} else if p.Key == "" {
				kind = "transfer."
			}
			id := fmt.Sprintf("%s-%d-%s", h.ledger, e.Cursor, kind[:len(kind)-1])
			return h.Deliver(ctx, webhook.Message{ID: id, Type: kind + string(p.State), Time: p.Updated, Data: p})
		})
	}
	_ = group.Wait()
}
