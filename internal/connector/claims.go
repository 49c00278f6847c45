package connector

import (
	"log/slog"
	"math"
	"slices"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A claim that comes late is money lost, so nothing that others can send may delay one.
// The ledger sends the news of an execution ahead of all other changes, we read
// it from an index while the stream is behind, and claims leave in order of expiry.
// That is enough because room.go bounds how many can fall due together, and held.go which may be hurried.

const (
	// maxClaiming is how many claims a ledger has from us at once, on one other's word. They can no longer be overtaken.
	maxClaiming = 4096
	// maxPressing is the same for claims that cannot wait. The ledger serves those first, and may leave the
	// others in its queue for long, so they must not share a window. It is all that can expire in a gap.
	maxPressing = 8 * maxExpiring
	// maxUnchosen replaces maxClaiming for the hearsay of a ledger on which we do not trade, since there may be many of those.
	maxUnchosen = 32
	// maxClaims is how many more may wait. Only a liar reaches it.
	maxClaims = 2 * maxOutgoing
	// checksPerRound keeps a round short, however many executions a ledger makes up.
	checksPerRound = 256
	pollEvery      = 50 * time.Millisecond
	// newsTime is what each ledger's leader gets of a round, however many others are sending.
	newsTime = 6 * time.Millisecond
)

// claims are those to be made on one ledger for what we paid on another. Each such other has its own, since it could make
// up any number. Those that the ledger has itself proven are kept as if they had been paid there.
type claims struct {
	on, paidOn *venue
	due        node.Timers[*claim] // Those yet to be sent for escrows that we have seen, by their expiry.
	// hearsay is the unanswered claims for escrows that we have not seen. They are never pressing, and are proven if the escrow is shown.
	hearsay       map[protocol.EscrowID]*claim
	unsent        node.Timers[*claim] // Of those, by the outgoing escrow's expiry.
	waiting, sent int
	sentHearsay   int
	read          bookmark // In that ledger's history.
	// forged says that one had a bad signature. We cannot tell which ledger lied, but we make
	// no more of these, since a ledger checks none of our claims while we send it forgeries.
	forged bool
}

type claim struct {
	protocol.Claim
	expiry    protocol.Instant // Of its escrow, unless it is hearsay.
	collector collector        // If it is a forward's.
	queue     *claims          // Once it has been sent.
	hearsay   bool
}

// A collector is told whether its claim was paid.
type collector interface{ collected(paid bool) }

func (v *venue) claimsFor(paidOn *venue) *claims {
	i := slices.IndexFunc(v.claims, func(q *claims) bool { return q.paidOn == paidOn })
	if i < 0 {
		i = len(v.claims)
		v.claims = append(v.claims, &claims{on: v, paidOn: paidOn, hearsay: map[protocol.EscrowID]*claim{}})
	}
	return v.claims[i]
}

func (q *claims) hasRoom() bool { return q.waiting < maxClaims && !q.forged }

// add queues a claim for an escrow that we have seen.
func (q *claims) add(next *claim) {
	if q.hasRoom() {
		q.waiting++
		q.due.Add(max(next.expiry, 1), next)
	}
}

// claimFor makes the claim for a genuine execution on another ledger. If it is hearsay, it takes its place by a time.
func (v *venue) claimFor(paidOn *venue, x *execution, place protocol.Instant) {
	if v.knows(x.Escrow) {
		v.prove(x.Claim)
	} else if q := v.claimsFor(paidOn); q.hasRoom() && q.hearsay[x.Escrow] == nil {
		q.waiting++
		q.hearsay[x.Escrow] = &claim{Claim: x.Claim, hearsay: true}
		q.unsent.Add(max(place, 1), q.hearsay[x.Escrow])
	}
}

// sendClaims sends those of one queue that there is room for, and returns when the next becomes pressing, or zero.
func (v *venue) sendClaims(now protocol.Instant, q *claims) (wake protocol.Instant) {
	for q.due.Len() > 0 {
		pressing := q.due.Next().Add(-v.ledger.Ledger.Bounds().Pressing())
		if q.sent >= maxClaiming && pressing > now {
			wake = pressing
			break
		}
		if q.sent >= maxClaiming+maxPressing {
			break
		}
		if next := q.take(&q.due); next.collector != nil || v.holds(next.Escrow) {
			q.send(now, next, pressing)
		}
	}
	for q.unsent.Len() > 0 && q.sent < maxClaiming && (q.paidOn.chosen || q.sentHearsay < maxUnchosen) {
		if next := q.take(&q.unsent); q.hearsay[next.Escrow] == next {
			q.sentHearsay++
			q.send(now, next, never)
		}
	}
	return wake
}

func (q *claims) take(queue *node.Timers[*claim]) (first *claim) {
	for first = range queue.Due(math.MaxInt64) {
		break
	}
	q.waiting--
	return first
}

func (q *claims) send(now protocol.Instant, next *claim, pressing protocol.Instant) {
	q.sent++
	next.queue = q
	q.on.ledger.ClaimNow(now, q.paidOn.name, &next.Claim, pressing, next)
}

// Replied implements ledgerclient.Waiter.
func (c *claim) Replied(r *protocol.Reply) {
	q := c.queue
	if q.sent--; c.hearsay {
		q.sentHearsay--
		delete(q.hearsay, c.Escrow)
	} else if c.collector != nil {
		c.collector.collected(r.Refusal == protocol.OK)
	}
	if r.Refusal == protocol.BadSignature {
		q.close()
	}
}

// An execution is a ledger's word that one of our escrows there has executed, when we know of no such forward.
// The incoming ledger reserves only one claim for each escrow, and a liar must not have us waste it. So we check the
// signature against the terms that it shows, and name their payment in the claim, in case it has made those up.
type execution struct {
	protocol.Claim
	receiver protocol.PublicKey
	expiry   protocol.Instant
}

func executionOf(out *protocol.Escrow) *execution {
	m := protocol.Claim{Escrow: protocol.EscrowID(out.Key), Signature: out.Acceptance.Signature, Payment: new(out.Terms.ID())}
	return &execution{m, out.Terms.Signer(), out.Expiry}
}

// executed claims the incoming escrow of an outgoing one on this ledger, if that calls for it.
func (v *venue) executed(out *protocol.Escrow) {
	if claimable(out) && !v.forged && v.unchecked.Len() < maxClaims {
		v.unchecked.Add(max(out.Expiry, 1), executionOf(out))
	}
}

// checkExecutions takes a round's worth of one ledger's, from those that expire first.
// The outgoing slot's key names the incoming escrow but not its ledger, so it tries each unless one has shown the escrow.
func (v *venue) checkExecutions(watched, claimedOn []*venue) {
	var batch []*execution
	for x := range v.unchecked.Due(math.MaxInt64) {
		batch = append(batch, x)
		if len(batch) == checksPerRound {
			break
		}
	}
	for _, x := range v.genuine(batch) {
		on := claimedOn
		if i := slices.IndexFunc(watched, func(in *venue) bool { return in.knows(x.Escrow) }); i >= 0 {
			on = watched[i : i+1]
		}
		for _, in := range on {
			if in != v {
				in.claimFor(v, x, x.expiry)
			}
		}
	}
}

// genuine returns a batch of this ledger's executions, up to the first false one. After that we believe no more.
func (v *venue) genuine(batch []*execution) []*execution {
	checks := make([]protocol.Check, len(batch))
	for i, x := range batch {
		checks[i] = protocol.Check{Key: x.receiver, Hash: x.Payment.Acceptance(), Signature: x.Signature}
	}
	i := slices.Index(protocol.VerifyEach(checks), false)
	if i < 0 {
		return batch
	}
	slog.Error("a ledger has lied about a signature, and we pay out nothing more there in universal mode", "ledger", v.id)
	v.forged, v.unchecked, v.history.page = true, node.Timers[*execution]{}, nil
	return batch[:i]
}

func (q *claims) close() {
	slog.Error("a ledger has lied about a signature, and this pair is closed", "from", q.on.id, "to", q.paidOn.id)
	*q = claims{on: q.on, paidOn: q.paidOn, forged: true}
	q.on.ledger.Abandon(q.paidOn.name)
}

// A poll reads what a connector's outgoing escrows have done while its stream is not live: after
// a start or a failover. The stream would tell it too, but only among all that anyone has paid it.
type poll struct {
	account  string
	executed func(out *protocol.Escrow)

	after   uint64 // Executions up to this cursor are known.
	covered bool   // The stream has been live since the last reading began.
	reading bool
	next    protocol.Instant

	began  protocol.Instant
	oldest uint64 // The cursor at which the first reading ended, and history begins. Zero until then.
}

// pollExecutions returns when it should be called again, or zero. A reading goes back one gap, by this ledger's own bounds,
// since it serves the oldest first and holds up the next reading. No other ledger's word may lengthen that.
func (v *venue) pollExecutions(now *protocol.Instant, downtime time.Duration) protocol.Instant {
	p, live := &v.poll, v.ledger.Live()
	p.covered = p.covered && live
	if p.began == 0 || p.began > *now {
		p.began = *now
	}
	v.shown = min(v.shown, *now)
	switch wait := p.next.Sub(*now); {
	case p.reading:
	case p.covered:
		p.after = max(p.after, v.ledger.Cursor())
	case 0 < wait && wait <= pollEvery:
		return p.next
	default:
		p.covered, p.reading, p.next = live, true, now.Add(pollEvery)
		since := now.Add(-gap(v, v, downtime))
		v.readExecutions(now, protocol.Executions{Account: p.account, After: p.after, Before: protocol.Present, Since: since})
	}
	return 0
}

func (v *venue) readExecutions(now *protocol.Instant, m protocol.Executions) {
	v.ledger.Do(*now, &m, func(r *protocol.Reply) {
		p, page, oldest := &v.poll, pageIn(r), m.Before
		for i := range page.Escrows {
			out := &page.Escrows[i]
			p.after, oldest = max(p.after, out.Cursor), out.Cursor
			p.executed(out)
		}
		p.reading = page.More
		if page.More {
			rest := m
			rest.Before = page.Next
			v.readExecutions(now, rest)
		} else if p.oldest == 0 {
			p.oldest = oldest
		}
	})
}

func pageIn(r *protocol.Reply) *protocol.Page {
	if page, ok := r.Body.(*protocol.Page); ok {
		return page
	}
	return new(protocol.Page) // The account has yet to be opened.
}
