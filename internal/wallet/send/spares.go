package send

import (
	"slices"

	"example.com/relay/protocol"
)

// Unclaimed returns the first slot, the terms and the route of a universal attempt whose first hop is held, or no route.
// It does so only for the receiver's wallet, and only once, so that one cannot have us check signatures without end.
func (s *Sender) Unclaimed(receiver string, id protocol.PaymentID) (first protocol.Prepare, hops []protocol.Hop) {
	p := s.attempts[id]
	if !s.awaitsClaim(p, receiver) || !s.Restores.Knows(p.Hops) {
		return first, nil
	}
	if p.pursue(); p.shownSignature {
		return first, nil
	}
	p.shownSignature = true
	return protocol.Prepare{Slot: p.slot, Terms: p.terms}, p.Hops
}

// awaitsClaim reports whether there is a universal attempt to one of a wallet's customers, whose first hop is held.
func (s *Sender) awaitsClaim(p *payment, receiver string) bool {
	if p == nil || p.stage != held || p.terms.Mode != protocol.Universal {
		return false
	}
	ledger := s.config.Network.Ledger(p.Order.Receiver.Ledger)
	return ledger != nil && ledger.Wallet == receiver
}

// KeepSpares keeps the signatures of such attempts, in case that wallet dies with its ledger.
func (s *Sender) KeepSpares(receiver string, spares []protocol.PaymentSignature) {
	for i := range spares {
		if p := s.attempts[spares[i].Payment]; s.awaitsClaim(p, receiver) && len(spares[i].Payout.Path) <= protocol.MaxPath {
			p.spare = new(spares[i])
			p.spare.Payout.Path = slices.Clone(p.spare.Payout.Path) // Or it could pin a whole message.
			if p.pursuit != nil {
				p.looks = 0
			}
			if p.wake == 0 || p.pursuit != nil { // The claims should now come back promptly.
				s.after(s.patience(p), p)
			}
		}
	}
}

// useSpare claims a late attempt's hops if our last look shows that the signature is not coming back by itself.
// They would expire though the receiver has been paid.
func (s *Sender) useSpare(p *payment) {
	receiver := s.config.Network.Ledger(p.Order.Receiver.Ledger)
	switch spare := p.spare; {
	case s.Claim == nil || receiver == nil || p.lastLook == nil || !heldUp(p.lastLook.Sightings):
	case spare != nil:
		p.spare = nil
		s.Claim(receiver.Wallet, []protocol.PaymentSignature{*spare})
	case s.lacksSpare(p, receiver.Wallet): // An earlier process may have had it.
		s.out.Send(receiver.Wallet, &protocol.WantSpare{Payment: p.id})
	}
}

// heldUp reports whether a ledger is silent, or the last has paid and left the rest to connectors, which may be stalled.
func heldUp(hops []*protocol.Sighting) bool {
	return slices.Contains(hops, nil) || hops[len(hops)-1].State == protocol.Executed
}

func (s *Sender) lacksSpare(p *payment, receiver string) bool {
	return s.awaitsClaim(p, receiver) && len(p.Hops) > 1 && p.spare == nil && (p.pursuit == nil || !p.shownSignature)
}

// WantSpares follows a new link to a wallet. Some may have been lost with the last.
func (s *Sender) WantSpares(receiver string) {
	var wanted []protocol.PaymentID
	for id, p := range s.attempts {
		if s.lacksSpare(p, receiver) {
			wanted = append(wanted, id)
		}
	}
	slices.SortFunc(wanted, protocol.PaymentID.Compare)
	for _, id := range wanted {
		s.out.Send(receiver, &protocol.WantSpare{Payment: id})
	}
}

// TakeSpares returns those whose first hops are still held, and forgets them.
func (s *Sender) TakeSpares(receiver string) (spares []protocol.PaymentSignature) {
	for _, p := range s.attempts {
		if p.spare != nil && s.awaitsClaim(p, receiver) {
			spares, p.spare = append(spares, *p.spare), nil
		}
	}
	slices.SortFunc(spares, func(a, b protocol.PaymentSignature) int { return a.Payment.Compare(b.Payment) })
	return spares
}
