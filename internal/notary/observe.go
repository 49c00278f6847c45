package notary

import (
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/notary/archive"
	"example.com/relay/internal/notary/deliver"
	"example.com/relay/internal/notary/observe"
	"example.com/relay/internal/notary/store"
	"example.com/relay/internal/notary/tally"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// askEarly is how long before its deadline a question starts a payment off.
	// It allows for the asker's clock.
	askEarly = 2 * time.Second
	// maxPayments bounds the payments in memory. The rooms bound all but those that are filed.
	maxPayments = 1 << 19
	// undecidedRoom is shared among the callers' payments that the log has not decided. One alone may have half.
	undecidedRoom = 1 << 16
	longestTimer  = 5 * time.Second
	// linger keeps a decided payment in memory for the messages that are still on their way.
	linger = 2 * time.Second
)

// A payment is one that this member is working on, or lately was.
type payment struct {
	id          protocol.PaymentID
	observation tally.Observation  // While waiting, just the terms.
	consents    []protocol.Consent // Of an acceptance, until it is filed.
	stage       observe.Stage
	owed        bool // It counts as the seat's backlog.
	stood       bool // It was saved or counted before the payment was filed.
	signed      bool // The member may vote for a batch on the strength of it, so a flush must cover it.
	stored      bool // The observation has a row.

	sources   []observe.Source // The callers that want its verdict. With none, it is a rumour.
	starter   string           // Who holds room for it among the undecided.
	submitted bool             // The receiver's wallet has been heard from.
	credited  bool             // Its ledger had counted the payment.
	ledgers   []string
	listeners []string      // Replicas of those that have had some votes, and no certificate.
	verdict   deliver.Place // Where it is, once there is one.
}

func (p *payment) ID() protocol.PaymentID         { return p.id }
func (p *payment) Observation() tally.Observation { return p.observation }
func (p *payment) Stage() observe.Stage           { return p.stage }
func (p *payment) Sources() []observe.Source      { return p.sources }
func (p *payment) Decided() bool                  { return p.verdict.Known() }
func (p *payment) Credited() bool                 { return p.credited }
func (p *payment) Signed() bool                   { return p.signed }

// An observationRow is what the disk holds of a payment.
type observationRow payment

func (p *observationRow) Code(c *wire.Coder) {
	c.Fields(&p.observation, &p.signed, wire.List(&p.consents))
}

// recall takes up the observations that the disk holds, unless the count has reached their verdicts.
func (s *seat) recall() {
	s.disk.Scan(store.Observations.Key(s.id), func(row []byte) {
		p := &payment{stage: observe.Saved, stored: true}
		mustDecode(row, (*observationRow)(p))
		p.id = p.observation.Payment(s.id)
		switch {
		case s.payments[p.id] != nil:
		case s.archive.Holds(p.id, p.observation.Deadline, s.count.Pages):
			s.disk.Write(s.row(p, nil))
		default:
			s.payments[p.id], p.sources = p, []observe.Source{{Name: s.name, Lane: observe.Answers}}
			if p.signed {
				s.publisher.Promise(p, s.name)
			}
			s.publisher.Expedite(s.clock, p)
		}
	})
}

func (s *seat) row(p *payment, value []byte) store.Change {
	return store.Change{Key: store.Observations.PaymentKey(s.id, p.id, p.observation.Deadline), Value: value}
}

// track returns a new payment, or nil if there is no room. One that comes from
// the log has no caller, and always has room, since the count bounds those.
func (s *seat) track(caller string, id protocol.PaymentID, terms tally.Observation) *payment {
	p := &payment{id: id, observation: terms.AsLapsed()}
	if caller != "" {
		if !s.undecided.Fits(caller, 1) || len(s.payments) >= maxPayments {
			return nil
		}
		s.undecided.Take(caller, 1)
		p.starter = caller
	}
	s.payments[id] = p
	return p
}

// file notes that the log has a payment's verdict, and returns the change that drops its observation.
func (s *seat) file(p *payment) (changes []store.Change) {
	s.publisher.Filed(p)
	if p.starter != "" { // Not at the seal, which a faulty carrier can keep from the log.
		s.undecided.Free(p.starter, 1)
	}
	if p.stored {
		changes = append(changes, s.row(p, nil))
	}
	p.stood = p.stood || p.stage == observe.Saved || p.stage == observe.Counted
	p.stage, p.starter, p.stored, p.consents = observe.Filed, "", false, nil
	s.discharge(p)
	return changes
}

// discharge notes that a payment has a verdict, and so is no longer anyone's backlog.
func (s *seat) discharge(p *payment) {
	s.publisher.Decided(p)
	s.owe(p, false)
}

