package notary

import (
	"math"
	"slices"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/protocol"
)

// This file is when a member's observations go into the log.

const (
	entryGap = 10 * time.Millisecond // The least time between a member's entries.
	maxEntry = 1024                  // The observations in one.
	// A member has only so many observations on their way into the log, and fewer
	// if they are lapses. The rest wait here, where prompt payments can pass them
	// and those that are sealed or decided meanwhile cost nothing.
	maxInFlight       = 5 * maxEntry
	maxLapsesInFlight = 3 * maxEntry
	// Under load the prompt ones never end. Lapses that they have passed for so long get a share of each turn.
	maxPassed  = time.Second
	lapseShare = maxEntry / 4
	// An entry counts as lost when the log has gone on for lostAfter without it.
	lostAfter = 3 * time.Second
	// spareWait holds back a lapse that f+1 other members should be publishing, and one that the log has skipped.
	spareWait = 150 * time.Millisecond
	// spareLag is how far back in the queue a prompt observation starts, if f+1 other
	// members put it first. Only in a backlog does that delay it, and mostly it is then never needed.
	spareLag = time.Second

	never protocol.Instant = math.MaxInt64
)

// publishing is the part of a seat that feeds the log.
type publishing struct {
	timers         node.Timers[*payment]
	prompt, lapses node.Timers[*payment] // Due to be published, in this order. Those that have a seal wait with the lapses.
	flights        []flight
	nextEntry      protocol.Instant
}

// A flight is an entry of observations that is on its way into the log.
type flight struct {
	entry    *Entry
	payments []*payment
	lost     protocol.Instant
}

func (s *seat) fireTimers() {
	for p := range s.timers.Due(s.clock) {
		switch {
		case p.due > s.clock:
		case p.stage == filed && s.payments[p.id] == p:
			delete(s.payments, p.id)
		case p.stage == saved && (p.observation.Finding == Lapsed || p.page != nil):
			p.due, p.urgent = never, true
			s.lapses.Add(s.clock, p)
		case p.stage == saved:
			place := s.clock
			if s.spare(p.id) {
				place = place.Add(spareLag)
			}
			p.due, p.urgent = never, true
			s.prompt.Add(place, p)
		}
	}
}

// spare reports whether this member is not among the f+1 that speak first of a payment.
func (s *seat) spare(id protocol.PaymentID) bool {
	return (s.me+int(id[0]))%len(s.names) > s.committee.F()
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
	s.land(func(f flight) bool { return f.lost <= s.clock && f.entry.Seen < s.count.Height })
	if s.prompt.Next() == 0 && s.lapses.Next() == 0 || !s.due(s.nextEntry) {
		return
	}
	flying := 0
	for _, f := range s.flights {
		flying += len(f.payments)
	}
	var chosen []*payment
	take := func(queue *node.Timers[*payment], limit int) {
		if flying+len(chosen) >= limit {
			return
		}
		for p := range queue.Due(never) {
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
		take(&s.lapses, min(flying+lapseShare, maxInFlight))
	}
	take(&s.prompt, maxInFlight)
	take(&s.lapses, len(chosen)+maxLapsesInFlight)
	for some := range slices.Chunk(chosen, maxEntry) {
		e := new(Entry)
		for _, p := range some {
			e.Observations = append(e.Observations, p.observation)
		}
		s.enter(e)
		s.flights = append(s.flights, flight{e, some, s.clock.Add(lostAfter)})
		s.nextEntry = s.clock.Add(entryGap)
	}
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
