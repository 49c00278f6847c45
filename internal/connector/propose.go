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

// propose answers a proposal, unless it is to wait its turn.
func (c *Connector) propose(origin string, m *protocol.Propose) {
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

// consider makes every check of a proposal but that of its share of the money.
func (c *Connector) consider(origin string, m *protocol.Propose) protocol.Refusal {
	refusal := c.judge(origin, &m.Terms, m.In, m.Leg.Out, c.pair(m.In.Ledger, m.Leg.Out.Ledger), false)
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
	key, out := proposalKey{origin, m.Terms.Details, m.In.Ledger}, m.Leg.Out
	h := c.accounts[out.Ledger].reserve(key, c.pair(m.In.Ledger, out.Ledger), out, allotment)
	c.proposals[key], h.lapses = h, c.now.Add(holdTime)
	h.terms, h.place = m.Terms, placeOf(origin, &m.Leg, 0)
	c.room.proposed.Take(origin, 1)
	c.room.take(h.place)
	h.stake = c.stakeOf(&m.Terms, c.accounts[m.In.Ledger], h.account, origin, out.Amount, out.Expiry)
	c.lapses.Add(c.now, h)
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
	c.forget(key)
	delete(c.waiters, key)
}

// take ends a proposal and returns what it had agreed, with the allotment still open.
func (c *Connector) take(key proposalKey) *hold {
	h := c.proposals[key]
	if h != nil {
		delete(c.proposals, key)
		c.room.proposed.Free(key.origin, 1)
		c.room.free(h.place)
		h.stake.end()
		h.release()
	}
	return h
}

// forget ends a proposal that came to nothing.
func (c *Connector) forget(key proposalKey) {
	if h := c.take(key); h != nil {
		h.allotment.End(min(c.now, h.lapses), false)
	}
}

// judge decides whether one hop is worth paying out for another. It runs on the
// proposal, and again on the escrow that really arrives.
func (c *Connector) judge(origin string, terms *protocol.Terms, in, out protocol.Hop, pair *protocol.Pair, agreed bool) protocol.Refusal {
	if pair == nil {
		return protocol.NoSuchPair
	}
	// What was agreed stands, even if our trust has changed since.
	if refusal := c.charters.Check(terms, c.listing.Trust); refusal != protocol.OK && !agreed {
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
	case in.Amount < price:
		return protocol.PriceTooLow
	case terms.Deadline <= c.now:
		return protocol.TooLittleTime
	case universal && out.Expiry <= c.now:
		return protocol.TooLittleTime
	case universal && in.Expiry.Sub(out.Expiry) < c.leastGap(from, to):
		return protocol.TooLittleTime // A proposal fixes the price and never the gap, since a bound may have grown.
	case end.Sub(c.now) > c.settings.MaxHold.Duration:
		return protocol.TooMuchTime
	case !agreed && (from.ledger.Slow(c.now) || to.ledger.Slow(c.now)):
		return protocol.LedgerSlow
	case universal && (to.forged || from.claimsFor(&to.venue).forged):
		return protocol.NoSuchPair
	case out.Amount > to.free():
		return protocol.NoLiquidity
	case universal:
		return c.judgeExposure(origin, from, to, out.Amount, agreed)
	}
	return protocol.OK
}
