package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

const (
	maxFollowers = 4096
	maxBacklog   = 1 << 15 // Events that a follower may fall behind, before it is cut off to resume later.
	writeTimeout = 30 * time.Second
	heartbeat    = ":\n\n" // A comment, which followers skip.
)

// A feed hands the core's events to those who follow them.
type feed struct {
	sync.Mutex
	followers map[string][]*follower // By customer. The provider's are under "".
	room      flow.Room
}

type follower struct {
	customer string
	backlog  []*client.Event
	wake     node.Bell
}

// publish runs in the core's turn, so an event must cost nothing for the followers whom it does not concern.
func (f *feed) publish(news []any) {
	f.Lock()
	defer f.Unlock()
	for _, item := range news {
		if e, ok := item.(client.Event); ok {
			f.hand(&e, "")
			if customer := wallet.Party(&e.Payment); customer != "" {
				f.hand(&e, customer)
			}
		}
	}
}

func (f *feed) hand(e *client.Event, customer string) {
	for _, to := range f.followers[customer] {
		if len(to.backlog) <= maxBacklog {
			to.backlog = append(to.backlog, e)
			to.wake.Ring()
		}
	}
}

// follow returns nil if there are too many followers.
func (f *feed) follow(customer string) *follower {
	f.Lock()
	defer f.Unlock()
	if f.followers == nil {
		f.followers, f.room = map[string][]*follower{}, flow.Room{Size: maxFollowers}
	}
	if customer != "" && !f.room.Fits(customer, 1) {
		return nil
	}
	to := &follower{customer: customer, wake: node.NewBell()}
	f.followers[customer] = append(f.followers[customer], to)
	f.room.Take(customer, 1)
	return to
}

func (f *feed) leave(to *follower) {
	f.Lock()
	defer f.Unlock()
	f.room.Free(to.customer, 1)
	f.followers[to.customer] = slices.DeleteFunc(f.followers[to.customer], func(other *follower) bool { return other == to })
	if len(f.followers[to.customer]) == 0 {
		delete(f.followers, to.customer)
	}
}

func (f *feed) take(to *follower) (events []*client.Event) {
	f.Lock()
	defer f.Unlock()
	events, to.backlog = to.backlog, nil
	return events
}

// events streams server-sent events. It follows the feed first and reads the
// past second, so an event may come twice but none falls between the two.
func (s *server) events(r *request) (any, error) {
	after, err := parseCursor("after", cmp.Or(r.Header.Get("Last-Event-ID"), r.query("after")))
	if err != nil {
		return nil, err
	}
	to := s.feed.follow(r.customer)
	if to == nil {
		return nil, wallet.Refuse(protocol.Busy, "too many streams are open")
	}
	defer s.feed.leave(to)
	news, err := s.openOffers(r)
	if err != nil {
		return nil, err
	}
	through, err := ask(r.Context(), s.core, func(w *wallet.Wallet, done wallet.Answer[uint64]) { done(w.Cursor(), nil) })
	if err != nil {
		return nil, err
	}
	for i := range news {
		news[i].Cursor = min(news[i].Cursor, through) // The ledger may have shown an offer before its turn.
	}

	r.response.Header().Set("Content-Type", "text/event-stream")
	r.response.Header().Set("Cache-Control", "no-store")
	out := &stream{to: r.response, customer: r.customer}
	if after != protocol.Present {
		out.cursor = after
		if news, err = s.replay(r, out, to, news); err != nil {
			return nil, nil
		}
	}
	out.add(news...)
	ticks := time.Tick(client.Heartbeat)
	for out.flush() {
		select {
		case <-to.wake:
		case <-ticks:
			out.WriteString(heartbeat)
		case <-r.Context().Done():
			return nil, nil
		}
		events := s.feed.take(to)
		if len(events) > maxBacklog || r.spend(eventCost*len(events)) != nil {
			break
		}
		for _, e := range events {
			out.add(*e)
		}
	}
	return nil, nil
}

var errBroken = errors.New("the follower has stopped reading, or fallen too far behind")

// replay shows the payments that ended beyond the stream's cursor, until it meets
// the feed. It returns the news that has yet to be shown.
func (s *server) replay(r *request, out *stream, to *follower, news []client.Event) ([]client.Event, error) {
	present, err := s.core.Ended(r.Context(), protocol.Present)
	// A payment between two of our customers has two events with one cursor, the
	// incoming one second. The last stream may have broken between them.
	after, ticks := out.cursor, time.Tick(client.Heartbeat)
	seen := func(e client.Event) bool { return e.Cursor == after && !e.Payment.Incoming }
	for page := (wallet.Page{Next: max(after, 1) - 1}); err == nil; {
		out.beatWhile(ticks, func() { page, err = s.page(r, r.customer, page.Next, false) })
		if out.add(slices.DeleteFunc(page.Events, seen)...); !page.More || page.Next >= present.Next {
			break
		}
		events := s.feed.take(to)
		for _, e := range events {
			news = append(news, *e)
		}
		news = out.addOffers(news)
		if !out.flush() || max(len(events), len(news)) > maxBacklog {
			err = errBroken
		}
	}
	return news, err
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
			s.encode(*e)
			s.WriteByte('\n')
		}
	}
	return s
}

// encode writes an event as one line of JSON. A receipt is most of it, and comes last. The
// wallet has encoded that already, so it is copied in: the encoder would parse it all again.
func (s *stream) encode(e client.Event) {
	const end = "}}\n"
	receipt := e.Payment.Receipt
	e.Payment.Receipt = nil
	_ = json.NewEncoder(s).Encode(&e) // Every field can be encoded.
	if len(receipt) > 0 {
		s.Truncate(s.Len() - len(end))
		s.WriteString(`,"receipt":`)
		s.Write(receipt)
		s.WriteString(end)
	}
}

// addOffers lets offers overtake the past, since money is held until they are
// answered. They must not move the cursor. It returns the other events.
func (s *stream) addOffers(events []client.Event) []client.Event {
	return slices.DeleteFunc(events, func(e client.Event) bool {
		if e.Payment.State != client.Offered {
			return false
		}
		e.Cursor = min(e.Cursor, s.cursor)
		s.add(e)
		return true
	})
}

// beatWhile keeps the stream alive during work. A busy ledger's history can go
// on for long with nothing to show, and a follower that gave up would only start it again.
func (s *stream) beatWhile(ticks <-chan time.Time, work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for {
		select {
		case <-done:
			return
		case <-ticks:
			s.WriteString(heartbeat)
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
