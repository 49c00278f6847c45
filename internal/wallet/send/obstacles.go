package send

import (
	"slices"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/quote"
	"example.com/relay/protocol"
)

// This file decides what becomes of a payment that has no route left to ask about. That depends on all that is in
// its way, and never on which answer came last. It ends only if each route has something that will not pass, and
// every wait begins by forgetting what may.

// An obstacle is why a payment does not ask a connector.
type obstacle struct {
	connector *market.Peer
	nature    nature
	why       failure
	at        fullHop // If it is full, or unfit.
}

// A nature is one bit, so that several make a set.
type nature uint8

const (
	lasting  nature = 1 << iota // It would refuse again.
	unfit                       // It would refuse so much again between two of its ledgers.
	stalled                     // It stalled an attempt, but may only have been paused.
	pardoned                    // It did so, and may be asked again all the same. It must say yes before anything more is locked.
	full                        // Its money is in other payments.
	away                        // It refused for another reason that passes.

	forGood  = lasting | unfit | stalled
	blocking = forGood | full | away
)

type obstacles []obstacle

func (all *obstacles) add(connector *market.Peer, n nature, why failure) {
	*all = append(*all, obstacle{connector: connector, nature: n, why: why})
}

// latest returns the last obstacle of some natures, or nil.
func (all obstacles) latest(natures nature) *obstacle {
	for i := range slices.Backward(all) {
		if all[i].nature&natures != 0 {
			return &all[i]
		}
	}
	return nil
}

func (all obstacles) has(connector *market.Peer, natures nature) bool {
	return slices.ContainsFunc(all, func(o obstacle) bool { return o.connector == connector && o.nature&natures != 0 })
}

func (all obstacles) count(natures nature) (n int) {
	for _, o := range all {
		if o.nature&natures != 0 {
			n++
		}
	}
	return n
}

func (all obstacles) connectors(natures nature) (connectors []*market.Peer) {
	for _, o := range all {
		if o.nature&natures != 0 {
			connectors = append(connectors, o.connector)
		}
	}
	return connectors
}

// bar reports whether an obstacle of some natures keeps an edge from paying out an amount.
func (all obstacles) bar(e *market.Edge, out protocol.Amount, natures nature) bool {
	return slices.ContainsFunc(all, func(o obstacle) bool {
		return o.connector == e.Connector && o.nature&natures != 0 && (o.nature != unfit || quote.MisfitOf(o.at.plan, o.at.hop).RulesOut(e, out))
	})
}

// on is bar for any edge of a plan.
func (all obstacles) on(plan *market.Plan, natures nature) bool {
	for i, e := range plan.Edges {
		if all.bar(e, plan.Amounts[i+1], natures) {
			return true
		}
	}
	return false
}

// forget lets some connectors be asked again, and gives the payment new rounds for that.
func (p *payment) forget(natures nature) {
	p.obstacles = slices.DeleteFunc(p.obstacles, func(o obstacle) bool { return o.nature&natures != 0 })
	p.limited, p.rounds = false, 0
}

// stalledBy notes a connector that did not do its part. It is pardoned only once.
func (p *payment) stalledBy(connector *market.Peer) {
	n := stalled
	if p.obstacles.has(connector, pardoned) {
		n = lasting
	}
	p.obstacles.add(connector, n, failure{protocol.Stalled, connector.Name})
}

// pardon reports whether it has pardoned any of the connectors that stalled a payment. Unless there is no other hope, they first serve their penalties.
func (s *Sender) pardon(p *payment, lastHope bool) (some bool) {
	for i, o := range p.obstacles {
		if o.nature == stalled && (lastHope || !o.connector.Shunned(s.now)) {
			p.obstacles[i].nature, some = pardoned, true
		}
	}
	return some
}

// outOfRoutes has a payment wait for whatever may yet give it a route, and otherwise ends it.
func (s *Sender) outOfRoutes(p *payment) {
	if s.pardon(p, false) {
		s.propose(p)
		return
	}
	if s.awaitTurn(p) {
		return
	}
	if why, passes := s.outage(p); passes {
		s.await(p, why)
	} else if s.pardon(p, true) {
		s.await(p, p.lastRefusal())
	} else {
		s.hesitate(p, p.lastRefusal())
	}
}

// outage returns what is wrong with a route that nobody has refused for good, if that is worth a pause.
func (s *Sender) outage(p *payment) (_ failure, passes bool) {
	if o := p.obstacles.latest(away); o != nil {
		return o.why, true
	}
	o := limits(&p.note)
	o.Patient = true
	plan := s.market.Search(o, p.Mode, p.Deadline, func(e *market.Edge, out protocol.Amount) bool {
		c := e.Connector
		return !p.obstacles.bar(e, out, forGood) && (p.obstacles.has(c, full) || market.WithinLimits(e, out) && !c.Reachable() || s.worthAsking(p, e, out))
	})
	if plan == nil {
		return failure{}, false
	}
	if silent := market.Unreachable(plan); silent != nil {
		return failure{protocol.Unavailable, customer.Several(silent)}, true
	}
	for _, e := range plan.Edges {
		if s.resting(p, e) {
			return failure{protocol.LedgerSlow, e.Connector.Name}, true
		}
	}
	if p.obstacles.on(plan, full) { // If it could have waited its turn, there was no room or no time for that.
		return p.obstacles.latest(full).why, len(s.places(p)) == 0
	}
	return failure{Refusal: protocol.Unavailable}, !s.askedEnough(p) // Only its notaries can be missing.
}

// lastRefusal is the reason to give if a payment has no route. What has passed, or would not have kept it from being paid, is no reason if there is any other.
func (p *payment) lastRefusal() failure {
	// An attempt that was called off for no known reason, as by an earlier process, rules out no route.
	unexplained := p.Failure.Refusal == protocol.OK || p.Failure == failure{Refusal: protocol.Withdrawn}
	wasFull := slices.ContainsFunc(p.obstacles, func(o obstacle) bool { return o.nature == full && o.why == p.Failure })
	if !unexplained && !wasFull && !passing(p.Failure.Refusal) {
		return p.Failure
	}
	for _, o := range slices.Backward(p.obstacles) {
		if o.nature&forGood != 0 || p.worthWaiting(o) {
			return o.why
		}
	}
	if unexplained {
		return failure{Refusal: protocol.Unavailable}
	}
	return p.Failure
}
