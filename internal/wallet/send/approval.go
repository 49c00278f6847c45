package send

import (
	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// start sets an order going from its first slot. Our ledger would let a pooled account spend the whole
// pool, so such an order first waits for its bank's core to reserve the money. That covers all its attempts.
func (s *Sender) start(p *payment) {
	if !s.home.InPool(p.Order.Sender) {
		s.admit(p)
		return
	}
	s.enter(p, approving)
	t, o := p.ticket(), &p.Order
	s.out.Notify(customer.Approval{
		Order: &client.Order{
			Key: o.Key, Sender: s.home.Address(o.Sender).String(), Receiver: o.Receiver.String(), Amount: int64(o.Amount), MaxCost: int64(o.MaxCost),
			Mode: o.Mode, Deadline: timeOf(o.Deadline), Memo: o.Memo, MaxLockMS: o.MaxLock.Milliseconds(), Urgency: new(o.Urgency),
		},
		Decide: func(refusal protocol.Refusal) {
			if !t.stale() {
				s.approved(p, refusal)
			}
		},
	})
}

func (s *Sender) approved(p *payment, refusal protocol.Refusal) {
	if refusal != protocol.OK {
		s.close(p, failure{refusal, customer.CoreOf(s.home.Ledger.ID)})
		return
	}
	s.enter(p, queued)
	s.admit(p)
}
