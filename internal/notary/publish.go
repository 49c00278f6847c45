package notary

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/tally"
	"example.com/relay/protocol"
)

// This file is when a member's observations go into the log. The log is first come, first served, so a
// member keeps little on its way there. The rest waits here, where those who caused it take turns, and
// where whatever is sealed or decided meanwhile costs nothing.
//
// An observation waits under every caller that wants its verdict, so nobody can bury another's payment
// among its own. It also waits under every member that has spoken of it, as a rumour. Rumours must be
// decided like any other payment, but they are the costliest to make up, and go at a slow pace.

const (
	// Each entry costs every member a wake-up and a signature to check, and gains nothing by
	// leaving long before its block. So the gap between them grows with the wait for one.
	minEntryGap = 10 * time.Millisecond
	maxEntryGap = 100 * time.Millisecond
	gapsPerWait = 6
	maxEntry    = 1024 // The observations in one.
	// Work that no ledger vouches for gets one part in unvouchedPart of a member's window. Taking turns is not enough when the
	// members are short of CPU, since whoever is let in must still wait for blocks that the others have made long.
	unvouchedPart = 8
	// A ledger vouches for its own questions, so it is believed for only maxAsked at a time. A storm of deadlines comes from many.
	maxAsked = 256
	// A caller with no more than few waiting need not wait for room in the window, and has a reserve beyond it.
	few = 32
	// publishedRoom is shared among the callers' payments that are published and undecided. One that tells each
	// member of different payments soon fills its part, and then goes at the pace of the members' rumours.
	publishedRoom = 1 << 13
	// Each member's rumours go at rumourRate. Those that no caller wants keep that up only for a while.
	rumourRate  = 800
	hearsayRate = 100
	// An entry counts as lost when the log has gone on for lostAfter without it, or any that is ahead of it.
	lostAfter = 3 * time.Second
	// spareWait holds back a lapse that f+1 other members should be publishing, and one that the log has skipped.
	spareWait = 150 * time.Millisecond
	// A signature is a spare if f+1 other members speak first of it, and mostly it is then never needed. With more than
	// maxCalm on their way, a busy caller's spare joins the queue spareLag later, and as much again for each spare before it.
	maxCalm  = maxEntry / 2
	spareLag = 250 * time.Millisecond

	// A member that has published nothing in the last quietBlocks with observations is passed over.
	quietBlocks = 3

	never protocol.Instant = math.MaxInt64
)

// A source is a party on whose account an observation is published, and which of its queues that takes.
type source struct{ name, lane string }

// The lanes of a source.
const (
	answers   = flow.Urgent // Submits.
	questions = "questions"
	bulk      = "bulk"    // Questions that say so, and observations that already have a seal.
	rumours   = "rumours" // That a caller wants too.
	hearsay   = "hearsay" // That none does.
	flushes   = "flushes" // The member's own.
)

// A turn is a payment's place in one source's queue.
type turn struct {
	*payment
	source
	vouched bool // As it was when the payment left the queue.
}

func (by source) member() bool {
	return by.lane == rumours || by.lane == hearsay || by.lane == flushes
}

func (t turn) stale() bool { return !t.queued || t.stage != saved }

// publishing is the part of a seat that feeds the log.
type publishing struct {
	timers    node.Timers[*payment]
	turns     flow.Queue[turn]
	published flow.Room
	promised  flow.Room
	pace      flow.Limit // Of rumours.
	idle      flow.Limit // Of hearsay.
	flights   []flight
	flying    int // The observations in them,
	unvouched int // and those of them that no ledger vouches for.
	nextEntry protocol.Instant
	silent    [protocol.MaxNotaries]int // For how many blocks in a row each member has left observing to the others.
}

func newPublishing() publishing {
	return publishing{
		published: flow.Room{Size: publishedRoom},
		promised:  flow.Room{Size: promisedRoom},
		pace:      flow.Limit{PerSecond: rumourRate, Burst: rumourRate / 8},
		idle:      flow.Limit{PerSecond: hearsayRate, Burst: publishedRoom},
	}
}

// A flight is an entry of observations that is on its way into the log.
type flight struct {
	entry *tally.Entry
	turns []turn
	sent  protocol.Instant
	// It is lost if the log gets beyond both of these without it.
	lost   protocol.Instant
	height uint64
}

