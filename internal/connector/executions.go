package connector

import (
	"log/slog"
	"math"
	"slices"
	"time"

	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// This file finds the signatures that no forward is waiting for, or that the stream is slow to bring. A ledger sends the news
// of an execution ahead of all other changes, and we read it from an index while the stream is behind.

const (
	// maxClaims is how many may wait on one ledger's word. Only a liar reaches it.
	maxClaims = 2 * maxOutgoing
	// maxPressing is all that can expire in a gap.
	maxPressing = 8 * maxExpiring
	// checksPerRound keeps a round short, however many executions a ledger makes up.
	checksPerRound = 256
	pollEvery      = 50 * time.Millisecond
	// newsTime is what each ledger's leader gets of a round, however many others are sending.
	newsTime = 6 * time.Millisecond
)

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
	if claimable(out) {
		v.check(executionOf(out))
	}
}

// check has an execution wait for checkExecutions.
func (v *venue) check(x *execution) {
	if !v.forged && v.unchecked.Len() < maxClaims {
		v.unchecked.Add(max(x.expiry, 1), x)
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
		if i := slices.IndexFunc(watched, func(in *venue) bool { return in.claims.Knows(x.Escrow) }); i >= 0 {
			on = watched[i : i+1]
		}
		for _, in := range on {
			if in != v {
				in.claims.Hear(v, x.Claim, x.expiry)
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
		v.readExecutions(now, protocol.Executions{Account: p.account, After: p.after, Before: protocol.Present, Since: since, Stale: true})
	}
	return 0
}

func (v *venue) readExecutions(now *protocol.Instant, m protocol.Executions) {
	v.ledger.Do(*now, &m, func(r *protocol.Reply) {
		found, refusal := ledgerclient.Found[protocol.Page](r)
		p, page, oldest := &v.poll, orEmpty(found), m.Before
		if !told(refusal) { // The next reading begins where this one did.
			p.after, p.covered, p.reading = min(p.after, m.After), false, false
			return
		}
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
