package observe

import (
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/notary/committee/deliver"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/protocol"
)

// This file is how a member comes to its one observation of a payment.

// gatherMargin leaves a payment that is near its deadline to every member, so that no wait for a carrier delays a refund.
const gatherMargin = 450 * time.Millisecond

// Ask takes a caller's question about a payment.
func (o *Observer) Ask(now Time, by Source, terms *protocol.Terms) {
	id, from := terms.ID(), by.Name
	p := o.payments.get(id)
	if count := o.member.Count; p == nil && !o.hasRoom(by) {
		o.Dropped.Questions++
	} else if p == nil && (count.Sealed == 0 || terms.Deadline > count.Sealed) {
		if verdict, decided := o.member.Desk.LookUp(now.Steady, from, id, terms.Deadline); decided {
			o.member.Desk.Order(verdict, from)
		} else if terms.Deadline.Sub(now.Wall) <= askEarly && !count.IsClosed(terms.Deadline) {
			p = o.await(now, by, id, tally.Observe(terms, tally.Lapsed, nil))
		}
	}
	switch {
	case p == nil:
	case p.verdict.Known():
		o.member.Desk.Order(p.verdict, from)
	case terms.Deadline.Sub(now.Wall) > askEarly && o.announcesTo(p, from):
		// As a rule the votes are only slow. To hurry the log, or answer with what it is about to be sent, would slow them more.
		p.own().listeners = remember(p.own().listeners, len(p.own().listeners)+1, from)
	default:
		o.want(p, by)
		if p.stage == Waiting && terms.Deadline < now.Wall && o.anyTimely(id) {
			o.lapseAtDeadline(now, p) // The signatures that hold it back may now go in this caller's turn.
		}
	}
}

// want notes that a caller wants a payment's verdict. The payment may keep the slice, so that a batch's can share one.
func (o *Observer) want(p *Payment, alone ...Source) {
	by := alone[0]
	if slices.Contains(p.sources, by) {
		return
	}
	if len(p.sources) == 0 {
		p.sources = alone[:1:1]
	} else {
		p.sources = append(p.sources, by)
	}
	o.owe(p, Waiting < p.stage && p.stage < Filed && !p.verdict.Known())
	o.emit(Event{Kind: Wanted, Payment: p, By: by, First: len(p.sources) == 1})
}

// announcesTo reports whether a caller is of a ledger that a payment's Submit has named.
func (o *Observer) announcesTo(p *Payment, caller string) bool {
	m := o.member.Ledgers.Network.Member(caller)
	return m != nil && m.Role == config.Replica && slices.Contains(p.ledgers(), m.Ledger)
}

// await tracks a payment. Unless a Submit comes, it lapses at its deadline.
func (o *Observer) await(now Time, by Source, id protocol.PaymentID, terms tally.Observation) *Payment {
	p := o.track(by, id, terms.Deadline, 0, nil)
	if p == nil {
		return nil
	}
	if p.set(terms.AsLapsed()); terms.Finding != tally.Declined {
		o.lapseAtDeadline(now, p)
	}
	return p
}

// lapseAtDeadline sets only short timers, since one keeps its payment in memory even if that has been decided.
func (o *Observer) lapseAtDeadline(now Time, p *Payment) {
	o.deadlines.Add(min(max(p.deadline, 0), now.Wall.Add(longestTimer))+1, p)
}

func (o *Observer) fireDeadlines(now Time) {
	for p := range o.deadlines.Due(now.Wall) {
		if p.stage == Waiting && now.Wall <= p.deadline {
			o.lapseAtDeadline(now, p)
		} else {
			o.observe(now, p, p.terms(), now.Wall, nil)
		}
	}
}

// accept acts on a submission that is genuine.
func (o *Observer) accept(now Time, sub *Submission) {
	b, by := sub.batch, sub.batch.sources[0]
	p, answer, fresh := o.payments.get(sub.id()), sub.answer(), false
	if p == nil && !o.answerFromArchive(now, sub) {
		if p = o.track(by, sub.id(), answer.Deadline, int(sub.weight), b.berth); p != nil {
			fresh, b.berth = true, p.berth
		} else {
			o.Dropped.Answers++
		}
	}
	if p == nil {
		return
	}
	// A new payment that is about to be observed as a line needs nothing of its own.
	if fresh && b.Answers != nil && stands(answer, b.at) {
		p.audiences = b.audiences
	} else {
		if fresh {
			p.set(answer.AsLapsed())
		}
		ledgers, most := p.ledgers(), deliver.MaxLedgers
		if !slices.Contains(p.sources, by) {
			most += len(ledgers) // Whoever has seen the signature can submit it with other ledgers.
		}
		p.own().ledgers, p.audiences = remember(ledgers, most, sub.ledgers()...), nil
	}
	sub.payment = p
	if !slices.Contains(p.sources, by) {
		b.News, p.gathered = true, b.Gather && (p.gathered || !p.submitted)
	}
	p.gathered = p.gathered && answer.Deadline.Sub(now.Wall) > gatherMargin
	o.want(p, b.sources...)
	switch {
	case !p.verdict.Known():
	case p.repeated:
		o.pushAgain(now, sub, p.verdict, sub.ledgers())
	case p.submitted: // As a rule its ledger is only slow, so at first just those on duty answer, to that alone.
		if wallet := o.member.Ledgers.Network.Member(by.Name); wallet != nil && o.member.Desk.OnDuty(p.verdict) {
			o.pushAgain(now, sub, p.verdict, []string{wallet.Ledger})
		}
		p.repeated = true
	case !p.gathered && o.member.Desk.OnDuty(p.verdict):
		o.member.Desk.Push(p.verdict, sub.ledgers()) // It did not know whom to send its vote.
	}
	p.submitted, p.credited = true, p.credited || sub.credited
	o.observeAnswer(now, p, Evidence{answer, sub.consents()}, b.at, sub)
}

