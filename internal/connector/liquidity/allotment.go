package liquidity

import (
	"time"

	"example.com/relay/internal/node/warm"
	"example.com/relay/protocol"
)

// An Allotment is one payment's part of a pool, from its proposal until it settles.
type Allotment struct {
	pool *Pool
	*lane
	sender, receiver party
	amount           protocol.Amount
	risk             float64
	since, due       protocol.Instant
	uses             []*Use[way] // If it is prompt, and locked.

	heavy         bool // See holding.
	onSendersWord bool
	locked, ended bool
}

// draft returns the allotment that a request would have. It is not yet counted.
func (p *Pool) draft(now protocol.Instant, r *Request) Allotment {
	return Allotment{
		pool: p, lane: p.laneOf(now, r), amount: r.Amount, risk: r.risk(), since: now, due: r.Due,
		sender: partyOf(&p.secret, Sender, 0, r.Origin, r.Sender), receiver: partyOf(&p.secret, Receiver, 0, r.Origin, r.Receiver),
	}
}

// Adopt counts an escrow that was prepared before we started.
func (p *Pool) Adopt(preparedAt protocol.Instant, r Request) *Allotment {
	a := new(p.draft(preparedAt, &r))
	a.heavy = p.money > 0 && r.Amount > p.money/lightness
	if p.count(a, 1); p.money == 0 {
		p.unweighed = append(p.unweighed, a)
	}
	a.Lock(preparedAt)
	return a
}

// weigh finds the heavy ones among those that were adopted before we knew what the account has.
func (p *Pool) weigh() {
	for _, a := range p.unweighed {
		if !a.ended && a.amount > p.money/lightness {
			p.count(a, -1)
			a.heavy = true
			p.count(a, 1)
		}
	}
	p.unweighed = nil
}

// Lock notes that the proposal's escrow has come.
func (a *Allotment) Lock(now protocol.Instant) {
	if a.locked || a.ended {
		panic("liquidity: an allotment that is no proposal is locked")
	}
	a.buckets[Proposals].count(a, -1)
	a.locked, a.since = true, now
	if a.class == Prompt {
		a.uses = a.pool.prompt.begin(a.way, a.amount, now.Add(a.pool.limits.Prompt.Duration))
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

// Expect warms what End will need.
func (a *Allotment) Expect() {
	warm.Value(a.lane)
	a.pool.credit.expect(a.sender)
	a.pool.credit.expect(a.receiver)
}

// End gives the allotment up, and enters the outcome in the records.
func (a *Allotment) End(now protocol.Instant, executed bool) {
	if a.ended {
		panic("liquidity: an allotment ends twice")
	}
	if executed && a.class == Prompt && now.Sub(a.since) <= a.pool.limits.Prompt.Duration {
		a.pool.demand.note(now, a.pool.held[Prompt])
	}
	for _, use := range a.uses {
		use.End(now)
	}
	a.ended = true
	a.pool.count(a, -1)
	a.pool.enter(now, a, executed)
}
