package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// These end one telling of a stream.
var (
	errNewEra = errors.New("the ledger has begun a new era")
	errBehind = errors.New("the reader has fallen too far behind")
	errGone   = errors.New("the reader has gone")
)

// askAgain is how often a stream looks whether a wallet that is starting, or busy, can serve it.
const askAgain = 50 * time.Millisecond

// events streams server-sent events. In a new era it begins again, just as if its reader had resumed.
func (s *server) events(r *request) (any, error) {
	after, err := r.place()
	if err != nil {
		return nil, cmp.Or(r.spend(callCost), err)
	}
	if err := s.moor(r); err != nil {
		return nil, err
	}
	if after < s.archived.Load() {
		for _, from := range []uint64{max(after, 1) - 1, after} {
			if _, err := s.page(r, r.customer, from, false); wallet.RefusalOf(err) == protocol.Archived {
				return nil, err
			}
		}
	}
	out := &stream{to: r.response, customer: r.customer, standard: r.fromEventSource()}
	ticks := time.Tick(client.Heartbeat)
	for {
		t := telling{server: s, request: r, out: out, ticks: ticks}
		switch err := t.run(after); {
		case !out.begun && !errors.Is(err, errNewEra):
			return nil, err
		case wallet.RefusalOf(err) == protocol.Archived:
			s.archived.Store(max(s.archived.Load(), out.cursor+1))
			return nil, nil // Its reader is refused when it resumes.
		case !errors.Is(err, errNewEra):
			return nil, nil // It is too late for a refusal.
		}
		after, out.told = out.cursor, told{}
	}
}

// place is the cursor from which a reader of events asks to resume.
func (r *request) place() (uint64, error) {
	return parseCursor("after", cmp.Or(r.Header.Get("Last-Event-ID"), r.query("after")))
}

// fromEventSource reports whether a call is from a standard reader of events, which gives up for good at any status but 200.
func (r *request) fromEventSource() bool {
	return r.Pattern == eventsRoute && strings.Contains(r.Header.Get("Accept"), "text/event-stream")
}

// A telling is a stream's life within one era. It follows the feed first and reads
// the past second, so an event may come twice but none falls between the two.
type telling struct {
	*server
	request *request
	out     *stream
	ticks   <-chan time.Time
	to      *follower
	since   uint64 // See noteHolder.
}

func (t *telling) run(after uint64) (err error) {
	r := t.request
	if t.to = t.feed.follow(r.customer); t.to == nil {
		return cmp.Or[error](r.spend(callCost), wallet.Refuse(protocol.Busy, "too many streams are open"))
	}
	defer t.feed.leave(t.to)
	t.noteHolder()
	if r.query("tickets") == "true" {
		t.feed.giveTickets(t.to)
		t.core.gauge.TicketHolders.Add(1)
		defer t.core.gauge.TicketHolders.Add(-1)
	}
	fromNow := after == protocol.Present
	if fromNow {
		// Nothing is sent until there is a place: a reader that had seen the stream open, and lost it, could not resume.
		if after, err = t.present(); err != nil {
			return err
		}
	}
	t.out.open(after)

	var start opening
	t.out.beatWhile(t.ticks, func() {
		if err = r.spend(callCost); err == nil {
			start, err = patiently(r.Context(), func() (opening, error) { return t.open(r) })
		}
	})
	if err != nil {
		return err
	}
	if from := t.feed.begun(t.to); from != nil && from.Era != start.eras.Current().ID {
		node.Sleep(r.Context(), askAgain) // The feed is about to hear of it.
		return errNewEra
	}
	if err := t.pay(len(start.offers)); err != nil {
		return err
	}
	for _, e := range start.offers {
		t.out.overtake(news{Event: &e})
	}
	if !fromNow {
		if err := t.replay(after, start); err != nil {
			return err
		}
	}
	return t.live()
}

// present waits until the wallet has caught up, and returns the cursor beyond which the feed tells every outcome.
func (t *telling) present() (uint64, error) {
	ctx := t.request.Context()
	for ctx.Err() == nil {
		if from := t.feed.begun(t.to); from != nil {
			return from.Through, nil
		}
		t.to.wake.Await(ctx, time.Second)
	}
	return 0, ctx.Err()
}

// patiently repeats a call while the wallet is starting or busy.
func patiently[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for {
		result, err := call()
		if why := wallet.RefusalOf(err); why != protocol.Unavailable && why != protocol.Busy {
			return result, err
		}
		if !node.Sleep(ctx, askAgain) {
			return result, ctx.Err()
		}
	}
}

// An opening is what the wallet knew when a stream began. All that it learns afterwards comes through the feed.
type opening struct {
	offers   []client.Event
	unlisted int    // If there were too many offers to list before they are paid for.
	through  uint64 // The wallet had seen every change up to this cursor,
	furthest uint64 // and some up to this one, which the ledger sent ahead of their turn.
	eras     protocol.Lineage
}

// open visits the core only once, unless a customer has many offers. Each visit waits for a round, which may be long.
func (s *server) open(r *request) (opening, error) {
	visit := func(limited bool) (opening, error) {
		return ask(r.Context(), s.core, func(w *wallet.Wallet, done wallet.Answer[opening]) {
			if count := w.CountOffers(r.customer); limited && count > callCost*offersPerUnit {
				done(opening{unlisted: count}, nil)
			} else {
				done(opening{offers: w.Offers(r.customer), through: w.Cursor(), furthest: w.Furthest(), eras: w.Eras()}, nil)
			}
		})
	}
	o, err := visit(r.customer != "")
	if err != nil || o.unlisted == 0 {
		return o, err
	}
	if err := r.spend(o.unlisted / offersPerUnit); err != nil {
		return opening{}, err
	}
	return visit(false)
}

