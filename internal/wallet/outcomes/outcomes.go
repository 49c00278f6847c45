// Package outcomes lets a part of a wallet follow the payments that end on its ledger, in order and
// with no gap. What has ended since it began to follow comes from the wallet's own stream of changes.
// Only what lies before that is read from the ledger's history, so a busy or distant ledger cannot outrun it.
package outcomes

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
)

const (
	// maxQueued is how many outcomes a follower may leave untaken. After that it reads them from the history instead.
	maxQueued = 1 << 15
	// gatherTime lets one call of a follower serve many outcomes, under load.
	gatherTime = 10 * time.Millisecond
	readAgain  = 50 * time.Millisecond
	// archiveAgain is the wait for volumes that the ledger's operator has moved away.
	archiveAgain = 5 * time.Second
)

// A Ledger is the wallet's, as far as a follower needs it.
type Ledger interface {
	// Resume returns the cursor that a reader who had come as far as another must go on from.
	Resume(ctx context.Context, after uint64) (uint64, error)
	// History reads a page of the payments that ended beyond a cursor.
	History(ctx context.Context, address string, from uint64, backward bool) (wallet.Page, error)
}

// A Take is given every outcome from where the last call ended, up to a cursor, in order. There may be none.
type Take func(ended []client.Event, through uint64) error

// An Around is told that the outcomes beyond one cursor, and up to another, are out of reach. It must see that they are read later.
type Around func(after, through uint64) error

// A Source hands a wallet's outcomes to its followers.
type Source struct {
	ledger     Ledger
	lastGapEnd atomic.Uint64
	complaints rate.Sometimes

	mu    sync.Mutex
	place *wallet.Place // Nil until the wallet has one.
	first uint64        // The furthest cursor of the first.
	tails []*Tail
}

// New returns a source that has heard nothing.
func New(ledger Ledger) *Source {
	return &Source{ledger: ledger, complaints: rate.Sometimes{Interval: time.Minute}}
}

// Began is where the ledger was when the wallet caught up, and so before its first order. Call it once a tail is open.
func (s *Source) Began() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.first
}

// A Tail has the outcomes beyond some cursor, as they come.
type Tail struct {
	After uint64
	// Ahead, if it is set before Drain, is given outcomes that must wait for an earlier one. Each comes again in its turn.
	Ahead func([]client.Event)

	source *Source
	keep   func(*client.Payment) bool
	news   node.Bell

	// These are guarded by the source's lock.
	begun, broken bool
	queued        []client.Event
	seen          int // So many of those were there at the last take.
	taken         uint64
}

// Notify takes the news of a round, in the core's turn.
func (s *Source) Notify(news []any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, item := range news {
		switch item := item.(type) {
		case wallet.Outcome:
			for _, t := range s.tails {
				t.queue(client.Event(item))
			}
		case wallet.Place:
			for _, t := range s.tails {
				t.broken = t.broken || t.begun && (item.Era != s.place.Era || item.Lapses != s.place.Lapses)
				t.begin(item)
				t.news.Ring()
			}
			if s.place == nil {
				s.first = item.Furthest
			}
			s.place = &item
		}
	}
}

func (t *Tail) begin(at wallet.Place) {
	if !t.begun {
		t.begun, t.After, t.taken = true, at.Furthest, at.Furthest
	}
}

// queue leaves out what is told again, as when an order is repeated.
func (t *Tail) queue(e client.Event) {
	switch {
	case !t.begun, t.broken, e.Cursor <= t.taken, t.keep != nil && !t.keep(&e.Payment):
	case len(t.queued) >= maxQueued:
		t.broken, t.queued = true, nil
	default:
		t.queued = append(t.queued, e)
		t.news.Ring()
	}
}

// Open waits until the wallet has caught up, and returns a tail that must be closed.
// It has only the outcomes that keep picks, unless that is nil. keep runs in the core's turn.
func (s *Source) Open(ctx context.Context, keep func(*client.Payment) bool) (*Tail, error) {
	t := &Tail{source: s, keep: keep, news: node.NewBell()}
	s.mu.Lock()
	s.tails = append(s.tails, t)
	if s.place != nil {
		t.begin(*s.place)
		t.news.Ring()
	}
	s.mu.Unlock()
	select {
	case <-t.news:
		t.news.Ring()
		return t, nil
	case <-ctx.Done():
		t.Close()
		return nil, ctx.Err()
	}
}

