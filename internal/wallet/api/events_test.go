package api

import (
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"example.com/relay/client"
)

func TestAnEventIsWrittenAsTheEncoderWouldWriteIt(t *testing.T) {
	last := func(v any) string { return reflect.TypeOf(v).Field(reflect.TypeOf(v).NumField() - 1).Name }
	if last(client.Event{}) != "Payment" || last(client.Payment{}) != "Receipt" {
		t.Fatal("the receipt no longer comes last")
	}
	for _, receipt := range []json.RawMessage{nil, json.RawMessage(`{"terms":{"mode":"atomic"}}`)} {
		e := client.Event{Cursor: 7, Payment: client.Payment{State: client.Paid, Memo: "}}\n", Hops: make([]client.Hop, 2), Receipt: receipt}}
		want, _ := json.Marshal(e)
		var s stream
		s.encode(e)
		if s.String() != string(want)+"\n" {
			t.Errorf("wrote %s, and should write %s", s.String(), want)
		}
	}
}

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
