package notary

import (
	"slices"
	"time"

	"example.com/relay/internal/notary/observe"
	"example.com/relay/internal/notary/tally"
	"example.com/relay/protocol"
)

// This file is for an answer that reached too few members to decide its payment. Left alone, it would hold their room until
// its deadline, which a wallet can put hours off. So they show it to the rest, with the consents that the log does not carry.

const (
	// showAfter is how long the others have to speak of a payment by themselves.
	showAfter = time.Second
	// maxShown bounds the signatures that a member shows at a time. That is about the pace of the rumours which they start.
	maxShown = 200
)

// A showing is a payment whose answer is to be shown, unless it is decided by then.
type showing struct {
	*payment
	at protocol.Instant
}

// counted notes that the log has this member's observation of a payment that is still open.
func (s *seat) counted(p *payment) {
	if p.stage < observe.Counted && p.observation.Finding != tally.Lapsed {
		s.showings = append(s.showings, showing{p, s.clock.Add(showAfter)})
	}
	p.stage = observe.Counted
}

// show sends the others the answers that have waited longest.
func (s *seat) show() {
	s.showings = slices.DeleteFunc(s.showings, func(w showing) bool { return w.stage != observe.Counted })
	m := &Shown{Within: s.within}
	for signatures := 0; signatures < maxShown && len(s.showings) > 0 && s.showings[0].at <= s.clock; {
		p := s.showings[0].payment
		s.showings[0] = showing{}
		s.showings = append(s.showings[1:], showing{p, s.clock.Add(showAfter)})
		m.Answers, signatures = append(m.Answers, Evidence{p.observation, p.consents}), signatures+1+len(p.consents)
	}
	if m.Answers != nil {
		s.broadcast(m)
	}
}

// shown checks another member's answers as it would a Submit's. It takes up only payments that the log has
// brought it, so they have their room in the count already, and it publishes them at the pace of rumours.
func (s *seat) shown(from string, m *Shown) {
	for _, e := range m.Answers[:min(len(m.Answers), maxShown)] {
		id := e.Observation.Payment(s.id)
		p := s.payments[id]
		if p == nil || p.stage != observe.Waiting || s.count.Tally(id) == nil {
			continue
		}
		if !s.limits.shown.Allow(s.clock, from, 1+len(e.Consents)) {
			return
		}
		if checks, ok := e.Observation.Checks(s.id, e.Consents); ok && s.verified.All(checks) {
			s.observeAnswer(p, e, s.now, 0)
		}
	}
}
