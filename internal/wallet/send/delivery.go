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
