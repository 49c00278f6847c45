package outcomes

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
)

// A ledger has outcomes at some cursors. It takes readTime over a page, and has eight under way at most, as a wallet's does.
type ledger struct {
	*Source
	readTime time.Duration
	window   chan struct{}
	third    func(from uint64) (wallet.Page, error) // In place of the third page, unless it is nil.

	mu      sync.Mutex
	history []uint64
	place   wallet.Place
}

func newLedger(history []uint64) *ledger {
	l := &ledger{history: history, window: make(chan struct{}, 8)}
	l.Source = New(reader{l})
	l.tell()
	return l
}

type reader struct{ *ledger }

func (reader) Resume(_ context.Context, after uint64) (uint64, error) { return after, nil }

func (l reader) History(_ context.Context, _ string, from uint64, _ bool) (wallet.Page, error) {
	l.window <- struct{}{}
	defer func() { <-l.window }()
	time.Sleep(l.readTime)
	if from == 2*customer.PageSize && l.third != nil {
		return l.third(from)
	}
	return pageOf(l.all(), from, customer.PageSize), nil
}

func (l *ledger) all() []uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.history
}

// tell ends a round in which some outcomes were announced.
func (l *ledger) tell(cursors ...uint64) {
	var news []any
	for _, cursor := range cursors {
		news = append(news, wallet.Outcome{Cursor: cursor})
	}
	if all := l.all(); len(all) > 0 {
		l.place.Through, l.place.Furthest = all[len(all)-1], all[len(all)-1]
	}
	l.Notify(append(news, l.place))
}

// grow adds outcomes, at two cursors of every three, and returns them.
func (l *ledger) grow(cursors uint64) []uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	had, last := len(l.history), uint64(0)
	if had > 0 {
		last = l.history[had-1]
	}
	for cursor := last + 1; cursor <= last+cursors; cursor++ {
		if cursor%3 != 0 {
			l.history = append(l.history, cursor)
		}
	}
	return slices.Clone(l.history[had:])
}

func pageOf(history []uint64, from uint64, limit int) wallet.Page {
	first, _ := slices.BinarySearch(history, from+1)
	page := wallet.Page{Next: from, More: len(history)-first > limit}
	for _, cursor := range history[first:min(first+limit, len(history))] {
		page.Events, page.Next = append(page.Events, client.Event{Cursor: cursor}), cursor
	}
	return page
}

// follow returns a function that lists what a follower has been told, once it has had time to take all that it can.
func (l *ledger) follow(t *testing.T, after uint64, each time.Duration) func() []uint64 {
	var mu sync.Mutex
	var told []uint64
	ctx, stop := context.WithCancel(t.Context())
	t.Cleanup(func() { stop(); time.Sleep(time.Hour) })
	go l.Follow(ctx, after, nil, func(ended []client.Event, _ uint64) error {
		time.Sleep(each)
		mu.Lock()
		defer mu.Unlock()
		for _, e := range ended {
			told = append(told, e.Cursor)
		}
		return nil
	})
	return func() []uint64 {
		time.Sleep(2 * gatherTime)
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(told)
	}
}

func TestAFollowerKeepsUpWithALedgerThatOutgrowsItsReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cursorsPerSecond = 5000
		l := newLedger(nil)
		l.readTime = 500 * time.Millisecond
		l.tell(l.grow(cursorsPerSecond)...)
		told := l.follow(t, 0, 0)
		for range 50 {
			time.Sleep(100 * time.Millisecond)
			l.tell(l.grow(cursorsPerSecond / 10)...)
		}
		if told := told(); !slices.Equal(told, l.all()) {
			t.Errorf("told of %d payments, want each of %d once and in order", len(told), len(l.all()))
		}
	})
}

func TestAFollowerGetsEachOutcomeOnceAndInOrder(t *testing.T) {
	for name, upset := range map[string]func(*ledger){
		"some come ahead of their turn, and twice": func(l *ledger) {
			news := l.grow(300)
			rand.New(rand.NewPCG(1, 2)).Shuffle(len(news), func(i, j int) { news[i], news[j] = news[j], news[i] })
			l.Notify([]any{wallet.Outcome{Cursor: news[0]}, wallet.Place{Through: l.place.Through, Furthest: news[0]}})
			time.Sleep(time.Minute)
			l.tell(append(news, 1)...)
		},
		"it leaves too many untaken": func(l *ledger) { l.tell(l.grow(2 * maxQueued)...) },
		"a new era begins": func(l *ledger) {
			l.grow(1000)
			l.place.Era[0]++
			l.tell()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := newLedger([]uint64{1, 2})
				told := l.follow(t, 0, time.Second)
				time.Sleep(time.Minute)
				upset(l)
				l.tell(l.grow(10)...)
				time.Sleep(10 * time.Minute)
				if told := told(); !slices.Equal(told, l.all()) {
					t.Errorf("told of %d payments, want each of %d", len(told), len(l.all()))
				}
			})
		})
	}
}

func TestReadingAheadLeavesNoGap(t *testing.T) {
	whole := newLedger(nil).grow(3000)
	for name, c := range map[string]struct {
		history []uint64
		third   func(from uint64) (wallet.Page, error)
	}{
		"a page is cut short by its size": {whole, func(from uint64) (wallet.Page, error) { return pageOf(whole, from, 10), nil }},
		"a page was read before the rest": {whole, func(from uint64) (wallet.Page, error) { return wallet.Page{Next: from}, nil }},
		"a page fails":                    {whole, func(uint64) (wallet.Page, error) { return wallet.Page{}, errors.New("busy") }},
		"a new era has begun":             {history: append(slices.Clone(whole[:333]), 1<<40, 1<<40+1)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := newLedger(c.history)
				l.third = c.third
				if told := l.follow(t, 0, 0)(); !slices.Equal(told, c.history) {
					t.Errorf("told of %d payments, want each of %d once and in order", len(told), len(c.history))
				}
			})
		})
	}
}
