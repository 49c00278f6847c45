package send

import (
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/admission"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/internal/wallet/orders"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/protocol"
)

const (
	maxWaiters  = 64 // On one payment.
	maxAttempts = 4
)

type payment struct {
	note
	slot        protocol.Slot // Of the current attempt.
	terms       protocol.Terms
	id          protocol.PaymentID
	stage       stage
	check       check // The one that it is at, while it is approving.
	place       admission.Place[*payment]
	queuedUntil protocol.Instant // When it is turned away, if it is still waiting for a place.
	ordered     protocol.Instant // Zero if that was before we started.
	covered     protocol.Amount  // Of the sender's balance, until the ledger has locked it. Zero unless we looked.
	saved       *customer.Event  // As the ledger last showed it. Nil until it has.
	savedAt     uint32           // The count of attempts then.
	noted       []byte           // Its note, as we last wrote or read that.
	previous    *note            // Of the last attempt that was refunded, if any.
	waiters     []waiter
	firstWaiter [1]waiter      // As a rule there is no other.
	recalls     uint8          // How often our ledger's archive has failed to end it.
	unattended  bool           // A caller has been told that it was taken, and waits only for events.
	cleared     protocol.EraID // In which the bank's core last said what it has of the order.
	overtaken   bool           // It had been shown when a restore came.
	late        bool           // See late.go.
	forgone     bool           // Its Prepare must not be repeated. See lost_refund.go.
	endsAgain   bool           // Its row says that it was told as refunded before a restore.
	keeping     keeping
	awaitsRow   bool // Its row is on its way to our ledger, which may refuse it. So nobody has been told that it was taken.
	locksLeft   bool // We have sent Locks for it. Locked is also set when another process only may have.
	reading     bool // For waiters.
	confirming  bool // Our term, for waiters.
	obstacles   obstacles
	hindered    []*market.Peer // Connectors that a ledger's break kept from an attempt.
	screened    bool           // Its receiver's wallet has agreed to a Confirm.

	originator     string           // What the rows had of its sender when it was last identified.
	vouched        string           // What its provider's core last gave about its sender.
	reserved       bool             // The core had reserved it before its data changed.
	screenedRoutes []*banking.Route // Those to which its provider's core has agreed.

	// These count changes of slot, hops or terms, and entries into a stage, for tickets.
	attempts, visits uint32
	wake             protocol.Instant // When its timer was set to fire. Zero if it has none.

	turn          turn
	heldUpTo      string // Its name in shares.heldUp. Its slot may turn out to have another order.
	needsApproval bool   // Its receiver's wallet has declined a prompt attempt.
	serial        bool   // Its attempts lock hop by hop.
	minded        bool   // Its held attempt is among those that are expiring.
	wantsKept     bool   // Its receiver's wallet waits to hear of that attempt's end.

	proposal
	locking
	spent    [config.MaxRoute - 1]market.Spending // Of our lines at its connectors.
	spare    *protocol.PaymentSignature           // From the receiver's wallet, unchecked.
	*pursuit                                      // Nil while the attempt goes well.
}

func (p *payment) key() slots.Key { return slots.KeyOf(&p.slot) }

func (s *Sender) take(slot protocol.Slot, n note) *payment {
	p := &payment{note: n, slot: slot, visits: 1}
	p.waiters = p.firstWaiter[:0]
	s.payments[slots.KeyOf(&slot)] = p
	s.gate.Open(&p.place, p, slot.Payer, s.laneTo(n.Order.Receiver.Ledger))
	p.place.Given = p.Deadline.Sub(s.now)
	return p
}

// setHops makes stale every reply about other hops, which would be read against these.
func (p *payment) setHops(hops []protocol.Hop) {
	if !slices.Equal(hops, p.Hops) {
		p.Hops, p.pursuit = hops, nil
		p.attempts++
	}
}

// setTerms takes no ID with terms that are only proposed, since nobody can speak of those by one.
func (s *Sender) setTerms(p *payment, terms *protocol.Terms, id protocol.PaymentID) {
	if p.id != (protocol.PaymentID{}) {
		delete(s.attempts, p.id)
	}
	p.terms, p.id, p.pursuit = *terms, id, nil
	if p.attempts++; id != (protocol.PaymentID{}) {
		s.attempts[id] = p
	}
}

const (
	defaultDeadline = orders.DefaultDeadline
	clockSlack      = orders.ClockSlack
)

type (
	order = notes.Order
	note  = notes.Note
)

// horizon is how far beyond our ledger's time the deadline may be. Our own clock set it, or judged it, and may have been wrong.
func (p *payment) horizon() time.Duration {
	if p.ordered == 0 { // An attempt before we started has passed that test.
		return customer.MaxDeadline + clockSlack
	}
	return max(p.Deadline.Sub(p.ordered), 0) + clockSlack
}

func limits(n *note) *market.Order { return new(orders.Limits(n)) }

func (s *Sender) details(n *note) protocol.Details { return n.Details(s.home.Ledger.ID) }

// A failure is why a payment was not made, and who is to thank for that.
type failure orders.Failure

func (f failure) explain() *client.Error { return orders.Failure(f).Explain() }

func passing(r protocol.Refusal) bool { return orders.Passing(r) }

// mustEnd reports whether anybody may know of a payment but the callers who wait for it.
func (p *payment) mustEnd() bool {
	return p.saved != nil || p.unattended || p.keeping >= writing || p.Locked
}
