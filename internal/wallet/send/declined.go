package send

import (
	"example.com/relay/internal/wallet/send/blame"
	"example.com/relay/protocol"
)

// A receiver's wallet tells us of a decline once, and that word may be lost. The last ledger still shows it:
// a payment that arrived there, and was never barred, comes back early only by its receiver's wish.

// askIfDeclined reports whether a refunded payment must wait for that ledger before it ends.
func (s *Sender) askIfDeclined(p *payment) bool {
	if p.askedWhy || p.outcome != protocol.OK || p.cause() != (failure{Refusal: protocol.Withdrawn}) || !s.refundedEarly(p) {
		return false
	}
	last, t := len(p.Hops)-1, p.ticket()
	ask := func(escrow protocol.EscrowID, suggests func(*protocol.Sighting) bool, next func(*protocol.Sighting)) bool {
		return s.probe(p.Order.Sender, p.Hops[last].Ledger, &protocol.Probe{Escrow: escrow, Payment: p.id, Deadline: p.Deadline}, func(r *protocol.Reply) {
			switch seen, ok := r.Body.(*protocol.Sighting); {
			case t.stale(), p.outcome != protocol.OK:
			case ok && !seen.InDoubt && suggests(seen):
				next(seen)
			default:
				p.unexplained = !ok || seen.InDoubt
				s.abandon(p)
			}
		})
	}
	arrived := func(seen *protocol.Sighting) bool {
		return seen.Found && (p.Mode == protocol.Atomic || blame.HandedBack(seen))
	}
	unbarred := func(seen *protocol.Sighting) bool { return seen.State != protocol.Voided } // Only an empty slot shows a bar.
	p.unexplained = true
	p.askedWhy = ask(p.escrows()[last], arrived, func(*protocol.Sighting) {
		ask(protocol.EscrowID{}, unbarred, func(seen *protocol.Sighting) {
			if seen.Now < p.Deadline.Add(protocol.BarTime) || !p.terms.NeedsConsents() { // Otherwise a bar may have been lifted.
				p.outcome = protocol.Declined
			}
			s.abandon(p)
		})
	})
	if p.askedWhy {
		s.after(2*s.withdrawal(p)-withdrawTime, p)
	}
	return p.askedWhy
}

// refundedEarly reports whether neither the time nor the end of its committee explains an attempt's refund.
func (s *Sender) refundedEarly(p *payment) bool {
	if p.Mode == protocol.Universal {
		return p.refundedAt < p.Hops[len(p.Hops)-1].Expiry
	}
	return p.refundedAt.Add(2*s.home.Ledger.Bounds().Skew) < p.Deadline && !s.market.Ended(p.terms.Committee)
}
