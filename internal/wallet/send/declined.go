package send

import (
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/send/blame"
	"example.com/relay/protocol"
)

// A receiver's wallet tells us of a decline once, and that word may be lost. The last ledger still shows it:
// a payment that arrived there, and was never barred, comes back early only by its receiver's wish.

// askIfDeclined reports whether a refunded payment must wait for that ledger before it ends.
func (s *Sender) askIfDeclined(p *payment) bool {
	if p.askedWhy || p.outcome != protocol.OK || p.cause() != (failure{Refusal: protocol.Withdrawn}) {
		return false
	}
	last, t, early := len(p.Hops)-1, p.ticket(), s.refundedEarly(p)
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
		p.unpaid = p.unpaid || showsUnpaid(seen) // The deadline may have passed while we asked.
		ledger := s.config.Network.Ledger(p.Hops[last].Ledger)
		earlyThere := ledger != nil && seen.State == protocol.Refunded && s.beforeDeadline(p, seen.SettledAt, ledger) // Our own hop may have been held up.
		return seen.Found && (early || earlyThere) && (p.Mode == protocol.Atomic || blame.HandedBack(seen))
	}
	unbarred := func(seen *protocol.Sighting) bool { return seen.State != protocol.Voided } // Only an empty slot shows a bar.
	p.unexplained = true
	p.askedWhy = ask(p.escrows()[last], arrived, func(*protocol.Sighting) {
		if s.mayBeTurnedAway(p) {
			s.abandon(p)
			return
		}
		ask(protocol.EscrowID{}, unbarred, func(seen *protocol.Sighting) {
			if seen.Now < p.Deadline.Add(protocol.BarTime) || !p.terms.NeedsConsents() { // Otherwise a bar may have been lifted.
				p.outcome = protocol.Declined
			}
			s.abandon(p)
		})
	})
	if wait := 2*s.withdrawal(p) - withdrawTime; p.askedWhy && early {
		s.after(wait, p)
	} else if p.askedWhy {
		s.linger(wait, p) // It may have waited for that ledger already.
	}
	return p.askedWhy
}

// mayBeTurnedAway reports whether a wallet may refuse a payment without asking its receiver: for want of approval, as another holder's, or as a repeat.
func (s *Sender) mayBeTurnedAway(p *payment) bool {
	annex, whole := s.scribe.Annex(&p.note)
	return p.terms.Prompt || !whole || annex != nil && (annex.Name != "" || annex.Original != nil) || s.Restores.Original(p.Hops, p.slot.Time)
}

// refundedEarly reports whether neither the time nor the end of its committee explains an attempt's refund.
func (s *Sender) refundedEarly(p *payment) bool {
	if p.Mode == protocol.Universal {
		return p.refundedAt < p.Hops[len(p.Hops)-1].Expiry
	}
	return s.beforeDeadline(p, p.refundedAt, s.home.Ledger)
}

func (s *Sender) beforeDeadline(p *payment, refund protocol.Instant, on *config.Ledger) bool {
	return refund.Add(2*on.Bounds().Skew) < p.Deadline && (p.Mode == protocol.Universal || !s.market.Ended(p.terms.Committee))
}
