package connector

import (
	"time"

	"example.com/relay/internal/connector/liquidity"
	"example.com/relay/protocol"
)

const (
	// holdTime is how long a proposal keeps money aside. It is brief because
	// proposals are free. An escrow that comes later is judged afresh.
	holdTime     = 2 * time.Second
	maxProposals = 1 << 16
)

type proposalKey struct {
	origin  string
	details protocol.Hash // The final terms may differ from those proposed, in their consents.
	ledger  string        // Of the incoming hop: a route may pass through us twice.
}

// A proposal is one that we have agreed to. It keeps money aside until its escrow comes.
type proposal struct {
	key       proposalKey
	account   *account
	pair      *protocol.Pair // The price agreed, which stands even if our list changes.
	from      *account
	in        protocol.Amount
	out       protocol.Hop
	terms     protocol.Terms
	allotment *liquidity.Allotment
	lapses    protocol.Instant
	stake     stake
	place     place // Among the escrows that expire together. Its bytes are not yet known.
	seat      seat
	ended     bool
}

// covers reports whether a proposal was for this payment. Only the consents may have changed since.
func (p *proposal) covers(terms protocol.Terms, out protocol.Hop) bool {
	terms.Consents = p.terms.Consents
	return p.terms == terms && p.out == out
}

// propose answers a proposal, unless it is to wait its turn.
func (c *Connector) propose(origin string, m *protocol.Propose) {
	if m.Trial {
		c.out.Send(origin, &protocol.Answer{Tag: m.Tag, Refusal: c.try(origin, m)})
		return
	}
	c.release(proposalKey{origin, m.Terms.Details, m.In.Ledger}) // A wallet proposes again when another part of its route changes.
	request := c.request(origin, &m.Terms, &m.Leg)
	d := c.admit(&m.Terms, m.Leg.Out.Ledger, request, c.consider(origin, m))
	if d.refusal == protocol.OK {
		c.agree(origin, m, d.Allotment)
	}
	if m.Until > c.now && c.passing(m, d.refusal) {
		if c.enqueue(m, request, d.refusal) {
			return
		}
		d.refusal = protocol.Busy
	}
	c.answer(origin, m, d)
}

// try says whether a payment would fit if no other were under way.
func (c *Connector) try(origin string, m *protocol.Propose) protocol.Refusal {
	switch a := c.accounts[m.Leg.Out.Ledger]; {
	case c.prices.Pair(m.In.Ledger, m.Leg.Out.Ledger) == nil, !c.config.Served.Allows(origin):
		return protocol.NoSuchPair
	case !a.rebuilt:
		return protocol.Unavailable
	case !c.passing(m, protocol.NoLiquidity) || !a.pool.FitsAlone(c.now, c.request(origin, &m.Terms, &m.Leg), a.free()):
		return protocol.NoLiquidity
	}
	return protocol.OK
}

// consider makes every check of a proposal but that of its share of the money.
func (c *Connector) consider(origin string, m *protocol.Propose) protocol.Refusal {
	refusal := c.judge(origin, &m.Terms, m.In, m.Leg.Out, c.prices.Pair(m.In.Ledger, m.Leg.Out.Ledger), false, false)
	switch {
	case c.stopping:
		return protocol.Unavailable
	case refusal != protocol.OK:
		return refusal
	case !c.room.proposed.Fits(origin, 1):
		return protocol.Busy
	case !c.fits(c.accounts[m.Leg.Out.Ledger], placeOf(origin, &m.Leg, escrowSize)):
		return protocol.OverLimit
	}
	return protocol.OK
}

// agree keeps the money aside for a proposal that has been admitted.
func (c *Connector) agree(origin string, m *protocol.Propose, allotment *liquidity.Allotment) {
	out := m.Leg.Out
	p := &proposal{
		key: proposalKey{origin, m.Terms.Details, m.In.Ledger}, account: c.accounts[out.Ledger], pair: c.prices.Pair(m.In.Ledger, out.Ledger),
		out: out, terms: m.Terms, allotment: allotment, lapses: c.now.Add(holdTime), place: placeOf(origin, &m.Leg, 0),
	}
	c.proposals[p.key] = p
	p.from, p.in = c.accounts[m.In.Ledger], m.In.Amount
	p.from.position.proposed += p.in
	p.account.reserved += out.Amount
	c.room.proposed.Take(origin, 1)
	p.seat.take(&c.room, &p.place)
	p.stake = c.stakeOf(&m.Terms, c.accounts[m.In.Ledger], p.account, origin, out.Amount, out.Expiry)
	c.lapses.Add(c.now, p)
}

