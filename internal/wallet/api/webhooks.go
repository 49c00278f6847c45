package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/files"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/webhook"
	"example.com/relay/protocol"
)

// The ledger's history is the queue of outcomes, so an endpoint can be down for
// as long as it likes and cost the wallet nothing. All that we keep is how far
// it has got, and which outcomes it is still owed. Without that we start from the
// beginning, and skip nothing.

const (
	progressFile   = "webhooks.json"
	progressFormat = 2 // Format 1 had no checksum.
	// With maxOwed outcomes that the endpoint has not taken, later ones wait in the history.
	maxOwed    = 1024
	gatherTime = 50 * time.Millisecond // Under load, one read of the ledger serves many outcomes.
	idleTime   = 2 * time.Second       // We look this often even without news.
)

type hooks struct {
	endpoint *webhook.Endpoint
	core     core
	ledger   string
	disk     vfs.FS
	path     string // Of the saved progress.

	owed           sync.Map // The cursor of each *webhook.Message that is being posted.
	ended, offered node.Bell

	mu      sync.Mutex
	changes []wallet.OfferChange // Those that postOffers has yet to see.
}

// A progress says that every outcome up to a cursor has been delivered, but for some.
type progress struct {
	Format int      `json:"format"`
	Cursor uint64   `json:"cursor"`
	Owed   []uint64 `json:"owed,omitempty"` // Their cursors, in order.
	// Settled is when the escrow at Cursor settled, or zero if we do not know.
	Settled protocol.Instant `json:"settled,omitempty"`
	Sum     uint32           `json:"sum"`
}

// checksum covers all but Sum. A cursor that has gone wrong on the disk would skip outcomes without a word.
func (p progress) checksum() uint32 {
	text := fmt.Append(nil, p.Format, p.Cursor, p.Owed)
	if p.Settled != 0 {
		text = fmt.Append(text, int64(p.Settled))
	}
	return crc32.ChecksumIEEE(text)
}

func (p progress) equal(q progress) bool {
	return p.Format == q.Format && p.Cursor == q.Cursor && p.Settled == q.Settled && slices.Equal(p.Owed, q.Owed)
}

// sound reports whether a file can be believed. One of format 1 must be, or every upgrade would repeat every webhook.
func (p progress) sound() bool {
	return p.Format == progressFormat && p.Sum == p.checksum() || p.Format == 1 && p.Sum == 0
}

// openHooks returns nil if the configuration asks for no webhook.
func openHooks(c *config.Node, world node.World, from core) (*hooks, error) {
	endpoint, err := webhook.Open(c, world)
	if endpoint == nil {
		return nil, err
	}
	return &hooks{
		endpoint: endpoint, core: from, ledger: c.Self().Ledger, disk: world.Disk, path: world.Disk.PathJoin(c.Resolve(c.Data), progressFile),
		ended: node.NewBell(), offered: node.NewBell(),
	}, nil
}

func (h *hooks) notify(news []any) {
	for _, item := range news {
		switch item := item.(type) {
		case client.Event:
			if item.Payment.State.Final() {
				h.ended.Ring()
			}
		case wallet.OfferChange:
			h.mu.Lock()
			h.changes = append(h.changes, item)
			h.mu.Unlock()
			h.offered.Ring()
		}
	}
}

func (h *hooks) takeChanges() (changes []wallet.OfferChange) {
	h.mu.Lock()
	defer h.mu.Unlock()
	changes, h.changes = h.changes, nil
	return changes
}

func (h *hooks) run(ctx context.Context) {
	var work sync.WaitGroup
	work.Go(func() { h.postOutcomes(ctx) })
	work.Go(func() { h.postOffers(ctx) })
	work.Wait()
}

// postOutcomes gives each outcome a goroutine until it is delivered, so that later ones can overtake it.
func (h *hooks) postOutcomes(ctx context.Context) {
	var posting errgroup.Group
	posting.SetLimit(maxOwed)
	defer func() { _ = posting.Wait() }() // They return no errors.
	saved := h.load()
	latest, unread := h.resume(ctx, saved) // The last life's debts come first.
	cursor, proposed := latest.Cursor, h.proposeSeam(ctx, saved, latest)
	seam := sync.OnceValue(func() protocol.Instant { return h.agreeSeam(ctx, proposed) })
	var crossed uint64 // A cursor beyond the last skip that we have looked behind.
	for ctx.Err() == nil {
		from := cursor
		if len(unread) > 0 {
			from = unread[0] - 1
		}
		page, err := h.core.Ended(ctx, from)
		if err == nil && cursor >= crossed && wallet.Skipped(cursor, page.Next) {
			var at wallet.Landmark
			if at, err = h.rejoin(ctx, latest); err == nil {
				latest, cursor, crossed = at, at.Cursor, page.Next
				continue
			}
		}
		if err != nil {
			node.Sleep(ctx, gatherTime)
			continue
		}
		for _, e := range page.Events {
			if e.Cursor > cursor || slices.Contains(unread, e.Cursor) {
				m := h.message(e, seam())
				h.owed.Store(&m, e.Cursor)
				posting.Go(func() error { h.postOutcome(ctx, &m); return nil })
			}
		}
		cursor = max(cursor, page.Next)
		unread = slices.DeleteFunc(slices.Clone(unread), func(c uint64) bool { return c <= page.Next })
		if page.Latest.Cursor >= latest.Cursor {
			latest = page.Latest
		}
		if now := h.progress(latest, unread); !now.equal(saved) {
			saved = now
			h.save(saved)
		}
		if !page.More {
			h.ended.Await(ctx, idleTime)
			node.Sleep(ctx, gatherTime)
		}
	}
}

