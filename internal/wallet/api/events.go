package api

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/protocol"
	"example.com/relay/internal/wallet"
)

const (
	maxFollowers = 4096
	maxBacklog   = 1 << 15 // Events that a follower may fall behind, before it is cut off to resume later.
	writeTimeout = 30 * time.Second
)

// A feed hands the core's events to those who follow them.
type feed struct {
	sync.Mutex
	followers map[*follower]bool
}

type follower struct {
	customer string
	backlog  []*client.Event
	wake     chan struct{}
}

func (f *feed) publish(news []any) {
	f.Lock()
	defer f.Unlock()
	for _, item := range news {
		e, ok := item.(client.Event)
		if !ok {
			continue
		}
		for to := range f.followers {
			if len(to.backlog) <= maxBacklog && wallet.Concerns(&e.Payment, to.customer) {
				to.backlog = append(to.backlog, &e)
				select {
				case to.wake <- struct{}{}:
				default:
				}
			}
		}
	}
}

// follow returns nil if there are too many followers.
func (f *feed) follow(customer string) *follower {
	f.Lock()
	defer f.Unlock()
	if len(f.followers) >= maxFollowers && customer != "" {
		return nil
	}
	if f.followers == nil {
		f.followers = map[*follower]bool{}
	}
	to := &follower{customer: customer, wake: make(chan struct{}, 1)}
	f.followers[to] = true
	return to
}

func (f *feed) leave(to *follower) {
	f.Lock()
	defer f.Unlock()
	delete(f.followers, to)
}

func (f *feed) take(to *follower) (events []*client.Event) {
	f.Lock()
	defer f.Unlock()
	events, to.backlog = to.backlog, nil
	return events
}

// events streams server-sent events. It follows the feed first and reads the
// past second, so an event may come twice but none falls between the two.
func (s *server) events(r *request) (any, *client.Error) {
	if id := r.Header.Get("Last-Event-ID"); id != "" {
		r.URL.RawQuery = "after=" + id
	}
	after, refusal := r.cursor("after")
	if refusal != nil {
		return nil, refusal
	}
	to := s.feed.follow(r.customer)
	if to == nil {
		return nil, wallet.Refuse(protocol.Busy, "too many streams are open")
	}
	defer s.feed.leave(to)
	offers, refusal := ask(s, r, func(w *wallet.Wallet, done wallet.Answer[[]client.Event]) { done(w.Offers(), nil) })
	if refusal != nil {
		return nil, refusal
	}

	r.response.Header().Set("Content-Type", "text/event-stream")
	r.response.Header().Set("Cache-Control", "no-store")
	out := &stream{to: r.response, customer: r.customer}
	if after != protocol.Present {
		out.cursor = after
	}
	// A payment between two of our customers has two events with one cursor, the
	// incoming one second. The last stream may have broken between them.
	seen := func(e client.Event) bool { return e.Cursor == after && !e.Payment.Incoming }
	ticks := time.Tick(client.Heartbeat)
	for page := (wallet.Page{Next: max(after, 1) - 1, More: after != protocol.Present}); page.More; {
		out.beatWhile(ticks, func() { page, refusal = s.page(r, r.customer, page.Next, false) })
		if refusal != nil || !out.add(slices.DeleteFunc(page.Events, seen)...).flush() {
			return nil, nil
		}
	}
	out.add(offers...)
	for out.flush() {
		select {
		case <-to.wake:
		case <-ticks:
			out.WriteString(":\n\n")
		case <-r.Context().Done():
			return nil, nil
		}
		events := s.feed.take(to)
		if len(events) > maxBacklog {
			break
		}
		for _, e := range events {
			out.add(*e)
		}
	}
	return nil, nil
}

type stream struct {
	bytes.Buffer
	to       http.ResponseWriter
	customer string
	cursor   uint64 // The highest so far, which is where to resume.
}

func (s *stream) add(events ...client.Event) *stream {
	for i := range events {
		if e := &events[i]; wallet.Concerns(&e.Payment, s.customer) {
			s.cursor = max(s.cursor, e.Cursor)
			fmt.Fprintf(s, "id: %d\ndata: ", s.cursor)
			_ = json.NewEncoder(s).Encode(e) // Every field can be encoded.
			s.WriteByte('\n')
		}
	}
	return s
}

// beatWhile keeps the stream alive during work. A busy ledger's history can go
// on for long with nothing to show, and a follower that gave up would only start it again.
func (s *stream) beatWhile(ticks <-chan time.Time, work func()) {
	done := make(chan any)
	go func() {
		defer func() { done <- recover() }()
		work()
	}()
	for {
		select {
		case aborted := <-done:
			if aborted != nil {
				panic(aborted) // The server recovers only on the handler's own goroutine.
			}
			return
		case <-ticks:
			s.WriteString(":\n\n")
			s.flush() // The next flush reports a failure.
		}
	}
}

// flush reports whether the follower is still reading.
func (s *stream) flush() bool {
	control := http.NewResponseController(s.to)
	_ = control.SetWriteDeadline(time.Now().Add(writeTimeout))
	_, err := s.WriteTo(s.to)
	return err == nil && control.Flush() == nil
}
