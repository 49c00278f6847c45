package send

import (
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// An order with a deadline of its own gives the same terms each time that it is taken. If our ledger has lost its escrow,
// a repeat would be settled by the lost payment's verdict or signature, whether or not anybody passed the money on.
// That is right if the receiver's ledger still has that payment: the connector is repaid, and nobody is paid twice.
// Otherwise the repeat needs new terms. Either way it is the slot, which is filled once, that keeps a key from being charged twice.

// A recall is what an attempt knows of a lost one with the same terms.
type recall struct {
	stands  protocol.PaymentID // The receiver's ledger has a payment with these terms.
	renewed bool               // The nonce has been changed, so no lost one has them.
}

// Skipped says that our ledger's cursor has skipped to some time in microseconds, and it may have lost escrows from before that.
func (s *Sender) Skipped(to uint64) { s.skipped = protocol.Instant(to) }

// mustRecall reports whether a lost attempt may have had some terms, and we have yet to ask what became of it.
func (s *Sender) mustRecall(p *payment, terms *protocol.Terms) bool {
	if p.Order.Deadline == 0 || len(p.Hops) == 1 || p.renewed {
		return false
	}
	unheard := s.started == 0 // Our ledger has yet to tell us of its skips.
	older := s.skipped != 0 && p.Deadline.Add(-customer.MaxDeadline-clockSlack) <= s.skipped
	return (unheard || older) && p.stands != terms.ID()
}

// askAfterLost asks the receiver's ledger for the last hop of some terms. They were made from the draft.
func (s *Sender) askAfterLost(p *payment, draft protocol.Terms, terms *protocol.Terms) {
	s.enter(p, recalling)
	last := len(p.Hops) - 1
	question := &protocol.Probe{Escrow: terms.Escrows(p.slot, p.Hops)[last], Payment: terms.ID()}
	s.after(answerTime+s.market.RoundTrip(p.plan.Receiver), p)
	// If there is no room for the question, the timer brings another try.
	s.probe(p.Order.Sender, p.Hops[last].Ledger, question, s.replyTo(p.ticket(), readLost{draft, question.Payment}))
}

func (s *Sender) recalled(p *payment, asked readLost, r *protocol.Reply) {
	switch hop, ok := r.Body.(*protocol.Sighting); {
	case !ok: // A refusal says no more than silence does.
	case hop.Found && (hop.State == protocol.Prepared || hop.State == protocol.Executed):
		p.stands = asked.payment
		s.prepare(p, asked.draft)
	default:
		s.renew(p)
	}
}

// renew plans an attempt again, with terms that no lost one had.
func (s *Sender) renew(p *payment) {
	s.release(p, nil)
	p.Nonce, p.renewed = s.config.Key.Secret("nonce again", &p.Nonce, &s.now), true
	s.propose(p)
}