// observeAnswer takes one whose signatures have all been checked. Nothing else leads to a yes.
func (o *Observer) observeAnswer(now Time, p *Payment, e Evidence, at protocol.Instant, sub *Submission) {
	if p.stage == Waiting && at <= e.Observation.Deadline && len(e.Consents) > 0 {
		p.own().consents = e.Consents
	}
	o.observe(now, p, e.Observation, at, sub)
}

// pushAgain answers a repeated Submit: the wallet is still waiting, so someone may have failed it. The caller pays for that.
func (o *Observer) pushAgain(now Time, sub *Submission, verdict deliver.Place, ledgers []string) {
	if o.member.Pushes.Allow(now.Steady, sub.batch.From, len(ledgers)) {
		o.member.Desk.Push(verdict, ledgers)
	}
}

// stands reports whether what the member held at a time can be its observation.
func stands(evidence tally.Observation, at protocol.Instant) bool {
	return at <= evidence.Deadline || evidence.Finding == tally.Declined
}

// observe makes the member's observation, if it has none, from what it held at a time. If a Submit brought that, its submission stands for the proof.
func (o *Observer) observe(now Time, p *Payment, evidence tally.Observation, at protocol.Instant, sub *Submission) {
	if p.stage != Waiting {
		return
	}
	switch {
	case !stands(evidence, at):
		if o.mayBeTimely(now, p) {
			return
		}
	case sub != nil && sub.batch.Answers != nil:
		p.batch, p.line, p.finding = sub.batch.Answers, sub.line, evidence.Finding
	default:
		p.set(evidence)
	}
	p.enter(Held)
	o.unsaved = append(o.unsaved, p)
	o.owe(p, !p.verdict.Known() && len(p.sources) > 0)
	e := Event{Kind: Observed, Payment: p}
	if sub != nil && sub.batch.fast && o.member.Count.Tally(p.id) == nil { // With a tally, another member has given up on the fast path.
		e.By, e.Fast = sub.batch.sources[0], true
	}
	o.emit(e)
}

// Notice acts on observations in the log. Every member takes up a payment that
// any has observed, or its tally could stay open for good. It returns the payment, if it has.
// One for which no ration is left waits until a caller wants it.
func (o *Observer) Notice(now Time, t *tally.Tally) *Payment {
	p := o.payments.get(t.ID)
	// A lapse long before its deadline is a lie, and is left to weigh on its author.
	me := uint64(1) << o.member.Place
	premature := t.Evidence.Finding == tally.Lapsed && t.No&me == 0 && t.Evidence.Deadline.Sub(now.Wall) > askEarly
	// So is any word of a deadline that no charter reaches, whose page would keep all later ones in the store.
	premature = premature || (t.Yes|t.No)&me == 0 && t.Evidence.Deadline.Sub(now.Wall) > o.member.Reach+askEarly
	wanted := !premature && ((t.Yes|t.No)&me != 0 || o.hasRation(Source{}))
	if p == nil && wanted && o.member.Archive.Find(t.ID, t.Evidence.Deadline) == 0 {
		p = o.await(now, Source{}, t.ID, t.Evidence)
	}
	switch {
	case p == nil:
	case t.Yes&me != 0:
		// The log's word is final, even if this is from a life that the disk has forgotten.
		o.counted(now, p)
		if p.finding != tally.Accepted {
			o.overrule(p, t.Evidence)
		}
	case t.No&me != 0:
		if p.finding == tally.Accepted {
			o.overrule(p, p.terms().AsLapsed())
		}
		o.counted(now, p)
	case t.Evidence.Finding == tally.Declined:
		o.observe(now, p, t.Evidence, now.Wall, nil)
		o.emit(Event{Kind: Needed, Payment: p})
	case t.Evidence.Finding == tally.Accepted:
		// Someone has given up on the fast path. Its acceptance is no ground for a yes, since it comes without the consents.
		o.emit(Event{Kind: Needed, Payment: p})
	}
	return p
}
