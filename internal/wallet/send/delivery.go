package send

import "example.com/relay/protocol"

// Delivery returns the break to list if a first hop's payment has not reached its receiver, or nil unless that is on a ledger.
func (s *Sender) Delivery(first *protocol.Escrow, ledger string) *protocol.Break {
	n := s.noteOf(first)
	if n == nil || len(n.Hops) < 2 || n.Hops[len(n.Hops)-1].Ledger != ledger {
		return nil
	}
	last := len(n.Hops) - 1
	return &protocol.Break{
		Kind: protocol.Undelivered, Payment: first.Terms.ID(), Escrow: first.Terms.Escrows(first.Slot, n.Hops)[last],
		Payer: n.Hops[last-1].Payee, Payee: n.Hops[last].Payee, Amount: n.Hops[last].Amount, Other: s.home.Ledger.ID,
	}
}

// UnderWayTo counts the payments to a ledger that were locked by some time, and have not ended.
func (s *Sender) UnderWayTo(ledger string, by protocol.Instant) (n int) {
	for _, p := range s.payments {
		if p.Order.Receiver.Ledger == ledger && p.ordered <= by && (p.saved != nil || p.stage >= preparing) {
			n++
		}
	}
	return n
}

// Unclaimed returns the first slot, the terms and the route of a universal attempt whose first hop is held, or no route.
// It does so only for the receiver's wallet, and only once, so that one cannot have us check signatures without end.
func (s *Sender) Unclaimed(receiver string, id protocol.PaymentID) (first protocol.Prepare, hops []protocol.Hop) {
	p := s.attempts[id]
	if p == nil || p.stage != held || p.terms.Mode != protocol.Universal || !s.knowsLedgers(p.Hops) {
		return first, nil
	}
	if ledger := s.config.Network.Ledger(p.Order.Receiver.Ledger); ledger == nil || ledger.Wallet != receiver {
		return first, nil
	}
	if p.pursue(); p.shownSignature {
		return first, nil
	}
	p.shownSignature = true
	return protocol.Prepare{Slot: p.slot, Terms: p.terms}, p.Hops
}
