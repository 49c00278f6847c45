package wallet

import (
	"slices"
	"time"

	"example.com/relay/protocol"
)

// Listing the lowest price costs nothing, and puts a connector on every route. This file keeps one
// that does not live up to its list from holding up payments which others would carry. None of it
// refuses a payment: a connector with a bad record is still used when there is no other way.

// conduct is what we have seen of a connector's answers.
type conduct struct {
	lag     time.Duration    // A moving average of how long its answers come after the receiver's.
	resting protocol.Instant // It has let a proposal time out, and is passed over until then.

	// Quotes leave it out until then: those for one sender, or for all if that is empty.
	unquoted    protocol.Instant
	unquotedFor string
}

const (
	restTime = time.Second
	// leastLag is the lag that is always allowed. A round trip at our ledger's published bound may be more.
	leastLag     = 250 * time.Millisecond
	unquotedTime = 10 * time.Minute
)

// timeAnswer notes how long a connector has kept a payment waiting, and penalizes one that makes
// a habit of it. The receiver's answer is the yardstick, since our own delays hold that up too.
func (w *Wallet) timeAnswer(p *payment, connector *peer) {
	var lag time.Duration
	if p.invited != 0 {
		lag = max(w.now.Sub(p.invited), 0)
	}
	connector.lag += (lag - connector.lag) / 4
	if min(lag, connector.lag) > max(leastLag, 2*w.home.Ledger.Bounds().Message) {
		connector.penalty.strike(w.now)
	}
}

// suspect returns a later connector that may have made the one at a hop refuse, or nil. It can
// do that with a long gap or, if it also comes earlier, by passing a huge amount between its own
// two hops. The next round then does without the suspect. Only a second refusal counts against the refuser.
func (p *payment) suspect(hop int, refusal protocol.Refusal) *peer {
	if refusal == protocol.OK || passing(refusal) || hop >= len(p.plan.Edges) {
		return nil
	}
	edges := p.plan.Edges
	timed := p.Mode == protocol.Universal && (refusal == protocol.TooMuchTime || refusal == protocol.OverLimit)
	for _, e := range edges[hop+1:] {
		twice := slices.ContainsFunc(edges[:hop], func(earlier *edge) bool { return earlier.Connector == e.Connector })
		round, known := p.suspects[e.Connector]
		if (twice || timed && e.Pair.Gap > edges[hop].Pair.Gap) && e.Connector != edges[hop].Connector && (!known || round == p.rounds) {
			return e.Connector
		}
	}
	return nil
}

func (p *payment) setSuspect(connector *peer) {
	if p.suspects == nil {
		p.suspects = map[*peer]int{}
	}
	p.suspects[connector] = p.rounds
}

// unquote is for a payment that has run out of routes. If a dearer one would have served, its
// max_cost may have come from a quote by the connectors that then refused it.
func (w *Wallet) unquote(p *payment, possible filter) {
	if len(p.refused)+len(p.away) == 0 {
		return
	}
	anyCost := p.limits()
	anyCost.MaxCost = protocol.MaxAmount
	if w.search(anyCost, p.Mode, p.Deadline, possible) == nil {
		return
	}
	for _, c := range slices.Concat(p.refused, p.away) {
		if w.now >= c.unquoted {
			c.unquotedFor = p.Order.Sender
		} else if c.unquotedFor != p.Order.Sender {
			c.unquotedFor = ""
		}
		c.unquoted = w.now.Add(unquotedTime)
	}
}

// quotable returns the plan to quote, given the cheapest by list prices. Senders take their max_cost
// from a quote, so it must cover a route that will carry the payment. That still tries the cheapest first.
func (w *Wallet) quotable(o *order, mode protocol.Mode, deadline protocol.Instant, cheapest *plan) *plan {
	doubtful := func(e *edge) bool {
		c := e.Connector
		return !c.reachable() || c.avoided(w.now, o.Sender) || w.now < c.unquoted && (c.unquotedFor == "" || c.unquotedFor == o.Sender)
	}
	if !slices.ContainsFunc(cheapest.Edges, doubtful) {
		return cheapest
	}
	if p := w.search(o, mode, deadline, func(e *edge, _ protocol.Amount) bool { return !doubtful(e) }); p != nil {
		return p
	}
	return cheapest
}
