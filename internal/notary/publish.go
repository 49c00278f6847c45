package notary

import (
	"math"
	"time"

	"example.com/relay/internal/protocol"
)

// This file is when a member's observations go into the log.

const (
	entryGap      = 10 * time.Millisecond // The least time between a member's entries.
	maxEntry      = 1024                  // The observations in one.
	republishWait = time.Second

	never protocol.Instant = math.MaxInt64
)

func (s *seat) fireTimers() {
	for p := range s.timers.Due(s.clock) {
		switch {
		case p.due > s.clock:
		case p.stage == filed && s.payments[p.id] == p:
			delete(s.payments, p.id)
		case p.stage == saved:
			p.due, p.urgent, s.outgoing = never, true, append(s.outgoing, p)
		}
	}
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

// publish sends the log whatever is due.
func (s *seat) publish(chores bool) {
	e := &Entry{}
	if chores {
		e.Renew = s.wish()
	}
	if e.Renew == 0 && (len(s.outgoing) == 0 || !s.due(s.nextEntry)) {
		return
	}
	for _, p := range s.outgoing {
		if p.stage != saved {
			continue
		}
		// Until the log moves, the last copy is still in line.
		if p.published < s.count.Height {
			p.published, e.Observations = s.count.Height, append(e.Observations, p.observation)
		}
		s.publishAfter(p, republishWait)
		if len(e.Observations) == maxEntry {
			s.enter(e)
			e = &Entry{}
		}
	}
	if e.Renew != 0 || len(e.Observations) > 0 {
		s.enter(e)
	}
	s.outgoing, s.nextEntry = nil, s.clock.Add(entryGap)
}
