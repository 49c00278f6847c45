package connector

import (
	"time"

	"example.com/relay/internal/connector/liquidity"
	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

const (
	// maxWaiting bounds the proposals of one class that wait for an account. An origin may have half, and a sender a quarter.
	maxWaiting = 2048
	// A queue is served every serveEvery, until maxMisses proposals have not fitted. So a siege that keeps it full costs little.
	serveEvery = 20 * time.Millisecond
	maxMisses  = 16
)

// A queue is the proposals that wait their turn for an account's money. They hold none of it,
// so they delay no payment that fits, and one that does not fit goes to the back.
type queue struct {
	turns flow.Queue[*waiter] // By class, origin and sender.
	rooms [liquidity.Classes]flow.Room
	due   protocol.Instant
}

// A waiter that has been released keeps its place until its turn comes, so that releasing makes no room for a flood.
type waiter struct {
	protocol.Propose
	origin, sender string
	class          liquidity.Class
	refusal        protocol.Refusal
}

func (q *queue) push(w *waiter) {
	q.rooms[w.class].Take(w.origin, 1, w.sender)
	q.turns.Push(w, 1, w.class.String(), w.origin, w.sender)
}

func (q *queue) pop() *waiter {
	w, _ := q.turns.Pop()
	q.rooms[w.class].Free(w.origin, 1, w.sender)
	return w
}

// passing reports whether a proposal was refused only for what other payments hold.
func (c *Connector) passing(m *protocol.Propose, refusal protocol.Refusal) bool {
	a := c.accounts[m.Leg.Out.Ledger]
	return (refusal == protocol.OverLimit || refusal == protocol.NoLiquidity) && a.pool.Passing(m.Leg.Out.Amount, a.free()) && !c.beyondLimits(m.In, m.Leg.Out) &&
		(m.Terms.Mode != protocol.Universal || m.Leg.Out.Amount <= c.universalCap(a))
}

// enqueue has a proposal wait, unless its origin's or its sender's share of the queue is full.
func (c *Connector) enqueue(m *protocol.Propose, r liquidity.Request, refusal protocol.Refusal) bool {
	a := c.accounts[m.Leg.Out.Ledger]
	w := &waiter{origin: r.Origin, sender: placeOf(r.Origin, &m.Leg, 0).Account, class: a.pool.Class(c.now, &r), refusal: refusal}
	room := &a.queue.rooms[w.class]
	room.Size, room.Reserve = maxWaiting, true
	if !room.Fits(w.origin, 1, w.sender) {
		return false
	}
	// Only what has been checked is kept, since the rest may be of any length.
	w.Propose = *m
	w.In.Payee, w.Leg = "", protocol.Leg{Out: m.Leg.Out, Destination: r.Destination, Sender: r.Sender, Receiver: r.Receiver}
	c.waiters[w.key()] = w
	a.queue.push(w)
	return true
}

func (w *waiter) key() proposalKey { return proposalKey{w.origin, w.Terms.Details, w.In.Ledger} }

func (c *Connector) serveWaiters() {
	for _, a := range c.traded {
		q := &a.queue
		if q.turns.Len() > 0 && (q.due <= c.now || q.due.Sub(c.now) > serveEvery) {
			q.due = c.now.Add(serveEvery)
			c.serve(q)
		}
		if q.turns.Len() > 0 {
			c.out.WakeAt(q.due)
		}
	}
}

func (c *Connector) serve(q *queue) {
	var missed []*waiter
	for q.turns.Len() > 0 && len(missed) < maxMisses {
		w := q.pop()
		if c.waiters[w.key()] != w {
			continue
		}
		d := c.retry(w)
		if c.now < w.Until && c.passing(&w.Propose, d.refusal) {
			missed = append(missed, w)
			continue
		}
		delete(c.waiters, w.key())
		c.answer(w.origin, &w.Propose, d)
	}
	for _, w := range missed {
		q.push(w)
	}
}

// retry judges a waiting proposal afresh, and agrees to it if it now fits.
func (c *Connector) retry(w *waiter) admission {
	d := admission{refusal: w.refusal}
	if c.now >= w.Until {
		return d
	}
	d.refusal = c.consider(w.origin, &w.Propose)
	if d.refusal != protocol.OK {
		return d
	}
	a, r := c.accounts[w.Leg.Out.Ledger], c.request(w.origin, &w.Terms, &w.Leg)
	r.Repeated = true
	d.Decision = a.pool.Admit(c.now, r, c.freeFor(a, w.Terms.Mode))
	if d.Allotment == nil {
		d.refusal = protocol.OverLimit
	} else {
		c.agree(w.origin, &w.Propose, d.Allotment)
	}
	return d
}