func (s *seat) ask(by observe.Source, terms *protocol.Terms) {
	id, from := terms.ID(), by.Name
	p := s.payments[id]
	if p == nil && s.undecided.Fits(from, 1) {
		if verdict, decided := s.desk.LookUp(s.clock, from, id, terms.Deadline); decided {
			s.desk.Order(verdict, from)
		} else if terms.Deadline.Sub(s.now) <= askEarly {
			p = s.await(from, id, tally.Observe(terms, tally.Lapsed, nil))
		}
	}
	switch {
	case p == nil:
	case p.verdict.Known():
		s.desk.Order(p.verdict, from)
	case terms.Deadline.Sub(s.now) > askEarly && s.announcesTo(p, from):
		// As a rule the votes are only slow. To hurry the log, or answer with what it is about to be sent, would slow them more.
		p.listeners = remember(p.listeners, len(p.listeners)+1, from)
	default:
		s.want(p, by)
		if p.stage == observe.Waiting && terms.Deadline < s.now && len(s.timely[id]) > 0 {
			s.lapseAtDeadline(p) // The signatures that hold it back may now go in this caller's turn.
		}
	}
}

// announcesTo reports whether a caller is of a ledger that a payment's Submit has named.
func (s *seat) announcesTo(p *payment, caller string) bool {
	m := s.network.Member(caller)
	return m != nil && m.Role == config.Replica && slices.Contains(p.ledgers, m.Ledger)
}

// await tracks a payment. Unless a Submit comes, it lapses at its deadline.
func (s *seat) await(caller string, id protocol.PaymentID, terms tally.Observation) *payment {
	p := s.track(caller, id, terms)
	if p != nil && terms.Finding != tally.Declined {
		s.lapseAtDeadline(p)
	}
	return p
}

// lapseAtDeadline sets only short timers, since one keeps its payment in memory even if that has been decided.
func (s *seat) lapseAtDeadline(p *payment) {
	s.deadlines.Add(min(max(p.observation.Deadline, 0), s.now.Add(longestTimer))+1, p)
}

