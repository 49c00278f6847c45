package ration

import (
	"example.com/relay/internal/protocol"
)

// A Claim is one payment's part of a pool, from its proposal until it settles.
type Claim struct {
	pool          *Pool
	keys          [kinds]key
	holdings      [kinds]*holding // Nil where it does not count, or no longer.
	amount        protocol.Amount
	risk          float64
	since         protocol.Instant
	onSendersWord bool
}

// Adopt counts an escrow that was prepared before we started.
func (p *Pool) Adopt(preparedAt protocol.Instant, r Request) *Claim {
	keys := p.keys(&r)
	c := p.claim(preparedAt, &r, &keys, &[kinds]*holding{})
	c.Lock(preparedAt)
	return c
}

func (p *Pool) claim(now protocol.Instant, r *Request, keys *[kinds]key, found *[kinds]*holding) *Claim {
	c := &Claim{pool: p, keys: *keys, amount: r.Amount, risk: r.risk(), since: now}
	for kind, h := range found {
		if Kind(kind) == NextHop && r.NextHop == "" {
			continue
		}
		if h == nil {
			h = p.holding(keys[kind])
		}
		h.amount, h.claims, h.risk = h.amount+c.amount, h.claims+1, h.risk+c.risk
		c.holdings[kind] = h
	}
	return c
}

func (p *Pool) holding(k key) *holding {
	h := p.holdings[k]
	if h != nil {
		return h
	}
	if last := len(p.spare) - 1; last >= 0 {
		h, p.spare = p.spare[last], p.spare[:last]
	} else {
		h = new(holding)
	}
	p.holdings[k] = h
	return h
}

func (c *Claim) leave(kind Kind) {
	h := c.holdings[kind]
	if h == nil {
		return
	}
	c.holdings[kind] = nil
	if h.amount, h.claims, h.risk = h.amount-c.amount, h.claims-1, h.risk-c.risk; h.claims == 0 {
		*h = holding{}
		delete(c.pool.holdings, c.keys[kind])
		c.pool.spare = append(c.pool.spare, h)
	}
}

// Lock notes that the proposal's escrow has come.
func (c *Claim) Lock(now protocol.Instant) {
	c.leave(Proposals)
	c.since = now
}

// End gives the claim up, and enters the outcome in the records.
func (c *Claim) End(now protocol.Instant, executed bool) {
	locked := c.holdings[Proposals] == nil
	for kind := range kinds {
		c.leave(kind)
	}
	c.pool.enter(now, c, locked, executed)
}
