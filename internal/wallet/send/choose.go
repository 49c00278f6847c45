package send

import (
	"cmp"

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
	var listed *market.Plan
	if p.Mode == protocol.Plain {
		var refusal protocol.Refusal
		if p.Mode, listed, refusal = s.market.Price(o, p.Deadline); listed == nil {
			return nil, failure{Refusal: refusal}
		}
	}
	if receiver := s.market.WalletOf(o.Receiver.Ledger); receiver == nil {
		return nil, failure{Refusal: protocol.UnknownLedger} // It has left since the order was priced.
	} else if !receiver.Reachable() {
		return nil, failure{protocol.Unavailable, receiver.Name}
	} else if receiver.Resting(s.now, market.Service{}) {
		return nil, failure{protocol.LedgerSlow, receiver.Name}
	}
	possible := func(e *market.Edge, out protocol.Amount) bool {
		return e.Connector.Reachable() && !s.resting(p, e) && !p.obstacles.bar(e, out, blocking) && s.worthAsking(p, e, out)
	}
	reliable := func(e *market.Edge, out protocol.Amount) bool {
		_, suspect := p.suspects[e.Connector]
		return possible(e, out) && !suspect && !s.market.Avoids(e, o.Sender)
	}
	promising := func(e *market.Edge, out protocol.Amount) bool {
		return reliable(e, out) && market.WithinLimits(e, out) && e.Connector.Promising(s.now, p.lane(e.Pair.To), out)
	}
	quotable := func(e *market.Edge, out protocol.Amount) bool { // The rest could use up its rounds before it came to the route of its quote.
		return reliable(e, out) && market.WithinLimits(e, out) && e.Connector.MayHold(s.now, e.Pair.To, out)
	}
	if listed != nil && s.market.Stands(listed, p.Mode, promising) {
		return s.runnable(p, o, listed, promising)
	}
	for _, usable := range []market.Filter{promising, quotable, reliable, possible} {
		if plan := s.market.Search(o, p.Mode, p.Deadline, usable); plan != nil && p.rounds < maxRounds {
			return s.runnable(p, o, plan, usable)
		}
	}
	s.unquote(p, possible)
	return nil, failure{}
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