func (c *Connector) answer(origin string, m *protocol.Propose, d admission) {
	answer := &protocol.Answer{Tag: m.Tag, Refusal: d.refusal, Passing: c.passing(m, d.refusal)}
	if a := c.accounts[m.Leg.Out.Ledger]; a != nil {
		answer.Room, answer.Share = roughly(a.free()), roughly(min(d.Share, a.free()))
	}
	c.out.Send(origin, answer)
}

// release ends a proposal, whether it was agreed or is waiting.
func (c *Connector) release(key proposalKey) {
	if p := c.proposals[key]; p != nil {
		c.forget(p)
	}
	delete(c.waiters, key)
}

// endLapsed forgets the proposals whose time is up. That matters only to the next input, so it is not worth waking for.
func (c *Connector) endLapsed() {
	c.lapses.NextThat(func(p *proposal) bool { return !p.ended })
	for p := range c.lapses.Due(c.now) {
		if !p.ended {
			c.forget(p)
		}
	}
}

// takeAgreed ends a forward's proposal and returns it, with the allotment still open, or nil if there is none for this very payment.
func (c *Connector) takeAgreed(f *forward) *proposal {
	switch p := c.proposals[proposalKey{f.in.Route.Origin, f.in.Terms.Details, f.from.id}]; {
	case p == nil:
	case p.covers(f.in.Terms, f.leg.Out):
		c.end(p)
		return p
	default:
		c.forget(p)
	}
	return nil
}

func (c *Connector) end(p *proposal) {
	p.ended = true
	delete(c.proposals, p.key)
	c.room.proposed.Free(p.key.origin, 1)
	p.seat.leave()
	p.stake.end()
	p.from.position.proposed -= p.in
	p.account.reserved -= p.out.Amount
}

// forget ends a proposal that came to nothing.
func (c *Connector) forget(p *proposal) {
	c.end(p)
	p.allotment.End(min(c.now, p.lapses), false)
}

// leastGap is the shortest that we take. A payment that was under way when a ledger's failover grew is no fault of its sender's.
func (c *Connector) leastGap(from, to *account) time.Duration {
	return c.prices.Gap(from.ledger.Ledger, to.ledger.Ledger, from.ledger.BoundsInForce(c.now), to.ledger.BoundsInForce(c.now))
}

// checkTerms is Chartered.Check, but each committee was compared with our trust when its charter came.
func (c *Connector) checkTerms(terms *protocol.Terms) protocol.Refusal {
	if m := c.charters[terms.Committee]; m != nil && !c.retrusted && terms.Deadline <= m.Until && terms.Valid() {
		return protocol.OK
	}
	return c.charters.Check(terms, c.prices.Listing().Trust)
}

// judge decides whether one hop is worth paying out for another. It runs on the
// proposal, and again on the escrow that really arrives, by when the sender's money is locked.
func (c *Connector) judge(origin string, terms *protocol.Terms, in, out protocol.Hop, pair *protocol.Pair, agreed, locked bool) protocol.Refusal {
	if pair == nil || !agreed && !c.config.Served.Allows(origin) {
		return protocol.NoSuchPair
	}
	// What was agreed stands, even if our trust has changed since.
	if refusal := c.checkTerms(terms); refusal != protocol.OK && !agreed {
		return refusal
	}
	price, ok := pair.Price(out.Amount)
	universal, end := terms.Mode == protocol.Universal, max(terms.Deadline, out.Expiry)
	from, to := c.accounts[in.Ledger], c.accounts[out.Ledger]
	switch {
	case !ok || !out.Amount.Valid():
		return protocol.BadAmount
	case !protocol.ValidName(out.Payee) || universal != (out.Expiry != 0):
		return protocol.BadTerms
	case in.Amount < price && !c.prices.Promised(c.now, in, out):
		return protocol.PriceTooLow
	case terms.Deadline <= c.now:
		return protocol.TooLittleTime
	case universal && out.Expiry <= c.now:
		return protocol.TooLittleTime
	case universal && in.Expiry.Sub(out.Expiry) < c.leastGap(from, to):
		return protocol.TooLittleTime // A proposal fixes the price and never the gap, since a bound may have grown.
	case end.Sub(c.now) > c.settings.MaxHold.Duration:
		return protocol.TooMuchTime
	case !agreed && universal && (from.ledger.Slow(c.now) || to.ledger.Slow(c.now)):
		return protocol.LedgerSlow
	case !agreed && !locked && (from.slow(c.now) || to.slow(c.now)):
		return protocol.LedgerSlow // No delay loses an atomic payment, and to refuse its escrow would wait for the same ledgers, and then be done again.
	case universal && (to.forged || from.claims.For(&to.venue).Closed()):
		return protocol.NoSuchPair
	case !agreed && c.beyondLimits(in, out):
		return protocol.NoLiquidity
	case out.Amount > to.free():
		return protocol.NoLiquidity
	case universal:
		return c.judgeExposure(origin, from, to, out.Amount, agreed)
	}
	return protocol.OK
}