func (s *seat) fireTimers() {
	for p := range s.timers.Due(s.clock) {
		switch {
		case p.due > s.clock:
		case p.stage == filed && s.payments[p.id] == p:
			delete(s.payments, p.id)
		case p.stage != saved || p.queued:
		case s.canWait(p):
			p.deferred, p.urgent = cmp.Or(p.deferred, s.clock), true
			s.publishAfter(p, spareLag*time.Duration(s.rank(p.id)))
		default:
			p.due, p.urgent, p.queued = never, true, true
			for _, by := range p.sources {
				s.queue(p, by)
			}
			s.queueRumour(p, p.tellers)
			s.queueFlush(p)
		}
	}
}

// canWait reports whether an observation is a spare, in a backlog of its own callers' making.
// Once put off, it waits again only if the log has yet to carry what this member had to say then.
func (s *seat) canWait(p *payment) bool {
	light := func(by source) bool { return s.published.Held(by.name)+s.turns.Len(by.name) <= few }
	switch {
	case p.observation.Finding == tally.Lapsed, s.flying+s.turns.Len() <= maxCalm:
		return false
	case p.deferred != 0 && (len(s.flights) == 0 || s.flights[0].sent > p.deferred):
		return false
	}
	return s.rank(p.id) > 0 && !slices.ContainsFunc(p.sources, light)
}

// want notes that a caller wants a payment's verdict.
func (s *seat) want(p *payment, by source) {
	if slices.Contains(p.sources, by) {
		return
	}
	p.sources = append(p.sources, by)
	s.owe(p, waiting < p.stage && p.stage < filed && !p.verdict.Known())
	if p.queued {
		s.queue(p, by)
		if len(p.sources) == 1 {
			s.queueRumour(p, p.tellers)
		}
	} else if p.deferred != 0 && p.stage == saved && p.due != never {
		s.publishAfter(p, 0) // This caller may not be a busy one.
	}
}

// hear notes that a set of members have spoken of a payment.
func (s *seat) hear(p *payment, members uint64) {
	if p.queued {
		s.queueRumour(p, members&^p.tellers)
	}
	p.tellers |= members
}

func (s *seat) queue(p *payment, by source) {
	if p.verdict.Known() && !by.member() {
		by.lane = bulk
	}
	s.turns.Push(turn{payment: p, source: by}, 1, by.name, by.lane)
}

func (s *seat) queueFlush(p *payment) {
	if p.flushing {
		s.queue(p, source{s.name, flushes})
	}
}

func (s *seat) queueRumour(p *payment, tellers uint64) {
	lane := rumours
	if len(p.sources) == 0 {
		lane = hearsay
	}
	for member, name := range s.names {
		if tellers&(1<<member) != 0 && member != s.me {
			s.queue(p, source{name, lane})
		}
	}
}

// rank is zero for the f+1 members that speak first of a payment, and counts up
// through the spares. Members that have fallen silent are passed over.
func (s *seat) rank(id protocol.PaymentID) int {
	n, ahead := len(s.names), 0
	for member := (n - int(id[0])%n) % n; member != s.me; member = (member + 1) % n {
		if s.silent[member] < quietBlocks {
			ahead++
		}
	}
	return max(ahead-s.committee.F(), 0)
}

// publishAfter sets when the observation goes into the log, if it is still needed then.
func (s *seat) publishAfter(p *payment, wait time.Duration) {
	if p.stage < counted {
		p.due = s.clock.Add(wait)
		s.timers.Add(p.due, p)
	}
}

// postpone gives the fast path longer, unless the log is already needed.
func (s *seat) postpone(p *payment, wait time.Duration) {
	if !p.urgent {
		s.publishAfter(p, wait)
	}
}

func (s *seat) expedite(p *payment) {
	if !p.urgent && p.stage != waiting {
		p.urgent = true
		s.publishAfter(p, 0)
	}
}

// publish sends the log what is due, as far as there is room.
func (s *seat) publish(chores bool) {
	if chores && s.wish() != 0 {
		s.enter(&tally.Entry{Renew: s.wish()})
	}
	s.land(func(f flight) bool { return f.lost <= s.clock && f.height < s.count.Height })
	if s.turns.Len() == 0 || !s.due(s.nextEntry) {
		return
	}
	s.nextEntry = s.clock.Add(minEntryGap)
	for some := range slices.Chunk(s.choose(), maxEntry) {
		e := new(tally.Entry)
		for _, t := range some {
			e.Observations = append(e.Observations, t.observation)
		}
		s.enter(e)
		s.flights = append(s.flights, flight{e, some, s.clock, s.clock.Add(lostAfter), s.count.Height})
		s.nextEntry = s.clock.Add(min(max(s.clock.Sub(s.flights[0].sent)/gapsPerWait, minEntryGap), maxEntryGap))
	}
	if s.turns.Len() > 0 {
		s.wakeAt(s.nextEntry)
	}
}

