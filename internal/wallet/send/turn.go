package send

import (
	"slices"
	"time"

	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
)

// A payment that has no route left, only because connectors' money is in other payments, waits its turn at
// one of them. It holds nothing meanwhile: no money, no other connector's promise and no place in the admission
// window. Another connector may come free first, so it waits for a while and then looks at all of them again.
const (
	firstTurn   = 500 * time.Millisecond
	longestTurn = 4 * time.Second
	maxTurns    = 64 // Some four minutes. The ledger does not have the order until it has stopped waiting.
)

// A turn is what a payment knows of where it could wait.
type turn struct {
	full    []fullHop
	waits   int
	at      *market.Plan // That it is waiting for.
	granted *market.Plan // Whose connector has said yes, until it is proposed to the others.
}

// A fullHop is a plan, and the hop whose payee gave it a passing refusal.
type fullHop struct {
	plan *market.Plan
	hop  int
}

func (f fullHop) edge() *market.Edge { return f.plan.Edges[f.hop] }

func (p *payment) noteFull(hop int, m *protocol.Answer) {
	if m.Passing && (m.Refusal == protocol.OverLimit || m.Refusal == protocol.NoLiquidity) {
		p.turn.full = append(p.turn.full, fullHop{p.plan, hop})
	}
}

// forgetFull lets the connectors that were full be asked again.
func (p *payment) forgetFull() {
	p.refused = slices.DeleteFunc(p.refused, p.wasFull)
	p.turn.full, p.limited, p.rounds = nil, false, 0
}

func (p *payment) wasFull(connector *market.Peer) bool {
	return slices.ContainsFunc(p.turn.full, func(f fullHop) bool { return f.edge().Connector == connector })
}

// besieged reports whether a payment should stop asking connectors that are known to be full. Each of
// a griefer's orders would otherwise cost the network dozens of proposals, from an account that is new each time.
func (p *payment) besieged() bool { return p.rounds >= fewRounds && len(p.turn.full) >= fewRounds }

// awaitTurn has a payment that has run out of routes wait at a connector, if that may help and we can afford it.
func (s *Sender) awaitTurn(p *payment, why failure) bool {
	places := slices.DeleteFunc(slices.Clone(p.turn.full), func(f fullHop) bool {
		return slices.ContainsFunc(f.plan.Edges, func(e *market.Edge) bool {
			return !e.Connector.Reachable() || slices.Contains(p.refused, e.Connector) && !p.wasFull(e.Connector)
		})
	})
	limit := why.Refusal == protocol.OverLimit || why.Refusal == protocol.NoLiquidity
	overloaded := s.moving >= int(s.window) || !s.shares.waiting[p.prompt].Fits(p.Order.Sender, 1)
	if !limit || len(places) == 0 || overloaded || p.turn.waits >= maxTurns {
		return false
	}
	f := places[(int(p.slot.Key[0])+p.turn.waits)%len(places)] // So that waiters spread over the connectors.
	latest := p.Deadline.Add(-minRetryTime - 2*f.plan.Delay.Total(market.HopByHop))
	until := min(latest, s.now.Add(min(firstTurn<<min(p.turn.waits, 8), longestTurn)))
	if until <= s.now {
		return false
	}

	s.doubt(p)
	s.enter(p, waiting)
	s.shares.waiting[p.prompt].Take(p.Order.Sender, 1)
	s.cover(p, 0)
	s.park(p)
	_, terms := s.draft(p, f.plan)
	p.Hops = s.market.Hops(f.plan, p.limits(), p.Mode, p.Deadline)
	connector := f.edge().Connector
	tag := s.ask(p, connector, f.hop)
	s.out.Send(connector.Name, &protocol.Propose{Tag: tag, Terms: terms, In: p.Hops[f.hop], Leg: s.leg(p, f.hop), Until: until})
	s.after(until.Sub(s.now)+answerTime, p)
	p.turn.at = f.plan
	p.turn.waits++
	p.forgetFull()
	return true
}

// turnCame takes the answer that a payment was waiting for.
func (s *Sender) turnCame(p *payment, m *protocol.Answer) {
	switch {
	case m.Refusal == protocol.OK:
		p.turn.granted = p.turn.at
	case m.Refusal == protocol.Busy:
		// Its queue is full, so the payment is refused now and not at its deadline.
		s.close(p, p.Failure)
		return
	}
	s.propose(p)
}
