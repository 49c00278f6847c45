package observe

import (
	"iter"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/node/warm"
	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/internal/notary/committee/deliver"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/protocol"
)

// This file is taking in Submits, and checking the signatures of receivers and connectors. Callers take turns at
// that, a few answers at a time. Every member must keep up for the fast path, so under load it is done beside the core.

const (
	// fewChecks take about a millisecond, and handing them over takes more on a busy machine.
	fewChecks = 48
	// MaxChecks bounds one job, since whoever comes next waits for it. It is some 50 ms of one thread.
	MaxChecks = 2048
	// answersPerCheck take as long to act on as a signature does to check.
	answersPerCheck = 16
	// turnAnswers is the most of a batch that are checked in one turn.
	turnAnswers = 32
	// maxUnchecked bounds the checks that wait for one caller, but for its overflow.
	maxUnchecked = 1 << 15
	// ForgeryCost is charged for a false signature, which spoils the batch that it is checked in.
	ForgeryCost = 20
	// staleAfter is how long an answer waits for its caller's credit before it makes way for newer ones.
	staleAfter = 2 * time.Second
)

// checking is the part of an observer that checks submissions.
type checking struct {
	unchecked flow.Queue[checkable] // By caller.
	// overflow counts each wallet's first and timely acceptances that wait beyond maxUnchecked, by their weights.
	overflow flow.Room
	// timely holds the answers that came by their deadlines and are not yet checked: a list for each prefix of an ID, with one of a payment from each caller.
	timely  map[uint64]*Submission
	pressed bool     // A deadline waits for a check, which does not wait for the next round.
	behind  bool     // Its last round left some for want of room in the job, or found one under way.
	beside  *inquiry // Being checked by a job.
}

// A Submission is one answer in a Submit.
type Submission struct {
	batch     *Batch
	extra     *extra           // Nil unless it has consents, or its batch is not kept.
	payment   *Payment         // Once it is found genuine.
	next      *Submission      // In its list of timely ones.
	absent    protocol.Instant // When the archive was last found not to have the payment, on the clock.
	promoted  int32            // How many of its payment's sources it also queues under.
	line      uint8
	weight    uint8 // Zero unless it is a wallet's acceptance.
	overflows bool  // It waits beyond maxUnchecked.
	taken     bool  // For checking.
	setAside  bool  // It has been put in its caller's bulk lane.
	credited  bool  // Its wallet paid for it with its ledger's word.
}

type extra struct {
	checks   []protocol.Check // Of the consents that an acceptance needs.
	consents []protocol.Consent

	// The rest stands in for its batch.
	id      protocol.PaymentID
	loose   tally.Observation
	ledgers []string
}

func (sub *Submission) id() protocol.PaymentID {
	if b := sub.batch.Answers; b != nil {
		return b.Verdicts()[sub.line].Payment
	}
	return sub.extra.id
}

func (sub *Submission) deadline() protocol.Instant {
	if b := sub.batch.Answers; b != nil {
		return b.Answers[sub.line].Deadline
	}
	return sub.extra.loose.Deadline
}

// answer has no proof, unless it is loose.
func (sub *Submission) answer() tally.Observation {
	if b := sub.batch.Answers; b != nil {
		return tally.Line(b, int(sub.line))
	}
	return sub.extra.loose
}

// ledgers are those that are to hear of the verdict.
func (sub *Submission) ledgers() []string {
	if sub.batch.Answers != nil {
		return ledgersOf(*sub.batch.audiences, int(sub.line))
	}
	return sub.extra.ledgers
}

func (sub *Submission) checks() []protocol.Check {
	if sub.extra == nil {
		return nil
	}
	return sub.extra.checks
}

func (sub *Submission) consents() []protocol.Consent {
	if sub.extra == nil {
		return nil
	}
	return sub.extra.consents
}

// A checkable is the place of some of a batch's submissions in one queue.
type checkable struct {
	batch    *Batch
	from, to int
	cost     int
	pressing bool // A deadline waits for it.
	demoted  bool // It has waited so long that it is in its caller's bulk lane.
}

