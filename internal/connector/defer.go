package connector

import (
	"slices"
	"time"

	"example.com/relay/protocol"
)

// A waiting node gives its partner time to claim first, or every universal hop would have its signature checked and its claim logged twice.
// It does so only if the outgoing escrow executed well before its expiry. The gap allows for an execution at the last instant, so that time is spare.
const (
	// spareTime covers partnersTurn, turnSlack, and the ticks for which a ledger may keep such news back.
	spareTime    = 2 * time.Second
	partnersTurn = 400 * time.Millisecond
	// turnSlack lets the turn end in a round that the node has anyway.
	turnSlack = 500 * time.Millisecond
)

type deferred struct {
	at *venue
	*execution
}

// executed takes the stream's news of an outgoing escrow.
func (s *Standby) executed(at *venue, out *protocol.Escrow) {
	if s.deferred.Wait > 0 && !s.alone && claimable(out) && out.Expiry.Sub(out.SettledAt) > spareTime && s.deferred.Len() < maxClaims {
		s.deferred.Add(s.now, deferred{at, executionOf(out)})
	} else {
		at.executed(out)
	}
}

// endTurns takes up the claims that the partner is not seen to have made.
func (s *Standby) endTurns() {
	for d := range s.deferred.Due(s.now) {
		settled := func(in *venue) bool { return in.claims.Knows(d.Escrow) && !in.claims.Holds(d.Escrow) }
		if !slices.ContainsFunc(s.venues.watched, settled) {
			d.at.check(d.execution)
		}
	}
	if s.deferred.Len() > 0 {
		s.out.WakeAt(s.deferred.Next().Add(turnSlack))
	}
}
