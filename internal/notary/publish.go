package notary

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/protocol"
)

// This file is when a member's observations go into the log.

const (
	// Each entry costs every member a wake-up and a signature to check, and gains nothing by
	// leaving long before its block. So the gap between them grows with the wait for one.
	minEntryGap = 10 * time.Millisecond
	maxEntryGap = 100 * time.Millisecond
	gapsPerWait = 6
	maxEntry    = 1024 // The observations in one.
	// A member has only so many observations on their way into the log, and fewer
	// if they are lapses. The rest wait here, where prompt payments can pass them
	// and those that are sealed or decided meanwhile cost nothing.
	maxInFlight       = 5 * maxEntry
	maxLapsesInFlight = 3 * maxEntry
	// Under load the prompt ones never end. Lapses that they have passed for so long get a share of each turn.
	maxPassed  = time.Second
	lapseShare = maxEntry / 4
	// An entry counts as lost when the log has gone on for lostAfter without it, or any that is ahead of it.
	lostAfter = 3 * time.Second
	// spareWait holds back a lapse that f+1 other members should be publishing, and one that the log has skipped.
	spareWait = 150 * time.Millisecond
	// A prompt observation is a spare if f+1 other members speak first of it, and mostly it is then never
	// needed. With more than maxCalm on their way, it waits until the log has carried what this member
	// had to say spareLag later, or a multiple of that for each spare that comes before it.
	maxCalm  = maxEntry / 2
	spareLag = 250 * time.Millisecond

	never protocol.Instant = math.MaxInt64
)

// publishing is the part of a seat that feeds the log.
type publishing struct {
	timers                 node.Timers[*payment]
	prompt, spares, lapses node.Timers[*payment] // Due to be published, in this order. Those that have a seal wait with the lapses.
	flights                []flight
	nextEntry              protocol.Instant
	silent                 [protocol.MaxNotaries]int // For how many blocks in a row each member has left observing to the others.
}

// A flight is an entry of observations that is on its way into the log.
type flight struct {
	entry    *Entry
	payments []*payment
	sent     protocol.Instant
	place    protocol.Instant // No later than that of the first of them in the prompt queue.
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
		case p.stage == saved && p.rumour:
			s.withhold(p)
		case p.stage == saved && (p.observation.Finding == Lapsed || p.page != nil):
			p.due, p.urgent = never, true
			s.lapses.Add(s.clock, p)
		case p.stage == saved:
			p.due, p.urgent = never, true
			if rank := s.rank(p.id); rank > 0 {
				s.spares.Add(s.clock.Add(spareLag*time.Duration(rank)), p)
			} else {
				s.prompt.Add(s.clock, p)
			}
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

// postpone gives the unanimous path longer, unless the log is already needed.
func (s *seat) postpone(p *payment, wait time.Duration) {
	if wait == 0 {
		s.expedite(p)
	} else if !p.urgent {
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
		s.enter(&Entry{Renew: s.wish()})
	}
	s.land(func(f flight) bool { return f.lost <= s.clock && f.height < s.count.Height })
	if s.prompt.Next() == 0 && s.spares.Next() == 0 && s.lapses.Next() == 0 || !s.due(s.nextEntry) {
		return
	}
	flying, place := 0, cmp.Or(s.prompt.Next(), s.clock)
	carried := place // The log has carried all that was queued before this.
	for _, f := range s.flights {
		flying, carried = flying+len(f.payments), min(carried, f.place)
	}
	var chosen []*payment
	take := func(queue *node.Timers[*payment], until protocol.Instant, limit int) {
		if flying+len(chosen) >= limit {
			return
		}
		for p := range queue.Due(until) {
			switch {
			case p.stage != saved:
			case s.clock < p.spared && len(s.flush.pending) == 0:
				p.urgent = false
				s.publishAfter(p, p.spared.Sub(s.clock))
			default:
				chosen = append(chosen, p)
			}
			if flying+len(chosen) == limit {
				return
			}
		}
	}
	if oldest := s.lapses.Next(); oldest != 0 && s.clock.Sub(oldest) > maxPassed && s.prompt.Next() != 0 {
		take(&s.lapses, never, min(flying+lapseShare, maxInFlight))
	}
	take(&s.spares, carried, maxInFlight)
	take(&s.prompt, never, maxInFlight)
	take(&s.spares, never, maxCalm)
	take(&s.lapses, never, len(chosen)+maxLapsesInFlight)
	for some := range slices.Chunk(chosen, maxEntry) {
		e := new(Entry)
		for _, p := range some {
			e.Observations = append(e.Observations, p.observation)
		}
		s.enter(e)
		s.flights = append(s.flights, flight{e, some, s.clock, place, s.clock.Add(lostAfter), s.count.Height})
		s.nextEntry = s.clock.Add(min(max(s.clock.Sub(s.flights[0].sent)/gapsPerWait, minEntryGap), maxEntryGap))
	}
}

// carried takes note of whose entries a block held.
func (s *seat) carried(block effect) {
	for member := range s.names {
		if block.spoke&(1<<member) != 0 {
			s.silent[member] = 0
		} else if block.spoke != 0 {
			s.silent[member]++
		}
	}
	// The log takes a member's entries in order, so those behind one that has landed are only waiting.
	// To send them again would lengthen the very queue that they wait in.
	landed := func(f flight) bool { return slices.Contains(block.entries, f.entry.Signature) }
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
		for _, p := range f.payments {
			s.publishAfter(p, spareWait)
		}
		return true
	})
}
