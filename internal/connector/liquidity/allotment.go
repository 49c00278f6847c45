package liquidity

import (
	"time"

	"example.com/relay/protocol"
)

// An Allotment is one payment's part of a pool, from its proposal until it settles.
type Allotment struct {
	pool          *Pool
	keys          [kinds]key
	holdings      [kinds]*holding // Nil where it does not count, or no longer.
	amount        protocol.Amount
	risk          float64
	since, due    protocol.Instant
	heavy         bool // See holding.
	onSendersWord bool
	uses          []*Use[way] // If it is prompt, and locked.
}

// Adopt counts an escrow that was prepared before we started.
func (p *Pool) Adopt(preparedAt protocol.Instant, r Request) *Allotment {
	keys := p.keys(preparedAt, &r)
	a := p.allot(preparedAt, &r, &keys, &[kinds]*holding{}, p.money > 0 && r.Amount > p.money/lightness)
	if p.money == 0 {
		p.unweighed = append(p.unweighed, a)
	}
	a.Lock(preparedAt)
	return a
}

// weigh finds the heavy ones among those that were adopted before we knew what the account has.
func (p *Pool) weigh() {
	for _, a := range p.unweighed {
		a.heavy = a.amount > p.money/lightness
		for _, h := range a.holdings {
			if h != nil && a.heavy {
				h.heavy += a.amount
			}
		}
	}
	p.unweighed = nil
}

func (p *Pool) allot(now protocol.Instant, r *Request, keys *[kinds]key, found *[kinds]*holding, heavy bool) *Allotment {
	a := &Allotment{pool: p, keys: *keys, amount: r.Amount, risk: r.risk(), since: now, due: r.Due, heavy: heavy}
	p.held[a.class()] += a.amount
	for kind, h := range found {
		if Kind(kind) == NextHop && r.NextHop == "" {
			continue
		}
		if h == nil {
			h = p.holding(keys[kind])
		}
		h.amount, h.allotments, h.risk = h.amount+a.amount, h.allotments+1, h.risk+a.risk
		if a.heavy {
			h.heavy += a.amount
		}
		a.holdings[kind] = h
	}
	return a
}

func (a *Allotment) class() Class { return a.keys[Everyone].class }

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

func (a *Allotment) leave(kind Kind) {
	h := a.holdings[kind]
	if h == nil {
		return
	}
	a.holdings[kind] = nil
	h.amount, h.allotments, h.risk = h.amount-a.amount, h.allotments-1, h.risk-a.risk
	if a.heavy {
		h.heavy -= a.amount
	}
	if h.allotments == 0 {
		*h = holding{}
		delete(a.pool.holdings, a.keys[kind])
		a.pool.spare = append(a.pool.spare, h)
	}
}

// Lock notes that the proposal's escrow has come.
func (a *Allotment) Lock(now protocol.Instant) {
	a.leave(Proposals)
	a.since = now
	if k := a.keys[Corridor]; k.class == Prompt {
		a.uses = a.pool.prompt.begin(way{k.name, a.keys[NextHop].name, k.to}, a.amount, now.Add(a.pool.limits.Prompt.Duration))
	}
	for _, use := range a.uses {
		use.Until(a.due)
	}
}

// took is how long the parties have kept the money. An outage can keep it for any time, and that is held against nobody.
func (a *Allotment) took(now protocol.Instant) time.Duration {
	if a.due != 0 {
		now = min(now, a.due)
	}
	return max(now.Sub(a.since), 0)
}

// End gives the allotment up, and enters the outcome in the records.
func (a *Allotment) End(now protocol.Instant, executed bool) {
	locked := a.holdings[Proposals] == nil
	if executed && a.class() == Prompt && now.Sub(a.since) <= a.pool.limits.Prompt.Duration {
		a.pool.demand.note(now, a.pool.held[Prompt])
	}
	for _, use := range a.uses {
		use.End(now)
	}
	a.pool.held[a.class()] -= a.amount
	for kind := range kinds {
		a.leave(kind)
	}
	a.pool.enter(now, a, locked, executed)
}
