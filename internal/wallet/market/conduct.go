package market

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

// TimeAnswer notes how long a connector has kept a payment waiting, and penalizes one that makes
// a habit of it. The lag is counted from the receiver's answer, since our own delays hold that up too.
func (m *Market) TimeAnswer(connector *Peer, lag time.Duration) {
	connector.lag += (lag - connector.lag) / 4
	if min(lag, connector.lag) > max(leastLag, 2*m.home.Bounds().Message) {
		connector.penalty.strike(m.now)
	}
}

// TimedOut passes over a peer that has not answered a proposal.
func (m *Market) TimedOut(p *Peer) {
	p.silent, p.resting = true, m.now.Add(restTime)
	m.watch(p) // Gives it something to say when it is back.
}

// Unquote leaves connectors out of a sender's quotes, and out of everybody's if they have let another sender down too.
func (m *Market) Unquote(connectors []*Peer, sender string) {
	for _, c := range connectors {
		if m.now >= c.unquoted {
			c.unquotedFor = sender
		} else if c.unquotedFor != sender {
			c.unquotedFor = ""
		}
		c.unquoted = m.now.Add(unquotedTime)
	}
}

// Quotable returns the plan to quote, given the cheapest by list prices. Senders take their max_cost
// from a quote, so it must cover a route that will carry the payment. That still tries the cheapest first.
func (m *Market) Quotable(o *Order, mode protocol.Mode, deadline protocol.Instant, cheapest *Plan) *Plan {
	doubtful := func(e *Edge) bool {
		c := e.Connector
		return !c.Reachable() || c.Avoided(m.now, o.Sender) || m.now < c.unquoted && (c.unquotedFor == "" || c.unquotedFor == o.Sender)
	}
	if !slices.ContainsFunc(cheapest.Edges, doubtful) {
		return cheapest
	}
	if p := m.Search(o, mode, deadline, func(e *Edge, _ protocol.Amount) bool { return !doubtful(e) }); p != nil {
		return p
	}
	return cheapest
}
