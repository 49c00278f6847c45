// Package claims gets a connector's claims to one ledger in time. A claim that comes late is money lost, so nothing that others can
// send may delay one. Claims leave in order of expiry, and those that rest on one other ledger's word wait apart from all the rest.
// That is enough because the connector bounds how many can fall due together, and held.go which may be hurried.
package claims

import (
	"log/slog"
	"slices"

	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const (
	// Window is how many claims a ledger has from us at once, on one other's word. They can no longer be overtaken.
	Window = 4096
	// While few are unanswered, each is pressing once its answer is overdue: so few cannot be in the way of one that is due.
	few = 16
	// maxUnchosen replaces that for the hearsay of a ledger on which we do not trade, since there may be many of those.
	maxUnchosen = 32
)

// Limits follow from how much a connector takes on.
type Limits struct {
	// Pressing is the window for claims that cannot wait. The ledger serves those first, and may leave the
	// others in its queue for long, so they must not share one.
	Pressing int
	Waiting  int // How many more may wait. Only a liar should reach it.
}

// A Source is a ledger on which we have paid out, and which tells us signatures.
type Source interface {
	ID() string
	Chosen() bool // We have, or had, a pair there.
}

// A Claimer makes the claims on one ledger.
type Claimer struct {
	ledger *ledgerclient.Client
	self   Source
	limits Limits
	queues []*Queue
	shown
}

// New returns one that knows of no escrow.
func New(ledger *ledgerclient.Client, self Source, limits Limits) *Claimer {
	c := &Claimer{ledger: ledger, self: self, limits: limits}
	c.ForgetEscrows()
	ledger.Holds = c.Holds
	return c
}

// A Queue has the claims for what we paid on one source. Each has its own, since it could make up
// any number. Those that the ledger has itself proven are kept as if they had been paid there.
type Queue struct {
	of     *Claimer
	source Source
	member string              // Its name in the client's queues, which no member could have.
	due    node.Timers[*Claim] // Those yet to be sent for escrows that we have seen, by their expiry.
	// hearsay is the unanswered claims for escrows that we have not seen. They are never pressing, and are proven if the escrow is shown.
	hearsay       map[protocol.EscrowID]*Claim
	unsent        node.Timers[*Claim] // Of those, by the outgoing escrow's expiry.
	waiting, sent int
	sentHearsay   int
	closed        bool
}

// A Claim is one that is to be made.
type Claim struct {
	protocol.Claim
	Expiry    protocol.Instant // Of its escrow, unless it is hearsay.
	Collector Collector        // If it has one, it is made even if its escrow is known to have settled.

	queue   *Queue // Once it has been sent.
	hearsay bool
}

// A Collector is told the answer to its claim.
type Collector interface{ Collected(protocol.Refusal) }

// For returns a source's queue.
func (c *Claimer) For(source Source) *Queue {
	i := slices.IndexFunc(c.queues, func(q *Queue) bool { return q.source == source })
	if i < 0 {
		i = len(c.queues)
		c.queues = append(c.queues, &Queue{of: c, source: source, member: "ledger " + source.ID(), hearsay: map[protocol.EscrowID]*Claim{}})
	}
	return c.queues[i]
}

// AnyClosed reports whether any queue is.
func (c *Claimer) AnyClosed() bool { return slices.ContainsFunc(c.queues, (*Queue).Closed) }

// Unchosen counts the unanswered claims that rest on a source which nobody chose.
func (c *Claimer) Unchosen() (n int) {
	for _, q := range c.queues {
		if !q.source.Chosen() {
			n += q.sent
		}
	}
	return n
}

// Hear makes the claim for a genuine execution on a source. If it is hearsay, it takes its place by a time.
func (c *Claimer) Hear(source Source, m protocol.Claim, place protocol.Instant) {
	if c.Knows(m.Escrow) {
		c.prove(m)
	} else if q := c.For(source); q.hasRoom() && q.hearsay[m.Escrow] == nil {
		q.waiting++
		q.hearsay[m.Escrow] = &Claim{Claim: m, hearsay: true}
		q.unsent.Add(max(place, 1), q.hearsay[m.Escrow])
	}
}

// Unanswered reports whether a claim that Hear has made for a source may have no answer yet.
func (c *Claimer) Unanswered(source Source) bool {
	proven := c.For(c.self)
	return len(c.For(source).hearsay) > 0 || proven.waiting+proven.sent > 0
}

// Send sends those that there is room for, and asks for a round when the next becomes pressing.
func (c *Claimer) Send(now protocol.Instant, out *node.Outbox) {
	for _, q := range c.queues {
		if q.waiting > 0 {
			out.WakeAt(q.sendDue(now))
			q.sendHearsay(now)
		}
	}
}

func (q *Queue) hasRoom() bool { return q.waiting < q.of.limits.Waiting && !q.closed }

// Add queues a claim for an escrow that we have seen, and reports whether there was room.
func (q *Queue) Add(next *Claim) bool {
	if !q.hasRoom() {
		return false
	}
	q.waiting++
	q.due.Add(max(next.Expiry, 1), next)
	return true
}

// WantsMore reports whether less than a window is waiting.
func (q *Queue) WantsMore() bool { return !q.closed && q.waiting < Window }

// Sent is how many have no answer.
func (q *Queue) Sent() int { return q.sent }

func (q *Queue) sendDue(now protocol.Instant) (wake protocol.Instant) {
	for q.due.Len() > 0 {
		pressing := q.due.Next().Add(-q.of.ledger.Ledger.Bounds().Pressing())
		if q.sent >= Window && pressing > now {
			return pressing
		}
		if q.sent >= Window+q.of.limits.Pressing {
			break
		}
		if next := q.take(&q.due); next.Collector != nil || q.of.Holds(next.Escrow) {
			q.send(now, next, pressing)
		}
	}
	return 0
}

func (q *Queue) sendHearsay(now protocol.Instant) {
	for q.unsent.Len() > 0 && q.sent < Window && (q.source.Chosen() || q.sentHearsay < maxUnchosen) {
		if next := q.take(&q.unsent); q.hearsay[next.Escrow] == next {
			q.sentHearsay++
			q.send(now, next, protocol.Never)
		}
	}
}

func (q *Queue) take(from *node.Timers[*Claim]) (first *Claim) {
	for first = range from.Due(protocol.Never) {
		break
	}
	q.waiting--
	return first
}

func (q *Queue) send(now protocol.Instant, next *Claim, pressing protocol.Instant) {
	if b := q.of.ledger.Ledger.Bounds(); q.sent < few && !next.hearsay {
		pressing = min(pressing, now.Add(2*(b.Message+b.Commit)))
	}
	q.sent++
	next.queue = q
	q.of.ledger.ClaimNow(now, q.member, &next.Claim, pressing, next)
}

// Replied implements ledgerclient.Waiter.
func (c *Claim) Replied(r *protocol.Reply) {
	q := c.queue
	if q.sent--; c.hearsay {
		q.sentHearsay--
		delete(q.hearsay, c.Escrow)
	} else if c.Collector != nil {
		c.Collector.Collected(r.Refusal)
	}
	if r.Refusal == protocol.BadSignature {
		q.Close()
	}
}

// Close is for a queue that has had a bad signature. We cannot tell which ledger lied, but we make
// no more of these, since a ledger checks none of our claims while we send it forgeries.
func (q *Queue) Close() {
	slog.Error("a ledger has lied about a signature, and this pair is closed", "from", q.of.self.ID(), "to", q.source.ID())
	*q = Queue{of: q.of, source: q.source, member: q.member, closed: true}
	q.of.ledger.Abandon(q.member)
}

// Closed reports whether that has happened.
func (q *Queue) Closed() bool { return q.closed }