func remember(names []string, most int, more ...string) []string {
	for _, name := range more {
		if len(names) < most && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// Signatures implements tally.Memory.
func (s *seat) Signatures() *protocol.Verified { return &s.verified }

// Filed implements tally.Memory. After a restart or half a snapshot the archive is ahead of the count.
func (s *seat) Filed(id protocol.PaymentID, deadline protocol.Instant, pages uint64) bool {
	if p := s.payments[id]; p != nil {
		return p.stage == observe.Filed
	}
	return s.archive.Holds(id, deadline, pages)
}

// accept acts on a submission that is genuine.
func (s *seat) accept(sub *submission) {
	p := s.payments[sub.id]
	if p == nil && !s.answerFromArchive(sub) {
		p = s.track(sub.batch.from, sub.id, sub.Observation)
	}
	if p == nil {
		return
	}
	by, most := observe.Source{Name: sub.batch.from, Lane: observe.Answers}, deliver.MaxLedgers
	if !slices.Contains(p.sources, by) {
		most += len(p.ledgers) // Whoever has seen the signature can submit it with other ledgers.
	}
	s.want(p, by)
	if p.verdict.Known() && p.submitted {
		s.pushAgain(sub, p.verdict)
	} else if p.verdict.Known() && s.desk.OnDuty(p.verdict) {
		s.desk.Push(p.verdict, sub.ledgers) // It did not know whom to send its vote.
	}
	p.ledgers = remember(p.ledgers, most, sub.ledgers...)
	p.submitted, p.credited = true, p.credited || sub.credited
	wait := s.patience(sub.batch)
	if s.count.Tally(p.id) != nil {
		wait = 0 // Another member has given up on the fast path.
	}
	s.observeAnswer(p, Evidence{sub.Observation, sub.consents}, sub.at, wait)
}

// observeAnswer takes one whose signatures have all been checked. Nothing else leads to a yes.
func (s *seat) observeAnswer(p *payment, e Evidence, at protocol.Instant, wait time.Duration) {
	if p.stage == observe.Waiting && at <= e.Observation.Deadline {
		p.consents = e.Consents
	}
	s.observe(p, e.Observation, at, wait)
}

// pushAgain answers a repeated Submit: the wallet is still waiting, so someone has failed it.
// Every member does so, to every ledger named, and the caller pays for that.
func (s *seat) pushAgain(sub *submission, verdict deliver.Place) {
	if s.limits.pushes.Allow(s.clock, sub.batch.from, len(sub.ledgers)) {
		s.desk.Push(verdict, sub.ledgers)
	}
}

// observe makes the member's observation, if it has none, from what it held at a time, and publishes it after a wait.
func (s *seat) observe(p *payment, evidence tally.Observation, at protocol.Instant, wait time.Duration) {
	if p.stage != observe.Waiting {
		return
	}
	if at <= evidence.Deadline || evidence.Finding == tally.Declined {
		p.observation = evidence
	} else if s.mayBeTimely(p) {
		return
	}
	p.stage, s.unsaved = observe.Held, append(s.unsaved, p)
	s.owe(p, !p.verdict.Known() && len(p.sources) > 0)
	s.publisher.Observed(s.clock, p, wait)
}

// notice acts on observations in the log. Every member takes up a payment that
// any has observed, or its tally could stay open for good.
func (s *seat) notice(t *tally.Tally) {
	p := s.payments[t.ID]
	// A lapse long before its deadline is a lie, and is left to weigh on its author.
	me := uint64(1) << s.me
	premature := t.Evidence.Finding == tally.Lapsed && t.No&me == 0 && t.Evidence.Deadline.Sub(s.now) > askEarly
	if p == nil && !premature && s.archive.Find(t.ID, t.Evidence.Deadline) == 0 {
		p = s.await("", t.ID, t.Evidence)
	}
	if p != nil {
		s.publisher.Heard(p, t)
	}
	switch {
	case p == nil:
	case t.Yes&me != 0:
		// The log's word is final, even if this is from a life that the disk has forgotten.
		s.counted(p)
		if p.observation.Finding != tally.Accepted {
			p.observation = t.Evidence
		}
	case t.No&me != 0:
		if p.observation.Finding == tally.Accepted {
			p.observation = p.observation.AsLapsed()
		}
		s.counted(p)
	case t.Evidence.Finding == tally.Declined:
		s.observe(p, t.Evidence, s.now, 0)
		s.publisher.Expedite(s.clock, p)
	case t.Evidence.Finding == tally.Accepted:
		// Someone has given up on the fast path. Its acceptance is no ground for a yes, since it comes without the consents.
		s.publisher.Expedite(s.clock, p)
	}
}

// saveObservations makes them durable before anyone sees them, or a member
// that restarted could observe one payment both ways.
func (s *seat) saveObservations() {
	if len(s.unsaved) == 0 || !s.observing() {
		return
	}
	batch := slices.DeleteFunc(s.unsaved, func(p *payment) bool { return p.stage != observe.Held })
	s.unsaved = nil
	changes := make([]store.Change, len(batch))
	for i, p := range batch {
		p.stage, p.stored, changes[i] = observe.Written, true, s.row(p, wire.Encode((*observationRow)(p)))
	}
	s.disk.Write(changes...)
	s.afterSync(func() {
		for _, p := range batch {
			p.stage, p.stood = max(p.stage, observe.Saved), true
			s.publisher.Saved(s.clock, p)
		}
	})
}

// decided acts on a page that the log has added.
func (s *seat) decided(page *archive.Page) {
	sheet := s.desk.Filed(s.clock, page)
	if s.joined() { // Otherwise these are old news, and it has not caught up.
		s.afterSync(func() {
			s.desk.Synced(page.Number)
			s.desk.Endorse(sheet, s.waitingLedgers)
		})
	}
	var rows []store.Change
	for i, l := range page.Lines {
		p := s.payments[l.Verdict.Payment]
		if p == nil {
			p = s.track("", l.Verdict.Payment, tally.Observation{Deadline: l.Deadline})
		}
		if l.Verdict.Execute {
			s.executed++
		} else {
			s.aborted++
		}
		rows = append(rows, s.file(p)...)
		s.lingering.Add(s.clock.Add(linger), p)
		s.settle(p, sheet.At(i))
	}
	s.disk.Write(rows...)
}

// waitingLedgers returns those that a verdict's Submits named, unless a fast seal had brought it already.
func (s *seat) waitingLedgers(verdict deliver.Place) []string {
	if p := s.payments[verdict.Verdict().Payment]; p != nil && p.verdict == verdict {
		return p.ledgers
	}
	return nil
}

// settle tells those who have asked that a payment has its verdict.
func (s *seat) settle(p *payment, verdict deliver.Place) {
	if p.verdict.Known() {
		return
	}
	p.verdict = verdict
	s.discharge(p)
	for _, name := range p.listeners {
		if verdict.Fast() { // They are about to get the endorsements of a page.
			s.desk.Order(verdict, name)
		}
	}
	for _, by := range p.sources {
		if by.Lane != observe.Answers {
			s.desk.Order(verdict, by.Name)
		}
	}
}

// want notes that a caller wants a payment's verdict.
func (s *seat) want(p *payment, by observe.Source) {
	if slices.Contains(p.sources, by) {
		return
	}
	p.sources = append(p.sources, by)
	s.owe(p, observe.Waiting < p.stage && p.stage < observe.Filed && !p.verdict.Known())
	s.publisher.Wanted(s.clock, p, by, len(p.sources) == 1)
}

// forgetFiled drops the payments that have lingered long enough.
func (s *seat) forgetFiled() {
	for p := range s.lingering.Due(s.clock) {
		if p.stage == observe.Filed && s.payments[p.id] == p {
			s.forget(p)
		}
	}
}

func (s *seat) forget(p *payment) {
	delete(s.payments, p.id)
	s.publisher.Forget(p)
}
