package search

import (
	"context"
	"slices"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// history has both ends of a payment at each cursor up to 100, in pages of seven. It is restored once it has been read below a cursor.
func history(restoredAt uint64) Reader {
	return func(_ context.Context, h protocol.History) (page wallet.Page, _ error) {
		for page.Next = min(h.From, 101); page.Next > 1 && len(page.Events) < 14; {
			page.Next--
			p := client.Payment{Sender: "A:1", Receiver: "A:2", Amount: int64(page.Next % 10)}
			page.Events = append(page.Events, client.Event{Cursor: page.Next, Payment: p}, client.Event{Cursor: page.Next, Payment: p})
		}
		if page.More = page.Next > 1; h.From < restoredAt {
			page.Era[0]++
		}
		return page, nil
	}
}

func TestAWalkShowsWhatItPicksOnceAndOfOneEra(t *testing.T) {
	q := Query{Filter: client.Filter{Least: 9}}
	var shown []uint64
	visit := func(ends []client.Event) bool { shown = append(shown, ends[0].Cursor); return len(ends) == 2 }
	if err := q.Walk(t.Context(), "A", history(0), 49, 99, visit); err != nil || !slices.Equal(shown, []uint64{89, 79, 69, 59}) {
		t.Errorf("it shows %v (%v)", shown, err)
	}
	if err := q.Walk(t.Context(), "A", history(50), 0, protocol.Present, visit); err != ErrNewEra {
		t.Errorf("a walk during a restore ends with %v", err)
	}
}
