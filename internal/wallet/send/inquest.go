package send

import (
	"slices"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// A bank's core keeps what a restore of our ledger loses. So on a restored ledger, an order
// with a pooled end is neither attempted nor called unpaid until the core has said what it has of it.

func (s *Sender) needsInquest(p *payment) bool {
	o := &p.Order
	pooled := s.home.InPool(o.Sender) || o.Receiver.Ledger == s.home.Ledger.ID && s.home.InPool(o.Receiver.Account)
	return pooled && p.cleared != s.home.Era() && s.Restores.Anything()
}

func (s *Sender) inquest(p *payment, use func(failure)) {
	t, era, o := p.ticket(), s.home.Era(), &p.Order
	q := customer.Inquest{Sender: s.home.Address(o.Sender).String(), Receiver: o.Receiver.String(), Key: o.Key, Done: func(found protocol.Refusal) {
		if t.stale() {
			return
		}
		if found != protocol.Unavailable {
			p.cleared = era
		}
		p.Locked = p.Locked || found == customer.AlreadyEnded // Its lost attempt may have.
		use(failure{found, customer.CoreOf(s.home.Ledger.ID)})
	}}
	// A return to another ledger is put back from its hop there, and then counted.
	if p.Deal != nil && p.Deal.Proof != nil && o.Receiver.Ledger == s.home.Ledger.ID {
		ordered := p.Deal.Proof.Terms.Deadline.Add(-2 * customer.MaxDeadline)
		q.Returns = customer.IDText(o.Options().Returns)
		q.Eras = slices.DeleteFunc(slices.Clone(s.home.Eras()), func(era protocol.Era) bool { return era.Began < ordered })
	}
	s.out.Notify(q)
}

// askBeforeAttempt reports whether a payment must wait for that before it is proposed.
func (s *Sender) askBeforeAttempt(p *payment) bool {
	if !s.needsInquest(p) {
		return false
	}
	s.standDown(p)
	s.park(p)
	s.inquest(p, func(found failure) {
		switch {
		case found.Refusal == protocol.OK:
			s.rejoin(p)
		case found.Refusal == protocol.Unavailable:
			s.await(p, found)
		case found.Refusal == customer.AlreadyEnded && p.saved != nil: // It is this very order that has ended.
			s.close(p, failure{protocol.Unavailable, s.home.Ledger.ID})
		default:
			s.close(p, found)
		}
	})
	return true
}

// askBeforeVoiding reports whether a payment must wait for that before it ends.
func (s *Sender) askBeforeVoiding(p *payment) bool {
	if !s.needsInquest(p) {
		return false
	}
	s.inquest(p, func(found failure) {
		switch {
		case found.Refusal == customer.AlreadyDebited, found.Refusal == customer.AlreadyPosted:
			p.Failure = found
			s.void(p)
		case found.Refusal != protocol.Unavailable:
			s.void(p)
		case p.mustEnd():
			s.voidLater(p)
		default:
			s.drop(p, protocol.Unavailable)
		}
	})
	return true
}
