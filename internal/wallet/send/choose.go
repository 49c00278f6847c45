package send

import (
	"cmp"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
)

// This file picks the route for an attempt.

// choose returns a plan that can be proposed now, or why there is none. It gives no reason if the routes have run out.
func (s *Sender) choose(p *payment) (*market.Plan, failure) {
	o := limits(&p.note)
	if p.Deadline <= s.now {
		return nil, failure{Refusal: protocol.TooLittleTime}
	}
	if _, whole := s.scribe.Annex(&p.note); !whole {
		return nil, cmp.Or(failure(p.Failure), failure{protocol.Unavailable, s.config.Name})
	}
	if p.turn.granted != nil && s.market.Allowed(p.turn.granted, o, p.Mode) {
		return p.turn.granted, failure{}
	}
	s.giveUpTurn(p)
	if s.spurned(p) {
		return nil, failure{}
	}
	receiver := s.market.WalletOf(o.Receiver.Ledger)
	ready := receiver != nil && receiver.Reachable() && !receiver.Resting(s.now, market.Service{})
	if p.Mode == protocol.Plain {
		// As a rule there is a promising route in the mode that the order prefers, and that settles its mode too.
		if mode, usable := preferred(o.Mode), s.filter(p, promising); ready && receiver.Listing() != nil {
			p.Mode = mode
			if plan := s.market.Search(o, mode, p.Deadline, usable); plan != nil {
				return s.runnable(p, o, plan, usable)
			}
		}
		mode, plan, refusal := s.market.Price(o, p.Deadline)
		if p.Mode = mode; plan == nil {
			return nil, failure{Refusal: refusal}
		}
	}
	switch {
	case receiver == nil:
		return nil, failure{Refusal: protocol.UnknownLedger} // It has left since the order was priced.
	case !receiver.Reachable():
		return nil, failure{protocol.Unavailable, receiver.Name}
	case !ready:
		return nil, failure{protocol.LedgerSlow, receiver.Name}
	}
	for least := promising; least >= possible && p.rounds < maxRounds; least-- {
		usable := s.filter(p, least)
		if plan := s.market.Search(o, p.Mode, p.Deadline, usable); plan != nil {
			return s.runnable(p, o, plan, usable)
		}
	}
	s.unquote(p, s.filter(p, possible))
	return nil, failure{}
}

func preferred(mode client.Mode) protocol.Mode {
	if mode == client.Universal {
		return protocol.Universal
	}
	return protocol.Atomic
}

// A prospect is how likely an edge is to carry a payment.
type prospect int

const (
	possible  prospect = iota
	reliable           // Nothing is held against its connector.
	quotable           // It may have the money. The rest could use up the payment's rounds before that came to the route of its quote.
	promising          // It has the money and the time, as far as we know.
)

// filter allows the edges that have at least some prospect.
func (s *Sender) filter(p *payment, least prospect) market.Filter {
	return func(e *market.Edge, out protocol.Amount) bool {
		c := e.Connector
		switch {
		case !c.Reachable(), s.resting(p, e), p.obstacles.bar(e, out, blocking), !s.worthAsking(p, e, out):
			return false
		case least == possible:
			return true
		}
		switch _, suspect := p.suspects[c]; {
		case suspect, s.market.Avoids(e, p.Order.Sender), s.market.Stalls(e, p.Mode):
			return false
		case least == reliable:
			return true
		case least == quotable:
			return market.WithinLimits(e, out) && market.MayHold(s.now, e, out)
		}
		return !s.market.Cramped(c) && market.WithinLimits(e, out) && market.Promising(s.now, e, p.lane(e.Pair.To), out)
	}
}

// resting reports whether an edge's connector has just said that one of its ledgers is slow.
func (s *Sender) resting(p *payment, e *market.Edge) bool {
	return e.Connector.Resting(s.now, market.Service{From: e.Pair.From, To: e.Pair.To, Mode: p.Mode})
}

// spurned reports whether a payment has had the few rounds that are left to a sender whom connectors keep finding over their limits.
func (s *Sender) spurned(p *payment) bool {
	return p.limited && p.rounds >= fewRounds && s.shares.spurned.has(s.now, p.Order.Sender)
}

// askedEnough reports whether a payment may ask nobody more until it has waited.
func (s *Sender) askedEnough(p *payment) bool { return p.rounds >= maxRounds || s.spurned(p) }

// runnable returns the plan to use, given the best, unless its committee or a cheaper route's has first to be founded.
func (s *Sender) runnable(p *payment, o *market.Order, best *market.Plan, usable market.Filter) (*market.Plan, failure) {
	if best.Charter != nil && s.market.Bargain(best, o, p.Deadline, usable) && s.canWait(p, market.BargainWait) {
		return nil, failure{Refusal: protocol.NoCharter}
	}
	plan := s.market.Uncrowded(best, o, p.Mode, p.Deadline, usable)
	if p.Mode == protocol.Universal || plan.Charter != nil {
		return plan, failure{}
	}
	if !s.market.AwaitsQuorum() {
		s.market.Found(plan.Club)
	}
	return nil, failure{Refusal: protocol.NoCharter}
}
