package api

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/text/jsonout"
	"example.com/relay/internal/wallet"
)

const (
	writeTimeout = 30 * time.Second
	// A long backlog is written in parts of flushAt bytes, so that its reader can begin, and its text stays in the cache.
	flushAt   = 128 << 10
	heartbeat = ":\n\n" // A comment, which followers skip.
)

// A stream is an answer that is sent as it comes: as a rule, that to a call for server-sent events.
type stream struct {
	bytes.Buffer
	to       http.ResponseWriter
	customer string
	padded   bool   // It is no stream of events, but a slow answer in JSON.
	standard bool   // Its reader is an EventSource.
	cursor   uint64 // The highest so far, which is where to resume.
	begun    bool   // Its status has been sent.
	told     told
}

// open begins a stream of events at a cursor.
func (s *stream) open(cursor uint64) {
	header := s.to.Header()
	header.Set("Content-Type", "text/event-stream")
	header.Set("Cache-Control", "no-store, no-transform") // A proxy that compressed it would hold it back.
	header.Set(unbuffered, "no")
	header.Set(client.PlaceHeader, strconv.FormatUint(cursor, 10))
	s.place(cursor)
}

// place tells the reader where to resume, though there has been no event.
func (s *stream) place(cursor uint64) {
	s.cursor = cursor
	fmt.Fprintf(s, "id: %d\nretry: %d\n", cursor, client.Heartbeat.Milliseconds())
	if s.standard {
		// npm's eventsource forgets an ID that comes with no data. No listener for messages hears an
		// event that has a type of its own, and a reader that looks for "data:" does not see this field.
		s.WriteString("event: place\ndata\n")
	}
	s.WriteByte('\n')
}

func (s *stream) add(e news) {
	if wallet.Concerns(&e.Payment, s.customer) {
		s.cursor = max(s.cursor, e.Cursor)
		text := append(jsonout.Uint(s.AvailableBuffer(), "id: ", s.cursor), "\ndata: "...)
		s.Write(append(appendEvent(text, e), "\n\n"...))
	}
}

// overtake shows news ahead of the past that has yet to be told, so it must not move the cursor.
func (s *stream) overtake(e news) {
	e.Event = new(*e.Event)
	e.Cursor = min(e.Cursor, s.cursor)
	s.add(e)
}

// beatWhile keeps the stream alive during work. A busy ledger's history can go
// on for long with nothing to show, and a follower that gave up would only start it again.
func (s *stream) beatWhile(ticks <-chan time.Time, work func()) { s.attendWhile(ticks, nil, nil, work) }

// attendWhile is beatWhile that also calls attend whenever there is news.
func (s *stream) attendWhile(ticks <-chan time.Time, news node.Bell, attend, work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for {
		select {
		case <-done:
			return
		case <-news:
			attend()
		case <-ticks:
			if s.padded {
				s.WriteByte('\n')
			} else {
				s.WriteString(heartbeat)
			}
			s.flush() // The next flush reports a failure.
		}
	}
}

// flush reports whether the follower is still reading.
func (s *stream) flush() bool {
	s.begun = true
	control := http.NewResponseController(s.to)
	_ = control.SetWriteDeadline(time.Now().Add(writeTimeout))
	_, err := s.WriteTo(s.to)
	return err == nil && control.Flush() == nil
}

// told has the outcomes that a stream read from the ledger before the wallet
// had come to them. The feed may yet bring earlier states of those payments.
type told struct {
	ended map[side]time.Time
	last  uint64 // The highest of their cursors.
}

// A side is one customer's view of a payment. An outgoing one keeps its key from attempt to attempt, but not its ID.
type side struct{ id, sender, key string }

func sideOf(p *client.Payment) side {
	if p.Incoming {
		return side{id: p.ID}
	}
	return side{sender: p.Sender, key: p.Key}
}

func (t *told) note(outcomes []client.Event, through uint64) {
	for i := range outcomes {
		if e := &outcomes[i]; e.Cursor > through {
			if t.ended == nil {
				t.ended = map[side]time.Time{}
			}
			t.ended[sideOf(&e.Payment)], t.last = e.Payment.Updated, e.Cursor
		}
	}
}

// supersede reports whether the feed's next event is older than an outcome that has been told.
func (t *told) supersede(e *client.Event) bool {
	if e.Cursor > t.last {
		t.ended = nil // The feed has passed them all.
	}
	ended, ok := t.ended[sideOf(&e.Payment)]
	return ok && !e.Payment.State.Final() && !e.Payment.Updated.After(ended) // The same terms can be offered again.
}