// Close ends a tail.
func (t *Tail) Close() {
	t.source.mu.Lock()
	defer t.source.mu.Unlock()
	t.source.tails = slices.DeleteFunc(t.source.tails, func(other *Tail) bool { return other == t })
}

// Drain passes outcomes on until ctx ends or take fails. It returns nil if the tail has broken, which
// it does when too many are left untaken, or the ledger begins a new era. Another must then be opened.
func (t *Tail) Drain(ctx context.Context, take Take) error {
	for last := t.After; node.Sleep(ctx, gatherTime); {
		select {
		case <-t.news:
		case <-ctx.Done():
			return ctx.Err()
		}
		ended, early, through, whole := t.take()
		if !whole {
			return nil
		}
		if through > last {
			if err := take(ended, through); err != nil {
				return err
			}
			last = through
		}
		if len(early) > 0 && t.Ahead != nil {
			t.Ahead(early)
		}
	}
	return ctx.Err()
}

// take leaves those that the ledger has sent ahead of their turn. It returns them as early, the first time.
func (t *Tail) take() (ended, early []client.Event, through uint64, whole bool) {
	t.source.mu.Lock()
	t.taken = max(t.taken, t.source.place.Through)
	var ahead []client.Event
	for i, e := range t.queued {
		if e.Cursor <= t.taken {
			ended = append(ended, e)
		} else if ahead = append(ahead, e); i >= t.seen {
			early = append(early, e)
		}
	}
	t.queued, t.seen, through, whole = ahead, len(ahead), t.taken, !t.broken
	t.source.mu.Unlock()
	slices.SortStableFunc(ended, func(a, b client.Event) int { return cmp.Compare(Position(&a), Position(&b)) })
	return slices.CompactFunc(ended, func(a, b client.Event) bool { return Position(&a) == Position(&b) }), early, through, whole
}

// Position orders outcomes. A payment between two of a wallet's customers has two with one cursor, the incoming one second.
func Position(e *client.Event) uint64 {
	if e.Payment.Incoming {
		return 2*e.Cursor + 1
	}
	return 2 * e.Cursor
}

// Follow passes on the outcomes beyond a cursor that keep picks, until ctx ends or take fails. From protocol.Present
// it begins with the next. In a new era it goes back to where the eras part, if it was beyond that.
func (s *Source) Follow(ctx context.Context, after uint64, keep func(*client.Payment) bool, take Take) error {
	return s.FollowAround(ctx, after, keep, take, nil)
}

// FollowAround is Follow for a reader that can take outcomes out of order, and so need not wait for volumes that are away.
func (s *Source) FollowAround(ctx context.Context, after uint64, keep func(*client.Payment) bool, take Take, around Around) error {
	advance := func(ended []client.Event, through uint64) error {
		if through <= after {
			return nil
		}
		ended = slices.DeleteFunc(ended, func(e client.Event) bool { return e.Cursor <= after || keep != nil && !keep(&e.Payment) })
		after = through
		return take(ended, through)
	}
	session := func() error {
		t, err := s.Open(ctx, keep)
		if err != nil {
			return err
		}
		defer t.Close()
		if after == client.Now {
			after = t.After
		} else if after, err = s.Resume(ctx, after); err != nil {
			return err
		}
		if err := take(nil, after); err != nil {
			return err
		}
		if err := s.Read(ctx, after, t.After, advance, around); err != nil {
			return err
		}
		return t.Drain(ctx, advance)
	}
	for {
		if err := session(); err != nil {
			return err
		}
	}
}

// Resume is the ledger's, repeated until it is answered or ctx ends.
func (s *Source) Resume(ctx context.Context, after uint64) (uint64, error) {
	for {
		if from, err := s.ledger.Resume(ctx, after); err == nil {
			return from, nil
		} else if !node.Sleep(ctx, readAgain) {
			return 0, ctx.Err()
		}
	}
}
