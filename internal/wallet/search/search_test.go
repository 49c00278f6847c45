package search

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// A history has a payment at every third cursor, and pages of seven.
type history struct {
	payments, reads atomic.Uint64
	era             protocol.EraID
}

func (h *history) read(_ context.Context, from uint64, backward bool) (wallet.Page, error) {
	h.reads.Add(1)
	page, cursors := wallet.Page{Next: from, Era: h.era}, []uint64(nil)
	for n := range h.payments.Load() {
		if cursor := 3 * (n + 1); backward && cursor < from || !backward && cursor > from {
			cursors = append(cursors, cursor)
		}
	}
	if backward {
		slices.Reverse(cursors)
	}
	for _, cursor := range cursors[:min(len(cursors), 7)] {
		page.Events = append(page.Events, client.Event{Cursor: cursor, Payment: client.Payment{ID: fmt.Sprint(h.era, cursor)}})
		page.Escrows, page.Next = append(page.Escrows, protocol.Escrow{Cursor: cursor}), cursor
	}
	page.More = len(cursors) > 7
	return page, nil
}

// walk expects each payment between two cursors once, the newest first.
func (h *history) walk(t *testing.T, x *Indexes, after, before uint64) {
	want := min(3*h.payments.Load(), (before-1)/3*3)
	err := x.Walk(t.Context(), "A:1", h.read, after, before, func(e *Entry) bool {
		if e.Cursor != want || e.ID != Digest(fmt.Sprint(h.era, want)) {
			t.Errorf("it shows %+v in place of the cursor %d", e, want)
		}
		want -= 3
		return !t.Failed()
	})
	if err != nil || want > after {
		t.Errorf("it ends before the cursor %d, with %v", want, err)
	}
}

func TestAWalkShowsEachPaymentOnceAndReadsItOnce(t *testing.T) {
	h, x := new(history), new(Indexes)
	h.walk(t, x, 0, protocol.Present)
	h.payments.Store(1000)
	if h.walk(t, x, 2900, protocol.Present); h.reads.Load() > 7 {
		t.Errorf("it has read %d pages for 34 payments", h.reads.Load())
	}
	var all sync.WaitGroup
	for n := range uint64(8) {
		all.Go(func() { h.walk(t, x, 100*n, 3000-50*n) })
	}
	all.Wait()
	h.payments.Store(1010)
	h.reads.Store(0)
	if h.walk(t, x, 0, protocol.Present); h.reads.Load() != 2 {
		t.Errorf("it has read %d pages for ten new payments", h.reads.Load())
	}
	h.payments.Store(2000) // So many that it begins again.
	h.walk(t, x, 0, protocol.Present)
}

func TestANewEraDropsWhatWasKnown(t *testing.T) {
	h, x := new(history), new(Indexes)
	h.payments.Store(50)
	h.walk(t, x, 0, protocol.Present)
	h.era[0]++
	h.payments.Store(30)
	h.walk(t, x, 0, protocol.Present)
}