// rejoin returns where to go on from at a skip. The ledger may have lost what we last read, and gained something older.
func (h *hooks) rejoin(ctx context.Context, read wallet.Landmark) (wallet.Landmark, error) {
	at, err := h.core.Rejoin(ctx, read)
	if err != nil || !read.LostBy(at) {
		return at, err
	}
	return h.core.Rejoin(ctx, at.BeforeTail())
}

// resume returns where to go on from, and what is owed from before that. It is the
// beginning if the progress was made in a history that the ledger has since given up.
func (h *hooks) resume(ctx context.Context, p progress) (from wallet.Landmark, owed []uint64) {
	saved := wallet.Landmark{Cursor: p.Cursor, Time: p.Settled}
	for p.Cursor > 0 && ctx.Err() == nil {
		page, err := h.core.History(ctx, "", p.Cursor+1, true)
		switch {
		case err != nil:
			node.Sleep(ctx, gatherTime)
		case page.Latest == saved:
			return saved, p.Owed
		case p.Settled != 0:
			slog.Warn("webhooks start again from the beginning: the ledger no longer has the last outcome that was read", "cursor", p.Cursor)
			return wallet.Landmark{}, nil
		case page.Latest.Cursor == 0 && page.More:
			return saved, p.Owed
		default: // An earlier release saved no time. We can still keep from being ahead of the ledger.
			return page.Latest, slices.DeleteFunc(slices.Clone(p.Owed), func(c uint64) bool { return c > page.Latest.Cursor })
		}
	}
	return wallet.Landmark{}, nil
}

func (h *hooks) postOutcome(ctx context.Context, m *webhook.Message) {
	if h.endpoint.Deliver(ctx, *m); ctx.Err() == nil {
		h.owed.Delete(m)
		h.ended.Ring() // To have that saved.
	}
}

func (h *hooks) progress(latest wallet.Landmark, unread []uint64) progress {
	owed := slices.Clone(unread)
	for _, c := range h.owed.Range {
		owed = append(owed, c.(uint64))
	}
	slices.Sort(owed)
	return progress{Format: progressFormat, Cursor: latest.Cursor, Settled: latest.Time, Owed: owed}
}

func (h *hooks) load() progress {
	data, err := files.Read(h.disk, h.path)
	if errors.Is(err, fs.ErrNotExist) {
		return progress{}
	}
	var p progress
	if err == nil {
		err = json.Unmarshal(data, &p)
	}
	if err == nil && !p.sound() {
		err = errors.New("it is damaged, or of another release")
	}
	if err != nil {
		slog.Warn("webhooks start again from the beginning", "file", h.path, "error", err)
		return progress{}
	}
	return p
}

func (h *hooks) save(p progress) {
	p.Sum = p.checksum()
	data, _ := json.Marshal(p) // Every field can be encoded.
	if err := files.Replace(h.disk, h.path, data); err != nil {
		slog.Warn("webhooks will be repeated after a restart", "error", err)
	}
}

// postOffers gives each offer a goroutine for as long as it is open. An offer
// cannot wait behind a backlog, or behind another that the endpoint chokes on.
func (h *hooks) postOffers(ctx context.Context) {
	var posting sync.WaitGroup
	defer posting.Wait()
	h.core.untilServing(ctx)
	for open := map[string]chan struct{}{}; ctx.Err() == nil; h.offered.Await(ctx, idleTime) {
		for _, change := range h.takeChanges() {
			id := change.Payment.ID
			if !change.Waiting {
				close(open[id])
				delete(open, id)
				continue
			}
			m := h.message(change.Event, 0) // It cannot wait for the seam, and to answer one twice does no harm.
			open[id] = make(chan struct{})
			m.Stale = open[id]
			posting.Go(func() { h.endpoint.Deliver(ctx, m) })
		}
	}
}

func (h *hooks) message(e client.Event, seam protocol.Instant) webhook.Message {
	p, side := &e.Payment, "outgoing"
	if p.Incoming {
		side = "incoming"
	} else if p.Key == "" {
		side = "transfer"
	}
	return webhook.Message{ID: h.id(&e, side, seam), Type: side + "." + string(p.State), Time: p.Updated, Data: p, Cause: strings.SplitN(p.Sender, ":", 2)}
}