func (c checkable) submissions() []Submission { return c.batch.Submissions[c.from:c.to] }

// An inquiry is some submissions that are checked together. Their callers have taken turns, but they
// are acted on batch by batch, so that a batch's observations are saved together.
type inquiry struct {
	portions []*portion
	weight   int // In answers.
	doubts   protocol.Doubts
	valid    []bool // Nil until the job is done.
}

// A portion is the submissions of one batch in an inquiry.
type portion struct {
	of          *inquiry
	batch       *Batch
	submissions []*Submission
}

func (q *inquiry) add(sub *Submission) {
	b := sub.batch
	if b.portion == nil || b.portion.of != q {
		b.portion = &portion{q, b, make([]*Submission, 0, min(b.unchecked, 4*turnAnswers))}
		q.portions, q.weight = append(q.portions, b.portion), q.weight+answersPerCheck
	}
	sub.taken = true
	b.portion.submissions, q.weight = append(b.portion.submissions, sub), q.weight+1+answersPerCheck*len(sub.checks())
}

func (q *inquiry) full() bool { return q.weight >= MaxChecks*answersPerCheck }

// checks lists each batch's signature, and after it those of its submissions.
func (q *inquiry) checks() (checks []protocol.Check) {
	for _, p := range q.portions {
		checks = append(checks, p.batch.signed)
		for _, sub := range p.submissions {
			checks = append(checks, sub.checks()...)
		}
	}
	return checks
}

// Submit puts a Submit's answers in line. If any is left out, the member cannot vote for the batch.
// Nor can it unless the caller has been admitted to the fast path.
func (o *Observer) Submit(now Time, from string, m *protocol.Submit, fast bool) {
	b := &Batch{
		From: from, Carrier: m.Carrier, Quiet: !m.Fast, Submissions: make([]Submission, 0, len(m.Lines)),
		sources: []Source{{from, Answers}}, at: o.member.Unread.arrival(m, now.Wall), queued: now.Wall,
	}
	if answers := o.member.Credit.real(now.Steady, from, len(m.Lines)); answers > 0 {
		o.member.Rounds.submitted(now.Steady, answers)
	}
	b.Answers, b.audiences = batch.Of(m), new(o.member.Ledgers.Known(m))
	b.signed = b.Answers.Check() // Only the root that the member has computed itself is ever checked, or voted for.
	wallet, waiting, given, unsound := o.member.Ledgers.Network.Is(from, config.Wallet), o.unchecked.Cost(from), m.Given, false
	for i := range m.Lines {
		crowded := waiting >= maxUnchecked
		if crowded && o.overflowLeft(from) <= 0 {
			o.Dropped.Answers += uint64(len(m.Lines) - i)
			break
		}
		o.payments.expect(warm.Next(b.Answers.Verdicts(), i), false)
		var consents []protocol.Consent
		if len(given) > 0 && given[0].Line == i {
			consents, given = given[0].Consents, given[1:]
		}
		n := len(b.Submissions)
		b.Submissions = append(b.Submissions, Submission{batch: b, line: uint8(i), overflows: crowded})
		sub := &b.Submissions[n]
		sound := o.read(now, sub, m, consents)
		if wallet && m.Lines[i].Accept {
			sub.weight = uint8(protocol.WeightOfAcceptance(sub.consents()))
		}
		if unsound = unsound || !sound; sound && o.admit(now, sub) {
			waiting += 1 + len(sub.checks())
		} else {
			*sub, b.Submissions = Submission{}, b.Submissions[:n]
		}
	}
	if !unsound { // Or no honest member will log it whole.
		o.member.Batches.Add(b.Answers)
	}
	b.unchecked = len(b.Submissions)
	if 4*b.unchecked < len(m.Lines) {
		o.loosen(b)
	}
	if b.fast = fast && b.unchecked == len(m.Lines); b.fast {
		b.Sheet, b.Gather = deliver.Batch(b.Answers, *b.audiences), m.Gather
	}
	for first := 0; first < b.unchecked; first += turnAnswers {
		c := checkable{batch: b, from: first, to: min(first+turnAnswers, b.unchecked)}
		for i := c.from; i < c.to; i++ {
			c.cost += 1 + len(b.Submissions[i].checks())
		}
		o.unchecked.Push(c, c.cost, from, Answers)
	}
}

