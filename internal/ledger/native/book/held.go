package book

import (
	"cmp"
	"iter"
	"slices"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/internal/node/warm"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A Held is an escrow that has yet to settle. Only the book may change it, but for its Marks. Once it has settled its memory
// may become another's, so nobody may keep it, or a pointer into it, beyond that entry. Only one from Overdue or Expired stays as it is.
type Held struct {
	protocol.Escrow
	payment      protocol.PaymentID // Zero in universal mode, until it is asked for.
	payer, payee *Holders
	from, to     *funds         // Theirs.
	sibling      *Held          // The next that waits for the same verdict.
	origin       settled.Origin // Of its Prepare.
	size         int
	at           int    // In byCursor.
	place        int    // In its queue's heap, from 1.
	dueAt        int    // Among those that fall due with it.
	lent         bool   // Overdue or Expired has returned it, and their caller may keep it.
	sifted       uint64 // See Awaited.

	consents []protocol.Consent // If its payee has offered it.
	Marks
}

// Marks are what a leader notes of a held escrow, which spares it tables of its own. They decide nothing in the book.
type Marks struct {
	Claimed  bool     // Its reserved claim has come, true or false.
	Prompts  uint8    // How often its payer has had the notaries asked about it.
	Progress any      // How far its verdict has come. Only a payment's first escrow has this.
	Places   [4]Place // Where its watchers keep it. Any more are sent its settlement whole.
}

// A Place is one of those. Streams are numbered from 1.
type Place struct {
	Stream uint32
	Number int32
}

// ClearMarks is for a new leader.
func (b *Book) ClearMarks() {
	for _, e := range b.escrows.byCursor {
		if e.Held != nil {
			e.Marks = Marks{}
		}
	}
}

// Owner is the key of its payer.
func (h *Held) Owner() protocol.PublicKey { return h.payer.Owner }

// Payment is the ID of its terms, which are hashed only once.
func (h *Held) Payment() protocol.PaymentID {
	if h.payment == (protocol.PaymentID{}) {
		h.payment = h.Terms.ID()
	}
	return h.payment
}

// Work is the Size of the escrows that one verdict would settle, of which this is the first.
func (h *Held) Work() (size int) {
	for ; h != nil; h = h.sibling {
		size += h.size
	}
	return size
}

// detach gives an escrow its own copy of the bytes that it has borrowed from its entry, which it would otherwise keep in memory.
func (h *Held) detach() {
	var own protocol.Prepare
	if err := wire.Decode(wire.Append(make([]byte, 0, h.size), &h.Prepare), &own); err != nil {
		panic("book: a held escrow does not decode")
	}
	h.Prepare = own
}

// escrows are the held escrows, in each order in which they are needed.
type escrows struct {
	byID       index
	byPayment  index // The first of each atomic payment.
	byCursor   []cursorEntry
	expiries   queue // The universal ones,
	deadlines  queue // and the atomic ones. Their order decides nothing in the book.
	bytes      int
	room       *flow.Room // By the payer's key, and then the payer. Nil while there is plenty.
	sifts      uint64
	returning  map[protocol.EscrowID]returning // By their originals.
	payees     map[string]int                  // How many pay each account. It is nil, and not kept up, unless an account has lately been closed.
	committees map[protocol.CommitteeID]int    // How many wait for each. It is nil, and not kept up, until DoneWith needs it.
	// Fresh memory costs more than all the rules, so a Held is used again from the entry after its release.
	released, spare []*Held
}

// A cursorEntry outlasts its escrow for a while, which makes removal cheap.
type cursorEntry struct {
	cursor uint64
	*Held
}

func newEscrows() escrows {
	return escrows{
		byID: newIndex(false), byPayment: newIndex(true),
		returning: map[protocol.EscrowID]returning{},
		expiries:  queue{mode: protocol.Universal}, deadlines: queue{mode: protocol.Atomic},
	}
}

// paymentOf is what a held escrow is filed under: its payment's ID if it is atomic, and otherwise zero.
func paymentOf(terms *protocol.Terms) protocol.PaymentID {
	if terms.Mode != protocol.Atomic {
		return protocol.PaymentID{}
	}
	return terms.ID()
}

// idOf returns the ID of some terms, given their paymentOf.
func idOf(terms *protocol.Terms, payment protocol.PaymentID) protocol.PaymentID {
	if terms.Mode == protocol.Atomic {
		return payment
	}
	return terms.ID()
}

// mostSpare is more than a busy ledger's escrows vary by.
const mostSpare = 2048

// fresh returns one that is zero.
func (s *escrows) fresh() *Held {
	last := len(s.spare) - 1
	if last < 0 {
		return new(Held)
	}
	h := s.spare[last]
	if s.spare = s.spare[:last]; last > 0 {
		warm.Value(s.spare[last-1])
	}
	*h = Held{}
	return h
}

func (s *escrows) recycle() {
	for _, h := range s.released {
		h.Route, h.Note, h.sibling = protocol.Route{}, nil, nil // They would keep their entry in memory.
	}
	s.spare, s.released = append(s.spare, s.released...), s.released[:0]
}

// add puts an escrow among the held ones, and moves no money.
func (b *Book) add(h *Held) { b.addBetween(h, b.funds(h.Payer), b.funds(h.Payee)) }

func (b *Book) addBetween(h *Held, payer, payee *funds) {
	s := &b.escrows
	h.from, h.to, h.payer, h.payee, h.size = payer, payee, b.holdersOf(payer), b.holdersOf(payee), Size(&h.Prepare)
	if h.Cursor > b.unsaved.after {
		b.unsaved.held += h.size
	}
	s.byID.add(h)
	s.count(h, 1)
	h.at = len(s.byCursor)
	s.byCursor = append(s.byCursor, cursorEntry{h.Cursor, h})
	s.take(h, h.size)
	if h.Terms.Mode != protocol.Atomic {
		s.expiries.add(h)
		b.reserve(h)
		return
	}
	s.deadlines.add(h)
	last := b.Awaiting(h.payment)
	if last == nil {
		s.byPayment.add(h)
		return
	}
	for last.sibling != nil {
		last = last.sibling
	}
	last.sibling = h
}

func (s *escrows) remove(h *Held) {
	s.byID.remove(h)
	s.count(h, -1)
	s.byCursor[h.at].Held = nil
	if len(s.byCursor) > 2*s.byID.len+1024 {
		s.byCursor = slices.DeleteFunc(s.byCursor, func(e cursorEntry) bool { return e.Held == nil })
		for i, e := range s.byCursor {
			e.at = i
		}
	}
	s.free(h, h.size)
	if h.Terms.Mode == protocol.Atomic {
		s.byPayment.remove(h) // A payment's escrows all settle together.
		s.deadlines.remove(h)
	} else {
		s.expiries.remove(h)
	}
}

// count adds an escrow to the tallies, or with -1 takes it away.
func (s *escrows) count(h *Held, sign int) {
	if s.countReturn(h, sign); s.payees != nil {
		s.payees[h.Payee] += sign
	}
	if s.committees != nil {
		s.committees[h.Terms.Committee] += sign
	}
}

// pays reports whether any of them pays an account.
func (s *escrows) pays(account string) bool {
	if s.payees == nil {
		s.payees = map[string]int{}
		for _, e := range s.byCursor {
			if e.Held != nil {
				s.payees[e.Payee]++
			}
		}
	}
	return s.payees[account] > 0
}

// DoneWith reports whether the book holds no escrow under a committee, and can take none without a later charter.
func (b *Book) DoneWith(committee protocol.CommitteeID) bool {
	if charter := b.charters[committee]; b.Reconciling() || charter != nil && b.now <= charter.Until {
		return false
	}
	s := &b.escrows
	if s.committees == nil {
		s.committees = map[protocol.CommitteeID]int{}
		for _, e := range s.byCursor {
			if e.Held != nil {
				s.committees[e.Terms.Committee]++
			}
		}
	}
	return s.committees[committee] == 0
}

// from returns the entries at or beyond a cursor.
func (s *escrows) from(cursor uint64) []cursorEntry {
	i, _ := slices.BinarySearchFunc(s.byCursor, cursor, func(e cursorEntry, c uint64) int { return cmp.Compare(e.cursor, c) })
	return s.byCursor[i:]
}

// release takes an escrow out of the held ones, and moves no money.
func (b *Book) release(h *Held) {
	b.escrows.remove(h)
	b.unreserve(h)
	b.dropConsents(h)
	if h.Cursor <= b.unsaved.after {
		b.unsaved.released = append(b.unsaved.released, h.Cursor)
	} else {
		b.unsaved.held -= h.size
	}
	// A checkpoint's job may still be reading an older one.
	if s := &b.escrows; h.Cursor > b.unsaved.after && !h.lent && len(s.spare)+len(s.released) < mostSpare {
		s.released = append(s.released, h)
	}
}

// settle ends a held escrow.
func (b *Book) settle(h *Held, state protocol.State, acceptance *protocol.Proof, certificate *protocol.Certificate) {
	b.release(h)
	if state == protocol.Executed {
		b.adjustFunds(h.Payer, h.from, 0, -h.Total())
		b.adjustFunds(h.Payee, h.to, h.Amount, 0)
	} else {
		b.adjustFunds(h.Payer, h.from, h.Total(), -h.Total())
	}
	b.cursor++
	e := &b.settled
	*e = h.Escrow
	e.State, e.Cursor, e.SettledAt, e.Acceptance, e.Certificate = state, b.cursor, b.now, acceptance, certificate
	b.store.AddFrom(h.payment, e, h.origin, b.proving)
	b.announce(e, h, h.payer, h.payee)
	// A wallet tells of both ends of such a payment, and needs a cursor for each. Those from before the first era are given out already.
	if b.ofCustomer(h.payer) && b.ofCustomer(h.payee) && b.history.Begun() {
		b.cursor++
	}
	if h.Rider != nil && state == protocol.Executed {
		b.executeRider(&h.Escrow)
	}
}

// record fills a slot with an escrow that was never held.
func (b *Book) record(id protocol.EscrowID, m *protocol.Prepare, state protocol.State) Result {
	return b.recordFrom(settled.Origin{}, id, m, state)
}

// recordFrom is record, for an escrow that is just as its command has it.
func (b *Book) recordFrom(origin settled.Origin, id protocol.EscrowID, m *protocol.Prepare, state protocol.State) Result {
	b.fillFrom(origin, id, m, state)
	return Result{Escrow: new(b.settled)}
}

// fill is record, for a command whose answer leaves the escrow out.
func (b *Book) fill(id protocol.EscrowID, m *protocol.Prepare, state protocol.State) {
	b.fillFrom(settled.Origin{}, id, m, state)
}

func (b *Book) fillFrom(origin settled.Origin, id protocol.EscrowID, m *protocol.Prepare, state protocol.State) {
	b.cursor++
	b.settled = protocol.Escrow{ID: id, Prepare: *m, State: state, Cursor: b.cursor, PreparedAt: b.now, SettledAt: b.now}
	b.store.AddFrom(protocol.PaymentID{}, &b.settled, origin, settled.Origin{})
	b.changed(&b.settled)
}

func (b *Book) changed(e *protocol.Escrow) {
	b.announce(e, nil, b.Holders(e.Payer), b.Holders(e.Payee))
}

func (b *Book) announce(e *protocol.Escrow, h *Held, payer, payee *Holders) {
	b.breaks.Changed(e)
	b.outlastTimesOf(e)
	if b.OnChange != nil {
		b.OnChange(e, h, payer, payee)
	}
}

// Awaiting returns the first escrow that waits for a payment's verdict, or nil.
func (b *Book) Awaiting(payment protocol.PaymentID) *Held {
	return b.escrows.byPayment.get((*protocol.Hash)(&payment))
}

// Awaits reports whether any escrow waits for a committee's verdict on a payment.
func (b *Book) Awaits(payment protocol.PaymentID, committee protocol.CommitteeID) bool {
	return b.Awaiting(payment).under(committee)
}

// under reports whether an escrow, which may be nil, is for a committee to decide. Committees overlap, and one must not speak for another.
func (h *Held) under(committee protocol.CommitteeID) bool {
	return h != nil && h.Terms.Committee == committee
}

// Awaited yields the first verdict for each payment that some escrow waits for, with the first such escrow.
func (b *Book) Awaited(m *protocol.Verdicts) iter.Seq2[*protocol.Leaf, *Held] {
	return b.awaited(m, func(group []protocol.Leaf) { b.ExpectLeaves(group) })
}

func (b *Book) awaited(m *protocol.Verdicts, expect func([]protocol.Leaf)) iter.Seq2[*protocol.Leaf, *Held] {
	return func(yield func(*protocol.Leaf, *Held) bool) {
		b.escrows.sifts++
		for i := range m.Leaves {
			if group := warm.Next(m.Leaves, i); group != nil {
				expect(group)
			}
			if h := b.Awaiting(m.Leaves[i].Payment); h.under(m.Seal.Committee) && h.sifted != b.escrows.sifts {
				if h.sifted = b.escrows.sifts; !yield(&m.Leaves[i], h) {
					return
				}
			}
		}
	}
}

// hopsOf counts the atomic escrows that a key has prepared for a payment.
func (b *Book) hopsOf(owner protocol.PublicKey, payment protocol.PaymentID) (n int) {
	for h := b.Awaiting(payment); h != nil; h = h.sibling {
		if h.payer.Owner == owner {
			n++
		}
	}
	return n
}

// Holding returns an escrow if it is held, and otherwise nil.
func (b *Book) Holding(id protocol.EscrowID) *Held { return b.escrows.byID.get((*protocol.Hash)(&id)) }

// Holds reports whether an escrow has yet to settle.
func (b *Book) Holds(id protocol.EscrowID) bool { return b.Holding(id) != nil }
