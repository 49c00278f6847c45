package webhooks

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/webhook"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/outcomes"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/webhooks/owed"
	"example.com/relay/protocol"
)

const (
	// maxFresh is how many new outcomes may be in hand, and maxAgain how many that were set aside. One sender has half.
	maxFresh = 4096
	maxAgain = 256
	// freshTries take some 4 s. After that an outcome is set aside, and costs no memory.
	freshTries = 5
	// savePause is the least time between two writes of the rows, and so bounds what a crash repeats.
	savePause = 50 * time.Millisecond
	// restTime is how long a node that hands over waits for the deliveries that it has begun.
	restTime = 500 * time.Millisecond
)

// A courier delivers outcomes, for as long as one load of the wallet's rows lasts.
type courier struct {
	endpoint *webhook.Endpoint
	source   *outcomes.Source
	rows     *state.Store
	names    naming
	first    bool // It is its poster's first, and has yet to open a tail.

	posting                  sync.WaitGroup
	changed, setAside, freed node.Bell
	awake                    sync.RWMutex // Each delivery holds it for reading. See rest.
	saving                   sync.Mutex
	over                     <-chan struct{} // Closed when its life ends.

	mu           sync.Mutex
	owed         *owed.Set
	known        uint64              // Every outcome below this position has been handed over, or is for the passes to read.
	inHand       map[uint64]delivery // By position.
	fresh, again flow.Room           // By sender.
	oldest       time.Time           // When the oldest outcome ended that has been set aside, as far as the last pass knew.
}

// A delivery is an outcome that is being posted.
type delivery struct {
	ended time.Time
	lead  owed.Span // What is no longer owed if it succeeds.
}

func newCourier(endpoint *webhook.Endpoint, source *outcomes.Source, rows *state.Store, names naming, set *owed.Set) *courier {
	return &courier{
		endpoint: endpoint, source: source, rows: rows, names: names, owed: set,
		changed: node.NewBell(), setAside: node.NewBell(), freed: node.NewBell(),
		inHand: map[uint64]delivery{}, fresh: flow.Room{Size: maxFresh}, again: flow.Room{Size: maxAgain},
	}
}

func (c *courier) run(ctx context.Context) {
	var work sync.WaitGroup
	work.Go(func() { c.follow(ctx) })
	work.Go(func() { c.makePasses(ctx) })
	work.Go(func() { c.save(ctx) })
	work.Wait()
	c.posting.Wait()
}

// follow posts each outcome as the wallet hears of it. Whatever it has no room for, or has missed, stays owed.
func (c *courier) follow(ctx context.Context) {
	for ctx.Err() == nil {
		tail, err := c.source.Open(ctx, nil)
		if err != nil {
			return
		}
		c.mu.Lock()
		if c.known = 2*tail.After + 2; c.rows.Peek().Robbed() { // A thief may have written off what is yet to come.
			if c.owed.OweFrom(c.known); c.first { // The wallet serves without waiting for us, so some has come already.
				c.owed.OweFrom(min(c.known, 2*c.source.Began()+2))
			}
			c.changed.Ring()
		}
		c.first = false
		c.mu.Unlock()
		c.setAside.Ring()
		tail.Ahead = func(early []client.Event) { c.takeEarly(ctx, early) }
		_ = tail.Drain(ctx, func(ended []client.Event, _ uint64) error { // It fails only when ctx ends.
			c.mu.Lock()
			defer c.mu.Unlock()
			for i := range ended {
				c.takeFresh(ctx, &ended[i])
			}
			return nil
		})
		tail.Close()
	}
}

// takeFresh is called with the lock held.
func (c *courier) takeFresh(ctx context.Context, e *client.Event) {
	lead := owed.Span{From: c.known, To: outcomes.Position(e) + 1}
	c.known = lead.To
	switch d, inHand := c.inHand[lead.To-1]; {
	case inHand:
		c.inHand[lead.To-1] = delivery{d.ended, lead}
	case !c.owed.Has(lead.To - 1):
		c.owed.Remove(lead)
		c.changed.Ring()
	case c.fresh.Fits(e.Payment.Sender, 1):
		c.postFresh(ctx, e, lead)
	default:
		c.putAside(e)
	}
}

// takeEarly posts outcomes before their turn, since a universal payment's origin can hold up its own for seconds.
// Any that it leaves, or that fails, is still owed when its turn comes.
func (c *courier) takeEarly(ctx context.Context, early []client.Event) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range early {
		position := outcomes.Position(&early[i])
		if _, inHand := c.inHand[position]; !inHand && c.owed.Has(position) && c.fresh.Fits(early[i].Payment.Sender, 1) {
			c.postFresh(ctx, &early[i], owed.Span{From: position, To: position + 1})
		}
	}
}

func (c *courier) postFresh(ctx context.Context, e *client.Event, lead owed.Span) {
	c.post(ctx, *e, lead, &c.fresh, func(delivered bool) {
		if !delivered {
			c.putAside(e)
		}
	})
}

func (c *courier) putAside(e *client.Event) {
	c.oldest = earlier(c.oldest, e.Payment.Updated)
	c.setAside.Ring()
}

func earlier(a, b time.Time) time.Time {
	if a.IsZero() || b.Before(a) {
		return b
	}
	return a
}

