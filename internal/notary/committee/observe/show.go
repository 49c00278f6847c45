package observe

import (
	"slices"
	"time"

	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is for an answer that reached too few members to decide its payment. Left alone, it would hold their room until
// its deadline, which a wallet can put hours off. So they show it to the rest, with the consents that the log does not carry.

const (
	// showAfter is how long the others have to speak of a payment by themselves.
	showAfter = time.Second
	// MaxShown bounds the signatures that a member shows at a time. That is about the pace of the rumours which they start.
	MaxShown = 200
)

// Evidence is a receiver's answer, with all that a member needs to observe it.
type Evidence struct {
	Observation tally.Observation
	Consents    []protocol.Consent // Of an acceptance.
}

func (e *Evidence) Code(c *wire.Coder) { c.Fields(&e.Observation, wire.List(&e.Consents)) }

// A showing is a payment whose answer is to be shown, unless it is decided by then.
type showing struct {
	*Payment
	at protocol.Instant
}

// counted notes that the log has this member's observation of a payment that is still open.
func (o *Observer) counted(now Time, p *Payment) {
	if p.stage < Counted && p.finding != tally.Lapsed {
		o.showings = append(o.showings, showing{p, now.Steady.Add(showAfter)})
	}
	p.stage = Counted
}

// Show returns the answers that have waited longest, to be sent to the others.
func (o *Observer) Show(now Time) (answers []Evidence) {
	o.showings = slices.DeleteFunc(o.showings, func(w showing) bool { return w.stage != Counted })
	for signatures := 0; signatures < MaxShown && len(o.showings) > 0 && o.showings[0].at <= now.Steady; {
		p := o.showings[0].Payment
		o.showings[0] = showing{}
		o.showings = append(o.showings[1:], showing{p, now.Steady.Add(showAfter)})
		answers, signatures = append(answers, Evidence{p.Observation(), p.consents()}), signatures+1+len(p.consents())
	}
	return answers
}

// Lacks reports whether an answer that another member shows would be of use. It takes up only payments that
// the log has brought it, so they have their room in the count already, and are published at the pace of rumours.
func (o *Observer) Lacks(id protocol.PaymentID) bool {
	p := o.payments.get(id)
	return p != nil && p.stage == Waiting && o.member.Count.Tally(id) != nil
}

// Shown checks an answer for a payment that it Lacks, as it would a Submit's.
func (o *Observer) Shown(now Time, e Evidence) {
	if e.Observation.Finding != tally.Declined && now.Wall > e.Observation.Deadline {
		return // Its lapse is left to the end of the round, when all that came in time is known.
	}
	if checks, ok := e.Observation.Checks(o.member.Committee, e.Consents); ok && o.member.Verified.All(checks) {
		o.observeAnswer(now, o.payments.get(e.Observation.Payment(o.member.Committee)), e, now.Wall, nil)
	}
}
