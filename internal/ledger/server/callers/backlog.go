package callers

import (
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/server/intake"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A link is one ordered stream, and anyone can pay a watcher. So only a window of
// changes is in the link, and the rest wait here, where those who caused them take turns.

const (
	// WindowChunks is 2 MB, which is 10 MB a second across a round trip of 200 ms.
	WindowChunks = 4
	// walletChunks is the same for the ledger's wallet, whose stream has every payment that begins or ends here.
	walletChunks = 16
	// maxCopied is how long a backlog may be and still keep its executed escrows, which are otherwise read again from the disk.
	maxCopied = 8192
	// maxBacklog is in changes. A stream with more reads the rest from the book, in order.
	maxBacklog = 1 << 20
	// A watcher that takes longer than this over a window is as good as down.
	windowTime = 10 * time.Second
	// AnswerDue is about as long as a busy wallet takes to be sent its held escrows.
	AnswerDue = time.Second
)

// crowded is how many bytes may wait under each level of a path before its payer may add no more.
var crowded = [...]int{256 << 20, 64 << 20, 16 << 20, 4 << 20}

// A backlog is the changes that a stream has yet to be sent.
type backlog struct {
	windowed            bool   // The caller has asked for flow control.
	sent, marked, taken uint64 // In bytes: all so far, those followed by a Taken, and those whose Taken has come back.
	// line narrows the window of a watcher that may have to claim to what its line carries, since the news of an execution follows all that is in it.
	line flow.Window
	kept bool

	// When it last began on a window with a backlog behind it, and how much it had taken by then.
	since       protocol.Instant
	takenBefore uint64

	queue flow.Queue[*change]
	order []*change // By cursor. The first has not been sent.
	own   int       // How many of them must be sent before the stream is live.
	// unseen is the held escrows among those. If one settles before its turn, the news of that takes its place.
	unseen map[protocol.EscrowID]bool
	older  map[string]int // By payee, how many are from before the stream came to the present.
}

// A change names an escrow, which is read again when its turn comes unless it is final.
type change struct {
	id     protocol.EscrowID
	cursor uint64
	held   bool
	place  int32 // That it had while it was held, if it has settled.
	final  *protocol.Escrow
	party  party
	payee  string // If it counts among the older.
	own    bool   // The watcher paid it, before the stream came to the present.
	sent   bool
}

// path says whom the news of an escrow is charged to, in its payee's stream. The origin is on the payer's word.
func path(owner protocol.PublicKey, p *protocol.Prepare) []string {
	return []string{string(owner[:]), p.Payer, p.Route.Origin, p.Payee}
}

func (b *backlog) push(c *Caller, p party, e *protocol.Escrow, place *int32, payer *book.Holders) {
	next := &change{id: e.ID, cursor: e.Cursor, party: p, own: p.payer && (c.stream.present == 0 || b.unseen[e.ID])}
	if next.held = e.State == protocol.Prepared; e.State == protocol.Executed && c.stream.current && len(b.order) < maxCopied {
		if next.final = new(p.view(e)); e.Certificate != nil {
			next.final.Certificate = new(*e.Certificate)
		}
	}
	if place != nil && !next.held {
		next.place, *place = *place, 0
	}
	b.order = append(b.order, next)
	if c.stream.present == 0 && e.Payee != "" {
		if b.older == nil {
			b.older = map[string]int{}
		}
		next.payee = e.Payee
		b.older[e.Payee]++
	}
	if next.own {
		b.own++
	}
	if next.own && e.State == protocol.Prepared {
		if b.unseen == nil {
			b.unseen = map[protocol.EscrowID]bool{}
		}
		b.unseen[e.ID] = true
	}
	switch {
	case p.payer:
		b.queue.Push(next, book.Size(e), flow.Urgent, intake.Client(c.Connector, &e.Prepare)) // An account's attempts keep their order.
	case payer == nil:
		b.queue.Push(next, book.Size(e), protocol.Mint)
	default:
		b.queue.Push(next, book.Size(e), path(payer.Owner, &e.Prepare)...)
	}
}

func (b *backlog) pop() *change {
	next, _ := b.queue.Pop()
	next.sent = true
	if b.older[next.payee] > 1 {
		b.older[next.payee]--
	} else {
		delete(b.older, next.payee)
	}
	if next.own {
		b.own--
		delete(b.unseen, next.id)
	}
	for len(b.order) > 0 && b.order[0].sent {
		b.order[0], b.order = nil, b.order[1:]
	}
	return next
}

// oldest is the cursor of the first change that has yet to be sent.
func (b *backlog) oldest() uint64 {
	if len(b.order) == 0 {
		return protocol.Present
	}
	return b.order[0].cursor
}

// Taken moves a stream's window. The operator's stream has none, since an audit wants every change in order.
func (cs *Set) Taken(c *Caller, m *protocol.Taken) {
	if s := c.stream; s != nil && s.Stream == m.Stream && !c.Operator {
		b := &s.backlog
		b.windowed, b.taken = true, min(max(b.taken, m.Bytes), b.sent)
		if !b.kept && c.mayClaim() {
			b.kept = true
			b.line.Send(cs.now, int(b.sent)) // Its places are those of the Takens.
		}
		b.line.Trip, b.line.Lag, b.line.Most = 2*cs.bounds.Message, cs.lag, c.narrow
		b.line.Read(cs.now, b.taken)
		if b.taken-b.takenBefore >= uint64(WindowChunks*cs.chunk) {
			b.since, b.takenBefore = cs.now, b.taken
		}
	}
}

// SetNarrow bounds the window of a caller's stream, and of any that it begins later.
func (c *Caller) SetNarrow(bytes int) {
	if c.narrow = bytes; c.stream != nil {
		c.stream.backlog.line.Most = bytes
	}
}

// open reports whether a windowed stream's next message and its link have room.
func (cs *Set) open(s *stream) bool {
	b := &s.backlog
	return s.size < cs.chunk && b.sent-b.taken < s.window && (!b.kept || b.line.Open(cs.now))
}

// count takes note of a change that has been let into the window.
func (b *backlog) count(now protocol.Instant, bytes int) {
	b.sent += uint64(bytes)
	if b.kept {
		b.line.Send(now, bytes)
	}
}

// mark follows what has been sent with a Taken, if that is due.
func (cs *Set) mark(c *Caller) {
	b := &c.stream.backlog
	if _, due := b.line.Mark(cs.now); due || b.windowed && b.sent-b.marked >= uint64(cs.chunk/2) {
		b.marked = b.sent
		cs.out.Send(c.Name, &protocol.Taken{Stream: c.stream.Stream, Bytes: b.sent})
	}
}

// full reports whether a stream that is catching up can take no more for now.
func (cs *Set) full(s *stream) bool {
	if s.backlog.windowed {
		return len(s.backlog.order) >= maxBacklog
	}
	return s.size >= cs.chunk
}

// offer sends a change if it can, and otherwise adds it to the backlog.
func (cs *Set) offer(c *Caller, p party, e *protocol.Escrow, place *int32) {
	b := &c.stream.backlog
	if b.queue.Len() == 0 {
		b.since, b.takenBefore = cs.now, b.taken
	}
	if !b.windowed || b.queue.Len() == 0 && cs.open(c.stream) || cs.cannotWait(c, p, e) {
		b.count(cs.now, cs.show(c, p, e, place))
	} else {
		b.push(c, p, e, place, cs.book.Holders(e.Payer))
		cs.watchers.unsettled = true
		cs.noticeSettled(c, p, e)
	}
}

// cannotWait reports whether an offer is nearly due at a wallet whose stream is catching up. That cannot take an acceptance until it has the escrow.
// Such offers pass the backlog, but only half a window of them, since dust can be due too.
func (cs *Set) cannotWait(c *Caller, p party, e *protocol.Escrow) bool {
	s, left := c.stream, e.Terms.Deadline.Sub(cs.now)
	due := c.Wallet && s.present == 0 && p.payee && !p.payer && e.State == protocol.Prepared && 0 < left && left < AnswerDue
	return due && s.backlog.sent < s.window*3/2 && s.size < 4*cs.chunk
}

// Overtake answers a claim at once, with its change, if the caller's stream is behind, and
// reports whether it did. The caller's next claims wait for that answer.
func (cs *Set) Overtake(c *Caller, id protocol.EscrowID, reply protocol.Reply) bool {
	s := c.stream
	if s == nil || !s.backlog.windowed || s.current && s.backlog.queue.Len() == 0 {
		return false
	}
	if e := cs.book.Escrow(id, false); e != nil && e.State != protocol.Prepared && e.Cursor > s.through() && c.party(e, cs.book).any() {
		cs.show(c, c.party(e, cs.book), e, nil)
	}
	cs.changes(c, true)
	s.overtaking = append(s.overtaking, new(reply))
	return true
}

// ShowAhead sends the escrow that a command found in its slot, if the news of that may be in the backlog.
// The command may repeat one from an earlier link, whose change did not go ahead as a caller's own do.
func (cs *Set) ShowAhead(c *Caller, e *protocol.Escrow) {
	if s := c.stream; s != nil && s.present != 0 && e.Cursor >= s.backlog.oldest() && e.Cursor > s.After {
		cs.show(c, c.party(e, cs.book), e, nil)
	}
}

// through is the cursor before which a stream has had every change.
func (s *stream) through() uint64 { return min(s.cursor, max(s.backlog.oldest()-1, s.After)) }

// catchingUp reports whether a stream has yet to be sent changes to the watcher's own escrows, from before it was current.
func (s *stream) catchingUp() bool { return !s.current || s.backlog.own > 0 }

// incomplete is the same for all changes.
func (s *stream) incomplete() bool {
	return !s.current || s.backlog.queue.Len() > 0 && (s.present == 0 || s.backlog.oldest() < s.present)
}

// ShownTo returns Balance.Shown, which a complete stream does not need. The reply must follow the changes that it speaks of, so those are sent first.
func (cs *Set) ShownTo(c *Caller, payee string) uint64 {
	s := c.stream
	if s == nil || s.present == 0 || !s.incomplete() || s.catchingUp() || s.backlog.older[payee] > 0 {
		return 0
	}
	cs.sendChanges(c)
	return s.Stream
}

// drainBacklogs reads a chunk for each stream that has room. If there are many they take turns, to keep the round short.
func (cs *Set) drainBacklogs() {
	w, work := &cs.watchers, 0
	if !w.unsettled {
		return
	}
	w.unsettled = false
	for turns := len(w.all); turns > 0 && work < cs.scan; turns-- {
		w.drained = (w.drained + 1) % len(w.all)
		c := w.all[w.drained]
		s := c.stream
		if s.next == nil {
			cs.mark(c) // An idle window shrinks, and what it had left unmarked could then fill it.
		}
		for end := work + max(cs.scan*MaxPage/MaxScan, 1); s.backlog.queue.Len() > 0 && cs.open(s) && work < end; work++ {
			next := s.backlog.pop()
			cs.changes(c, true)
			place := &next.place
			if next.held {
				place = nil
			}
			if e := cs.recall(next, s); e != nil {
				s.backlog.count(cs.now, cs.show(c, next.party, e, place))
			} else if !next.held && next.cursor <= cs.store.From() {
				cs.skipToFloor(c)
				break
			}
			s.writer.Release(place)
			cs.out.WakeAt(1)
		}
		w.unsettled = w.unsettled || work > 0 || s.backlog.queue.Len() > 0
	}
}

// recall returns the escrow of a change, or nil if it has changed again. That later change has been sent, or is still to come.
func (cs *Set) recall(c *change, s *stream) (e *protocol.Escrow) {
	switch {
	case c.final != nil:
		e, c.final = c.final, nil
	case c.held:
		e = cs.book.HeldEscrow(c.id)
	default:
		e = cs.book.Kept(c.id, c.party.payer && s.Proofs)
	}
	if e == nil || e.Cursor != c.cursor {
		return nil
	}
	return e
}

// Crowds reports whether a command would pay someone who has yet to hear of too much from the same
// source. Refusing it keeps the backlog short at the cost of that source alone. A payee that
// does not read is paid all the same, or it could have its payers blamed for the refusals.
func (cs *Set) Crowds(c *Caller, command wire.Value) bool {
	var p *protocol.Prepare
	switch m := command.(type) {
	case *protocol.Prepare:
		p = m
	case *protocol.Transfer:
		p = &protocol.Prepare{Slot: m.Slot, Payee: m.Payee}
	default:
		return false
	}
	if !cs.watchers.unsettled {
		return false
	}
	holders := cs.book.Holders(p.Payee)
	if holders == nil {
		return false
	}
	payee := cs.seated[holders.Owner]
	if payee == nil || payee.stream == nil || payee.stream.backlog.queue.Len() == 0 || cs.now.Sub(payee.stream.backlog.since) > windowTime {
		return false
	}
	source := path(c.Key, p)
	for level, most := range crowded {
		if payee.stream.backlog.queue.Cost(source[:level+1]...) > most {
			return cs.book.Escrow(p.On(cs.ledger.ID), false) == nil // A repeat adds nothing, and must be told what its slot holds.
		}
	}
	return false
}