// choose takes observations from each source in turn.
func (s *seat) choose() (chosen []turn) {
	var spared []*payment
	for t := range s.turns.Serve(s.mayGo) {
		if t.stale() {
			continue
		}
		p := t.payment
		p.queued = false
		if s.spares(p) {
			spared = append(spared, p)
			continue
		}
		if !t.member() && !p.verdict.Known() && p.publisher == "" {
			s.published.Take(t.name, 1)
			p.publisher = t.name
		}
		t.vouched = s.vouched(t)
		chosen = append(chosen, t)
		s.fly(t, 1)
	}
	for _, p := range spared {
		p.urgent = false
		s.publishAfter(p, p.spared.Sub(s.clock))
	}
	return chosen
}

// spares reports whether the log may yet take a payment's seal in place of its observations.
func (s *seat) spares(p *payment) bool { return s.clock < p.spared && len(s.flush.pending) == 0 }

// vouched reports whether a turn is for a payment that a ledger has counted, or one that an honest ledger could
// be asking about for a payer with few overdue. A member vouches for what it must say again after a restart.
func (s *seat) vouched(t turn) bool {
	switch t.lane {
	case answers:
		return t.credited || t.name == s.name || s.credit.granted(s.network.Member(t.name))
	case questions:
		return s.undecided.Held(t.name) <= protocol.MaxQuestions && s.published.Held(t.name) < maxAsked
	}
	return t.lane == flushes
}

// fly counts an observation into the windows, or out of them.
func (s *seat) fly(t turn, change int) {
	s.flying += change
	if !t.vouched {
		s.unvouched += change
	}
}

// mayGo reports whether the first in a queue may leave it. A rumour pays for that here.
func (s *seat) mayGo(t turn) bool {
	size := tally.Window(s.committee)
	full := s.flying >= size || s.unvouched >= size/unvouchedPart && !s.vouched(t)
	light := !t.member() && s.turns.Len(t.name, t.lane) <= few
	switch {
	case t.stale() || s.spares(t.payment):
		return true
	case s.flying >= size+tally.Reserve, full && !light:
		return false
	case t.lane == flushes:
		return true
	case !s.mayOpen() && t.promisee == "" && s.count.Tally(t.id) == nil:
		return false
	case t.lane == hearsay && s.idle.Wait(s.clock, t.name, 1) > 0:
		return false
	case t.member():
		return s.pace.Allow(s.clock, t.name, 1) && (t.lane == rumours || s.idle.Allow(s.clock, t.name, 1))
	case t.verdict.Known() || t.publisher != "":
		return true // It takes no more room.
	}
	// The reserve is measured from the caller's part, or a few light callers could overfill the room and shut out every busy one.
	return s.published.Fits(t.name, 1) || s.published.Held(t.name) < tally.Reserve || light && s.published.Fits(t.name, 1-tally.Reserve)
}

// mayOpen reports whether the member has room in the count for more tallies, beside those that a flush may open.
// The reserve is for payments that have a seal: every member flushes those, so they soon make way.
func (s *seat) mayOpen() bool {
	return s.count.Members[s.me].Open+s.promised.Total()+s.flying < tally.MaxOpen-tally.Reserve-protocol.MaxAnswers
}

// carried takes note of whose entries a block held.
func (s *seat) carried(block tally.Effect) {
	for member := range s.names {
		if block.Spoke&(1<<member) != 0 {
			s.silent[member] = 0
		} else if block.Spoke != 0 {
			s.silent[member]++
		}
	}
	// The log takes a member's entries in order, so those behind one that has landed are only waiting.
	// To send them again would lengthen the very queue that they wait in.
	landed := func(f flight) bool { return slices.Contains(block.Entries, f.entry.Signature) }
	for i := slices.IndexFunc(s.flights, landed); 0 <= i && i < len(s.flights); i++ {
		s.flights[i].lost, s.flights[i].height = s.clock.Add(lostAfter), s.count.Height
	}
	s.land(landed)
}

// land ends some flights. Whatever the log has not counted from them goes again.
func (s *seat) land(over func(flight) bool) {
	s.flights = slices.DeleteFunc(s.flights, func(f flight) bool {
		if !over(f) {
			return false
		}
		for _, t := range f.turns {
			s.fly(t, -1)
			s.publishAfter(t.payment, spareWait)
		}
		return true
	})
}
