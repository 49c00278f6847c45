// Package state keeps what a wallet must remember as rows on its ledger. A wallet confirms nothing that its
// ledger has not committed under its present term, so no old disk and no second process can change an answer.
//
// A Store is a part for the wallet's core, with no I/O of its own. The methods that take a context, and Peek, are for any goroutine.
package state

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A Ledger is the client of the wallet's own.
type Ledger interface {
	// Do sends a request until it is answered.
	Do(now protocol.Instant, body wire.Value, done func(*protocol.Reply))
	// Fence has the wallet's other commands sent under a term, or kept back while that is zero. It calls doubt if one is refused for its term.
	Fence(term uint64, doubt func())
	// Eras has the present one last, once the ledger has answered.
	Eras() protocol.Lineage
	// Session changes whenever the link to the ledger's leader ends, or another leads.
	Session() uint64
}

// Settings are what a Store needs of its node's configuration.
type Settings struct {
	// Keys are secrets, any of which is to open the rows. The first is also the process's source of randomness.
	Keys []protocol.Hash
	// Keepsakes are to be left with the rows, one for each of the first Keys.
	Keepsakes []protocol.Hash
	// Abandon names a keyring that none of them opens, if its operator has chosen to go on without its rows.
	Abandon string
	// Theft is the latest that the node knows of. The thief must not be able to guess it.
	Theft Theft
}

// Loaded is notified whenever the rows have been read afresh, and may be used.
type Loaded struct{}

// Deposed is notified when another process has taken over. This one will confirm nothing more.
type Deposed struct{}

// A Store is a wallet's rows.
//
// Its errors are refusals. After OverLimit or DiskFull nothing has changed. After Unavailable, Deposed
// or the end of a context, a turn's changes may have been committed, all or none.
type Store struct {
	// Wake, if set before the first step, asks for a round of the core. It must not block.
	Wake func()
	// AwaitImport, if set before the first step, keeps each load from use until Import has run.
	AwaitImport bool
	// Warm, if set before the first step, is what the node read of the rows while it stood by.
	Warm *Copy

	ledger   Ledger
	out      *node.Outbox
	now      protocol.Instant
	ready    bool // Ready has run in this round.
	settings Settings
	load     *load // Only the core uses these.
	swept    protocol.Instant
	refused  refused
	terms    terms
	found    keepsakes

	loads     int
	takeovers int
	contested bool // Another process may have had a term since the rows were last in use.
	reloading bool
	delayed   []func()

	// Goroutines queue for turn before they take mu, so that the core waits for one of them at most.
	turn, mu sync.Mutex
	life     *life
	queue    queue
	fetches  []fetch

	stage     atomic.Int32
	committed atomic.Pointer[View]
	due       atomic.Bool // The queue may have something to send.
	imported  atomic.Pointer[life]
}

// A life is one load of the rows, until they are dropped.
type life struct {
	loaded, serving, ended chan struct{}        // Each is closed when that begins.
	last                   atomic.Pointer[View] // The rows when it ended, until Last takes them.
}

func newLife() *life {
	return &life{loaded: make(chan struct{}), serving: make(chan struct{}), ended: make(chan struct{})}
}

// New returns a store that will take its firm's next term.
func New(settings Settings, ledger Ledger, out *node.Outbox) *Store {
	s := &Store{ledger: ledger, out: out, settings: settings, life: newLife(), Wake: func() {}}
	s.committed.Store(&View{table: newTable()})
	ledger.Fence(0, s.doubt)
	return s
}

// SetTime begins a step or a round.
func (s *Store) SetTime(now protocol.Instant) { s.now, s.ready = now, false }

// Ready ends a round. It must come before that of the ledger's client.
func (s *Store) Ready() {
	switch s.at() {
	case idle:
		if !s.refused.resting(s.now, s.out) {
			s.ask()
		}
	case importing:
		if s.imported.Load() == s.life {
			s.serve()
		}
	case serving:
		s.checkSession()
		s.sweep()
	}
	if s.due.Swap(false) {
		s.send()
		s.sendFetches()
	}
	s.ready = true
}

// Serving reports whether the rows may be used.
func (s *Store) Serving() bool { return s.at() == serving }

// Loads counts the times that the rows have come into use. Whatever the core has derived from them is stale when it changes.
func (s *Store) Loads() int { return s.loads }

// Takeovers counts the loads before which another process may have had the rows.
func (s *Store) Takeovers() int { return s.takeovers }

// Current reports whether the rows may be used, and the ledger has confirmed our term since our link to it last ended. Another
// process would have had to take that link, so Peek then has every row that was confirmed before any change that the stream has shown.
func (s *Store) Current() bool { return s.Serving() && s.load.session == s.ledger.Session() }

// AfterReload calls f at once, unless rows that were in use are being read again. Then it waits until that has ended, well or not.
func (s *Store) AfterReload(f func()) {
	if s.reloading && len(s.delayed) < maxDelayed {
		s.delayed = append(s.delayed, f)
	} else {
		f()
	}
}

// maxDelayed bounds the calls that wait for a reload, whose callers may have gone.
const maxDelayed = 4096

func (s *Store) endReload() {
	delayed := s.delayed
	s.reloading, s.delayed = false, nil
	for _, f := range delayed {
		f()
	}
}

// Usage returns the number of rows, and how many bytes the ledger last said that ordinary turns may add.
func (s *Store) Usage() (rows, room int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.Peek().table.byKey.Len(), s.queue.tenure.Room
}

// Peek returns the rows that have been committed, as far as we know. Another process may have changed them since, so no answer may rest on them without Confirm.
func (s *Store) Peek() View { return *s.committed.Load() }