// loosen gives each of a batch's submissions its own proof, or a few that wait would keep hundreds that are not charged for.
func (o *Observer) loosen(b *Batch) {
	for i := range b.Submissions {
		sub := &b.Submissions[i]
		o.dismiss(sub)
		sub.extra = &extra{sub.checks(), sub.consents(), sub.id(), sub.answer(), sub.ledgers()}
		sub.extra.loose.Proof = b.Answers.Proof(int(sub.line))
	}
	b.Answers, b.audiences, b.Submissions = nil, nil, slices.Clone(b.Submissions)
	for i := range b.Submissions {
		o.enlist(&b.Submissions[i])
	}
}

// read fills in a submission. It reports false for an answer that no payment could have, or that no signatures could make good.
func (o *Observer) read(now Time, sub *Submission, m *protocol.Submit, consents []protocol.Consent) bool {
	terms := m.Terms(int(sub.line))
	if !terms.Valid() || terms.Deadline.Sub(now.Wall) > o.member.Reach {
		return false
	}
	if !m.Lines[sub.line].Accept {
		return true
	}
	// A connector may have locked its money with nothing in hand. Its consent is all that protects it.
	checks, ok := terms.ConsentChecks(consents)
	if len(checks) > 0 {
		sub.extra = &extra{checks: checks, consents: consents}
	}
	return ok
}

// admit reports whether an answer may wait in line. It may not if its caller has one there already, or no room for its payment.
func (o *Observer) admit(now Time, sub *Submission) bool {
	b := sub.batch
	for other := range o.timelyFor(sub.id()) {
		if other.batch.From == b.From {
			return false
		}
	}
	p := o.payments.get(sub.id())
	if sub.overflows && (sub.weight == 0 || b.at > sub.deadline() || p != nil && p.stage != Waiting) || p == nil && !o.fits(sub) {
		o.Dropped.Answers++
		return false
	}
	// A repeat for a payment that is long decided needs no check, and must not use up its wallet's credit.
	if p == nil && o.answerFromArchive(now, sub) {
		return false
	}
	if sub.overflows {
		o.overflow.Take(b.From, int(sub.weight))
	}
	o.enlist(sub)
	return true
}

// fits reports whether there is room for an answer's payment. It looks once for a batch's answers that are alike.
func (o *Observer) fits(sub *Submission) bool {
	b := sub.batch
	if b.berth == nil || sub.weight != b.lastWeight {
		b.berth, b.lastWeight = o.berthFor(b.sources[0], int(sub.weight), b.berth), sub.weight
	}
	return b.berth != nil
}

// timelyFor yields a payment's answers that came by its deadline, and are not yet checked.
func (o *Observer) timelyFor(id protocol.PaymentID) iter.Seq[*Submission] {
	return func(yield func(*Submission) bool) {
		for sub := o.timely[prefix(&id)]; sub != nil && (sub.id() != id || yield(sub)); sub = sub.next {
		}
	}
}

func (o *Observer) anyTimely(id protocol.PaymentID) bool {
	for range o.timelyFor(id) {
		return true
	}
	return false
}

// enlist notes an answer that came by its deadline.
func (o *Observer) enlist(sub *Submission) {
	if id := sub.id(); sub.batch.at <= sub.deadline() {
		o.timely[prefix(&id)], sub.next = sub, o.timely[prefix(&id)]
	}
}

