package send

import (
	"slices"
	"time"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/send/blame"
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
				p.looks, p.lookBeforeSpare = 0, p.lastLook
			}
			if p.wake == 0 || p.pursuit != nil { // The claims should now come back promptly.
				s.after(s.patience(p), p)
			}
			if len(p.Hops) > 1 && s.now >= s.claimBy(p) {
				s.useSpare(p)
			}
		}
	}
}

// useSpare claims a late attempt's hops if the signature is not coming back by itself.
// They would expire though the receiver has been paid.
func (s *Sender) useSpare(p *payment) {
	receiver := s.config.Network.Ledger(p.Order.Receiver.Ledger)
	switch spare := p.spare; {
	case s.Claim == nil || receiver == nil || !s.needsSpare(p):
	case spare != nil:
		p.spare = nil
		s.Claim(receiver.Wallet, []protocol.PaymentSignature{*spare})
	case s.lacksSpare(p, receiver.Wallet): // An earlier process may have had it.
		s.out.Send(receiver.Wallet, &protocol.WantSpare{Payment: p.id})
		s.fetchSignature(p, receiver.Wallet)
	case p.awaitsClaims() && s.now >= s.claimBy(p): // The one that we were shown may have been false.
		s.fetchSignature(p, receiver.Wallet)
	}
}

// fetchSignature asks the last ledger itself. The receiver's wallet may be down, or have died before it could make a spare.
func (s *Sender) fetchSignature(p *payment, receiver string) {
	if p.pursue(); p.fetching {
		return
	}
	last := len(p.Hops) - 1
	question := &protocol.Probe{Escrow: p.escrows()[last], Payment: p.id, Deadline: p.Deadline}
	p.fetching = s.probe(p.Order.Sender, p.Hops[last].Ledger, question, p.ticket().reply(func(p *payment, r *protocol.Reply) {
		seen, ok := r.Body.(*protocol.Sighting)
		if p.fetching = ok && seen.State == protocol.Executed && seen.Signature != nil; p.fetching && s.Restores.Knows(p.Hops) {
			p.shownSignature = true
			s.PaidOut(receiver, &protocol.Prepare{Slot: p.slot, Terms: p.terms}, p.Hops, *seen.Signature)
		}
	}))
}

// needsSpare goes by our last look. From claimBy there is no time for another, so only one that was taken
// since the spare came can hold that back: a restore may have undone the payout of which it tells.
func (s *Sender) needsSpare(p *payment) bool {
	var look *blame.Look
	if p.pursuit != nil {
		look = p.lastLook
	}
	if look != nil && heldUp(look.Sightings) {
		return true
	}
	return p.awaitsClaims() && s.now >= s.claimBy(p) && (p.spare == nil || look == nil || look == p.lookBeforeSpare)
}

// awaitsClaims reports whether some connector would lose if the attempt's receiver were paid and its other hops expired.
func (p *payment) awaitsClaims() bool {
	return p.stage == held && p.terms.Mode == protocol.Universal && len(p.Hops) > 1
}

// claimBy is when we stop leaving such an attempt to its connectors, however patient we would otherwise be. The hop before the last expires first.
// It then has half of its gap left, or more if it could take longer than that to fetch the spare and claim.
func (s *Sender) claimBy(p *payment) protocol.Instant {
	in, out := p.Hops[len(p.Hops)-2], p.Hops[len(p.Hops)-1]
	var needed time.Duration
	if ledger := s.config.Network.Ledger(in.Ledger); ledger != nil {
		needed = ledger.Bounds().Worst()
	}
	if receiver := s.market.WalletOf(out.Ledger); receiver != nil {
		needed += s.market.RoundTrip(receiver)
	}
	return in.Expiry.Add(-max(needed, in.Expiry.Sub(out.Expiry)/2))
}

// mindExpiry has an attempt woken at claimBy, unless its own timer comes before that. Most end first, and so never need this one.
func (s *Sender) mindExpiry(p *payment) {
	if p.minded || !p.awaitsClaims() {
		return
	}
	if by := s.claimBy(p); p.wake == 0 || p.wake >= by {
		p.minded = true
		s.expiring.Add(by, p.id)
	}
}

// claimExpiring serves those timers.
func (s *Sender) claimExpiring() {
	matters := func(id protocol.PaymentID) bool { return s.attempts[id] != nil && s.attempts[id].awaitsClaims() }
	left := customer.MaxChores
	for id := range s.expiring.Due(s.now) {
		if !matters(id) {
			continue
		}
		p := s.attempts[id]
		if s.now < s.claimBy(p) { // The delays by which that goes have fallen.
			s.expiring.Add(s.claimBy(p), id)
			continue
		}
		s.useSpare(p)
		if left--; left == 0 {
			break
		}
	}
	s.out.WakeAt(s.expiring.NextThat(matters))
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
