package notary

import (
	"slices"
	"time"

	"example.com/relay/internal/notary/deliver"
	"example.com/relay/internal/notary/fastpath"
	"example.com/relay/internal/notary/observe"
	"example.com/relay/internal/notary/publish"
	"example.com/relay/internal/notary/store"
	"example.com/relay/internal/notary/tally"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is when a member may vote for a receiver's batch, and what it does with the seal. Nothing
// depends on the fast path: each member publishes its observations to the log once it has waited long enough.

const (
	// logEvery is how long a carrier's seals gather before they go into the log.
	logEvery = 250 * time.Millisecond
	// backlogGrace is added to the wait for votes while the log is behind, if a seal has beaten it within gracePeriod.
	backlogGrace = 400 * time.Millisecond
	gracePeriod  = 2 * time.Second
)

// A batch is a Submit in progress.
type batch struct {
	sheet       *deliver.Sheet
	signature   protocol.Signature
	from        string
	carrier     int
	fast        bool // The member may yet vote for it.
	submissions []*submission
	unchecked   int
	payments    []*payment // By line, once all are observed.
}

type candidate = fastpath.Batch[*batch]

// voting is the part of a seat that feeds the fast path.
type voting struct {
	fast     *fastpath.Path[*batch]
	durable  []*candidate     // Those whose observations have been synced.
	useful   protocol.Instant // When a seal last brought most of its verdicts before the log did.
	unlogged []*candidate     // Sealed, with this member as their carrier.
	nextLog  protocol.Instant
}

// patience is how long the observations of a batch are kept from the log.
func (s *seat) patience(b *batch) time.Duration {
	switch {
	case !b.fast:
		return 0
	case s.behindUntil != 0 && s.clock.Sub(s.useful) < gracePeriod:
		// Full blocks slow every member, and to give up on a slow one would keep them full, for no gain.
		return max(fastpath.MostWait+backlogGrace, s.fast.Patience(b.from))
	}
	return s.fast.Patience(b.from)
}

// promise takes up a batch whose answers have all been acted on, and reports whether the member
// will vote for it once its disk is synced. It notes there which observations the vote rests on.
func (s *seat) promise(b *batch) bool {
	for _, sub := range b.submissions {
		b.payments = append(b.payments, s.payments[sub.id])
	}
	unobserved := func(p *payment) bool { return p == nil || p.stage == observe.Waiting }
	undecided := func(p *payment) bool { return !p.verdict.Known() }
	switch {
	case !b.fast || slices.ContainsFunc(b.payments, unobserved):
	case !slices.ContainsFunc(b.payments, undecided):
	case !s.publisher.MayPromise(b.from, len(b.payments)):
	default:
		s.markSigned(b)
		return true
	}
	for _, p := range b.payments {
		if p != nil && !p.signed { // A repeat is no reason to give up on a vote that has been cast.
			s.publisher.Expedite(s.clock, p)
		}
	}
	return false
}

func (s *seat) markSigned(b *batch) {
	var rows []store.Change
	for _, p := range b.payments {
		if p.signed || p.stage == observe.Filed {
			continue
		}
		p.signed = true
		s.publisher.Promise(p, b.from)
		if p.stored {
			rows = append(rows, s.row(p, wire.Encode((*observationRow)(p))))
		}
	}
	if rows != nil {
		s.disk.Write(rows...)
	}
}

// voteWhenSynced must follow the writing of the batches' observations.
func (s *seat) voteWhenSynced(batches []*batch) {
	if len(batches) == 0 {
		return
	}
	began := s.clock
	s.afterSync(func() {
		for _, b := range batches {
			s.durable = append(s.durable, &candidate{Of: b, Root: b.sheet.Root(), Caller: b.from, Began: began})
		}
	})
}

// vote signs, in the present epoch, for each batch that this member stands by for good.
// A vote in a past epoch would escape the flush that began this one.
func (s *seat) vote() {
	backed := slices.DeleteFunc(s.durable, func(c *candidate) bool {
		b, stands := c.Of, s.observing()
		for i, p := range b.payments {
			stands = stands && s.payments[p.id] == p && s.standsBy(p, b.sheet.At(i).Verdict().Execute)
		}
		if !stands {
			s.release(b)
		}
		return !stands
	})
	s.durable = nil
	for round := range slices.Chunk(backed, protocol.MaxRoots) {
		m := s.fast.Vote(s.count.EpochHistory, round)
		var notices deliver.Notices
		for _, c := range round {
			for i, sub := range c.Of.submissions {
				notices.Add(c.Of.sheet.At(i), sub.ledgers, c.Of.carrier == s.me)
			}
		}
		s.ledgers.Announce(&s.out, m, notices)
		for member, name := range s.names {
			if member != s.me {
				s.out.SendLazily(name, m) // No payment waits for another member's seal.
			}
		}
	}
}

// standsBy reports whether nothing from this member can ever count the other way.
// The log outranks the disk, which may have forgotten an earlier life.
func (s *seat) standsBy(p *payment, execute bool) bool {
	if p.stage == observe.Filed {
		// A page with no seal may be on a branch that loses, and the member's observation count on the one that wins.
		agreed := p.stood && (p.observation.Finding == tally.Accepted) == execute
		return p.verdict.Known() && p.verdict.Verdict().Execute == execute && (agreed || s.desk.Certified(p.verdict))
	}
	if t, me := s.count.Tally(p.id), uint64(1)<<s.me; t != nil && (t.Yes|t.No)&me != 0 {
		return (t.Yes&me != 0) == execute
	}
	return p.stage == observe.Saved && (p.observation.Finding == tally.Accepted) == execute
}

// release leaves a batch to the log.
func (s *seat) release(b *batch) {
	for _, p := range b.payments {
		s.publisher.Expedite(s.clock, p)
	}
}

// gatherSeals acts on the batches that every member has now voted for. The ledgers have added up the votes for themselves.
func (s *seat) gatherSeals() {
	sealed, forgers := s.fast.Ready(s.clock)
	for _, member := range forgers {
		s.limits.votes.Charge(s.clock, s.names[member], forgeryCost)
	}
	for _, c := range s.fast.GivenUp() {
		s.release(c.Of)
	}
	for _, c := range sealed {
		b, news := c.Of, 0
		b.sheet.Sealed(c.Seal)
		for i, p := range b.payments {
			if !p.verdict.Known() {
				news++
			}
			s.settle(p, b.sheet.At(i))
			s.publisher.Sealed(s.clock, p)
		}
		if 2*news > len(b.payments) {
			s.useful = s.clock
		}
		if b.carrier == s.me {
			s.carry(c)
		}
	}
}

func (s *seat) carry(c *candidate) {
	if len(s.unlogged) == 0 {
		s.nextLog = s.clock.Add(logEvery)
	}
	s.unlogged = append(s.unlogged, c)
}

// logSeals hands the log those that it still needs. If they are lost on the way, the members' own observations follow.
func (s *seat) logSeals() {
	if len(s.unlogged) == 0 || !s.due(s.nextLog) {
		return
	}
	needed := slices.DeleteFunc(s.unlogged, func(c *candidate) bool {
		return !slices.ContainsFunc(c.Of.payments, func(p *payment) bool { return p.stage != observe.Filed })
	})
	e, size := &tally.Entry{}, 0
	for i, c := range needed {
		sealed := tally.Sealed{Seal: *c.Seal, Signature: c.Of.signature}
		for _, sub := range c.Of.submissions {
			bare := sub.Observation
			bare.Proof = nil
			sealed.Observations = append(sealed.Observations, bare)
		}
		e.Sealed, size = append(e.Sealed, sealed), size+len(sealed.Observations)+len(sealed.Seal.Votes)
		if size >= publish.MaxEntry || i == len(needed)-1 {
			s.enter(e)
			e, size = &tally.Entry{}, 0
		}
	}
	s.unlogged = nil
}