// dismiss takes an answer out of its list of timely ones, if it is there.
func (o *Observer) dismiss(sub *Submission) {
	id := sub.id()
	switch first := o.timely[prefix(&id)]; {
	case first == sub && sub.next == nil:
		delete(o.timely, prefix(&id))
	case first == sub:
		o.timely[prefix(&id)] = sub.next
	default:
		for other := first; other != nil; other = other.next {
			if other.next == sub {
				other.next = sub.next
			}
		}
	}
	sub.next = nil
}

// answerFromArchive reports whether a payment that is not in memory was decided. The count relies on the answer, through
// Filed. One look serves for a while, since whatever the log decides next lingers in memory, unless a snapshot brought it.
func (o *Observer) answerFromArchive(now Time, sub *Submission) bool {
	if o.member.Count.IsClosed(sub.deadline()) {
		return true // Any ledger that still waits is asking.
	}
	if sub.absent > o.restored && now.Steady.Sub(sub.absent) < linger {
		return false
	}
	verdict, decided := o.member.Desk.LookUp(now.Steady, sub.batch.From, sub.id(), sub.deadline())
	if !decided {
		sub.absent = now.Steady
		return false
	}
	o.pushAgain(now, sub, verdict, sub.ledgers())
	return true
}

// take adds to an inquiry as many of a queue's first answers as their sender can pay for, and reports whether that was all.
func (o *Observer) take(now Time, q *inquiry, c checkable) bool {
	purse := o.member.Credit.purse(now.Steady, c.batch.From, c.demoted)
	if subs := c.submissions(); c.batch.Answers != nil && len(subs) > 1 {
		o.payments.expect(c.batch.Answers.Verdicts()[subs[0].line:int(subs[len(subs)-1].line)+1], false)
	}
	for i := range c.submissions() {
		switch sub := &c.submissions()[i]; {
		case sub.taken:
		case !q.full() && (c.pressing || o.pay(purse, sub)):
			q.add(sub)
		default:
			return false
		}
	}
	return true
}

func (o *Observer) pay(from purse, sub *Submission) (paid bool) {
	if from.blocked {
		return false // Even for a payment that is known, which any question makes it.
	}
	p := o.payments.get(sub.id())
	if p != nil && p.submitted {
		return true
	}
	paid, sub.credited = from.spend()
	// A payment that is known already uses up its credit, but does not wait for any.
	return paid || p != nil || o.member.Archive.Find(sub.id(), sub.deadline()) != 0
}

// stale reports whether an answer should make way for its caller's newer ones. A wallet's credit keeps its real
// payments moving, so what has waited this long was most likely made up, and could take minutes to clear.
func (o *Observer) stale(now Time, c checkable) bool {
	return !c.pressing && !c.demoted && now.Wall.Sub(c.batch.queued) > staleAfter
}

// Unheard counts the signatures of an entry's loose observations that would be checked on its author's word alone.
func (o *Observer) Unheard(e *tally.Entry) (signatures int) {
	coming := func(id protocol.PaymentID) bool {
		for sub := range o.timelyFor(id) {
			if sub.taken || o.member.Credit.Granted(sub.batch.From) {
				return true
			}
		}
		return false
	}
	for _, seen := range e.Observations {
		if seen.Finding == tally.Lapsed {
			continue
		}
		if id := seen.Payment(o.member.Committee); o.payments.get(id) == nil && !coming(id) {
			signatures++
		}
	}
	return signatures
}

// mayBeTimely reports whether a payment past its deadline must wait for a signature to be checked. That is then
// done in the turn of whoever wants the verdict, or a forger could put its forgery behind thousands more.
func (o *Observer) mayBeTimely(now Time, p *Payment) bool {
	for sub := range o.timelyFor(p.id) {
		at, _ := slices.BinarySearchFunc(sub.batch.Submissions, sub.line, func(other Submission, line uint8) int { return int(other.line) - int(line) })
		for _, by := range p.sources[sub.promoted:] {
			o.unchecked.Push(checkable{batch: sub.batch, from: at, to: at + 1, pressing: true}, 1+len(sub.checks()), by.Name, Questions)
			o.pressed, sub.batch.fast = true, false
			o.wakeAt(now, now.Steady)
		}
		sub.promoted = int32(len(p.sources))
	}
	if o.member.Unread.names(p) {
		o.deadlines.Add(now.Wall.Add(lookAgain), p)
		return true
	}
	return o.anyTimely(p.id)
}

