package api

import (
	"testing"
	"time"

	"example.com/relay/client"
)

// A wallet that is behind its ledger brings news of payments whose ends the stream has read from history.
func TestAnOutcomeFromHistorySupersedesTheFeedsOlderNews(t *testing.T) {
	event := func(cursor uint64, state client.State, p client.Payment) *client.Event {
		p.State, p.Updated = state, time.Unix(int64(cursor), 0)
		return &client.Event{Cursor: cursor, Payment: p}
	}
	in, out := client.Payment{ID: "x", Incoming: true}, client.Payment{ID: "second attempt", Sender: "A:1", Key: "k"}
	var history told
	history.note([]client.Event{*event(20, client.Refunded, in), *event(30, client.Paid, out)}, 10)
	out.ID = "first attempt"
	for _, c := range []struct {
		news  *client.Event
		stale bool
	}{
		{event(11, client.Offered, in), true},
		{event(12, client.Pending, out), true},
		{event(13, client.Offered, client.Payment{ID: "y", Incoming: true}), false},
		{event(20, client.Refunded, in), false},
		{event(21, client.Offered, in), false}, // Its sender has tried the same terms again.
	} {
		if history.supersede(c.news) != c.stale {
			t.Errorf("the event at %d should be left out: %v", c.news.Cursor, c.stale)
		}
	}
}
