package callers

import (
	"iter"
	"slices"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/client/abridge"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A quiet stream is told the cursor now and then, so that after a failover one page brings it up to date.
const quietCursors = MaxScan / 2

// mostHolders is more than the connectors that one ledger has.
const mostHolders = 4096

type watchers struct {
	all      []*Caller
	behind   []*Caller // Those whose streams are not current, in turn.
	operator *Caller
	begun    uint32                      // How many streams have,
	live     map[uint32]bool             // and the numbers of those that have not ended.
	of       map[*book.Holders][]*Caller // What watchersOf has found, since a stream last began or ended.
	drained  int                         // Whose backlog, among all, was last read.
	paged    protocol.Instant
	scans    flow.Limit // Of the escrows read for each.
	// unsettled says that some stream may have a backlog, or need a mark. Otherwise a round need not visit them all.
	unsettled bool
	noticed   protocol.Instant // Likewise, each stream that may have notices has had them up to this.
	// firstNotices keeps a member from having all its notices worked out again and again, by watching anew.
	firstNotices flow.Limit
}

func newWatchers() watchers {
	return watchers{live: map[uint32]bool{}, of: map[*book.Holders][]*Caller{}, scans: flow.Limit{PerSecond: scansPerSecond, Burst: scanBurst}, firstNotices: flow.Limit{PerSecond: 1, Burst: 2}}
}

// A stream is one Watch. It reads the book until it is current, and from then on
// is given each change as it happens.
type stream struct {
	protocol.Watch
	number   uint32
	barrier  int                // A stream is live once it is current and this has counted down.
	charters []protocol.Charter // Yet to be sent, at the start.
	held     uint64             // With Held: the escrows held up to this cursor have been sent.
	cursor   uint64
	current  bool
	sharing  bool // In the page that is being read.
	// present is the cursor at which it was first both current and past its barrier, plus one.
	// It is live once its backlog has none of the watcher's own from before that.
	present uint64
	backlog backlog
	window  uint64           // In bytes.
	noticed protocol.Instant // It has had notice of the escrows that expire before this.

	next    *protocol.Changes // What there is to send, or nil,
	writer  abridge.Writer    // but for its changes, which are here.
	payouts []protocol.Hash   // The leaves of its Payouts.
	size    int
	urgent  bool
	quiet   quiet

	overtaking []*protocol.Reply // These follow it.
}

// The states of stream.barrier.
const (
	barrierPassed = iota
	barrierRaised
	barrierWanted
)

// Watch begins a stream, in place of any that the caller had.
func (cs *Set) Watch(c *Caller, m *protocol.Watch) {
	queued := c.stream != nil && c.stream.barrier == barrierWanted
	cs.unwatch(c)
	cs.watchers.begun++
	c.stream = &stream{Watch: *m, number: cs.watchers.begun, barrier: barrierWanted, charters: cs.book.Charters(), cursor: m.After}
	c.stream.writer.Places = min(max(m.Places, 0), protocol.MaxPlaces)
	if c.stream.window = uint64(WindowChunks * cs.chunk); c.Wallet {
		c.stream.window = uint64(walletChunks * cs.chunk)
	}
	if m.After == protocol.Present {
		c.stream.After, c.stream.cursor = cs.book.Cursor(), cs.book.Cursor()
	}
	w := &cs.watchers
	w.all, w.behind = append(w.all, c), append(w.behind, c)
	w.live[w.begun] = true
	clear(w.of)
	if c.Operator {
		w.operator = c
	}
	if !queued {
		cs.wantBarrier(c)
	}
}

func (cs *Set) unwatch(c *Caller) {
	if c.stream == nil {
		return
	}
	w, is := &cs.watchers, func(other *Caller) bool { return other == c }
	delete(w.live, c.stream.number)
	c.stream, w.all, w.behind = nil, slices.DeleteFunc(w.all, is), slices.DeleteFunc(w.behind, is)
	if clear(w.of); w.operator == c {
		w.operator = nil
	}
}

// Confirm takes note that the barrier which a caller's stream waits for has been raised, or passed.
func (cs *Set) Confirm(c *Caller, passed bool) {
	switch s := c.stream; {
	case s == nil:
	case !passed:
		s.barrier = barrierRaised
	case s.barrier == barrierRaised:
		// A cursor that is still ahead of the book is not one of this ledger's.
		s.barrier, s.cursor = barrierPassed, min(s.cursor, cs.book.Cursor())
		cs.watchers.noticed = 0
		cs.changes(c, true)
	}
}

// Confirmed reports whether the leader has checked that it leads, since a caller began to watch.
func (c *Caller) Confirmed() bool { return c.stream != nil && c.stream.barrier == barrierPassed }

// Hasten has a caller's next changes sent in this round, if it has any.
func (cs *Set) Hasten(c *Caller) {
	if c.stream.next != nil {
		cs.changes(c, true)
	}
}

// changes returns the next message of a caller's stream, to add to.
func (cs *Set) changes(c *Caller, urgent bool) *protocol.Changes {
	s := c.stream
	if s.next == nil {
		s.next, s.quiet = &protocol.Changes{Stream: s.Stream}, quiet{since: cs.ticks}
	}
	cs.owe(c)
	s.urgent = s.urgent || urgent
	return s.next
}

func (cs *Set) sendChanges(c *Caller) {
	s := c.stream
	if s == nil || s.next == nil {
		return
	}
	if s.current {
		s.cursor = cs.book.Cursor()
	}
	if s.present == 0 && s.current && s.barrier == barrierPassed {
		s.present = s.cursor + 1
	}
	s.next.Cursor, s.next.Live = s.through(), s.present != 0 && !s.catchingUp()
	if s.next.Live && s.incomplete() {
		s.next.Older = s.present - 1
	}
	if s.next.Live {
		// Asked each time, since a connector may be up before its account is opened.
		s.next.Balance = 0
		if c.MayRead(s.Account, cs.book) == protocol.OK {
			balance := cs.book.Balance(s.Account)
			s.next.Balance, s.next.Frozen = balance.Available, balance.Standing == protocol.Frozen
		}
	}
	if s.payouts != nil {
		s.next.Payouts = cs.key.SignPayouts(s.payouts)
	}
	s.writer.Finish(s.next)
	cs.send(c, s.next, !s.urgent)
	for _, reply := range s.overtaking {
		cs.out.Send(c.Name, reply)
	}
	s.overtaking = nil
	cs.mark(c)
	s.next, s.payouts, s.size, s.urgent = nil, nil, 0, false
}

// briefSize is what a Brief counts for in a window, without its proofs. That is several times its bytes, for the watcher's work.
const briefSize = 128

// placeOf returns where a stream's place for an escrow is noted, or nil.
func (cs *Set) placeOf(s *stream, h *book.Held) *int32 {
	if h == nil || s.writer.Places == 0 {
		return nil
	}
	i := slices.IndexFunc(h.Places[:], func(p book.Place) bool { return p.Stream == s.number || p.Stream == 0 })
	if i < 0 {
		i = slices.IndexFunc(h.Places[:], func(p book.Place) bool { return !cs.watchers.live[p.Stream] })
	}
	if i < 0 {
		return nil
	}
	if h.Places[i].Stream != s.number {
		h.Places[i] = book.Place{Stream: s.number}
	}
	return &h.Places[i].Number
}

// show adds an escrow to a caller's next message, and returns what it takes of the window. Its place need not be given if it is held.
func (cs *Set) show(c *Caller, p party, e *protocol.Escrow, place *int32) int {
	s, window := c.stream, cs.book.Window()
	// A payee must not act on a frozen escrow. It is shown when it thaws or settles.
	if p.payee = p.payee && !window.Freezes(e) || c.Operator; !p.any() || c.Waits && e.Terms.Mode == protocol.Atomic { // A waiting node only claims.
		return 0
	}
	if s.writer.Places > 0 && c.Wallet && e.IsRecord() {
		cs.changes(c, true) // The wallet may read the record in its history, and wait for the stream's cursor to pass that.
		return 0
	}
	view := abridge.View{Payer: p.payer && !s.Bare, Payee: p.payee && !s.Bare, Unsure: window.Restored() && e.PreparedAt <= window.Began}
	if view.Payer && s.Proofs {
		view.Certificate = e.Certificate
	}
	if view.Payer && !(c.Connector && e.Terms.Mode == protocol.Atomic) { // That has no receipt to make, and nothing to claim.
		view.Acceptance = e.Acceptance
	}
	if e.State == protocol.Prepared && !s.Bare && !p.payee && c == cs.applying && s.writer.Places > 0 {
		view.Tag = cs.keptTag
	}
	if view.Place = place; place == nil && e.State == protocol.Prepared {
		view.Place = cs.placeOf(s, cs.book.Holding(e.ID))
	}
	whole := s.writer.Add(e, &view)
	if whole != nil && len(whole.Route.Letters) == 1 && !c.Operator {
		whole.Route.Stub = nil // Only a connector passes that on.
	}
	if e.State == protocol.Prepared && view.Payee && e.Terms.NeedsConsents() && !c.Connector {
		whole.Barred, whole.Consents = cs.book.Barred(e.Terms.ID()), cs.book.Consents(e.ID)
	}
	if view.Payee && c.vouchedFor(e) {
		s.payouts = append(s.payouts, protocol.PayoutLeaf(e.ID, e.Terms.ID()))
	}
	if s.writer.Places > 0 && node.Tracing() {
		node.TraceChange("to", c.Name, e)
	}
	// A payment waits on a connector to forward an escrow, or to claim with a
	// signature. All its other news can share a wake-up.
	urgent := !c.Connector && !c.Waits || p.payee && e.State == protocol.Prepared ||
		p.payer && e.State != protocol.Prepared && e.Terms.Mode == protocol.Universal
	m := cs.changes(c, urgent && !(c.Waits && e.Expiry.Sub(cs.now) > spareTime))
	if c.Wallet && p.payee && e.State == protocol.Prepared && e.Cursor > s.After && cs.book.MayHaveRecord(e) {
		m.Recorded = append(m.Recorded, e.Terms.ID())
	}
	s.quiet.add(e)
	if whole != nil {
		size := book.Size(whole)
		s.size += size
		return size
	}
	proofs := book.SizeOfProofs(view.Acceptance, view.Certificate)
	s.size += book.LeastSize + proofs
	return briefSize + proofs
}

// vouchedFor reports whether a caller is our wallet, and an escrow that pays it is a universal last hop that has executed.
// If this ledger is destroyed, our word for that lets the payment's origin claim the earlier hops.
func (c *Caller) vouchedFor(e *protocol.Escrow) bool {
	return c.Wallet && !c.Waits && e.State == protocol.Executed && e.Terms.Mode == protocol.Universal && len(e.Route.Letters) == 1 && e.Route.Origin != c.Name
}

// watchersOf returns the callers with streams that may read an account.
func (cs *Set) watchersOf(h *book.Holders) []*Caller {
	callers, known := cs.watchers.of[h]
	if !known && h != nil {
		callers = append([]*Caller{cs.seated[h.Owner], cs.seated[h.Watcher]}, cs.waiting[h.Owner]...)
		callers = slices.DeleteFunc(callers, func(c *Caller) bool { return c == nil || c.stream == nil })
		if len(cs.watchers.of) >= mostHolders {
			clear(cs.watchers.of)
		}
		cs.watchers.of[h] = callers
	}
	return callers
}

// audience yields the callers with streams that should see an escrow, and what each is to it.
func (cs *Set) audience(payer, payee *book.Holders) iter.Seq2[*Caller, party] {
	return func(yield func(*Caller, party) bool) {
		callers := append(append(append(make([]*Caller, 0, 9), cs.watchers.operator), cs.watchersOf(payer)...), cs.watchersOf(payee)...)
		for i, c := range callers {
			if c == nil || slices.Contains(callers[:i], c) {
				continue
			}
			if !yield(c, party{c.Operator || payer.Include(c.Key), c.Operator || payee.Include(c.Key)}) {
				return
			}
		}
	}
}

// Publish gives a change to the current streams that should see it.
func (cs *Set) Publish(e *protocol.Escrow, h *book.Held, payer, payee *book.Holders) {
	for c, p := range cs.audience(payer, payee) {
		cs.noticeLate(c, p, e)
		s, current := c.stream, c.stream.current
		place := cs.placeOf(s, h)
		switch {
		case !current:
		case c == cs.applying, p.payer && !c.Wallet && e.State == protocol.Executed && e.Terms.Mode == protocol.Universal:
			// These go ahead of the backlog and the window, since nobody else can make many of them. The caller has either
			// caused this itself, or forwarded the payment and must now claim, and that news costs far less than a claim.
			cs.show(c, p, e, place)
		case len(s.backlog.order) >= maxBacklog:
			s.current, s.present, s.cursor = false, 0, e.Cursor-1
			cs.watchers.behind = append(cs.watchers.behind, c)
			cs.changes(c, true)
		default:
			cs.offer(c, p, e, place)
		}
		if e.State != protocol.Prepared {
			s.writer.Release(place)
		}
		if current && s.size >= cs.chunk {
			cs.sendChanges(c)
		}
	}
}

// Adopted tells every stream of a charter.
func (cs *Set) Adopted(charter *protocol.Charter) {
	for _, c := range cs.watchers.all {
		if s := c.stream; len(s.charters) > 0 {
			s.charters = append(s.charters, *charter)
		} else {
			m := cs.changes(c, false)
			m.Charters, s.size = append(m.Charters, *charter), s.size+book.Size(charter)
			if s.size >= cs.chunk {
				cs.sendChanges(c)
			}
		}
	}
}

// Tick takes a node.Tick.
func (cs *Set) Tick() {
	cs.ticks++
	cs.watchers.unsettled = true
	for _, c := range cs.watchers.all {
		if c.stream.next != nil || c.stream.current && (cs.book.Cursor()-c.stream.cursor >= quietCursors || cs.markedBeyond(c.stream)) {
			cs.changes(c, false)
		}
	}
}