// Check acts on the answers that have been checked, and only then on deadlines, since answers were stamped when they arrived.
// It returns the batches that have no more to check, and any signatures that a job should verify for Checked.
func (o *Observer) Check(now Time) (batches []*Batch, job []protocol.Check) {
	batches, job = o.checkSubmissions(now)
	o.fireDeadlines(now)
	for _, b := range batches {
		b.Payments = make([]*Payment, len(b.Submissions))
		for i := range b.Submissions {
			if b.Payments[i] = b.Submissions[i].payment; b.Payments[i] == nil || b.Payments[i].forgotten {
				b.Payments[i] = o.payments.get(b.Submissions[i].id())
			}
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
	if o.unchecked.Len() == 0 {
		o.behind = false
		return batches, nil
	}
	next := now.Steady + o.member.Rounds.next(now.Wall) - now.Wall // Members keep step by their wall clocks.
	round := next <= now.Steady || o.behind
	if o.beside != nil {
		o.behind = round
		return batches, nil
	}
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
	if len(q.portions) > 0 && o.unchecked.Len() > 0 {
		o.wakeAt(now, now.Steady)
	}
	q.valid = protocol.VerifyEach(q.doubts.Checks)
	return append(batches, o.conclude(now, q)...), nil
}

// nextInquiry takes a job's worth of submissions, from each caller in turn. Between rounds it takes only those that are pressing.
func (o *Observer) nextInquiry(now Time, round bool) *inquiry {
	q := new(inquiry)
	var stale []checkable
	for next := range o.unchecked.Serve(func(c checkable) bool { return (c.pressing || round) && (o.stale(now, c) || o.take(now, q, c)) }) {
		if o.stale(now, next) {
			stale = append(stale, next)
		}
		if q.full() {
			break
		}
	}
	for _, c := range stale {
		for i := range c.submissions() {
			c.submissions()[i].setAside = !c.submissions()[i].taken
		}
		c.demoted = true
		o.unchecked.Push(c, c.cost, c.batch.From, Bulk)
		o.wakeAt(now, now.Steady)
	}
	full := q.full()
	o.pressed, o.behind = o.pressed && full, round && full // After a full job the next follows at once.
	if round && len(q.portions) > 0 {
		o.member.Rounds.taken = true
	}
	q.doubts = o.member.Verified.Doubt(q.checks())
	return q
}

func (o *Observer) conclude(now Time, q *inquiry) (batches []*Batch) {
	valid := o.member.Verified.Resolve(q.doubts, q.valid)
	for _, p := range q.portions {
		b, signed := p.batch, valid[0]
		valid = valid[1:]
		for _, sub := range p.submissions {
			if o.dismiss(sub); sub.overflows {
				o.overflow.Free(b.From, int(sub.weight))
			}
			if signed && !slices.Contains(valid[:len(sub.checks())], false) {
				o.accept(now, sub)
			} else {
				o.reject(now, sub)
			}
			valid = valid[len(sub.checks()):]
		}
		if b.portion, b.unchecked = nil, b.unchecked-len(p.submissions); b.unchecked == 0 {
			batches = append(batches, b)
		}
	}
	return batches
}

// reject acts on a forgery, which may have been holding back a lapse.
func (o *Observer) reject(now Time, sub *Submission) {
	sub.batch.fast = false
	o.emit(Event{Kind: Forgery, By: Source{sub.batch.From, Answers}})
	o.unchecked.Charge(ForgeryCost, sub.batch.From, Answers)
	o.member.Credit.forfeit(now.Steady, sub.batch.From, 1+len(sub.checks()), sub.setAside)
	if p := o.payments.get(sub.id()); p != nil && p.stage == Waiting && sub.deadline() < now.Wall {
		o.lapseAtDeadline(now, p)
	}
}
