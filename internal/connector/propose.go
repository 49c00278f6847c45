package connector

import (
	"time"

	"example.com/relay/internal/protocol"
)

const (
	// holdTime is how long a proposal keeps money aside. It is brief because
	// proposals are free. An escrow that comes later is judged afresh.
	holdTime     = 2 * time.Second
	maxProposals = 1 << 16
)

type proposalKey struct {
	origin  string
	payment protocol.PaymentID
	ledger  string // Of the incoming hop: a route may pass through us twice.
}

func (c *Connector) propose(origin string, m *protocol.Propose) *protocol.Answer {
	key := proposalKey{origin, m.Terms.ID(), m.In.Ledger}
	c.forget(key) // A wallet proposes again when another part of its route changes.
	answer := &protocol.Answer{Tag: m.Tag, Refusal: c.judge(&m.Terms, m.In, m.Leg.Out, nil)}
	if answer.Refusal == protocol.OK && len(c.proposals) >= maxProposals {
		answer.Refusal = protocol.Busy
	}
	a := c.accounts[m.Leg.Out.Ledger]
	if answer.Refusal == protocol.OK {
		h := a.reserve(key, m.In.Amount, m.Leg.Out)
		c.proposals[key] = h
		c.lapses.Add(c.now.Add(holdTime), h)
	}
	if a != nil {
		answer.Room = a.room()
	}
	return answer
}

// forget ends a proposal, and returns what it had agreed.
func (c *Connector) forget(key proposalKey) *hold {
	h := c.proposals[key]
	if h != nil {
		delete(c.proposals, key)
		h.release()
	}
	return h
}

// judge decides whether to pay out one hop for another. It runs on the proposal
// and again on the escrow that really arrives, with what was agreed, if anything.
func (c *Connector) judge(terms *protocol.Terms, in, out protocol.Hop, agreed *hold) protocol.Refusal {
	pair := c.pair(in.Ledger, out.Ledger)
	if pair == nil {
		return protocol.NoSuchPair
	}
	if refusal := c.charters.Check(terms, c.listing.Trust); refusal != protocol.OK {
		return refusal
	}
	price, ok := pair.Price(out.Amount)
	if agreed != nil && agreed.out == out {
		price = agreed.in
	}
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
	case universal && (out.Expiry <= c.now || in.Expiry.Sub(out.Expiry) < pair.Gap):
		return protocol.TooLittleTime
	case end.Sub(c.now) > c.config.Connector.MaxHold.Duration:
		return protocol.TooMuchTime
	case agreed == nil && (from.ledger.Slow(c.now) || to.ledger.Slow(c.now)):
		return protocol.LedgerSlow
	case out.Amount > to.free():
		return protocol.NoLiquidity
	}
	return protocol.OK
}