// live passes on the feed's events until the stream ends.
func (t *telling) live() error {
	ctx := t.request.Context()
	for {
		events, err := t.take()
		if err == nil {
			err = t.pay(len(events))
		}
		if err != nil {
			return err
		}
		for _, e := range events {
			if !t.out.told.supersede(e.Event) {
				t.out.add(e)
			}
			if t.out.Len() >= flushAt && !t.out.flush() {
				return errGone
			}
		}
		if !t.out.flush() {
			return errGone
		}
		select {
		case <-t.to.wake:
		case <-t.ticks:
			t.out.WriteString(heartbeat)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// pay waits until some events are paid for. They have an allowance of their own, so that no offer waits for pages of history.
// After an error they are not paid for: a customer that hung up on all its streams would have every backlog encoded at once.
func (t *telling) pay(events int) error {
	r := t.request
	if events == 0 {
		return nil
	}
	if err := t.confirmToken(); err != nil || r.customer == "" {
		return err
	}
	if refusal := r.outlived(); refusal != nil {
		return refusal
	}
	if wait := r.usage.charge(r.customer+" events", eventCost*events); wait > 0 {
		t.out.beatWhile(t.ticks, func() { node.Sleep(r.Context(), wait) })
	}
	return r.Context().Err()
}

// confirmToken holds events back while another process may have revoked their reader's token.
func (t *telling) confirmToken() error {
	r := t.request
	if r.customer == "" && r.token == nil || !t.unconfirmed.Load() {
		return nil
	}
	t.out.beatWhile(t.ticks, func() {
		for t.stillServing(r.Context()) != nil && r.Context().Err() == nil {
		}
	})
	if refusal := r.outlived(); refusal != nil {
		return refusal
	}
	return r.Context().Err()
}

// replay shows the payments that ended after a cursor, until it meets the feed. Meanwhile the feed's outcomes
// wait, since they would move the cursor. Its other news does not: money is held until an offer is answered.
func (t *telling) replay(told uint64, start opening) error {
	ctx, end := context.WithCancelCause(t.request.Context())
	defer end(nil)
	reader := *t.request
	reader.Request = reader.WithContext(ctx)
	var outcomes []news
	attend := func() {
		if err := t.attend(&outcomes); err != nil {
			end(err)
		}
	}
	read := func(call func() (wallet.Page, error)) (page wallet.Page, err error) {
		attend()
		t.out.attendWhile(t.ticks, t.to.wake, attend, func() { page, err = patiently(ctx, call) })
		attend() // What was news before this page must not follow it.
		if err == nil && page.Era != start.eras.Current().ID {
			err = errNewEra
		}
		return page, cmp.Or(context.Cause(ctx), err)
	}

	after := resumeAfter(start.eras, told)
	if kept, abandoned := abandonedAt(start.eras, told); abandoned && kept < after {
		after = kept
		t.out.place(kept)
	}
	if after > start.furthest {
		// Only a page of history can have given this cursor out. If none has, it is of another ledger, and nothing says what its reader has had.
		page, err := read(func() (wallet.Page, error) { return t.page(&reader, "", after-1, false) })
		if err != nil {
			return err
		}
		if page.Next < after {
			after = 0
			t.out.place(0)
		}
	}
	for page := (wallet.Page{Next: max(after, 1) - 1}); ; {
		var err error
		from := page.Next
		page, err = read(func() (wallet.Page, error) { return t.page(&reader, reader.customer, from, false) })
		if wallet.RefusalOf(err) == protocol.Archived && from >= after { // So that it resumes where the gap is.
			t.out.place(from)
			t.out.flush()
		}
		if err != nil {
			return err
		}
		page.Events = untold(page, after)
		if err := t.pay(len(page.Events)); err != nil {
			return err
		}
		for _, e := range page.Events {
			e.Cursor = toldAs(start.eras, e.Cursor)
			t.out.add(news{Event: &e})
		}
		t.out.told.note(page.Events, start.through)
		if !page.More || page.Next >= start.furthest {
			if err := t.pay(len(outcomes)); err != nil {
				return err
			}
			for _, e := range outcomes {
				t.out.add(e)
			}
			return nil
		}
	}
}

// attend tells the feed's news during a replay, and puts its outcomes by.
func (t *telling) attend(outcomes *[]news) error {
	events, err := t.take()
	events = slices.DeleteFunc(events, func(e news) bool {
		if e.Payment.State.Final() {
			*outcomes = append(*outcomes, e)
		}
		return e.Payment.State.Final()
	})
	if err = cmp.Or(err, t.pay(len(events))); err != nil {
		return err
	}
	for _, e := range events {
		if !t.out.told.supersede(e.Event) {
			t.out.overtake(e)
		}
	}
	switch {
	case !t.out.flush():
		return errGone
	case !t.feed.allows(t.to, len(*outcomes)):
		return errBehind
	}
	return nil
}

// untold drops the event at a reader's cursor. A payment between two of our customers has two events with one cursor,
// the incoming one second. A stream that has both may have broken between them, so the second is told again.
// That one takes the next cursor, which the ledger leaves unused, so that a reader can say that it has had both.
func untold(page wallet.Page, after uint64) []client.Event {
	events := page.Events
	if len(events) == 0 || events[0].Cursor != after {
		return events
	}
	events = events[1:]
	if len(events) > 0 && events[0].Cursor == after && page.Next > after && (len(events) == 1 || events[1].Cursor > after+1) {
		events[0].Cursor++
	}
	return events
}
