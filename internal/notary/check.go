package notary

import "example.com/relay/internal/protocol"

// This file is checking the receivers' signatures. It is two fifths of a member's work,
// and every member must keep up for unanimity, so under load it is done beside the core.

const (
	// fewChecks take less time than handing them over would.
	fewChecks = 16
	// With maxUnchecked waiting, the core checks them itself, and so reads no more until it has.
	maxUnchecked = 4 * maxPage
)

// checking is the part of a seat that checks submissions.
type checking struct {
	unchecked inquiry
	beside    *inquiry // Being checked by a job.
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

// checkSubmissions accepts those that have been found genuine, and returns the batches that may now be considered.
func (s *seat) checkSubmissions() (batches []*batch) {
	if s.beside != nil && s.beside.valid != nil {
		batches, s.beside = s.conclude(s.beside), nil
	}
	// Most submissions come twice, from the collector and the wallet. A copy that waits here needs no check.
	q := s.unchecked
	if len(q.submissions) == 0 || s.beside != nil && len(q.submissions) < maxUnchecked {
		return batches
	}
	said := make([]testimony, len(q.submissions))
	for i, sub := range q.submissions {
		said[i] = testimony{i, sub.id, &sub.Observation} // Its place stands in for a member.
	}
	s.unchecked, q.doubts = inquiry{}, doubt(said, s)
	if checks, within := q.doubts.checks, s.within; s.beside == nil && len(checks) > fewChecks {
		s.beside = &q
		s.out.Do(func() (any, error) { return &checked{within, protocol.VerifyEach(checks)}, nil })
		return batches
	}
	q.valid = protocol.VerifyEach(q.doubts.checks)
	return append(batches, s.conclude(&q)...)
}

func (s *seat) conclude(q *inquiry) []*batch {
	for _, v := range q.doubts.resolve(q.valid) {
		s.accept(q.submissions[v.member])
	}
	return q.batches
}

// fireDeadlines goes no further than the arrival of a submission that is yet to be checked: it may be in time.
func (s *seat) fireDeadlines() {
	until := s.now
	if s.beside != nil {
		until = min(until, s.beside.submissions[0].at)
	}
	for p := range s.deadlines.Due(until) {
		s.observe(p, p.observation, s.now)
	}
}
