package send

import (
	"slices"

	"example.com/relay/client/banking"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/admission"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
)

const (
	maxWaiters  = 64 // On one payment.
	maxAttempts = 4
)

type paymentKey struct {
	sender string
	key    protocol.Hash
}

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
	forgone     bool           // Its Prepare must not be repeated. See lost_refund.go.
	keeping     keeping
	reading     bool // For waiters.
	confirming  bool // Our term, for waiters.
	obstacles   obstacles
	hindered    []*market.Peer // Connectors that a ledger's break kept from an attempt.
	screened    bool           // Its receiver's wallet has agreed to a Confirm.

	screenedRoutes []*banking.Route // Those to which its provider's core has agreed.

	// These count changes of slot, hops or terms, and entries into a stage, for tickets.
	attempts, visits uint32
	wake             protocol.Instant // When its timer was set to fire. Zero if it has none.

	turn          turn
	heldUpTo      string // Its name in shares.heldUp. Its slot may turn out to have another order.
	needsApproval bool   // Its receiver's wallet has declined a prompt attempt.
	serial        bool   // Its attempts lock hop by hop.

	proposal
	locking
	spent    [config.MaxRoute - 1]market.Spending // Of our lines at its connectors.
	spare    *protocol.PaymentSignature           // From the receiver's wallet, unchecked.
	*pursuit                                      // Nil while the attempt goes well.
}

func (p *payment) key() paymentKey { return paymentKey{p.slot.Payer, p.slot.Key} }

func (s *Sender) take(slot protocol.Slot, n note) *payment {
	p := &payment{note: n, slot: slot, visits: 1}
	p.waiters = p.firstWaiter[:0]
	s.payments[paymentKey{slot.Payer, slot.Key}] = p
	s.gate.Open(&p.place, p, slot.Payer, s.laneTo(n.Order.Receiver.Ledger))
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
