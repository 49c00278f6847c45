package observe

import (
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/notary/deliver"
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
	// MaxChecks bounds one job, since whoever comes next waits for it. It is some 50 ms of one thread.
	MaxChecks = 2048
	// maxUnchecked bounds the checks that wait for one caller. It is 3 s of its rate limit.
	maxUnchecked = 1 << 15
	// ForgeryCost is charged for a false signature, which spoils the batch that it is checked in.
	ForgeryCost = 20
	// staleAfter is how long an answer waits for its caller's credit before it makes way for newer ones.
	staleAfter = 2 * time.Second
)

// checking is the part of an observer that checks submissions.
type checking struct {
	unchecked flow.Queue[checkable] // By caller.
	// timely holds the answers that came by their deadlines and are not yet checked, one from each caller.
	timely  map[protocol.PaymentID][]*Submission
	rounds  flow.Batcher
	pressed bool     // A deadline waits for a check, which does not wait for the next round.
	beside  *inquiry // Being checked by a job.
}

// A Submission is one answer in a Submit.
type Submission struct {
	tally.Observation
	Ledgers  []string // Those that are to hear of the verdict.
	batch    *Batch
	id       protocol.PaymentID
	checks   []protocol.Check // The receiver's signature, and the consents that an acceptance needs.
	consents []protocol.Consent
	at       protocol.Instant // When it reached the notary.
	queued   protocol.Instant // When it was put in line.
	absent   protocol.Instant // When the archive was last found not to have the payment, on the clock.
	taken    bool             // For checking.
	setAside bool             // It has been put in its caller's bulk lane.
	promoted int              // How many of its payment's sources it also queues under.
	credited bool             // Its wallet paid for it with its ledger's word.
}

// A checkable is a submission's place in one queue.
type checkable struct {
	*Submission
	pressing bool // A deadline waits for it.
	demoted  bool // It has waited so long that it is in its caller's bulk lane.
}

// An inquiry is some submissions that are checked together.
type inquiry struct {
	submissions []*Submission
	doubts      protocol.Doubts
	valid       []bool // Nil until the job is done.
}

// Submit puts a Submit's answers in line. If any is left out, the member cannot vote for the batch.
// Nor can it unless the caller has been admitted to the fast path.
func (o *Observer) Submit(now Time, from string, m *protocol.Submit, fast bool) {
	b := &Batch{
		Sheet: deliver.Batch(m), Signature: m.Signature, From: from, Carrier: m.Carrier, fast: fast,
	}
	// Only the root that the member has computed itself is ever checked, or voted for.
	signed := []protocol.Check{{Key: m.Responses[0].Terms.Signer(), Hash: protocol.Answers(b.Sheet.Root()), Signature: m.Signature}}
	arrived := o.member.Unread.arrival(m, now.Wall)
	for i := range m.Responses {
		if sub := o.newSubmission(now, arrived, b, i, &m.Responses[i], signed); sub != nil && o.queueSubmission(now, sub) {
			b.Submissions = append(b.Submissions, sub)
		}
	}
	b.unchecked = len(b.Submissions)
	b.fast = b.fast && len(b.Submissions) == len(m.Responses)
	if !b.fast {
		b.Sheet = nil // Or one answer that waits would keep hundreds that are not charged for.
	}
}

