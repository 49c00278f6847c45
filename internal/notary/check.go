package notary

import (
	"slices"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// This file is checking the receivers' signatures. It is two fifths of a member's work,
// and every member must keep up for unanimity, so under load it is done beside the core.
// Callers take turns at it.

const (
	// fewChecks take less time than handing them over would.
	fewChecks = 16
	// maxChecks bounds one job, since whoever comes next waits for it. It is some 50 ms of one thread.
	maxChecks = 2 * maxPage
	// maxUnchecked bounds one caller's submissions that wait. It is 3 s of its rate limit.
	maxUnchecked = 1 << 15
)

// checking is the part of a seat that checks submissions.
type checking struct {
	unchecked flow.Queue[checkable] // By caller.
	// timely holds the Submits that came by their deadlines and are not yet checked, one from each caller.
	timely map[protocol.PaymentID][]*submission
	beside *inquiry // Being checked by a job.
}

// A checkable is a Submit or a batch.
type checkable struct {
	submission *submission
	batch      *batch
	pressing   bool // A deadline waits for it.
	demoted    bool // It has waited so long that it is in its caller's bulk lane.
}

// An inquiry is some submissions that are checked together, and the batches that are among them.
type inquiry struct {
	submissions []*submission
	batches     []*batch
	doubts      doubts
	valid       []bool // Nil until the job is done.
}

// checked is the result of an inquiry's job.
type checked struct {
	Within
	valid []bool
}

// queueSubmission puts a Submit in line, unless its caller has too many there, or no room for its payment.
func (s *seat) queueSubmission(sub *submission) {
	others := s.timely[sub.id]
	switch {
	case s.unchecked.Cost(sub.from) >= maxUnchecked:
		return
	case !s.undecided.Fits(sub.from, 1) && s.payments[sub.id] == nil:
		return
	case slices.ContainsFunc(others, func(o *submission) bool { return o.from == sub.from }):
		return
	}
	if s.payments[sub.id] == nil {
		// A repeat for a payment that is long decided needs no check, and must not use up its wallet's credit.
		if pg, line := s.lookUp(sub.from, sub.id, sub.Deadline); line != unknown {
			s.pushAgain(sub, pg, line)
			return
		}
	}
	if sub.at <= sub.Deadline {
		s.timely[sub.id] = append(others, sub)
	}
	s.unchecked.Push(checkable{submission: sub}, 1, sub.from, answers)
}

// mayCheck reports whether the first in a queue may leave it, and has its sender pay for that.
func (s *seat) mayCheck(c checkable) bool {
	sub := c.submission
	switch {
	case c.batch != nil:
		return s.overdue(c.batch) || s.limits.unheard.Allow(s.clock, s.names[collector], s.unsubmitted(c.batch))
	case sub.taken || c.pressing || s.stale(c):
		return true
	}
	// A payment that is known already uses up its credit, but does not wait for any.
	p, caller := s.payments[sub.id], s.network.Member(sub.from)
	sub.credited = s.credit.granted(caller)
	return p != nil && p.submitted || s.credit.spend(s.clock, caller, c.demoted) || p != nil || s.archive.find(sub.id, sub.Deadline) != 0
}

// stale reports whether a Submit should make way for its caller's newer ones. A wallet's credit keeps its real
// payments moving, so what has waited this long was most likely made up, and could take minutes to clear.
func (s *seat) stale(c checkable) bool {
	return c.batch == nil && !c.pressing && !c.demoted && !c.submission.taken && s.now.Sub(c.submission.at) > batchLife
}

// unsubmitted counts the items of a batch whose signatures would be checked on the collector's word alone.
func (s *seat) unsubmitted(b *batch) (items int) {
	for _, sub := range b.submissions {
		taken := slices.ContainsFunc(s.timely[sub.id], func(o *submission) bool { return o.taken && o.Observation == sub.Observation })
		if !taken && !s.vouches(sub.id, &sub.Observation) {
			items++
		}
	}
	return items
}

// unheard counts the signatures in an entry that would be checked on its author's word alone.
func (s *seat) unheard(e *Entry) (signatures int) {
	coming := func(sub *submission) bool { return sub.taken || s.credit.granted(s.network.Member(sub.from)) }
	for _, o := range e.Observations {
		if o.Finding == Lapsed {
			continue
		}
		if id := o.Payment(s.id); s.payments[id] == nil && !slices.ContainsFunc(s.timely[id], coming) {
			signatures++
		}
	}
	return signatures
}

// overdue reports whether the collector must have given up on a batch.
func (s *seat) overdue(b *batch) bool { return s.now.Sub(b.submissions[0].at) > batchLife }

// mayBeTimely reports whether a payment past its deadline must wait for a signature to be checked. That is then
// done in the turn of whoever wants the verdict, or a forger could put its forgery behind thousands more.
func (s *seat) mayBeTimely(p *payment) bool {
	for _, sub := range s.timely[p.id] {
		for _, by := range p.sources[sub.promoted:] {
			s.unchecked.Push(checkable{submission: sub, pressing: true}, 1, by.name, questions)
			s.wakeAt(s.clock)
		}
		sub.promoted = len(p.sources)
	}
	return len(s.timely[p.id]) > 0
}

// checkSubmissions accepts those that have been found genuine, and returns the batches that may now be considered.
func (s *seat) checkSubmissions() (batches []*batch) {
	if s.beside != nil && s.beside.valid != nil {
		batches, s.beside = s.conclude(s.beside), nil
	}
	// Most submissions come twice, from the collector and the wallet. A copy that waits here needs no check.
	if s.unchecked.Len() == 0 || s.beside != nil {
		return batches
	}
	q := s.nextInquiry()
	if checks, within := q.doubts.checks, s.within; len(checks) > fewChecks {
		s.beside = q
		s.out.Do(func() (any, error) { return &checked{within, protocol.VerifyEach(checks)}, nil })
		return batches
	}
	if len(q.submissions) > 0 && s.unchecked.Len() > 0 {
		s.wakeAt(s.clock)
	}
	q.valid = protocol.VerifyEach(q.doubts.checks)
	return append(batches, s.conclude(q)...)
}

// nextInquiry takes a job's worth of submissions, from each caller in turn.
func (s *seat) nextInquiry() *inquiry {
	q := new(inquiry)
	var said []testimony
	var stale []*submission
	checks := 0
	take := func(sub *submission) {
		if sub.taken {
			return
		}
		sub.taken = true
		said = append(said, testimony{len(said), sub.id, &sub.Observation}) // Its place stands in for a member.
		q.submissions = append(q.submissions, sub)
		if !s.vouches(sub.id, &sub.Observation) {
			checks++
		}
	}
	for next := range s.unchecked.Serve(s.mayCheck) {
		if s.stale(next) {
			stale = append(stale, next.submission)
		} else if next.batch == nil {
			take(next.submission)
		} else if !s.overdue(next.batch) {
			q.batches = append(q.batches, next.batch)
			for _, sub := range next.batch.submissions {
				take(sub)
			}
		}
		if checks >= maxChecks {
			break
		}
	}
	for _, sub := range stale {
		s.unchecked.Push(checkable{submission: sub, demoted: true}, 1, sub.from, bulk)
		s.wakeAt(s.clock)
	}
	q.doubts = doubt(said, s)
	return q
}

func (s *seat) conclude(q *inquiry) []*batch {
	for _, v := range q.doubts.resolve(q.valid) {
		q.submissions[v.member].genuine = true
	}
	for _, sub := range q.submissions {
		if rest := slices.DeleteFunc(s.timely[sub.id], func(o *submission) bool { return o == sub }); len(rest) > 0 {
			s.timely[sub.id] = rest
		} else {
			delete(s.timely, sub.id)
		}
		if sub.genuine {
			s.accept(sub)
		} else {
			s.reject(sub)
		}
	}
	return q.batches
}

// reject acts on a forgery, which may have been holding back a lapse.
func (s *seat) reject(sub *submission) {
	if sub.relayed {
		s.limits.unheard.Charge(s.clock, sub.from, forgeryCost)
	} else {
		s.limits.calls.Charge(s.clock, sub.from, forgeryCost)
	}
	s.unchecked.Charge(forgeryCost, sub.from, answers)
	if p := s.payments[sub.id]; p != nil && p.stage == waiting && sub.Deadline < s.now {
		s.lapseAtDeadline(p)
	}
}

func (s *seat) fireDeadlines() {
	for p := range s.deadlines.Due(s.now) {
		s.observe(p, p.observation, s.now)
	}
}
