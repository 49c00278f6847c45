package ledger

import (
	"encoding/binary"
	"iter"
	"slices"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/client/abridge"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A quiet stream is told the cursor now and then, so that after a failover one page brings it up to date.
const quietCursors = maxScan / 2

// mostHolders is more than the connectors that one ledger has.
const mostHolders = 4096

type watchers struct {
	all      []*caller
	behind   []*caller // Those whose streams are not current, in turn.
	operator *caller
	of       map[*book.Holders][]*caller // What watchersOf has found, since a stream last began or ended.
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
	return watchers{of: map[*book.Holders][]*caller{}, scans: flow.Limit{PerSecond: scansPerSecond, Burst: scanBurst}, firstNotices: flow.Limit{PerSecond: 1, Burst: 2}}
}

// A stream is one Watch. It reads the book until it is current, and from then on
// is given each change as it happens.
type stream struct {
	protocol.Watch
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

func (l *leader) watch(c *caller, m *protocol.Watch) {
	queued := c.stream != nil && c.stream.barrier == barrierWanted
	l.unwatch(c)
	c.stream = &stream{Watch: *m, barrier: barrierWanted, charters: l.book.Charters(), cursor: m.After}
	c.stream.writer.Places = min(max(m.Places, 0), protocol.MaxPlaces)
	if c.stream.window = uint64(windowChunks * l.chunk); c.wallet {
		c.stream.window = uint64(walletChunks * l.chunk)
	}
	if m.After == protocol.Present {
		c.stream.After, c.stream.cursor = l.book.Cursor(), l.book.Cursor()
	}
	w := &l.watchers
	w.all, w.behind = append(w.all, c), append(w.behind, c)
	clear(w.of)
	if c.operator {
		w.operator = c
	}
	if !queued {
		l.reads.waiting = append(l.reads.waiting, read{caller: c})
	}
}

func (l *leader) unwatch(c *caller) {
	if c.stream == nil {
		return
	}
	w, is := &l.watchers, func(other *caller) bool { return other == c }
	c.stream, w.all, w.behind = nil, slices.DeleteFunc(w.all, is), slices.DeleteFunc(w.behind, is)
	if clear(w.of); w.operator == c {
		w.operator = nil
	}
}

// confirmStreams takes note that a barrier has been raised, or passed.
func (l *leader) confirmStreams(passed bool) {
	for _, r := range l.reads.behind {
		switch s := r.caller.stream; {
		case r.request != nil || s == nil:
		case !passed:
			s.barrier = barrierRaised
		case s.barrier == barrierRaised:
			// A cursor that is still ahead of the book is not one of this ledger's.
			s.barrier, s.cursor = barrierPassed, min(s.cursor, l.book.Cursor())
			l.watchers.noticed = 0
			l.changes(r.caller, true)
		}
	}
}

// changes returns the next message of a caller's stream, to add to.
func (l *leader) changes(c *caller, urgent bool) *protocol.Changes {
	s := c.stream
	if s.next == nil {
		s.next, s.quiet = &protocol.Changes{Stream: s.Stream}, quiet{since: l.ticks}
	}
	l.owe(c)
	s.urgent = s.urgent || urgent
	return s.next
}

func (l *leader) sendChanges(c *caller) {
	s := c.stream
	if s == nil || s.next == nil {
		return
	}
	if s.current {
		s.cursor = l.book.Cursor()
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
		if c.mayRead(s.Account, l.book) == protocol.OK {
			balance := l.book.Balance(s.Account)
			s.next.Balance, s.next.Frozen = balance.Available, balance.Standing == protocol.Frozen
		}
	}
	if s.payouts != nil {
		s.next.Payouts = l.key.SignPayouts(s.payouts)
	}
	s.writer.Finish(s.next)
	l.send(c, s.next, !s.urgent)
	for _, reply := range s.overtaking {
		l.out.Send(c.name, reply)
	}
	s.overtaking = nil
	l.mark(c)
	s.next, s.payouts, s.size, s.urgent = nil, nil, 0, false
}

// keptTag is the tag by which a stream may name the escrow that a request prepares, or zero.
func keptTag(m *protocol.Request) uint64 {
	if _, prepare := m.Body.(*protocol.Prepare); prepare && m.Kept {
		return m.Tag
	}
	return 0
}

// briefSize is what a Brief counts for in a window, without its proofs. That is several times its bytes, for the watcher's work.
const briefSize = 128

// show adds an escrow to a caller's next message, and returns what it takes of the window.
func (l *leader) show(c *caller, p party, e *protocol.Escrow) int {
	s, window := c.stream, l.book.Window()
	// A payee must not act on a frozen escrow. It is shown when it thaws or settles.
	if p.payee = p.payee && !window.Freezes(e) || c.operator; !p.any() || c.waits && e.Terms.Mode == protocol.Atomic { // A waiting node only claims.
		return 0
	}
	if s.writer.Places > 0 && c.wallet && e.IsRecord() {
		l.changes(c, true) // The wallet may read the record in its history, and wait for the stream's cursor to pass that.
		return 0
	}
	view := abridge.View{Payer: p.payer && !s.Bare, Payee: p.payee && !s.Bare, Unsure: window.Restored() && e.PreparedAt <= window.Began}
	if view.Payer && s.Proofs {
		view.Certificate = e.Certificate
	}
	if view.Payer && !(c.connector && e.Terms.Mode == protocol.Atomic) { // That has no receipt to make, and nothing to claim.
		view.Acceptance = e.Acceptance
	}
	if e.State == protocol.Prepared && !s.Bare && !p.payee && c == l.applying && s.writer.Places > 0 {
		view.Tag = l.keptTag
	}
	whole := s.writer.Add(e, &view)
	if whole != nil && len(whole.Route.Letters) == 1 && !c.operator {
		whole.Route.Stub = nil // Only a connector passes that on.
	}
	if e.State == protocol.Prepared && view.Payee && e.Terms.NeedsConsents() && !c.connector {
		whole.Barred, whole.Consents = l.book.Barred(e.Terms.ID()), l.book.Consents(e.ID)
	}
	if view.Payee && c.vouchedFor(e) {
		s.payouts = append(s.payouts, protocol.PayoutLeaf(e.ID, e.Terms.ID()))
	}
	if s.writer.Places > 0 && node.Tracing() {
		node.TraceChange("to", c.name, e)
	}
	// A payment waits on a connector to forward an escrow, or to claim with a
	// signature. All its other news can share a wake-up.
	urgent := !c.connector && !c.waits || p.payee && e.State == protocol.Prepared ||
		p.payer && e.State != protocol.Prepared && e.Terms.Mode == protocol.Universal
	m := l.changes(c, urgent && !(c.waits && e.Expiry.Sub(l.now) > spareTime))
	if c.wallet && p.payee && e.State == protocol.Prepared && e.Cursor > s.After && l.book.HasRecord(e) {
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
func (c *caller) vouchedFor(e *protocol.Escrow) bool {
	return c.wallet && !c.waits && e.State == protocol.Executed && e.Terms.Mode == protocol.Universal && len(e.Route.Letters) == 1 && e.Route.Origin != c.name
}

// watchersOf returns the callers with streams that may read an account.
func (l *leader) watchersOf(h *book.Holders) []*caller {
	callers, known := l.watchers.of[h]
	if !known && h != nil {
		callers = append([]*caller{l.callers[h.Owner], l.callers[h.Watcher]}, l.waiting[h.Owner]...)
		callers = slices.DeleteFunc(callers, func(c *caller) bool { return c == nil || c.stream == nil })
		if len(l.watchers.of) >= mostHolders {
			clear(l.watchers.of)
		}
		l.watchers.of[h] = callers
	}
	return callers
}

// audience yields the callers with streams that should see an escrow, and what each is to it.
func (l *leader) audience(payer, payee *book.Holders) iter.Seq2[*caller, party] {
	return func(yield func(*caller, party) bool) {
		callers := append(append(append(make([]*caller, 0, 9), l.watchers.operator), l.watchersOf(payer)...), l.watchersOf(payee)...)
		for i, c := range callers {
			if c == nil || slices.Contains(callers[:i], c) {
				continue
			}
			if !yield(c, party{c.operator || payer.Include(c.key), c.operator || payee.Include(c.key)}) {
				return
			}
		}
	}
}

// publish gives a change to the current streams that should see it.
func (l *leader) publish(e *protocol.Escrow, payer, payee *book.Holders) {
	for c, p := range l.audience(payer, payee) {
		l.noticeLate(c, p, e)
		switch s := c.stream; {
		case !s.current:
			continue
		case c == l.applying, p.payer && !c.wallet && e.State == protocol.Executed && e.Terms.Mode == protocol.Universal:
			// These go ahead of the backlog and the window, since nobody else can make many of them. The caller has either
			// caused this itself, or forwarded the payment and must now claim, and that news costs far less than a claim.
			l.show(c, p, e)
		case len(s.backlog.order) >= maxBacklog:
			s.current, s.present, s.cursor = false, 0, e.Cursor-1
			l.watchers.behind = append(l.watchers.behind, c)
			l.changes(c, true)
		default:
			l.offer(c, p, e)
		}
		if c.stream.size >= l.chunk {
			l.sendChanges(c)
		}
	}
}

func (l *leader) adopted(charter *protocol.Charter) {
	l.asker.Meet(&charter.Committee)
	l.lister.Meet(l.clock, l.directory, charter.Committee.Identities())
	for _, c := range l.watchers.all {
		if s := c.stream; len(s.charters) > 0 {
			s.charters = append(s.charters, *charter)
		} else {
			m := l.changes(c, false)
			m.Charters, s.size = append(m.Charters, *charter), s.size+book.Size(charter)
			if s.size >= l.chunk {
				l.sendChanges(c)
			}
		}
	}
}

func (l *leader) tickStreams() {
	l.watchers.unsettled = true
	for _, c := range l.watchers.all {
		if c.stream.next != nil || c.stream.current && (l.book.Cursor()-c.stream.cursor >= quietCursors || l.markedBeyond(c.stream)) {
			l.changes(c, false)
		}
	}
}

// foldReplies moves those that say only that a command worked into the stream's next message, if they may follow it.
func (c *caller) foldReplies() {
	s := c.stream
	if s == nil || s.next == nil || s.writer.Places == 0 || s.catchingUp() {
		return
	}
	c.replies = slices.DeleteFunc(c.replies, func(r reply) bool {
		if r.Refusal != protocol.OK || r.Body != nil || r.asPayee {
			return false
		}
		s.next.Done, s.urgent = binary.AppendUvarint(s.next.Done, r.Tag), s.urgent || !r.lazy
		return true
	})
}
