package connector

import (
	"math"
	"time"

	"example.com/relay/internal/protocol"
)

// A claim that comes late is money lost, so nothing that others can send may delay one.
// The ledger sends the news of an execution ahead of all other changes, we read
// it from an index while the stream is behind, and claims leave in order of expiry.
// That is enough because room.go bounds how many can fall due together.

const (
	// maxClaiming is how many claims a ledger has from us at once. They can no longer be overtaken.
	maxClaiming = 4096
	pollEvery   = 50 * time.Millisecond
)

type claim struct {
	protocol.Claim
	done func(*protocol.Reply)
}

// claim takes the signature in an executed outgoing escrow to the incoming one, if that is on this ledger.
func (v *venue) claim(out *protocol.Escrow, done func(*protocol.Reply)) {
	v.claims.Add(max(out.Expiry, 1), &claim{protocol.Claim{Escrow: protocol.EscrowID(out.Key), Signature: *out.Signature}, done})
}

func (v *venue) sendClaims(now protocol.Instant) {
	if v.claiming >= maxClaiming {
		return
	}
	for next := range v.claims.Due(math.MaxInt64) {
		v.claiming++
		v.ledger.Do(now, &next.Claim, func(r *protocol.Reply) {
			v.claiming--
			if next.done != nil {
				next.done(r)
			}
		})
		if v.claiming >= maxClaiming {
			return
		}
	}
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
}

// pollExecutions returns when it should be called again, or zero. A reading goes back no further than since.
func (v *venue) pollExecutions(now *protocol.Instant, since protocol.Instant) protocol.Instant {
	p, live := &v.poll, v.ledger.Live()
	p.covered = p.covered && live
	switch wait := p.next.Sub(*now); {
	case p.reading:
	case p.covered:
		p.after = max(p.after, v.ledger.Cursor())
	case 0 < wait && wait <= pollEvery:
		return p.next
	default:
		p.covered, p.reading, p.next = live, true, now.Add(pollEvery)
		v.readExecutions(now, protocol.Executions{Account: p.account, After: p.after, Before: protocol.Present, Since: since})
	}
	return 0
}

func (v *venue) readExecutions(now *protocol.Instant, m protocol.Executions) {
	v.ledger.Do(*now, &m, func(r *protocol.Reply) {
		page, ok := r.Body.(*protocol.Page)
		if !ok {
			page = new(protocol.Page) // The account has yet to be opened.
		}
		for i := range page.Escrows {
			v.poll.after = max(v.poll.after, page.Escrows[i].Cursor)
			v.poll.executed(&page.Escrows[i])
		}
		v.poll.reading = page.More
		if page.More {
			rest := m
			rest.Before = page.Next
			v.readExecutions(now, rest)
		}
	})
}

// lookBack is how old an execution can be and still need a claim in a hurry: the longest gap, and as much again to spare.
func lookBack(listing *protocol.Listing) (d time.Duration) {
	for i := range listing.Pairs {
		d = max(d, 2*listing.Pairs[i].Gap)
	}
	return d
}
