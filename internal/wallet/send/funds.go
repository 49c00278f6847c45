package send

import (
	"cmp"

	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
)

// A connector keeps money aside for each proposal, and only so much for one wallet.
// Proposals come before the ledger has seen the sender's balance, so a customer with no
// money could keep all of that taken. Reading the balance first would slow every payment.
// We do it only for a sender that asks for much of a connector's money, or whose proposals have lately come to nothing.

// much is one part in this many of what a connector last said that it had free. If it has yet to say, any amount is much.
const much = 8

// doubt notes that a payment's proposal, if any connector has had one, led to no escrow.
func (s *Sender) doubt(p *payment) {
	if len(p.Hops) > 1 {
		s.shares.doubt(s.now, p.Order.Sender)
	}
}

func (s *Sender) needsCover(p *payment, plan *market.Plan) bool {
	// A second attempt has just had its money back.
	if len(plan.Edges) == 0 || p.slot.Attempt > 0 || p.covered >= p.Cost(plan.Cost()) {
		return false
	}
	atOnce := protocol.Amount(max(p.place.Account.Moving(), 1))
	for i, e := range plan.Edges {
		if free := e.Connector.Free(e.Pair.To); plan.Amounts[i+1] > free/much/atOnce {
			return true
		}
	}
	return s.shares.unproven.has(s.now, p.Order.Sender)
}

func (s *Sender) checkFunds(p *payment, cost protocol.Amount) {
	s.enter(p, funding)
	p.cover(0)
	s.readFunds(p, cost, true)
}

func (s *Sender) readFunds(p *payment, cost protocol.Amount, stale bool) {
	s.home.Request(&protocol.GetBalance{Account: p.Order.Sender, Stale: stale}, p.ticket().reply(func(p *payment, r *protocol.Reply) { s.funded(p, cost, stale, r) }))
}

// funded goes on with a proposal if the sender can pay for it, and for its others too.
func (s *Sender) funded(p *payment, cost protocol.Amount, stale bool, r *protocol.Reply) {
	sender := p.Order.Sender
	switch balance, ok := r.Body.(*protocol.Balance); {
	case stale && (!ok || balance.Available < cost || balance.Standing == protocol.Frozen):
		s.readFunds(p, cost, false) // No order is refused on a stale word.
	case !ok:
		s.shares.doubt(s.now, sender)
		s.close(p, failure{cmp.Or(r.Refusal, protocol.Unavailable), s.home.Ledger.ID})
	case balance.Standing == protocol.Closed:
		s.close(p, failure{protocol.UnknownAccount, s.home.Ledger.ID})
	case balance.Standing == protocol.Frozen:
		s.shares.doubt(s.now, sender)
		s.close(p, failure{protocol.AccountFrozen, s.home.Ledger.ID})
	case balance.Available < cost:
		s.shares.doubt(s.now, sender)
		s.close(p, failure{protocol.InsufficientFunds, s.home.Ledger.ID})
	case balance.Available-cost < p.place.Account.Covered:
		// The others may fail, or may be in the balance already.
		s.await(p, failure{protocol.InsufficientFunds, s.home.Ledger.ID})
	default:
		p.cover(cost)
		s.propose(p)
	}
}

// cover sets how much of its sender's balance a payment counts on.
func (p *payment) cover(amount protocol.Amount) {
	p.place.Account.Covered += amount - p.covered
	p.covered = amount
}
