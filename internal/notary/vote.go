package notary

import (
	"slices"
	"time"

	"example.com/relay/internal/notary/committee/deliver"
	"example.com/relay/internal/notary/committee/fastpath"
	"example.com/relay/internal/notary/committee/observe"
	"example.com/relay/protocol"
)

// This file is when a member may vote for a receiver's batch, and what it does with the seal. Nothing
// depends on the fast path: each member publishes its observations to the log once it has waited long enough.

const (
	// relayWait is added to the wait for votes in a busy committee, for the carrier to have the log decide without a seal.
	// Where few payments pass, members publish for themselves at once, which is a message quicker and needs no carrier.
	relayWait = 300 * time.Millisecond
	// backlogGrace is added to the wait for votes while the log is behind, if a seal has beaten it within gracePeriod.
	backlogGrace = 400 * time.Millisecond
	gracePeriod  = 2 * time.Second
)

type candidate = fastpath.Batch[*observe.Batch]

// voting is the part of a seat that feeds the fast path.
type voting struct {
	fast    *fastpath.Path[*observe.Batch]
	relay   *deliver.Relay
	durable []*candidate     // Those whose observations have been synced.
	useful  protocol.Instant // When a seal last brought most of its verdicts before the log did.
}

// patience is how long a new observation is kept from the log.
func (s *seat) patience(e observe.Event) time.Duration {
	switch {
	case !e.Fast:
		return 0
	case e.Payment.Gathered() && s.behindUntil == 0:
		return fastpath.MostWait + relayWait
	case s.busy() && s.behindUntil != 0:
		return max(fastpath.MostWait+backlogGrace, s.fast.Patience(e.By.Name)+relayWait)
	case s.busy():
		return s.fast.Patience(e.By.Name) + relayWait
	case s.behindUntil != 0 && s.clock.Sub(s.useful) < gracePeriod:
		// Full blocks slow every member, and to give up on a slow one would keep them full, for no gain.
		return max(fastpath.MostWait+backlogGrace, s.fast.Patience(e.By.Name))
	}
	return s.fast.Patience(e.By.Name)
}

// promise takes up a batch whose answers have all been acted on, and reports whether the member
// will vote for it once its disk is synced.
func (s *seat) promise(b *observe.Batch) bool {
	if b.Gather && b.News { // Whether or not it votes, since it may be the one honest member on duty.
		s.relay.Watch(s.clock, b.Sheet, b.Carrier, b.Decided)
	}
	if b.Votable() && s.observer.MayVote(b.From) && s.publisher.MayPromise(b.From, len(b.Payments)) {
		s.observer.Promise(b)
		s.route()
		return true
	}
	for _, p := range b.Payments {
		if p != nil && !p.Signed() { // A repeat is no reason to give up on a vote that has been cast.
			s.publisher.Expedite(s.clock, p)
		}
	}
	return false
}

// voteWhenSynced must follow the writing of the batches' observations.
func (s *seat) voteWhenSynced(batches []*observe.Batch) {
	if len(batches) == 0 {
		return
	}
	began := s.clock
	s.afterSync(func() {
		for _, b := range batches {
			s.durable = append(s.durable, &candidate{Of: b, Root: b.Sheet.Root(), Caller: b.From, Began: began, Quiet: b.Quiet, Awaited: b.Gather && b.Carrier == s.me})
		}
	})
}

// vote signs, in the present epoch, for each batch that this member stands by for good.
// A vote in a past epoch would escape the flush that began this one.
func (s *seat) vote() {
	backed := slices.DeleteFunc(s.durable, func(c *candidate) bool {
		stands := s.observing() && s.observer.Backs(c.Of)
		if !stands {
			s.release(c.Of)
		}
		return !stands
	})
	s.durable = nil
	// Members that have the same batches in a round then sign the same tree, which a ledger stores once.
	slices.SortFunc(backed, func(a, b *candidate) int { return a.Root.Compare(b.Root) })
	for round := range slices.Chunk(backed, protocol.MaxRoots) {
		m := s.fast.Vote(s.clock, s.count.EpochHistory, round)
		var notices deliver.Notices
		gathered := true
		var carriers uint64 // The set of members that wait for the votes, to pass them on.
		for _, c := range round {
			if !c.Quiet && (!c.Of.Gather || s.testifies(c)) {
				notices.AddBatch(c.Of.Sheet, c.Of.Carrier == s.me)
				gathered = gathered && c.Of.Gather
			}
			switch carrier := s.fast.Carrier(c.Of.Carrier); {
			case c.Of.Gather:
				carriers |= s.gather(c) &^ (1 << s.me)
			case !c.Quiet && !s.busy():
			case carrier == s.me:
				s.unsealed = append(s.unsealed, c)
			case c.Quiet || s.fast.Patience(c.Caller) == 0:
				carriers |= 1 << carrier
			}
		}
		direct := *m
		direct.Gathered = gathered
		s.ledgers.Announce(&s.out, &direct, notices)
		for member, name := range s.names {
			if carriers&(1<<member) != 0 {
				s.out.Send(name, m)
			} else if member != s.me {
				s.out.SendLazily(name, m) // No payment waits for another member's seal.
			}
		}
	}
}

// release leaves a batch to the log.
func (s *seat) release(b *observe.Batch) {
	for _, p := range b.Payments {
		s.publisher.Expedite(s.clock, p)
	}
}

// gatherSeals acts on the batches that every member has now voted for.
func (s *seat) gatherSeals() {
	sealed, forgers := s.fast.Ready(s.clock)
	s.wakeAt(s.fast.Due())
	for _, member := range forgers {
		s.limits.votes.Charge(s.clock, s.names[member], observe.ForgeryCost)
	}
	for _, c := range s.fast.GivenUp() {
		if !s.busy() && !c.Of.Gather {
			s.release(c.Of)
		}
	}
	for _, c := range sealed {
		b, news := c.Of, 0
		if b.Sheet.Sealed(c.Seal); b.Gather {
			s.relay.Sealed(b.Sheet, b.Carrier, c.Carried)
		}
		for i, p := range b.Payments {
			if !p.Decided() {
				news++
			}
			s.observer.Settle(p, b.Sheet.At(i))
			s.route()
			s.publisher.Sealed(s.clock, p)
		}
		if 2*news > len(b.Payments) {
			s.useful = s.clock
		}
		s.carrySealed(c)
	}
	s.relay.Send()
}