// newSubmission returns nil for an answer that is not for this committee, or that no signatures could make good.
func (o *Observer) newSubmission(now Time, arrived protocol.Instant, b *Batch, i int, r *protocol.Response, signed []protocol.Check) *Submission {
	if !r.Terms.Valid() || r.Terms.Committee != o.member.Committee || r.Terms.Signer() != signed[0].Key || r.Terms.Deadline.Sub(now.Wall) > o.member.Reach {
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
	return &Submission{
		Observation: tally.Observe(&r.Terms, finding, &protocol.Proof{Path: b.Sheet.At(i).Path(), Signature: b.Signature}),
		batch:       b, id: b.Sheet.At(i).Verdict().Payment, checks: checks, consents: given, Ledgers: o.member.Ledgers.Known(r.Ledgers),
		at: arrived, queued: now.Wall,
	}
}

// queueSubmission puts an answer in line, unless its caller has too many there, or no room for its payment.
func (o *Observer) queueSubmission(now Time, sub *Submission) bool {
	from, others := sub.batch.From, o.timely[sub.id]
	switch {
	case o.unchecked.Cost(from) >= maxUnchecked:
		return false
	case !o.hasRoom(Source{from, Answers}) && o.payments[sub.id] == nil:
		return false
	case slices.ContainsFunc(others, func(other *Submission) bool { return other.batch.From == from }):
		return false
	case o.payments[sub.id] == nil && o.answerFromArchive(now, sub):
		return false // A repeat for a payment that is long decided needs no check, and must not use up its wallet's credit.
	}
	if sub.at <= sub.Deadline {
		o.timely[sub.id] = append(others, sub)
	}
	o.unchecked.Push(checkable{Submission: sub}, len(sub.checks), from, Answers)
	return true
}

// answerFromArchive reports whether a payment that is not in memory was decided. The count relies on the answer, through
// Filed. One look serves for a while, since whatever the log decides next lingers in memory, unless a snapshot brought it.
func (o *Observer) answerFromArchive(now Time, sub *Submission) bool {
	if sub.absent > o.restored && now.Steady.Sub(sub.absent) < linger {
		return false
	}
	verdict, decided := o.member.Desk.LookUp(now.Steady, sub.batch.From, sub.id, sub.Deadline)
	if !decided {
		sub.absent = now.Steady
		return false
	}
	o.pushAgain(now, sub, verdict)
	return true
}

// mayCheck reports whether the first in a queue may leave it, and has its sender pay for that.
func (o *Observer) mayCheck(now Time, c checkable) bool {
	p := o.payments[c.id]
	if c.taken || o.stale(now, c) || p != nil && p.submitted {
		return true
	}
	paid, credited := o.member.Credit.spend(now.Steady, c.batch.From, c.demoted)
	c.credited = credited
	// A payment that is known already uses up its credit, but does not wait for any.
	return paid || p != nil || o.member.Archive.Find(c.id, c.Deadline) != 0
}

// stale reports whether an answer should make way for its caller's newer ones. A wallet's credit keeps its real
// payments moving, so what has waited this long was most likely made up, and could take minutes to clear.
func (o *Observer) stale(now Time, c checkable) bool {
	return !c.pressing && !c.demoted && !c.taken && now.Wall.Sub(c.queued) > staleAfter
}

// Unheard counts the signatures in an entry that would be checked on its author's word alone.
func (o *Observer) Unheard(e *tally.Entry) (signatures int) {
	coming := func(sub *Submission) bool { return sub.taken || o.member.Credit.Granted(sub.batch.From) }
	for _, seen := range e.Observations {
		if seen.Finding == tally.Lapsed {
			continue
		}
		if id := seen.Payment(o.member.Committee); o.payments[id] == nil && !slices.ContainsFunc(o.timely[id], coming) {
			signatures++
		}
	}
	return signatures
}

// mayBeTimely reports whether a payment past its deadline must wait for a signature to be checked. That is then
// done in the turn of whoever wants the verdict, or a forger could put its forgery behind thousands more.
func (o *Observer) mayBeTimely(now Time, p *Payment) bool {
	for _, sub := range o.timely[p.id] {
		for _, by := range p.sources[sub.promoted:] {
			o.unchecked.Push(checkable{Submission: sub, pressing: true}, len(sub.checks), by.Name, Questions)
			o.pressed, sub.batch.fast = true, false
			o.wakeAt(now, now.Steady)
		}
		sub.promoted = len(p.sources)
	}
	if o.member.Unread.names(p) {
		o.deadlines.Add(now.Wall.Add(lookAgain), p)
		return true
	}
	return len(o.timely[p.id]) > 0
}

// Strain is how long work waits on this machine.
func (o *Observer) Strain(delay time.Duration) { o.rounds.Strain(delay) }

// Check acts on the answers that have been checked, and only then on deadlines, since answers were stamped when they arrived.
// It returns the batches that have no more to check, and any signatures that a job should verify for Checked.
func (o *Observer) Check(now Time) (batches []*Batch, job []protocol.Check) {
	batches, job = o.checkSubmissions(now)
	o.fireDeadlines(now)
	for _, b := range batches {
		for _, sub := range b.Submissions {
			b.Payments = append(b.Payments, o.payments[sub.id])
		}
	}
	return batches, job
}

// Checked takes the result of that job.
func (o *Observer) Checked(valid []bool) { o.beside.valid = valid }

func (o *Observer) checkSubmissions(now Time) (batches []*Batch, job []protocol.Check) {
	if o.beside != nil && o.beside.valid != nil {
		batches, o.beside = o.conclude(now, o.beside), nil
	}
	if o.unchecked.Len() == 0 || o.beside != nil {
		return batches, nil
	}
	next := o.rounds.Next(now.Steady)
	round := next <= now.Steady
	if !round {
		o.wakeAt(now, next)
	}
	if !round && !o.pressed {
		return batches, nil
	}
	q := o.nextInquiry(now, round)
	if len(q.doubts.Checks) > fewChecks {
		o.beside = q
		return batches, q.doubts.Checks
	}
	if len(q.submissions) > 0 && o.unchecked.Len() > 0 {
		o.wakeAt(now, now.Steady)
	}
	q.valid = protocol.VerifyEach(q.doubts.Checks)
	return append(batches, o.conclude(now, q)...), nil
}

// nextInquiry takes a job's worth of submissions, from each caller in turn. Between rounds it takes only those that are pressing.
func (o *Observer) nextInquiry(now Time, round bool) *inquiry {
	q := new(inquiry)
	var checks []protocol.Check
	var stale []*Submission
	for next := range o.unchecked.Serve(func(c checkable) bool { return c.pressing || round && o.mayCheck(now, c) }) {
		if o.stale(now, next) {
			stale = append(stale, next.Submission)
		} else if !next.taken {
			next.taken = true
			q.submissions, checks = append(q.submissions, next.Submission), append(checks, next.checks...)
		}
		if len(checks) >= MaxChecks {
			break
		}
	}
	for _, sub := range stale {
		sub.setAside = true
		o.unchecked.Push(checkable{Submission: sub, demoted: true}, len(sub.checks), sub.batch.From, Bulk)
		o.wakeAt(now, now.Steady)
	}
	o.pressed = o.pressed && len(checks) >= MaxChecks
	if round && 0 < len(checks) && len(checks) < MaxChecks { // After a full job the next follows at once.
		o.rounds.Left(now.Steady, len(q.submissions))
	}
	q.doubts = o.member.Verified.Doubt(checks)
	return q
}

func (o *Observer) conclude(now Time, q *inquiry) (batches []*Batch) {
	valid := o.member.Verified.Resolve(q.doubts, q.valid)
	for _, sub := range q.submissions {
		if rest := slices.DeleteFunc(o.timely[sub.id], func(other *Submission) bool { return other == sub }); len(rest) > 0 {
			o.timely[sub.id] = rest
		} else {
			delete(o.timely, sub.id)
		}
		if slices.Contains(valid[:len(sub.checks)], false) {
			o.reject(now, sub)
		} else {
			o.accept(now, sub)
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
func (o *Observer) reject(now Time, sub *Submission) {
	sub.batch.fast = false
	o.emit(Event{Kind: Forgery, By: Source{sub.batch.From, Answers}})
	o.unchecked.Charge(ForgeryCost, sub.batch.From, Answers)
	o.member.Credit.forfeit(now.Steady, sub.batch.From, len(sub.checks), sub.setAside)
	if p := o.payments[sub.id]; p != nil && p.stage == Waiting && sub.Deadline < now.Wall {
		o.lapseAtDeadline(now, p)
	}
}
