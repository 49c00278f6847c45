package book

import (
	"cmp"
	"container/heap"
	"math"
	"slices"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/store"
	"example.com/relay/protocol"
)

// heldRoom bounds the memory taken by held escrows. Keys share it, and so do each key's
// accounts: one account alone may hold a quarter, which is some 400,000 ordinary escrows.
const heldRoom = 1536 << 20

// never is when an escrow is due once Expired or Overdue has returned it.
const never protocol.Instant = math.MaxInt64

// held is an escrow that has yet to settle.
type held struct {
	protocol.Escrow
	payment protocol.PaymentID // Atomic mode only.
	due     protocol.Instant   // Its expiry or its deadline, until Expired or Overdue has returned it.
	place   int                // In its queue.

	consents []protocol.Consent // If its payee has offered it.
}

// escrows are the held escrows, in each order in which they are needed.
type escrows struct {
	byID      map[protocol.EscrowID]*held
	byPayment map[protocol.PaymentID][]*held // The atomic ones.
	byCursor  []cursorEntry
	expiries  queue     // The universal ones,
	deadlines queue     // and the atomic ones. Their order decides nothing in the book.
	room      flow.Room // By the payer's key, and then the payer.
}

// A cursorEntry outlasts its escrow for a while, which makes removal cheap.
type cursorEntry struct {
	cursor uint64
	*held
}

func newEscrows() escrows {
	return escrows{
		byID: map[protocol.EscrowID]*held{}, byPayment: map[protocol.PaymentID][]*held{}, room: flow.Room{Size: heldRoom, Reserve: true},
	}
}

// paymentOf is what a held escrow is filed under: its payment's ID if it is atomic, and otherwise zero.
func paymentOf(terms *protocol.Terms) protocol.PaymentID {
	if terms.Mode != protocol.Atomic {
		return protocol.PaymentID{}
	}
	return terms.ID()
}

func (s *escrows) add(h *held, owner protocol.PublicKey) {
	s.byID[h.ID] = h
	s.byCursor = append(s.byCursor, cursorEntry{h.Cursor, h})
	s.room.Take(string(owner[:]), Size(&h.Prepare), h.Payer)
	if h.Terms.Mode == protocol.Atomic {
		h.due = h.Terms.Deadline
		s.byPayment[h.payment] = append(s.byPayment[h.payment], h)
		heap.Push(&s.deadlines, h)
	} else {
		h.due = h.Expiry
		heap.Push(&s.expiries, h)
	}
}

func (s *escrows) remove(h *held, owner protocol.PublicKey) {
	delete(s.byID, h.ID)
	s.from(h.Cursor)[0].held = nil
	if len(s.byCursor) > 2*len(s.byID)+1024 {
		s.byCursor = slices.DeleteFunc(s.byCursor, func(e cursorEntry) bool { return e.held == nil })
	}
	s.room.Free(string(owner[:]), Size(&h.Prepare), h.Payer)
	if h.Terms.Mode == protocol.Atomic {
		delete(s.byPayment, h.payment) // A payment's escrows all settle together.
		heap.Remove(&s.deadlines, h.place)
	} else {
		heap.Remove(&s.expiries, h.place)
	}
}

// from returns the entries at or beyond a cursor.
func (s *escrows) from(cursor uint64) []cursorEntry {
	i, _ := slices.BinarySearchFunc(s.byCursor, cursor, func(e cursorEntry, c uint64) int { return cmp.Compare(e.cursor, c) })
	return s.byCursor[i:]
}

// A proof is a certificate, and the cursor of the first escrow that its seal settled.
type proof struct {
	protocol.Certificate
	sealAt uint64
}

// release takes an escrow out of the held ones, and moves no money.
func (b *Book) release(h *held) {
	b.escrows.remove(h, b.Holders(h.Payer).Owner)
	b.unreserve(h)
	b.dropConsents(h)
	if h.Cursor <= b.unsaved.after {
		b.unsaved.released = append(b.unsaved.released, h.Cursor)
	}
}

// settle ends a held escrow.
func (b *Book) settle(h *held, state protocol.State, acceptance *protocol.Proof, p *proof) {
	b.release(h)
	if state == protocol.Executed {
		b.adjust(h.Payer, 0, -h.Amount)
		b.adjust(h.Payee, h.Amount, 0)
	} else {
		b.adjust(h.Payer, h.Amount, -h.Amount)
	}
	b.cursor++
	r := &store.Record{Escrow: h.Escrow}
	r.State, r.Cursor, r.SettledAt, r.Acceptance = state, b.cursor, b.now, acceptance
	if p != nil && p.sealAt == r.Cursor {
		r.Certificate = &p.Certificate
	} else if p != nil {
		r.SealAt, r.Path = p.sealAt, p.Path
	}
	b.store.Add(r)
	if p != nil {
		r.Certificate = &p.Certificate
	}
	b.changed(&r.Escrow)
}

