package gateway

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	"example.com/relay/internal/gateway/clearing"
)

const (
	// maxOpen bounds the payments that are under way, or that the hub has yet to hear of. Beyond it the hub gets 503, and offers are declined.
	maxOpen = 20_000
	// maxSteps is the most in a round.
	maxSteps = 256
	// heartbeat is the longest between two rounds, so that the database keeps the session and the day turns.
	heartbeat = time.Second
)

// A term is the time for which a gateway has its database's lock. It remembers nothing of an earlier one.
type term struct {
	*Gateway
	ctx   context.Context
	store *store
	steps chan step
	// sought says of an account that we have made up whether the wallet has asked us about it.
	sought sync.Map

	// These are changed only between rounds.
	mu      sync.Mutex
	book    clearing.Book
	current bool
	open    map[string]*errand
}

// A step is one input to a round.
type step struct {
	needs clearing.Needs
	do    func(*clearing.Round)
	saved chan struct{}
}

// An errand is what is being done for an open payment.
type errand struct {
	since time.Time
	owed  string
	drop  func()        // Gives up the delivery of that,
	gone  chan struct{} // which has then ended when this is closed.
}

func (g *Gateway) runTerm(ctx context.Context, s *store) error {
	book, open, err := s.open(ctx)
	if err != nil {
		return err
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	slog.Info("is the active gateway", "open", len(open))
	g.note(func(s *Status) { s.Unready, s.StandingBy = "it is catching up with the wallet", false })
	t := &term{Gateway: g, ctx: ctx, store: s, steps: make(chan step, maxSteps), book: book, open: map[string]*errand{}}
	for _, p := range open {
		t.attend(p)
	}
	g.term.Store(t)
	defer g.term.Store(nil)
	go t.catchUp()
	for ticks := time.Tick(heartbeat); ; {
		var steps []step
		select {
		case first := <-t.steps:
			steps = append(steps, first)
		case <-ticks:
		case <-ctx.Done():
			return ctx.Err()
		}
		for len(t.steps) > 0 && len(steps) < maxSteps {
			steps = append(steps, <-t.steps)
		}
		if err := t.round(steps); err != nil {
			return err
		}
	}
}

var errTermEnded = errors.New("this gateway has lost its database")

// step has do run in a round, and returns once that is durable. After an error it may or may not be.
func (t *term) step(needs clearing.Needs, do func(*clearing.Round)) error {
	s := step{needs, do, make(chan struct{})}
	select {
	case t.steps <- s:
	case <-t.ctx.Done():
	}
	select {
	case <-s.saved:
		return nil
	case <-t.ctx.Done():
		return errTermEnded
	}
}

func payments(names ...string) clearing.Needs { return clearing.Needs{Payments: names} }

// round decides whatever has gathered, and saves it with one sync.
func (t *term) round(steps []step) error {
	var needs clearing.Needs
	for _, s := range steps {
		needs.Ends, needs.Payments = append(needs.Ends, s.needs.Ends...), append(needs.Payments, s.needs.Payments...)
		needs.Aliases = append(needs.Aliases, s.needs.Aliases...)
		needs.Paid = append(needs.Paid, s.needs.Paid...)
	}
	r := &clearing.Round{Settings: t.Settings(), Book: t.book, Current: t.current, Full: len(t.open) >= maxOpen}
	if err := t.store.read(t.ctx, needs, r); err != nil {
		return err
	}
	ends, before := maps.Clone(r.Ends), make(map[string]clearing.Payment, len(r.Payments))
	for name, p := range r.Payments {
		before[name] = *p
	}

	r.Now = time.Now()
	r.TurnDay()
	for _, s := range steps {
		s.do(r)
	}

	maps.DeleteFunc(r.Ends, func(id string, e clearing.End) bool { return e == ends[id] })
	maps.DeleteFunc(r.Payments, func(name string, p *clearing.Payment) bool { return *p == before[name] })
	if len(r.Ends)+len(r.Payments) > 0 || r.Book != t.book {
		if err := t.store.write(t.ctx, r); err != nil {
			return err
		}
	}
	t.mu.Lock()
	t.book, t.current = r.Book, r.Current
	for name, p := range r.Payments {
		if was := before[name]; p.Final() && !was.Final() {
			t.count(p)
		}
		t.attend(p)
	}
	t.mu.Unlock()
	for _, s := range steps {
		close(s.saved)
	}
	return nil
}

// attend begins whatever a saved payment calls for. A payment's messages go one at a time, so that none overtakes an earlier one.
func (t *term) attend(p *clearing.Payment) {
	e := t.open[p.Name]
	if e == nil {
		e = &errand{since: p.Since, drop: func() {}}
		if t.open[p.Name] = e; p.Order != nil {
			go t.pursue(*p)
		}
	}
	if p.Owed != e.owed {
		e.drop()
		if e.owed = p.Owed; p.Owed != "" {
			ctx, drop := context.WithCancel(t.ctx)
			earlier, gone := e.gone, make(chan struct{})
			e.drop, e.gone = drop, gone
			go func() {
				if earlier != nil {
					<-earlier
				}
				t.deliver(ctx, p.Name, p.Owed)
				close(gone)
			}()
		}
	}
	if !p.Open() {
		delete(t.open, p.Name)
	}
}

func (t *term) count(p *clearing.Payment) {
	slog.Debug("a payment has ended", "name", p.Name, "uetr", p.UETR, "id", p.ID, "status", p.Status, "reason", p.Reason, "words", p.Words)
	t.note(func(s *Status) {
		ended := &s.Outgoing
		if p.Incoming {
			ended = &s.Incoming
		}
		if p.Status == clearing.Settled {
			ended.Settled++
		} else {
			ended.Rejected++
		}
	})
}

// state is the book as it was last saved, and whether the term has caught up.
func (t *term) state() (_ clearing.Book, current bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.book, t.current
}

func (t *term) describe(s *Status) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s.Open = len(t.open)
	for name, e := range t.open {
		if s.Oldest == "" || e.since.Before(s.OpenSince) {
			s.Oldest, s.OpenSince = name, e.since
		}
	}
	s.StatementsOwed = int(dayOf(t.book.Day).Sub(dayOf(t.book.Unstated)).Hours() / 24)
}

func dayOf(date string) time.Time {
	day, _ := time.Parse(time.DateOnly, date) // A new book has none.
	return day
}
