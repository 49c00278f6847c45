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
	"example.com/relay/internal/config"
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
	idleTime   = 2 * time.Second       // We look this often even without news: a plain transfer makes none.
)

type hooks struct {
	endpoint *webhook.Endpoint
	core     core
	ledger   string
	disk     vfs.FS
	path     string // Of the saved cursor.

	ended, offered node.Bell
}

type savedCursor struct {
	Format int    `json:"format"`
	Cursor uint64 `json:"cursor"`
}

// openHooks returns nil if the configuration asks for no webhook.
func openHooks(c *config.Node, world node.World, from core) (*hooks, error) {
	endpoint, err := webhook.Open(c, world)
	if endpoint == nil {
		return nil, err
	}
	return &hooks{
		endpoint: endpoint, core: from, ledger: c.Self().Ledger, disk: world.Disk, path: world.Disk.PathJoin(c.Resolve(c.Data), cursorFile),
		ended: node.NewBell(), offered: node.NewBell(),
	}, nil
}

func (h *hooks) notify(news []any) {
	for _, item := range news {
		switch e, _ := item.(client.Event); {
		case e.Payment.State.Final():
			h.ended.Ring()
		case e.Payment.State == client.Offered:
			h.offered.Ring()
		}
	}
}

func (h *hooks) run(ctx context.Context) {
	var work sync.WaitGroup
	work.Go(func() { h.postOutcomes(ctx) })
	work.Go(func() { h.postOffers(ctx) })
	work.Wait()
}

func (h *hooks) postOutcomes(ctx context.Context) {
	var saved savedCursor
	if data, err := files.Read(h.disk, h.path); err != nil || json.Unmarshal(data, &saved) != nil || saved.Format != 1 {
		saved.Cursor = 0
	}
	for cursor := saved.Cursor; ctx.Err() == nil; {
		page, err := h.core.Ended(ctx, cursor)
		if err != nil {
			node.Sleep(ctx, gatherTime)
			continue
		}
		var posting errgroup.Group
		posting.SetLimit(maxPosting)
		for _, e := range page.Events {
			posting.Go(func() error { h.endpoint.Deliver(ctx, h.message(e)); return nil })
		}
		_ = posting.Wait()
		if ctx.Err() == nil && page.Next != cursor {
			cursor = page.Next
			data, _ := json.Marshal(savedCursor{1, cursor}) // Every field can be encoded.
			if err := files.Replace(h.disk, h.path, data); err != nil {
				slog.Warn("webhooks will be repeated after a restart", "error", err)
			}
		}
		if !page.More {
			h.ended.Await(ctx, idleTime)
			node.Sleep(ctx, gatherTime)
		}
	}
}

// postOffers gives each offer a goroutine for as long as it is open. An offer
// cannot wait behind a backlog, or behind another that the endpoint chokes on.
func (h *hooks) postOffers(ctx context.Context) {
	var posting sync.WaitGroup
	defer posting.Wait()
	h.core.untilServing(ctx)
	for before := map[uint64]chan struct{}{}; ctx.Err() == nil; h.offered.Await(ctx, idleTime) {
		offers, _ := h.core.Offers(ctx) // It fails only when we are stopping.
		open := map[uint64]chan struct{}{}
		for _, e := range offers {
			if open[e.Cursor] = before[e.Cursor]; open[e.Cursor] == nil {
				m, stale := h.message(e), make(chan struct{})
				m.Stale, open[e.Cursor] = stale, stale
				posting.Go(func() { h.endpoint.Deliver(ctx, m) })
			}
			delete(before, e.Cursor)
		}
		for _, stale := range before {
			close(stale)
		}
		before = open
	}
}

func (h *hooks) message(e client.Event) webhook.Message {
	p, side := &e.Payment, "outgoing"
	if p.Incoming {
		side = "incoming"
	} else if p.Key == "" {
		side = "transfer"
	}
	id := fmt.Sprintf("%s-%d-%s", h.ledger, e.Cursor, side)
	return webhook.Message{ID: id, Type: side + "." + string(p.State), Time: p.Updated, Data: p}
}
