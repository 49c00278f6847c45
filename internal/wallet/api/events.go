package api

import (
	"bytes"
	"cmp"
	"context"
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
	// skipPause gives the wallet time to hear of a skip that a page of history has shown first.
	skipPause = 200 * time.Millisecond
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

	skipped    *wallet.SkipNews // Unless it has been taken.
	beforeSkip int              // How much of the backlog came before that.
}

// publish runs in the core's turn, so an event must cost nothing for the followers whom it does not concern.
func (f *feed) publish(news []any) {
	f.Lock()
	defer f.Unlock()
	for _, item := range news {
		if skipped, ok := item.(wallet.SkipNews); ok {
			f.handSkip(skipped)
		}
		if e, ok := item.(client.Event); ok {
			f.hand(&e, "")
			if customer := wallet.Party(&e.Payment); customer != "" {
				f.hand(&e, customer)
			}
			if wallet.TransferTo(&e.Payment, e.Payment.Receiver) {
				incoming := e
				incoming.Payment.Incoming = true
				f.hand(&incoming, e.Payment.Receiver)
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

func (f *feed) handSkip(news wallet.SkipNews) {
	for _, followers := range f.followers {
		for _, to := range followers {
			own := news
			if to.skipped == nil {
				to.beforeSkip = len(to.backlog)
			} else if wallet.Lost(news.Skips, to.skipped.Furthest) {
				own.Furthest = to.skipped.Furthest
			} else if i := wallet.InTail(news.Skips, to.skipped.Furthest); i >= 0 && !wallet.Lost(news.Skips, news.Furthest) {
				own.Furthest = wallet.RetellFrom(news.Skips[:i+1], 0) // One replay must do for the tails of both skips.
			}
			to.skipped = &own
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
	events, to.backlog, to.beforeSkip = to.backlog, nil, 0
	return events
}

// takeToSkip is take, but stops at the news of a skip, and returns that too.
func (f *feed) takeToSkip(to *follower) (events []*client.Event, skipped *wallet.SkipNews) {
	f.Lock()
	defer f.Unlock()
	if to.skipped == nil || len(to.backlog) > maxBacklog {
		events, to.backlog, to.beforeSkip = to.backlog, nil, 0
		return events, nil
	}
	events, skipped = to.backlog[:to.beforeSkip], to.skipped
	to.backlog, to.beforeSkip, to.skipped = to.backlog[to.beforeSkip:], 0, nil
	to.wake.Ring()
	return events, skipped
}

// An opening is what the wallet knew when a stream began. All that it learns afterwards comes through the feed.
type opening struct {
	offers   []client.Event
	unlisted int    // If there were too many offers to list before they are paid for.
	through  uint64 // The wallet had seen every change up to this cursor,
	furthest uint64 // and some up to this one, which the ledger sent ahead of their turn.
	skips    []protocol.Skip
}

// errNewSkip ends a replay that has come to a skip which the wallet did not know of at the opening.
// Whatever it told from beyond that would move the client's cursor past a tail that is yet to be retold.
var errNewSkip = errors.New("the ledger has skipped since the stream began")

// beforeNewSkip reports whether no such skip lies ahead of any of the events.
func (o opening) beforeNewSkip(events []client.Event) bool {
	known := o.furthest
	if n := len(o.skips); n > 0 {
		known = max(known, o.skips[n-1].To)
	}
	return !slices.ContainsFunc(events, func(e client.Event) bool { return wallet.Skipped(known, e.Cursor) })
}

// open visits the core only once, unless a customer has many offers. Each visit waits for a round, which may be long.
func (s *server) open(r *request) (opening, error) {
	visit := func(limited bool) (opening, error) {
		return ask(r.Context(), s.core, func(w *wallet.Wallet, done wallet.Answer[opening]) {
			if count := w.CountOffers(r.customer); limited && count > callCost*offersPerUnit {
				done(opening{unlisted: count}, nil)
			} else {
				offers := w.Offers(r.customer)
				for i := range offers {
					offers[i].Cursor = min(offers[i].Cursor, w.Cursor()) // The ledger may have shown an offer before its turn.
				}
				done(opening{offers: offers, through: w.Cursor(), furthest: w.Furthest(), skips: w.Skips()}, nil)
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

// resume returns the cursor that a stream must go on from. That is the beginning if the ledger has not
// come as far as the client's cursor: it is of another history, and nothing says where the two part.
func (s *server) resume(r *request, after uint64, start opening) (uint64, error) {
	if after == 0 || after == protocol.Present {
		return after, nil
	}
	if wallet.Lost(start.skips, after) {
		// The replay knows how far to go back, unless the wallet saw the histories part earlier still.
		parted, err := s.witness.resume(r.Context(), after)
		if from, retelling := wallet.Retell(start.skips, after); parted < from {
			return retelling.Cursor(parted), err
		}
		return after, err
	}
	if after > start.furthest {
		if err := r.spend(pageCost); err != nil {
			return 0, err
		}
		if reached, err := s.core.Reached(r.Context(), after); !reached {
			return 0, err
		}
	}
	after, err := s.witness.resume(r.Context(), after)
	if err != nil {
		return 0, err
	}
	return s.doubtTail(r, after, start.skips)
}

// events streams server-sent events. At a new skip it begins again, just as if its client had resumed.
func (s *server) events(r *request) (any, error) {
	after, err := parseCursor("after", cmp.Or(r.Header.Get("Last-Event-ID"), r.query("after")))
	if err != nil {
		return nil, cmp.Or(r.spend(callCost), err)
	}
	out, ticks := &stream{to: r.response, customer: r.customer}, time.Tick(client.Heartbeat)
	for {
		if err = s.tell(r, out, ticks, after); !out.begun {
			return nil, err
		}
		if !errors.Is(err, errNewSkip) {
			return nil, nil // It is too late for a refusal.
		}
		out.beatWhile(ticks, func() { node.Sleep(r.Context(), skipPause) })
		after, out.cursor, out.told = out.cursor, 0, told{}
	}
}

// tell follows the feed first and reads the past second, so an event may come twice but none falls between the two.
func (s *server) tell(r *request, out *stream, ticks <-chan time.Time, after uint64) (err error) {
	to := s.feed.follow(r.customer)
	if to == nil {
		return cmp.Or[error](r.spend(callCost), wallet.Refuse(protocol.Busy, "too many streams are open"))
	}
	defer s.feed.leave(to)

	r.response.Header().Set("Content-Type", "text/event-stream")
	r.response.Header().Set("Cache-Control", "no-store")
	var start opening
	out.beatWhile(ticks, func() {
		if err = r.spend(callCost); err != nil {
			return
		}
		if start, err = s.open(r); err == nil {
			after, err = s.resume(r, after, start)
		}
	})
	if err != nil {
		return err
	}
	if after == protocol.Present {
		out.add(start.offers...)
	} else if err = s.replay(r, out, to, ticks, after, start); err != nil {
		return err
	}
	if wallet.Lost(start.skips, after) {
		after = 0 // The replay has made up for that.
	}
	for out.flush() {
		select {
		case <-to.wake:
		case <-ticks:
			out.WriteString(heartbeat)
		case <-r.Context().Done():
			return nil
		}
		events, skipped := s.feed.takeToSkip(to)
		if len(events) > maxBacklog {
			break
		}
		if wait := r.usage.charge(r.payer(), eventCost*len(events)); wait > 0 && len(events) > 0 {
			out.beatWhile(ticks, func() { node.Sleep(r.Context(), wait) })
			if r.Context().Err() != nil {
				return nil // They are not paid for. A customer that hung up on all its streams would have every backlog encoded at once.
			}
		}
		for _, e := range events {
			if !out.told.supersede(e) {
				out.add(*e)
			}
		}
		if skipped == nil {
			continue
		}
		followed := skipped.Furthest
		if wallet.Lost(skipped.Skips, after) { // The ledger may have skipped before the wallet heard of it.
			followed, after = after, 0
		}
		if out.beatWhile(ticks, func() { followed, err = s.doubtTail(r, followed, skipped.Skips) }); err != nil {
			break
		}
		if wallet.Lost(skipped.Skips, followed) {
			if err = s.retell(r, out, to, ticks, followed, skipped.Skips); err != nil {
				break
			}
		}
	}
	return err
}

// retell takes an open stream back, after a skip has shown that it was following a lost history.
func (s *server) retell(r *request, out *stream, to *follower, ticks <-chan time.Time, lost uint64, skips []protocol.Skip) (err error) {
	var start opening
	if out.beatWhile(ticks, func() { start, err = s.open(r) }); err != nil {
		return err
	}
	start.skips = skips
	return s.replay(r, out, to, ticks, lost, start)
}

// replay shows the payments that ended after a cursor, until it meets the feed. Meanwhile the feed's outcomes
// wait, since they would move the cursor. Its other news does not: money is held until an offer is answered.
func (s *server) replay(r *request, out *stream, to *follower, ticks <-chan time.Time, after uint64, start opening) error {
	ctx, cutOff := context.WithCancel(r.Context())
	defer cutOff()
	reader := *r
	reader.Request = r.WithContext(ctx)

	var outcomes []client.Event
	attend := func() {
		events := s.feed.take(to)
		for _, e := range events {
			if e.Payment.State.Final() {
				outcomes = append(outcomes, *e)
			} else if !out.told.supersede(e) {
				out.overtake(*e)
			}
		}
		if !out.flush() || max(len(events), len(outcomes)) > maxBacklog {
			cutOff()
		}
	}
	out.cursor = max(out.cursor, after)
	for _, e := range start.offers {
		out.overtake(e)
	}
	after, retelling := wallet.Retell(start.skips, after)
	// A payment between two of our customers has two events with one cursor, the
	// incoming one second. The last stream may have broken between them.
	seen := func(e client.Event) bool { return e.Cursor == after && !e.Payment.Incoming }
	for page := (wallet.Page{Next: max(after, 1) - 1}); ; {
		var err error
		attend()
		out.attendWhile(ticks, to.wake, attend, func() { page, err = s.page(&reader, r.customer, page.Next, false) })
		attend() // What was news before this page must not follow it.
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if !start.beforeNewSkip(page.Events) || !start.beforeNewSkip(outcomes) {
			return errNewSkip
		}
		page.Events = slices.DeleteFunc(page.Events, seen)
		for _, e := range page.Events {
			e.Cursor = retelling.Cursor(e.Cursor)
			out.add(e)
		}
		out.told.note(page.Events, start.through)
		if !page.More || page.Next >= start.furthest {
			out.add(outcomes...)
			return nil
		}
	}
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

type stream struct {
	bytes.Buffer
	to       http.ResponseWriter
	customer string
	cursor   uint64 // The highest so far, which is where to resume.
	begun    bool   // Its status has been sent.
	told     told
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

// overtake shows news ahead of the past that has yet to be told, so it must not move the cursor.
func (s *stream) overtake(e client.Event) {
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
			s.WriteString(heartbeat)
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
