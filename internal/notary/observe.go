package notary

import (
	"time"

	"example.com/relay/internal/notary/committee/archive"
	"example.com/relay/internal/notary/committee/observe"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/protocol"
)

// This file routes between a seat's observer and its publisher.

// reach is beyond any charter. No real payment has a deadline so far off.
const reach = charterSpan + time.Hour

// checked is the result of a job that verifies signatures for the observer.
type checked struct {
	Within
	valid []bool
}

// route passes on the observer's events. It follows every call that changes the observer.
func (s *seat) route() {
	s.observer.Drain(func(e observe.Event) {
		switch p := e.Payment; e.Kind {
		case observe.Wanted:
			s.publisher.Wanted(s.clock, p, e.By, e.First)
		case observe.Observed:
			s.publisher.Observed(s.clock, p, s.patience(e))
		case observe.Durable:
			s.publisher.Saved(s.clock, p)
		case observe.Promised:
			s.publisher.Promise(p, e.By.Name)
		case observe.Needed:
			s.publisher.Expedite(s.clock, p)
		case observe.Decided:
			s.publisher.Decided(p)
		case observe.Closed:
			s.publisher.Filed(p)
		case observe.Forgery:
			s.limits.calls.Charge(s.clock, e.By.Name, observe.ForgeryCost)
		}
	})
}

func (s *seat) submit(from string, m *protocol.Submit) {
	if s.credit.Granted(from) {
		s.answers.since += len(m.Lines)
	}
	fast := (m.Fast || m.Gather || s.busy()) && 0 <= m.Carrier && m.Carrier < len(s.names) && (len(m.Lines) == protocol.MaxAnswers || s.fast.Admit(s.clock, from))
	s.observer.Submit(s.time(), from, m, fast)
	s.route()
}

func (s *seat) ask(by observe.Source, terms *protocol.Terms) {
	s.askWinding(by.Name, terms)
	s.askClosing(by.Name, terms)
	s.observer.Ask(s.time(), by, terms)
	s.route()
}

// check returns the batches whose answers have all been acted on.
func (s *seat) check() []*observe.Batch {
	batches, job := s.observer.Check(s.time())
	s.route()
	if within := s.within; job != nil {
		s.out.Do(func() (any, error) { return &checked{within, protocol.VerifyEach(job)}, nil })
	}
	return batches
}

func (s *seat) saveObservations() {
	if !s.observer.Unsaved() {
		return
	}
	if !s.observing() {
		if s.observer.Hold() {
			s.afterSync(func() {}) // Nothing waits for the sync, but there must be one.
		}
		return
	}
	written := s.observer.Save(s.time())
	s.afterSync(func() {
		s.observer.Synced(written)
		s.route()
	})
}

// recall takes up the observations that the disk holds, and the tallies that the count has open.
func (s *seat) recall() {
	s.observer.Recall()
	s.route()
	s.notice(s.count.Tallies())
}

// notice acts on observations in the log.
func (s *seat) notice(tallies []*tally.Tally) {
	for _, t := range tallies {
		if p := s.observer.Notice(s.time(), t); p != nil {
			s.publisher.Heard(p, t)
		}
		s.route()
	}
}

// decided acts on a page that the log has added.
func (s *seat) decided(page *archive.Page) {
	sheet := s.desk.Filed(s.clock, page)
	news := s.observer.File(s.time(), page, sheet) || len(page.Verdicts()) == 0 && page.Closes == 0
	s.route()
	if s.joined() { // Otherwise these are old news, and it has not caught up.
		s.afterSync(func() {
			s.desk.Synced(page.Number)
			if news { // A page of verdicts that all have fast seals is endorsed only on request.
				s.desk.Endorse(sheet, s.observer.WaitingLedgers)
			}
		})
	}
	for _, v := range page.Verdicts() {
		if v.Execute {
			s.executed++
			s.executions.since++
		} else {
			s.aborted++
		}
	}
}

// show sends the others the answers that reached too few members to decide their payments.
func (s *seat) show() {
	if answers := s.observer.Show(s.time()); answers != nil {
		s.broadcast(&Shown{s.within, answers})
	}
}

// shown takes those of another member, which pays for the signatures that are checked.
func (s *seat) shown(from string, m *Shown) {
	for _, e := range m.Answers[:min(len(m.Answers), observe.MaxShown)] {
		if !s.observer.Lacks(e.Observation.Payment(s.id)) {
			continue
		}
		if !s.limits.shown.Allow(s.clock, from, 1+len(e.Consents)) {
			return
		}
		s.observer.Shown(s.time(), e)
		s.route()
	}
}
