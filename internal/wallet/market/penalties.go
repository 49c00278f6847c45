package market

import (
	"time"

	"example.com/relay/protocol"
)

const (
	firstPenalty = 4 * time.Second
	maxPenalty   = 10 * time.Minute
	forgiveness  = 10 * time.Minute // Without offence, after which strikes start again.
)

// offences have a connector used only if there is no other way: for everybody's payments, or for those of the last sender whom it let down.
type offences struct {
	penalty, witnessPenalty penalty
	witness                 string
	placed                  protocol.Instant // The latest that can only have been on this span.
	// When everybody's penalty has ended, it gets one payment in each firstPenalty until it has carried one.
	probed, cleared protocol.Instant
	// When it was last blamed on this span, and when any sender's payment last got past it there.
	blamed, passed protocol.Instant
}

// A span is two ledgers, in order of name.
type span [2]string

func spanOf(a, b string) span { return span{min(a, b), max(a, b)} }

func (s span) touches(other span) bool {
	return s[0] == other[0] || s[0] == other[1] || s[1] == other[0] || s[1] == other[1]
}

func (o *offences) count(now protocol.Instant, sender string) bool {
	return o != nil && (now < o.penalty.until || now < o.probed.Add(firstPenalty) || now < o.witnessPenalty.until && sender == o.witness)
}

// probe notes that money is being locked for the connector.
func (o *offences) probe(now protocol.Instant) {
	if o != nil && o.cleared < o.penalty.until && o.penalty.until <= now && now.Sub(o.penalty.until) <= forgiveness {
		o.probed = now
	}
}

// clear notes that it has carried a payment.
func (o *offences) clear(now protocol.Instant) {
	if o != nil && o.probed != 0 {
		o.probed, o.cleared = 0, now
	}
}

// across returns its offences between two ledgers, or nil.
func (p *Peer) across(a, b string) *offences {
	if len(p.between) == 0 {
		return nil
	}
	return p.between[spanOf(a, b)]
}

// Avoided reports whether a sender should use the connector only if there is no other way, whatever the pair.
func (p *Peer) Avoided(now protocol.Instant, sender string) bool {
	return now < p.resting || p.offences.count(now, sender)
}

// Avoids reports whether a sender should use an edge only if there is no other way.
func (m *Market) Avoids(e *Edge, sender string) bool {
	c := e.Connector
	return c.Avoided(m.now, sender) || c.across(e.Pair.From, e.Pair.To).count(m.now, sender)
}

// Stalls reports whether a universal payment should use an edge only if there is no other way, though one sender alone has been let down there.
// Such a payment cannot be called off, and nothing else has got past the connector either, so it is not merely serving a flood last.
// Once it has let down several, everybody's penalty takes over.
func (m *Market) Stalls(e *Edge, mode protocol.Mode) bool {
	if mode != protocol.Universal {
		return false
	}
	o := e.Connector.across(e.Pair.From, e.Pair.To)
	return o != nil && o.penalty.until <= o.blamed && o.passed < o.blamed.Add(-freshFor) && m.now < min(o.witnessPenalty.until, o.blamed.Add(doubtTime))
}

// Passed notes that an attempt has reached its receiver.
func (m *Market) Passed(plan *Plan) {
	for i := 0; plan != nil && i < len(plan.Edges); i++ {
		e := plan.Edges[i]
		if o := e.Connector.across(e.Pair.From, e.Pair.To); o != nil {
			o.passed = m.now
		}
	}
}

// Shunned reports whether any sender avoids any of its pairs.
func (p *Peer) Shunned(now protocol.Instant) bool {
	for _, o := range p.between {
		if o.count(now, o.witness) {
			return true
		}
	}
	return p.Avoided(now, p.witness)
}

// Penalize avoids a connector that took an escrow and did not do its part. One sender's word
// steers only its own payments: a connector may rightly serve a flood last, or turn it away.
func (o *offences) Penalize(now protocol.Instant, sender string) {
	if sender != o.witness {
		if now.Sub(o.witnessPenalty.until) <= forgiveness {
			o.penalty.strike(now)
		}
		o.witness, o.witnessPenalty = sender, penalty{}
	}
	o.witnessPenalty.strike(now)
}

// Blame penalizes a connector on the word of the ledgers of some hops. Either of its two may have lied, so it is avoided
// only between them, until it has also offended where neither has a say.
func (m *Market) Blame(c *Peer, sender string, hops []protocol.Hop) {
	var spans []span
	for i := 1; i < len(hops); i++ {
		if hops[i-1].Payee == c.Name {
			spans = append(spans, spanOf(hops[i-1].Ledger, hops[i].Ledger))
		}
	}
	for _, s := range spans {
		c.on(s).Penalize(m.now, sender)
		c.on(s).blamed = m.now
	}
	if len(spans) == 0 { // It is the receiver's wallet.
		c.Penalize(m.now, sender)
	}
	if len(spans) != 1 {
		return
	}
	c.on(spans[0]).placed = m.now
	for s, o := range c.between {
		if !s.touches(spans[0]) && m.now.Sub(o.placed) <= forgiveness {
			c.Penalize(m.now, sender)
			return
		}
	}
}

func (p *Peer) on(s span) *offences {
	if p.between == nil {
		p.between = map[span]*offences{}
	}
	if p.between[s] == nil {
		p.between[s] = new(offences)
	}
	return p.between[s]
}

// A penalty lasts twice as long at each offence.
type penalty struct {
	until   protocol.Instant
	strikes int
}

// strike counts the payments that were already on their way as one offence.
func (s *penalty) strike(now protocol.Instant) {
	if now < s.until {
		return
	}
	if now.Sub(s.until) > forgiveness {
		s.strikes = 0
	}
	s.until = now.Add(min(firstPenalty<<s.strikes, maxPenalty))
	s.strikes = min(s.strikes+1, 10)
}