// Update runs f at once, alone. It calls done, unless that is nil, when the ledger has committed all that f changed and read.
// If f fails, its changes are dropped, and done gets its error. Calls of done keep their order, and come at once if the store is not serving.
func (s *Store) Update(f func(*Tx) error, done func(error)) {
	o, failure := s.take(nil, f)
	s.call(o, failure, done)
}

// call is await for the core.
func (s *Store) call(o *outcome, failure error, done func(error)) {
	if s.ready { // It is too late for this round.
		s.out.WakeAt(s.now)
	}
	switch {
	case done == nil:
	case o == nil:
		done(failure)
	default:
		o.calls = append(o.calls, func(err error) { done(cmp.Or(err, failure)) })
	}
}

// Confirm calls done when the ledger has shown that our term is still in force, and so that nothing read before now was out of date.
func (s *Store) Confirm(done func(error)) {
	o, refusal := s.check(nil)
	s.call(o, refusal, done)
}

// Do is Update for a goroutine that can wait.
func (s *Store) Do(ctx context.Context, f func(*Tx) error) error { return s.do(ctx, nil, f) }

func (s *Store) do(ctx context.Context, importer *life, f func(*Tx) error) error {
	if s.tight() { // Or the turn would be refused for a shortage that has ended.
		o, refusal := s.check(importer)
		if err := s.await(ctx, o, refusal); err != nil {
			return err
		}
	}
	o, failure := s.takeInTurn(ctx, importer, f)
	return s.await(ctx, o, failure)
}

func (s *Store) takeInTurn(ctx context.Context, importer *life, f func(*Tx) error) (*outcome, error) {
	s.turn.Lock()
	defer s.turn.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return s.take(importer, func(t *Tx) error {
		if err := ctx.Err(); err != nil { // It may be that of a life which has ended since.
			return err
		}
		var err error
		if t.View, err = t.with(ctx, s.life); err != nil {
			return err
		}
		return f(t)
	})
}

// Read runs f on the committed rows, beside any number of others. It returns once they are known to have been current.
func (s *Store) Read(ctx context.Context, f func(View) error) error {
	s.mu.Lock()
	read, view, refusal := s.life, s.Peek(), s.refusal(nil)
	s.mu.Unlock()
	view, stale := view.with(ctx, read)
	if refusal = cmp.Or(refusal, stale); refusal != nil {
		return refusal
	}
	failure := f(view)
	if err := s.Check(ctx); err != nil {
		return err
	}
	select {
	case <-read.ended:
		return protocol.Unavailable
	default:
		return failure
	}
}

// Check is Confirm for a goroutine that can wait.
func (s *Store) Check(ctx context.Context) error {
	o, refusal := s.check(nil)
	return s.await(ctx, o, refusal)
}

// await takes the results of take or check.
func (s *Store) await(ctx context.Context, o *outcome, failure error) error {
	if o == nil {
		return failure
	}
	s.Wake()
	select {
	case <-o.known:
		return cmp.Or(o.err, failure)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Life waits until the rows may be used. The context that it returns ends when they are dropped, and whatever was derived from them must be too.
func (s *Store) Life(ctx context.Context) (context.Context, error) {
	_, ctx, err := s.awaitLife(ctx, func(l *life) chan struct{} { return l.serving })
	return ctx, err
}

func (s *Store) awaitLife(ctx context.Context, begun func(*life) chan struct{}) (*life, context.Context, error) {
	for {
		s.mu.Lock()
		l := s.life
		s.mu.Unlock()
		select {
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		case <-l.ended:
		case <-begun(l):
			return l, l.bound(ctx), nil
		}
	}
}

// During is Life for a caller that is refused, unless the rows may be used now.
func (s *Store) During(ctx context.Context) (context.Context, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.refusal(nil); err != nil {
		return nil, err
	}
	return s.life.bound(ctx), nil
}

// Last returns the rows as they were when a Life ended, or nil. The next life may lack some of their changes. It gives them once, so that they can be freed.
func Last(life context.Context) *View { return life.(*lifeContext).life.last.Swap(nil) }

// A lifeContext has an error from the very moment at which its life ends, so a check of it lets nothing into the next.
type lifeContext struct {
	context.Context
	life   *life
	cancel func()
}

func (l *life) bound(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		select {
		case <-l.ended:
		case <-ctx.Done():
		}
	}()
	return &lifeContext{ctx, l, cancel}
}

func (c *lifeContext) Err() error {
	select {
	case <-c.life.ended:
		c.cancel()
	default:
	}
	return c.Context.Err()
}

// An Importer is Do, before the rows are in use. If the ledger has been restored, all that it writes is in doubt.
type Importer func(ctx context.Context, f func(*Tx) error) error

// Import calls fill after each load of the rows, and lets them be used once that has succeeded.
// It returns when ctx ends, or when fill fails though its rows have not been dropped.
func (s *Store) Import(ctx context.Context, fill func(context.Context, Importer) error) error {
	for {
		l, alive, err := s.awaitLife(ctx, func(l *life) chan struct{} { return l.loaded })
		if err != nil {
			return nil
		}
		err = fill(alive, func(ctx context.Context, f func(*Tx) error) error { return s.do(ctx, l, f) })
		select {
		case <-l.ended:
			continue
		default:
		}
		if err != nil && ctx.Err() == nil {
			return err
		}
		if err == nil {
			s.imported.Store(l)
			s.Wake()
		}
		<-alive.Done()
		if ctx.Err() != nil {
			return nil
		}
	}
}
