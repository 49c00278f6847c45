package ledgerclient

import (
	"time"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// busyPause is how long to wait before repeating a request that found a queue full.
const busyPause = 50 * time.Millisecond

// maxUnsure is how many claims on another ledger's word are repeated in a busyPause, which is as many as can fall due in one.
// A liar can have far more refused as Busy, and to repeat them all would put seconds of them ahead of every other request.
const maxUnsure = 512

// turnBits is how much of a tag, as it is sent, has the client's turn.
const turnBits = 8

// A Waiter is given the answer to a request, once. It must not change that.
type Waiter interface{ Replied(*protocol.Reply) }

// A Withdrawer is the Waiter of a Prepare that may be called off. If it has been when the
// Prepare is to be sent or repeated, a Void of its slot goes in its place.
type Withdrawer interface {
	Waiter
	Withdrawn() bool
}

// A Forgoer is the Waiter of a Prepare that may turn out not to be wanted. If it has when the Prepare is to be sent or repeated, its slot is only read.
type Forgoer interface {
	Waiter
	Forgone() bool
}

// A Departer is a Waiter that is also told each time that its request is sent, which may be long after it was made. It must make no request then.
type Departer interface {
	Waiter
	Departed()
}

type callback func(*protocol.Reply)

func (f callback) Replied(r *protocol.Reply) {
	if f != nil {
		f(r)
	}
}

type request struct {
	tag        uint64
	body       wire.Value
	party      Party
	waiter     Waiter
	lane, cost int
	sent       protocol.Instant // When it entered the window.
	first      protocol.Request // As it was first sent.

	place    uint64 // In the line's window, when it was last sent. Zero if it went past that.
	held     bool   // It waits for room in the line.
	pressing bool   // It need not: see overtakes.
	again    bool   // See protocol.Request.

	// If it began as a Prepare:
	prepare *protocol.Prepare
	within  time.Duration
	charter *protocol.Charter
	turn    uint64         // In which it was made,
	era     protocol.EraID // and in which era. DoInEra sets this too.
}

// Do sends a request until it is answered, and then calls done, unless that is nil.
// If it must queue, it does so as the account that it names. Use DoFor for a request
// that names none, such as a Claim, or that somebody else has caused.
func (c *Client) Do(now protocol.Instant, body wire.Value, done func(*protocol.Reply)) {
	c.Submit(now, Party{Account: accountIn(body)}, body, callback(done))
}

// DoInEra is Do for a command that rests on what the present era has shown. It is never sent in another.
// Its reply is then nil, and it may or may not have been carried out.
func (c *Client) DoInEra(now protocol.Instant, body wire.Value, done func(*protocol.Reply)) {
	c.DoInEraFor(now, Party{Account: accountIn(body)}, body, done)
}

// DoInEraFor is DoInEra for a party.
func (c *Client) DoInEraFor(now protocol.Instant, party Party, body wire.Value, done func(*protocol.Reply)) {
	c.enqueue(now, &request{body: body, party: party, waiter: callback(done), era: c.Era()})
}

// VoidAgain is Do for the end of an order that our own record has as refunded.
func (c *Client) VoidAgain(now protocol.Instant, void *protocol.Void, done func(*protocol.Reply)) {
	c.enqueue(now, &request{body: void, party: Party{Account: void.Payer}, waiter: callback(done), again: true})
}

// DoFor is Submit with a function for its waiter.
func (c *Client) DoFor(now protocol.Instant, party Party, body wire.Value, done func(*protocol.Reply)) {
	c.Submit(now, party, body, callback(done))
}

// Submit sends a request until it is answered. The waiter may be nil. However many requests a party has, it delays others only by its turn.
func (c *Client) Submit(now protocol.Instant, party Party, body wire.Value, w Waiter) {
	c.enqueue(now, &request{body: body, party: party, waiter: w})
}

// Prepare is SubmitPrepare for the payer, with a function for its waiter.
func (c *Client) Prepare(now protocol.Instant, p *protocol.Prepare, within time.Duration, charter *protocol.Charter, done func(*protocol.Reply)) {
	c.SubmitPrepare(now, Party{Account: p.Payer}, p, within, charter, callback(done))
}

// SubmitPrepare is Submit for a Prepare whose deadline must be within some time of the ledger's, unless that time is zero.
// It first has the ledger adopt the charter, if the escrow needs that. In a new era it is not repeated, and its slot is only read.
func (c *Client) SubmitPrepare(now protocol.Instant, party Party, p *protocol.Prepare, within time.Duration, charter *protocol.Charter, w Waiter) {
	r := &request{body: p, party: party, waiter: w, prepare: p, within: within, charter: charter, turn: c.turn, era: c.Era()}
	if charter == nil || c.adopted[p.Terms.Committee] >= p.Terms.Deadline {
		c.enqueue(now, r)
	} else {
		c.DoFor(now, party, charter, func(*protocol.Reply) { c.enqueue(c.now, r) })
	}
}

// ClaimNow sends a claim past the window. A ledger serves a connector's claims by
// expiry, so it must have all that are pressing. The caller bounds their number, and says when each becomes so.
func (c *Client) ClaimNow(now protocol.Instant, member string, claim *protocol.Claim, pressing protocol.Instant, w Waiter) {
	r := &request{body: claim, party: Party{Member: member}, lane: claims, waiter: w}
	c.now, r.pressing = now, pressing <= now.Add(reviewEvery)
	c.start(now, r)
	if !c.overtakes(r) {
		c.line.later = append(c.line.later, laterClaim{r.tag, pressing})
	}
}

func (c *Client) enqueue(now protocol.Instant, r *request) {
	c.now = now
	r.lane, r.cost = classify(now, r.body)
	r.pressing = r.lane == executions // A claim waits for its answer.
	if l := &c.lanes[r.lane]; l.waiting.Len() > 0 || l.sent >= window || !r.pressing && !c.lineHasRoom() {
		l.waiting.Push(r, r.cost, r.party.Member, r.party.Account)
		c.queued++
	} else {
		c.start(now, r)
	}
}

// Abandon forgets the requests made for a party's Member. They are not repeated or answered, but may yet be carried out.
func (c *Client) Abandon(member string) {
	c.queued -= c.Queued(member)
	for i := range c.lanes {
		c.lanes[i].waiting.Drop(member)
	}
	c.line.held.Drop(member)
	for _, r := range c.pending {
		if r.party.Member == member {
			c.end(r)
		}
	}
}

// start puts a request in its lane's window.
func (c *Client) start(now protocol.Instant, r *request) {
	c.tag++
	r.tag, r.sent = c.tag, now
	c.pending[r.tag] = r
	c.lanes[r.lane].sent += r.cost
	c.sendWhenClear(r)
}

func (c *Client) end(r *request) {
	delete(c.pending, r.tag)
	c.lanes[r.lane].sent -= r.cost
}

// startWaiting starts a lane's next request, if it has one and room for it.
func (c *Client) startWaiting(now protocol.Instant, l *lane) bool {
	if l.sent >= window || l.waiting.Len() == 0 {
		return false
	}
	r, _ := l.waiting.Pop()
	c.queued--
	c.start(now, r)
	return true
}

func (c *Client) send(r *request) {
	outdated := r.era != c.Era() && r.era != (protocol.EraID{})
	if outdated && r.prepare == nil {
		c.end(r)
		r.waiter.Replied(nil)
		return
	}
	if p := r.prepare; p != nil && r.body == wire.Value(p) {
		if w, ok := r.waiter.(Withdrawer); ok && w.Withdrawn() {
			r.body = &protocol.Void{Slot: p.Slot, Deadline: max(p.Terms.Deadline, p.Expiry)}
		} else if w, ok := r.waiter.(Forgoer); ok && w.Forgone() {
			r.body = p.Find()
		} else if outdated {
			r.body = p.Find() // It may have been carried out and lost, and its verdict would then settle it with no other hop.
		}
	}
	m := &r.first
	if m.Body != nil {
		m = new(protocol.Request)
	}
	*m = protocol.Request{
		Tag: r.tag<<turnBits | uint64(uint8(c.turn)), Body: r.body, Within: r.within, Term: c.fence.termFor(r),
		Kept: r.body == wire.Value(r.prepare) && c.reader.Places > 0, Again: r.again,
	}
	c.transmit(r, m)
	if w, ok := r.waiter.(Departer); ok {
		w.Departed()
	}
}

// reply takes the answer to the request that was sent under a tag.
func (c *Client) reply(tag uint64, m *protocol.Reply) {
	r := c.pending[tag>>turnBits]
	if r == nil || r.held || uint8(tag) != uint8(c.turn) {
		return
	}
	c.line.window.Read(c.now, r.place)
	if m.Refusal == protocol.Busy {
		if r.mayRecall() {
			c.demote(r)
		} else {
			c.again.Add(c.now, r.tag)
		}
		return
	}
	if c.fence.refuses(r, m) {
		return
	}
	c.end(r)
	if c.now.Sub(r.sent) > c.Ledger.Bounds().Worst() && r.timed() {
		if c.late = c.now; r.sent > c.lapsed {
			c.lapsed, c.relapsed = c.now, c.now.Sub(c.lapsed).Abs() < relapseTime
		}
	}
	switch {
	case m.Refusal == protocol.NoCharter && r.charter != nil && r.turn != c.turn: // It was repeated to a ledger that has lost the charter in a restore.
		c.SubmitPrepare(c.now, r.party, r.prepare, r.within, r.charter, r.waiter)
	case r.waiter != nil:
		r.waiter.Replied(m)
	}
}

func (c *Client) repeatBusy(now protocol.Instant) {
	for tag := range c.again.Due(now) {
		switch r := c.pending[tag]; {
		case r == nil:
		case r.unsure():
			c.unsure.Push(tag, 1, r.party.Member)
		default:
			c.sendWhenClear(r)
		}
	}
	if c.unsure.Len() > 0 && now.Sub(c.resumed).Abs() >= busyPause {
		c.resumed = now
		for range min(c.unsure.Len(), maxUnsure) {
			if tag, _ := c.unsure.Pop(); c.pending[tag] != nil {
				c.sendWhenClear(c.pending[tag])
			}
		}
	}
	c.out.WakeAt(c.again.Next())
	if c.unsure.Len() > 0 {
		c.out.WakeAt(c.resumed.Add(busyPause))
	}
}

// Slow reports whether the ledger is out of reach, is close to breaking its
// published bounds, or broke them a moment ago.
func (c *Client) Slow(now protocol.Instant) bool {
	b := c.Ledger.Bounds()
	if now < c.late || now.Sub(c.late) >= b.Worst() { // The first means that our clock was ahead, and the ledger was not late.
		c.late = 0
	}
	return c.late != 0 || c.Stuck(now)
}

// relapseTime is how soon a ledger must be late again, for that to be more than a stall.
const relapseTime = 30 * time.Second

// StaysSlow is Slow, but forgives one stall as soon as it is over. It is for what no delay can lose.
func (c *Client) StaysSlow(now protocol.Instant) bool {
	return c.relapsed && c.Slow(now) || c.Stuck(now)
}

// Stuck is Slow without the memory, for a member that has no money at stake. What was late a moment ago may have been its own process.
func (c *Client) Stuck(now protocol.Instant) bool {
	b := c.Ledger.Bounds()
	return !c.live || c.Delay(now) > b.Worst()-b.Failover/2
}

// Pending is the number of requests not yet answered.
func (c *Client) Pending() int { return len(c.pending) + c.queued }

// Queued is the number of requests that wait for room in a window: all of them,
// those of a party's Member, or those of a Member and an Account.
func (c *Client) Queued(party ...string) (n int) {
	if c.queued == 0 || len(party) == 0 {
		return c.queued
	}
	for i := range c.lanes {
		n += c.lanes[i].waiting.Len(party...)
	}
	return n
}

// QueuedWhileShut is Queued for a member, without the commands that a restored ledger takes only once it opens.
// Whatever that opening waits for must not be bounded by those.
func (c *Client) QueuedWhileShut(member string) int {
	return c.Queued(member) - c.lanes[commands].waiting.Len(member)
}

// Delay is how long the ledger has had the oldest request that it has not answered.
// Time in our own queue does not count, nor do requests that junk causes, or one party's flood would make the ledger slow for all.
func (c *Client) Delay(now protocol.Instant) time.Duration {
	if len(c.pending) == 0 {
		c.oldest = c.tag + 1
	}
	for ; c.oldest <= c.tag; c.oldest++ {
		if r := c.pending[c.oldest]; r != nil && r.timed() {
			r.sent = min(r.sent, now) // If our clock was ahead, this one would hide the wait of all that follow.
			return now.Sub(r.sent)
		}
	}
	return 0
}
