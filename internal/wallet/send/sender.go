// Package send is the part of a wallet that takes its customers' orders and sees each to its end.
//
// The ledger is its only memory of payments. An order travels in the note of its
// escrow, and a refusal in the note of a voided slot, so a wallet that loses its
// disk loses no payment, no receipt and no idempotency key. An order that has been
// answered before it has a slot is kept in a row meanwhile.
package send

import (
	"bytes"
	"cmp"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/warm"
	"example.com/relay/internal/wallet/admission"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/inquiry"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/internal/wallet/orders"
	"example.com/relay/internal/wallet/policy"
	"example.com/relay/internal/wallet/quote"
	"example.com/relay/internal/wallet/restore/lost"
	"example.com/relay/internal/wallet/send/letters"
	"example.com/relay/internal/wallet/send/sweep"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// A Sender has the payments that a wallet's customers have ordered.
type Sender struct {
	// Originals, which must be set before the first step, reads a payment that has been made to one of our customers.
	Originals func(account string, id protocol.PaymentID, since protocol.Instant, done func(customer.Received, protocol.Refusal))
	// Claim, if set, claims the hops of some attempts with signatures from their receivers' wallet.
	Claim func(receiver string, signed []protocol.PaymentSignature)
	// PaidOut must be set if Claim is. It does the same with a signature from an attempt's last ledger.
	PaidOut func(receiver string, first *protocol.Prepare, hops []protocol.Hop, signature protocol.Signature)
	// WhenSynced, which must be set, calls done once our disk has the signatures of the first hops that Changed has been given.
	WhenSynced func(done func())
	// ToldRefunded, if set, reports whether our own record has a slot's order as refunded, though its receiver may have been paid.
	ToldRefunded func(protocol.Slot) bool
	// EndedMeanwhile, if set, is given each executed or voided slot that a sweep reads. The stream may never have shown it.
	EndedMeanwhile func(*protocol.Escrow)
	// Quotes prices the orders that it would take.
	Quotes *quote.Desk
	// Slots reads its payments from the ledger, Sweep finds those that an earlier process left, and Restores says what may have been lost.
	Slots    *slots.Reader
	Sweep    sweep.Sweeper
	Restores *lost.Judge

	config   *config.Node
	out      *node.Outbox
	now      protocol.Instant
	home     *customer.Home
	ledgers  *ledgerclient.Set
	market   *market.Market
	scribe   *letters.Scribe
	orders   *orders.Desk
	sealing  sealing
	writer   notes.Writer
	rows     *state.Store
	serving  bool
	resuming int    // How many refunded orders, and sets of kept ones, are being taken up.
	cursor   uint64 // Of the latest change that we have seen.
	// recognized is the latest attempt whose note we did not have to read. The wallet asks about it next.
	recognized struct {
		escrow protocol.EscrowID
		note   []byte
	}

	diskFull protocol.Instant // When our ledger last refused a slot for want of space. Zero once it has had space again.

	era       protocol.EraID // Of our ledger, as of the last round.
	lapses    int            // Of its stream. Each needs another sweep.
	tagSecret protocol.Hash  // See tags.go.

	payments  map[slots.Key]*payment
	attempts  map[protocol.PaymentID]*payment
	questions map[uint64]question // Proposals that await an answer, by tag.
	inquiries inquiry.Book
	policy    policy.Follower
	timelines flow.Recent[slots.Key, *timeline]
	timers    node.Timers[timer]
	woken     flow.Queue[timer]               // Those that have fallen due, by sender.
	expiring  node.Timers[protocol.PaymentID] // Universal attempts, by claimBy.
	traces    node.Timers[*trace]
	intakes   node.Timers[*intake]
	// Whose part each payment has that waits for a passing obstacle, until it looks again.
	hesitations node.Timers[hesitation]

	standing flow.Recent[protocol.Address, bool] // Receivers that lately accepted automatically.
	appeals  flow.Limit

	assurances assurances

	tenure
	gate   *admission.Gate[*payment]
	busy   *client.Error  // What every order gets that the gate does not admit.
	late   map[string]int // By sender. See late.go.
	shares shares
	counts counts
}

// New returns a sender that knows of no payment.
func New(c *config.Node, out *node.Outbox, home *customer.Home, ledgers *ledgerclient.Set, m *market.Market, rows *state.Store) *Sender {
	s := &Sender{
		config: c, out: out, home: home, ledgers: ledgers, market: m, scribe: letters.New(c, home.Ledger.ID), rows: rows,
		payments: map[slots.Key]*payment{}, attempts: map[protocol.PaymentID]*payment{}, questions: map[uint64]question{},
		standing: flow.Recent[protocol.Address, bool]{Size: maxStanding},
		appeals:  newAppeals(),
		gate:     admission.New[*payment](), late: map[string]int{}, shares: newShares(), counts: newCounts(),
	}
	s.orders = orders.NewDesk(c, home, m, rows, s.scribe)
	s.Quotes = quote.NewDesk(c, out, home, m, s.orders, s.scribe, &s.inquiries, s.automatic)
	s.policy.Rows = rows
	m.Follow(s.policy.Policy)
	s.Slots, s.Sweep = slots.New(home, m, rows, s.scribe), sweep.Sweeper{Config: c, Home: home, Found: s.swept}
	s.Restores = &lost.Judge{Config: c, Home: home, Ledgers: ledgers, Market: m, Rows: rows, Scribe: s.scribe}
	s.Sweep.Reset(true)
	s.sealing.init(letters.New(c, home.Ledger.ID))
	s.busy = orders.Failure{Refusal: protocol.Busy, By: c.Name}.Again()
	return s
}

// SetTime begins a step or a round.
func (s *Sender) SetTime(now protocol.Instant) {
	back := s.now.Sub(now)
	s.now = now
	s.orders.SetTime(now)
	s.Quotes.SetTime(now)
	if back >= node.StepBack {
		s.rewind(back)
	}
}

// Reload adopts a new configuration. Payments under way keep the route and the committee that they have.
func (s *Sender) Reload(c *config.Node) {
	s.config, s.Sweep.Config, s.Restores.Config = c, c, c
	s.orders.Reload(c)
	s.Quotes.Reload(c)
	s.scribe.Reload(c)
	s.sealing.scribe.Reload(c)
}

// Step takes every input of the wallet, and acts on those that are for a sender. from is nil unless it is a peer's.
func (s *Sender) Step(from *market.Peer, input any) {
	s.gate.Step(input)
	if from == nil {
		return
	}
	switch m := input.(type) {
	case *protocol.Answer:
		s.hear(from, m)
	case *protocol.WantKept:
		s.wantKept(from.Name, m.Payments)
	case *protocol.Progress:
		if p := s.attempts[m.Payment]; p != nil {
			s.progressed(p, from, m)
		}
	}
}

// Expect warms the payments that a group of changes concern.
func (s *Sender) Expect(changes []protocol.Escrow) {
	var room [warm.Group]*payment
	likely := room[:0]
	for i := range changes {
		if e := &changes[i]; len(e.Note) > 0 {
			if p := s.payments[slots.KeyOf(&e.Slot)]; p != nil {
				likely = append(likely, p)
			}
		}
	}
	for _, p := range likely {
		warm.Value(p)
	}
	for _, p := range likely {
		warm.Slice(p.Hops)
		warm.Value(p.plan)
		warm.Value(p.saved)
	}
}

// Changed acts on a change to an escrow, if it is one of our attempts.
func (s *Sender) Changed(e *protocol.Escrow) {
	if len(e.Note) == 0 {
		return
	}
	if p := s.payments[slots.KeyOf(&e.Slot)]; p != nil && p.wrote(e) {
		s.recognized.escrow, s.recognized.note = e.ID, e.Note
		s.recorded(p, e, &p.note)
	} else if n := slots.Note(e); n != nil {
		s.sent(e, n)
	}
}

// CaughtUp says that Changed has had every escrow that was held when we started, as of a cursor.
func (s *Sender) CaughtUp(cursor uint64) {
	s.Sweep.Begin(cursor + 1)
	s.started, s.first = s.now, cursor == 0
	if cursor > 0 { // Otherwise the ledger is new, and nobody has been waiting.
		s.gate.StartSlowly(s.now, admission.Spare)
	}
}

// Followed says that Changed has had every change up to a cursor.
func (s *Sender) Followed(cursor uint64) {
	s.cursor = cursor
	s.Slots.Followed()
}

// Ready ends a round, and returns when the next timer falls due, or zero.
func (s *Sender) Ready() protocol.Instant {
	s.Submit()
	s.followEra()
	s.gate.SetNotariesBehind(s.market.NotariesBehind())
	s.gate.EndRound(s.now)
	s.shed()
	s.tellKept()
	s.claimExpiring()
	s.wakePayments()
	s.letIn()
	s.keepOverdue()
	s.out.WakeAt(s.Sweep.Ready(s.now))
	s.Quotes.Ready()
	for t := range s.traces.Due(s.now) {
		t.finish()
	}
	s.out.WakeAt(s.traces.Next())
	s.out.WakeAt(s.inquiries.Expire(s.now))
	payment, call := s.timers.NextThat(func(t timer) bool { return !t.stale() }), s.intakes.NextThat(func(c *intake) bool { return c.left > 0 })
	return min(cmp.Or(payment, call), cmp.Or(call, payment))
}

// Idle reports whether every payment has ended.
func (s *Sender) Idle() bool { return len(s.payments) == 0 }

// Made reports whether an escrow is an attempt at one of our payments.
func (s *Sender) Made(e *protocol.Escrow) bool {
	return len(e.Note) > 0 && bytes.Equal(e.Note, s.recognized.note) && e.ID == s.recognized.escrow || slots.Note(e) != nil
}
