package notary

import (
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/notary/deliver"
	"example.com/relay/internal/notary/observe"
	"example.com/relay/internal/notary/tally"
	"example.com/relay/protocol"
)

// This file is taking in Submits, and checking the signatures of receivers and connectors. Callers take turns at
// that, answer by answer. Every member must keep up for the fast path, so under load it is done beside the core.

const (
	// A round costs a member a sync and a signature, and every other member and ledger a
	// check. So at busyRate answers a second, a member leaves longestRound between rounds.
	longestRound = 30 * time.Millisecond
	busyRate     = 3000
	// strainedRound is the gap on a machine that is short of CPU. A payment waits for the slowest member, so more loses more than it saves.
	strainedRound = 20 * time.Millisecond
	// fewChecks take about a millisecond, and handing them over takes more on a busy machine.
	fewChecks = 48
	// maxChecks bounds one job, since whoever comes next waits for it. It is some 50 ms of one thread.
	maxChecks = 2048
	// maxUnchecked bounds the checks that wait for one caller. It is 3 s of its rate limit.
	maxUnchecked = 1 << 15
	// staleAfter is how long an answer waits for its caller's credit before it makes way for newer ones.
	staleAfter = 2 * time.Second
	// reach is beyond any charter. No real payment has a deadline so far off.
	reach = charterSpan + time.Hour
)

// checking is the part of a seat that checks submissions.
type checking struct {
	unchecked flow.Queue[checkable] // By caller.
	// timely holds the answers that came by their deadlines and are not yet checked, one from each caller.
	timely  map[protocol.PaymentID][]*submission
	rounds  flow.Batcher
	pressed bool     // A deadline waits for a check, which does not wait for the next round.
	beside  *inquiry // Being checked by a job.
}

// A submission is one answer in a Submit.
type submission struct {
	tally.Observation
	batch    *batch
	id       protocol.PaymentID
	checks   []protocol.Check // The receiver's signature, and the consents that an acceptance needs.
	consents []protocol.Consent
	ledgers  []string
	at       protocol.Instant
	absent   protocol.Instant // When the archive was last found not to have the payment, on the clock.
	taken    bool             // For checking.
	promoted int              // How many of its payment's sources it also queues under.
	credited bool             // Its wallet paid for it with its ledger's word.
}

// A checkable is a submission's place in one queue.
type checkable struct {
	*submission
	pressing bool // A deadline waits for it.
	demoted  bool // It has waited so long that it is in its caller's bulk lane.
}

// An inquiry is some submissions that are checked together.
type inquiry struct {
	submissions []*submission
	doubts      protocol.Doubts
	valid       []bool // Nil until the job is done.
}

// checked is the result of an inquiry's job.
type checked struct {
	Within
	valid []bool
}

// submit puts a Submit's answers in line. If any is left out, the member cannot vote for the batch.
func (s *seat) submit(from string, m *protocol.Submit) {
	b := &batch{
		sheet: deliver.Batch(m), signature: m.Signature,
		from: from, carrier: m.Carrier,
		fast: m.Fast && 0 <= m.Carrier && m.Carrier < len(s.names) && s.fast.Admit(s.clock, from),
	}
	// Only the root that the member has computed itself is ever checked, or voted for.
	signed := []protocol.Check{{Key: m.Responses[0].Terms.Signer(), Hash: protocol.Answers(b.sheet.Root()), Signature: m.Signature}}
	for i := range m.Responses {
		if sub := s.newSubmission(b, i, &m.Responses[i], signed); sub != nil && s.queueSubmission(sub) {
			b.submissions = append(b.submissions, sub)
		}
	}
	b.unchecked = len(b.submissions)
	b.fast = b.fast && len(b.submissions) == len(m.Responses)
	if !b.fast {
		b.sheet = nil // Or one answer that waits would keep hundreds that are not charged for.
	}
}