// record fills a slot with an escrow that was never held.
func (b *Book) record(id protocol.EscrowID, m *protocol.Prepare, state protocol.State) Result {
	b.cursor++
	r := &store.Record{Escrow: protocol.Escrow{
		ID: id, Prepare: *m, State: state, Cursor: b.cursor, PreparedAt: b.now, SettledAt: b.now,
	}}
	b.store.Add(r)
	b.changed(&r.Escrow)
	return Result{Escrow: &r.Escrow}
}

func (b *Book) changed(e *protocol.Escrow) {
	b.breaks.Changed(e)
	if b.OnChange != nil {
		b.OnChange(e, b.Holders(e.Payer), b.Holders(e.Payee))
	}
}

// Awaits reports whether any escrow waits for a committee's verdict on a payment.
func (b *Book) Awaits(payment protocol.PaymentID, committee protocol.CommitteeID) bool {
	waiting := b.escrows.byPayment[payment]
	return len(waiting) > 0 && waiting[0].Terms.Committee == committee
}

// Awaiting is the size of the escrows that a payment's verdict would settle.
func (b *Book) Awaiting(payment protocol.PaymentID) (size int) {
	for _, h := range b.escrows.byPayment[payment] {
		size += Size(&h.Prepare)
	}
	return size
}

// FirstAwaiting returns the first of those, which must exist.
func (b *Book) FirstAwaiting(payment protocol.PaymentID) *protocol.Escrow {
	return &b.escrows.byPayment[payment][0].Escrow
}

// hopsOf counts the atomic escrows that a key has prepared for a payment.
func (b *Book) hopsOf(owner protocol.PublicKey, payment protocol.PaymentID) (n int) {
	for _, h := range b.escrows.byPayment[payment] {
		if b.Holders(h.Payer).Owner == owner {
			n++
		}
	}
	return n
}

// NextExpiry is when Expired will next return something, or zero.
func (b *Book) NextExpiry() protocol.Instant { return b.escrows.expiries.next() }

// Expired returns a universal escrow that is still held past its expiry, or nil.
// It returns each only once. Anyone's HandBack will refund it.
func (b *Book) Expired(now protocol.Instant) *protocol.Escrow { return b.escrows.expiries.take(now) }

// ResetExpired forgets which escrows Expired has returned.
func (b *Book) ResetExpired() {
	for _, h := range b.escrows.expiries {
		h.due = h.Expiry
	}
	heap.Init(&b.escrows.expiries)
}

// NextOverdue is when Overdue will next return something, or zero.
func (b *Book) NextOverdue() protocol.Instant { return b.escrows.deadlines.next() }

// Overdue returns an atomic escrow that is still held past its deadline, or nil. It returns each one once.
func (b *Book) Overdue(now protocol.Instant) *protocol.Escrow { return b.escrows.deadlines.take(now) }

// Holds reports whether an escrow has yet to settle.
func (b *Book) Holds(id protocol.EscrowID) bool { return b.escrows.byID[id] != nil }

// ResetOverdue forgets which escrows Overdue has returned.
func (b *Book) ResetOverdue() {
	for _, h := range b.escrows.deadlines {
		h.due = h.Terms.Deadline
	}
	heap.Init(&b.escrows.deadlines)
}

// A queue is a heap. Ties go by cursor, so that the order does not depend on how
// the heap was built, which differs from replica to replica.
type queue []*held

func (q queue) first() *held {
	if len(q) == 0 {
		return nil
	}
	return q[0]
}

// next is when take will next return something, or zero.
func (q queue) next() protocol.Instant {
	if len(q) == 0 || q[0].due == never {
		return 0
	}
	return q[0].due
}

// take returns an escrow that is due, or nil. It stays in the queue, but is not due again.
func (q *queue) take(now protocol.Instant) *protocol.Escrow {
	h := q.first()
	if h == nil || h.due > now {
		return nil
	}
	h.due = never
	heap.Fix(q, 0)
	return &h.Escrow
}

func (q queue) Len() int { return len(q) }

func (q queue) Less(i, j int) bool {
	return q[i].due < q[j].due || q[i].due == q[j].due && q[i].Cursor < q[j].Cursor
}

func (q queue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place, q[j].place = i, j
}

func (q *queue) Push(x any) {
	h := x.(*held)
	h.place, *q = len(*q), append(*q, h)
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	(*q)[last], *q = nil, (*q)[:last]
	return nil
}
