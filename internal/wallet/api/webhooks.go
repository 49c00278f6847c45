package api

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"example.com/relay/client"
	"example.com/relay/internal/files"
	"example.com/relay/internal/node"
	"example.com/relay/internal/webhook"
)

// The ledger's history is the queue of outcomes, so an endpoint can be down for
// as long as it likes and cost the wallet nothing. All that we keep is how far
// it has got. Without that we start from the beginning, and skip nothing.

const (
	cursorFile = "webhooks.json"
	maxPosting = 16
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
	path := h.disk.PathJoin(h.dir, cursorFile)
	if data, err := files.Read(h.disk, path); err != nil || json.Unmarshal(data, &saved) != nil || saved.Format != 1 {
		saved.Cursor = 0
	}
	for cursor := saved.Cursor; ctx.Err() == nil; {
		page, err := from.Ended(ctx, cursor)
		if err != nil {
			node.Sleep(ctx, gatherTime)
			continue
		}
		var posting errgroup.Group
		posting.SetLimit(maxPosting)
		for _, e := range page.Events {
			posting.Go(func() error { h.Deliver(ctx, h.message(e)); return nil })
		}
		_ = posting.Wait()
		if ctx.Err() == nil && page.Next != cursor {
			cursor = page.Next
			data, _ := json.Marshal(savedCursor{1, cursor}) // Every field can be encoded.
			if err := files.Replace(h.disk, path, data); err != nil {
				slog.Warn("webhooks will be repeated after a restart", "error", err)
			}
		}
		if !page.More {
			from.idle(ctx)
			node.Sleep(ctx, gatherTime)
		}
	}
}

// postOffers gives each offer a goroutine for as long as it is open. An offer
// cannot wait behind a backlog, or behind another that the endpoint chokes on.
func (h hooks) postOffers(ctx context.Context, from core) {
	var posting sync.WaitGroup
	defer posting.Wait()
	from.untilServing(ctx)
	for before := map[uint64]chan struct{}{}; ctx.Err() == nil; from.idle(ctx) {
		offers, _ := from.Offers(ctx) // It fails only when we are stopping.
		open := map[uint64]chan struct{}{}
		for _, e := range offers {
			if open[e.Cursor] = before[e.Cursor]; open[e.Cursor] == nil {
				m, stale := h.message(e), make(chan struct{})
				m.Stale, open[e.Cursor] = stale, stale
				posting.Go(func() { h.Deliver(ctx, m) })
			}
			delete(before, e.Cursor)
		}
		for _, stale := range before {
			close(stale)
		}
		before = open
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

func (h hooks) message(e client.Event) webhook.Message {
	p, side := &e.Payment, "outgoing"
	if p.Incoming {
		side = "incoming"
	} else if p.Key == "" {
		side = "transfer"
	}
	id := fmt.Sprintf("%s-%d-%s", h.ledger, e.Cursor, side)
	return webhook.Message{ID: id, Type: side + "." + string(p.State), Time: p.Updated, Data: p}
}