// newSubmission returns nil for an answer that is not for this committee, or that no signatures could make good.
func (s *seat) newSubmission(b *batch, i int, r *protocol.Response, signed []protocol.Check) *submission {
	if !r.Terms.Valid() || r.Terms.Committee != s.id || r.Terms.Signer() != signed[0].Key || r.Terms.Deadline.Sub(s.now) > reach {
		return nil
	}
	finding, checks := tally.Declined, signed
	var given []protocol.Consent
	if r.Accept {
		// A connector may have locked its money with nothing in hand. Its consent is all that protects it.
		consents, complete := r.Terms.ConsentChecks(r.Consents)
		if !complete {
			return nil
		}
		finding, checks, given = tally.Accepted, append(slices.Clip(signed), consents...), r.Consents
	}
	return &submission{
		Observation: tally.Observe(&r.Terms, finding, &protocol.Proof{Path: b.sheet.At(i).Path(), Signature: b.signature}),
		batch:       b, id: b.sheet.At(i).Verdict().Payment, checks: checks, consents: given, ledgers: s.ledgers.Known(r.Ledgers), at: s.now,
	}
}

// queueSubmission puts an answer in line, unless its caller has too many there, or no room for its payment.
func (s *seat) queueSubmission(sub *submission) bool {
	from, others := sub.batch.from, s.timely[sub.id]
	switch {
	case s.unchecked.Cost(from) >= maxUnchecked:
		return false
	case !s.undecided.Fits(from, 1) && s.payments[sub.id] == nil:
		return false
	case slices.ContainsFunc(others, func(o *submission) bool { return o.batch.from == from }):
		return false
	case s.payments[sub.id] == nil && s.answerFromArchive(sub):
		return false // A repeat for a payment that is long decided needs no check, and must not use up its wallet's credit.
	}
	if sub.at <= sub.Deadline {
		s.timely[sub.id] = append(others, sub)
	}
	s.unchecked.Push(checkable{submission: sub}, len(sub.checks), from, observe.Answers)
	return true
}

// answerFromArchive reports whether a payment that is not in memory was decided. The count relies on the answer, through
// filed. One look serves for a while, since whatever the log decides next lingers in memory, unless a snapshot brought it.
func (s *seat) answerFromArchive(sub *submission) bool {
	if sub.absent > s.restored && s.clock.Sub(sub.absent) < linger {
		return false
	}
	verdict, decided := s.desk.LookUp(s.clock, sub.batch.from, sub.id, sub.Deadline)
	if !decided {
		sub.absent = s.clock
		return false
	}
	s.pushAgain(sub, verdict)
	return true
}

// mayCheck reports whether the first in a queue may leave it, and has its sender pay for that.
func (s *seat) mayCheck(c checkable) bool {
	p := s.payments[c.id]
	if c.taken || s.stale(c) || p != nil && p.submitted {
		return true
	}
	paid, credited := s.credit.Spend(s.clock, c.batch.from, c.demoted)
	c.credited = credited
	// A payment that is known already uses up its credit, but does not wait for any.
	return paid || p != nil || s.archive.Find(c.id, c.Deadline) != 0
}

// stale reports whether an answer should make way for its caller's newer ones. A wallet's credit keeps its real
// payments moving, so what has waited this long was most likely made up, and could take minutes to clear.
func (s *seat) stale(c checkable) bool {
	return !c.pressing && !c.demoted && !c.taken && s.now.Sub(c.at) > staleAfter
}

// unheard counts the signatures in an entry that would be checked on its author's word alone.
func (s *seat) unheard(e *tally.Entry) (signatures int) {
	coming := func(sub *submission) bool { return sub.taken || s.credit.Granted(sub.batch.from) }
	for _, o := range e.Observations {
		if o.Finding == tally.Lapsed {
			continue
		}
		if id := o.Payment(s.id); s.payments[id] == nil && !slices.ContainsFunc(s.timely[id], coming) {
			signatures++
		}
	}
	return signatures
}

