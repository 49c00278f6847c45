package notary

import (
	"math/bits"
	"slices"
	"time"

	"example.com/relay/internal/notary/committee/deliver"
	"example.com/relay/internal/notary/committee/fastpath"
	"example.com/relay/protocol"
)

// This file is what becomes of a gathered batch while a vote is lacking. The first member from its carrier on that has voted puts it into the
// log, which needs only a quorum, and then sends each ledger the certificates. So a late member costs a block, and no ledger more packets.

const (
	// The last votes are given a quarter of a beat after a quorum's, or leastStraggle. The log would take about as long.
	leastStraggle = 25 * time.Millisecond
	// The next voter stands in after standInWait, and so on. It waits offerWait more for each member that has offered the batch to the log.
	standInWait = 60 * time.Millisecond
	offerWait   = 250 * time.Millisecond

	// Once no seal has been on time for absentBeats, or leastAbsence, a member is more than slow. Ledgers must then see for themselves which.
	absentBeats  = 50
	leastAbsence = time.Second
)

// gather takes up a batch that this member has just voted for. It returns the set of members that wait for the vote.
func (s *seat) gather(c *candidate) (waiting uint64) {
	s.gathering = append(s.gathering, c)
	for i := range s.committee.F() + 1 {
		waiting |= 1 << ((c.Of.Carrier + i) % len(s.names))
	}
	return waiting
}

// testifies reports whether the vote for a gathered batch goes straight to the ledgers too. Under a long beat one carrier's turns are sample enough.
func (s *seat) testifies(c *candidate) bool {
	beat := s.rounds.Beat().Every
	return s.fast.Straggled(s.clock) > max(absentBeats*beat, leastAbsence) && (beat < protocol.LongestLedgerBeat || c.Of.Carrier == 0)
}

// rank is how many voters come before this member, from a batch's carrier on.
func (s *seat) rank(c *candidate) (rank int) {
	for member := c.Of.Carrier; member != s.me; member = (member + 1) % len(s.names) {
		rank += int(c.Voters >> member & 1)
	}
	return rank
}

// overdue is when this member stops waiting for a batch's seal, and for those that come before it.
func (s *seat) overdue(c *candidate) protocol.Instant {
	at := c.Quorate
	if at == 0 {
		at = c.Began.Add(fastpath.MostWait)
	} else if !c.Quiet {
		at = at.Add(max(s.rounds.Beat().Every/4, leastStraggle))
	}
	return at.Add(time.Duration(s.rank(c))*standInWait + time.Duration(bits.OnesCount64(c.Offerers))*offerWait)
}

// carryGathered logs the batches that are overdue, at most twice in a beat, and passes on what the log has decided.
func (s *seat) carryGathered() {
	var waiting []*candidate
	next := protocol.Never
	s.gathering = slices.DeleteFunc(s.gathering, func(c *candidate) bool {
		switch {
		case c.Seal != nil, s.clock.Sub(c.Began) > deliver.RemindWithin:
			return true
		case c.Of.Decided():
			s.relay.Paged(c.Of.Sheet, c.Of.Carrier, c.Carried || c.Offerers == 0 && s.rank(c) == 0, c.Of.Verdict)
			return true
		case !c.Carried && s.fast.Open(c) && s.rank(c) <= s.committee.F():
			waiting, next = append(waiting, c), min(next, s.overdue(c))
		}
		return false
	})
	if waiting == nil || !s.due(max(next, s.logged.Add(max(s.rounds.Beat().Every/2, relayEvery)))) {
		return
	}
	// The block is the cost, so those that would be overdue a little later go too.
	waiting = slices.DeleteFunc(waiting, func(c *candidate) bool {
		return s.overdue(c).Sub(s.clock) > leastStraggle || !s.fast.Back(c) || !s.needed(c)
	})
	for _, c := range waiting {
		c.Carried, s.logged = true, s.clock
	}
	s.logBatches(waiting)
}