// post starts to deliver the outcome at the end of a span, which has no other. It and done are called with the lock held.
func (c *courier) post(ctx context.Context, e client.Event, lead owed.Span, room *flow.Room, done func(delivered bool)) {
	position := lead.To - 1
	room.Take(e.Payment.Sender, 1)
	c.inHand[position] = delivery{e.Payment.Updated, lead}
	c.posting.Go(func() {
		m := c.names.message(&e)
		if m.Tries = freshTries; room == &c.again {
			m.Tries, m.Repeat = 1, true
		}
		c.awake.RLock()
		delivered := c.endpoint.Deliver(ctx, m)
		defer c.awake.RUnlock()
		c.mu.Lock()
		defer c.mu.Unlock()
		room.Free(e.Payment.Sender, 1)
		if delivered {
			c.owed.Remove(c.inHand[position].lead)
			c.changed.Ring()
		}
		delete(c.inHand, position)
		done(delivered)
	})
}

// save writes what has changed. A row that is out of date only has some outcomes sent again.
func (c *courier) save(ctx context.Context) {
	for failing := false; ctx.Err() == nil; node.Sleep(ctx, savePause) {
		c.changed.Await(ctx, time.Hour)
		err := c.saveNow(ctx)
		if err != nil && ctx.Err() == nil {
			if !failing {
				slog.Warn("webhooks may be repeated after a restart, since the ledger has not saved how far they have got", "error", err)
			}
			c.changed.Ring()
			node.Sleep(ctx, time.Second)
		}
		failing = err != nil
	}
}

func (c *courier) saveNow(ctx context.Context) error {
	c.saving.Lock()
	defer c.saving.Unlock()
	c.mu.Lock()
	rows := c.owed.Changes()
	c.mu.Unlock()
	if len(rows) == 0 {
		return nil
	}
	err := c.rows.Do(ctx, func(t *state.Tx) error { rows.Write(t); return nil })
	if err != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.owed.Unsaved(rows)
	}
	return err
}

// rest begins no more deliveries until the courier's life ends, and saves how far it has got.
func (c *courier) rest(ctx context.Context) {
	idle := node.NewBell()
	go func() {
		c.awake.Lock()
		defer c.awake.Unlock()
		idle.Ring()
		<-c.over
	}()
	idle.Await(ctx, restTime)
	_ = c.saveNow(ctx) // If it fails, some outcomes are sent again.
}

// owedSince counts those in hand too, since none is tried, or set aside, while the endpoint has asked for a pause.
func (c *courier) owedSince() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	oldest := c.oldest
	for _, d := range c.inHand {
		oldest = earlier(oldest, d.ended)
	}
	return oldest
}

// read passes on each outcome from a position on that is owed and known, with the positions that lead up to it.
// It gives up those that turn out to have none. Those that are out of reach stay owed.
func (c *courier) read(ctx context.Context, from uint64, use func(e *client.Event, lead owed.Span) error, around outcomes.Around) error {
	// Spans that lie close together are read together, since a page has as many escrows as this anyway.
	const least = 2 * 200
	c.mu.Lock()
	end := c.known
	c.mu.Unlock()
	for {
		c.mu.Lock()
		s := c.owed.Next(from)
		c.mu.Unlock()
		if s.From >= end {
			return nil
		}
		from, s.To = s.From, min(max(s.To, s.From+least), end)
		err := c.source.Read(ctx, max(s.From/2, 1)-1, (s.To-1)/2, func(ended []client.Event, _ uint64) error {
			for i := range ended {
				lead := owed.Span{From: from, To: outcomes.Position(&ended[i]) + 1}
				if lead.To <= from || lead.To > s.To {
					continue
				}
				if from = lead.To; c.stillOwed(lead) {
					if err := use(&ended[i], lead); err != nil {
						return err
					}
				}
			}
			return nil
		}, func(after, through uint64) error {
			c.forget(owed.Span{From: from, To: 2*after + 2})
			from = max(from, 2*through+2)
			return around(after, through)
		})
		if err != nil {
			return err
		}
		c.forget(owed.Span{From: from, To: s.To})
		from = s.To
	}
}

func (c *courier) stillOwed(lead owed.Span) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.owed.Has(lead.To - 1) {
		return true
	}
	c.owed.Remove(lead)
	return false
}

func (c *courier) forget(empty owed.Span) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.owed.Remove(empty)
	c.changed.Ring()
}

// pageSize is how many outcomes a list has, give or take the other side of its last.
const pageSize = 200

var errFull = errors.New("the page is full")

func (c *courier) list(ctx context.Context, after uint64) (client.Webhooks, error) {
	page, last := client.Webhooks{Owed: []client.Webhook{}}, after
	err := c.read(ctx, 2*min(after, 1<<62)+2, func(e *client.Event, _ owed.Span) error {
		if len(page.Owed) >= pageSize && e.Cursor != last {
			page.After = last
			return errFull
		}
		m := c.names.message(e)
		page.Owed, last = append(page.Owed, client.Webhook{ID: m.ID, Type: m.Type, Data: e.Payment}), e.Cursor
		return nil
	}, func(_, through uint64) error {
		if len(page.Owed) > 0 {
			page.After = last
			return errFull
		}
		return wallet.Refuse(protocol.Archived, "what is owed up to the cursor %d is in volumes that are away: ask for what comes after that", through)
	})
	if errors.Is(err, errFull) {
		err = nil
	}
	return page, err
}