// mayBeTimely reports whether a payment past its deadline must wait for a signature to be checked. That is then
// done in the turn of whoever wants the verdict, or a forger could put its forgery behind thousands more.
func (s *seat) mayBeTimely(p *payment) bool {
	for _, sub := range s.timely[p.id] {
		for _, by := range p.sources[sub.promoted:] {
			s.unchecked.Push(checkable{submission: sub, pressing: true}, len(sub.checks), by.Name, observe.Questions)
			s.pressed, sub.batch.fast = true, false
			s.wakeAt(s.clock)
		}
		sub.promoted = len(p.sources)
	}
	return len(s.timely[p.id]) > 0
}

// checkSubmissions accepts those that have been found genuine, and returns the batches that have no more to check.
func (s *seat) checkSubmissions() (batches []*batch) {
	if s.beside != nil && s.beside.valid != nil {
		batches, s.beside = s.conclude(s.beside), nil
	}
	if s.unchecked.Len() == 0 || s.beside != nil {
		return batches
	}
	round := s.due(s.rounds.Next(s.clock))
	if !round && !s.pressed {
		return batches
	}
	q := s.nextInquiry(round)
	if checks, within := q.doubts.Checks, s.within; len(checks) > fewChecks {
		s.beside = q
		s.out.Do(func() (any, error) { return &checked{within, protocol.VerifyEach(checks)}, nil })
		return batches
	}
	if len(q.submissions) > 0 && s.unchecked.Len() > 0 {
		s.wakeAt(s.clock)
	}
	q.valid = protocol.VerifyEach(q.doubts.Checks)
	return append(batches, s.conclude(q)...)
}

// nextInquiry takes a job's worth of submissions, from each caller in turn. Between rounds it takes only those that are pressing.
func (s *seat) nextInquiry(round bool) *inquiry {
	q := new(inquiry)
	var checks []protocol.Check
	var stale []*submission
	for next := range s.unchecked.Serve(func(c checkable) bool { return c.pressing || round && s.mayCheck(c) }) {
		if s.stale(next) {
			stale = append(stale, next.submission)
		} else if !next.taken {
			next.taken = true
			q.submissions, checks = append(q.submissions, next.submission), append(checks, next.checks...)
		}
		if len(checks) >= maxChecks {
			break
		}
	}
	for _, sub := range stale {
		s.unchecked.Push(checkable{submission: sub, demoted: true}, len(sub.checks), sub.batch.from, observe.Bulk)
		s.wakeAt(s.clock)
	}
	s.pressed = s.pressed && len(checks) >= maxChecks
	if round && 0 < len(checks) && len(checks) < maxChecks { // After a full job the next follows at once.
		s.rounds.Left(s.clock, len(q.submissions))
	}
	q.doubts = s.verified.Doubt(checks)
	return q
}

func (s *seat) conclude(q *inquiry) (batches []*batch) {
	valid := s.verified.Resolve(q.doubts, q.valid)
	for _, sub := range q.submissions {
		if rest := slices.DeleteFunc(s.timely[sub.id], func(o *submission) bool { return o == sub }); len(rest) > 0 {
			s.timely[sub.id] = rest
		} else {
			delete(s.timely, sub.id)
		}
		if slices.Contains(valid[:len(sub.checks)], false) {
			s.reject(sub)
		} else {
			s.accept(sub)
		}
		valid = valid[len(sub.checks):]
		sub.batch.unchecked--
		if sub.batch.unchecked == 0 {
			batches = append(batches, sub.batch)
		}
	}
	return batches
}

// reject acts on a forgery, which may have been holding back a lapse.
func (s *seat) reject(sub *submission) {
	sub.batch.fast = false
	s.limits.calls.Charge(s.clock, sub.batch.from, forgeryCost)
	s.unchecked.Charge(forgeryCost, sub.batch.from, observe.Answers)
	if p := s.payments[sub.id]; p != nil && p.stage == observe.Waiting && sub.Deadline < s.now {
		s.lapseAtDeadline(p)
	}
}

func (s *seat) fireDeadlines() {
	for p := range s.deadlines.Due(s.now) {
		if p.stage == observe.Waiting && s.now <= p.observation.Deadline {
			s.lapseAtDeadline(p)
		} else {
			s.observe(p, p.observation, s.now, 0)
		}
	}
}
