package market

import (
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// Listing the lowest price costs nothing, and puts a connector on every route. This file keeps one
// that does not live up to its list from holding up payments which others would carry. None of it
// refuses a payment: a connector with a bad record is still used when there is no other way.

// conduct is what we have seen of a connector's answers.
type conduct struct {
	lag     time.Duration    // A moving average of how long its answers come after the receiver's.
	slow    bool             // An answer since the last that was timed seemed late.
	resting protocol.Instant // It has let a proposal time out, and is passed over until then.

	machine      node.Crowding    // What it has said of its machine,
	machineUntil protocol.Instant // and until when that stands.

	answered protocol.Instant // When it last answered any question,
	latest   uint64           // and the highest tag that it has.

	letDown, served senders // Those whose orders it has refused to their cost, and those whose payments it has carried.
}

const (
	restTime = time.Second
	// leastLag is the lag that is always allowed. A round trip at our ledger's published bound may be more.
	leastLag     = 250 * time.Millisecond
	unquotedTime = 10 * time.Minute
	servedTime   = time.Minute
	maxSenders   = 64
)

// TimeAnswer notes how long a connector has kept a payment waiting, and penalizes one that makes
// a habit of it. The lag is counted from the receiver's answer, since our own delays hold that up too.
func (m *Market) TimeAnswer(connector *Peer, lag time.Duration) {
	connector.slow = false
	connector.lag += (lag - connector.lag) / 4
	if min(lag, connector.lag) > max(leastLag, 2*m.home.Bounds().Message) {
		connector.penalty.strike(m.now)
	}
}

// Cramped reports whether a connector has said that its machine is much more crowded than ours.
func (m *Market) Cramped(c *Peer) bool { return m.now < c.machineUntil && c.machine.Exceeds(m.Machine) }

// Lagging reports whether a connector's answers have lately been slow enough that each should be timed.
func (c *conduct) Lagging() bool { return c.slow || c.lag > leastLag/8 }

// Untimed notes how late an answer was that could not be held against a receiver's. The delay may have been ours.
func (c *conduct) Untimed(late time.Duration) { c.slow = c.slow || late > leastLag }

// Answered notes an answer to a question that was open.
func (c *conduct) Answered(now protocol.Instant, tag uint64) {
	c.answered, c.latest = now, max(c.latest, tag)
}

// Nearing reports whether it has answered a question since some time, and none that was asked after this one. It is then only behind, or we are.
func (c *conduct) Nearing(tag uint64, since protocol.Instant) bool {
	return c.answered > since && c.latest < tag
}

// TimedOut passes over a peer that has not answered a proposal.
func (m *Market) TimedOut(p *Peer) {
	if !p.silent {
		m.watch(p) // Gives it something to say when it is back. Once is enough, and it may only be behind.
	}
	p.silent, p.resting = true, m.now.Add(restTime)
	if p.Role == config.Wallet {
		p.MayLag(m.now)
	} else {
		p.Doubt(m.now)
	}
}

// Unquote notes connectors that have refused a sender whom a dearer route might have served.
func (m *Market) Unquote(connectors []*Peer, sender string) {
	for _, c := range connectors {
		c.letDown.add(m.now, sender)
	}
}

// unquoted reports whether a sender's quotes leave the connector out. Everybody's do if it has let down more senders than it
// has served. Accounts cost nothing, and anyone can make up an order that it rightly refuses, so a few of them must not be enough.
func (c *conduct) unquoted(now protocol.Instant, sender string) bool {
	if len(c.letDown) == 0 {
		return false
	}
	c.letDown.forget(now, unquotedTime)
	c.served.forget(now, servedTime)
	_, itself := c.letDown[sender]
	return itself || len(c.letDown) > max(len(c.served), 1)
}

// serves notes a sender whose payment the connector has carried. Their number matters only once it has let somebody down.
func (c *conduct) serves(now protocol.Instant, sender string) {
	if len(c.letDown) > 0 || len(c.served) < maxSenders {
		c.served.add(now, sender)
	}
}

// senders has the time at which each of a few senders was last seen.
type senders map[string]protocol.Instant

func (s *senders) add(now protocol.Instant, sender string) {
	if *s == nil {
		*s = senders{}
	}
	if _, known := (*s)[sender]; known || len(*s) < maxSenders {
		(*s)[sender] = now
	}
}

func (s senders) forget(now protocol.Instant, after time.Duration) {
	maps.DeleteFunc(s, func(_ string, at protocol.Instant) bool { return now.Sub(at).Abs() > after })
}

// Quotable returns the plan to quote, given the cheapest by list prices. Senders take their max_cost
// from a quote, so it must cover a route that will carry the payment. That still tries the cheapest first.
func (m *Market) Quotable(o *Order, mode protocol.Mode, deadline protocol.Instant, cheapest *Plan) *Plan {
	doubtful := func(e *Edge) bool { return !m.Dependable(e, o.Sender, mode) }
	sure := func(e *Edge, _ protocol.Amount) bool { return !doubtful(e) }
	if !slices.ContainsFunc(cheapest.Edges, doubtful) {
		return m.Uncrowded(cheapest, o, mode, deadline, sure)
	}
	if p := m.Search(o, mode, deadline, sure); p != nil {
		return m.Uncrowded(p, o, mode, deadline, sure)
	}
	return cheapest
}

// Dependable reports whether a sender's quotes use an edge even if there is another way.
func (m *Market) Dependable(e *Edge, sender string, mode protocol.Mode) bool {
	return e.Connector.Reachable() && !m.Avoids(e, sender) && !m.Stalls(e, mode) && !e.Connector.unquoted(m.now, sender)
}

// A Carriage is a paid attempt. Its connectors were in touch with their ledgers at some time between these two.
type Carriage struct{ Prepared, Settled protocol.Instant }

// Carried notes one.
func (m *Market) Carried(plan *Plan, hops []protocol.Hop, paid Carriage) {
	m.Passed(plan)
	for i := range len(hops) - 1 {
		if c, in, out := m.carrier(plan, hops, i); c != nil {
			in.carried, out.carried = paid, paid
			c.clear(m.now)
			c.across(hops[i].Ledger, hops[i+1].Ledger).clear(m.now)
			c.alive, c.tried = max(c.alive, m.now.Add(paid.Prepared.Sub(paid.Settled))), 0
			c.goodwill = min(c.goodwill+1, mostOverruns*paymentsForOverrun)
		}
	}
}

// LastCarriage is the latest that a connector has made by way of a ledger.
func (m *Market) LastCarriage(connector, ledger string) Carriage {
	if c := m.peers[connector]; c != nil && c.account(ledger) != nil {
		return c.account(ledger).carried
	}
	return Carriage{}
}
