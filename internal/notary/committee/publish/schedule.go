package publish

import (
	"cmp"
	"slices"
	"time"

	"example.com/relay/internal/notary/committee/observe"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/protocol"
)

// This file is when an observation joins the queues.

// Observed gives the fast path some time with a new observation.
func (pub *Publisher) Observed(now protocol.Instant, p *observe.Payment, wait time.Duration) {
	if p.Finding() == tally.Lapsed {
		wait = spareWait * time.Duration(min(pub.rank(p), 1)) // f+1 decide it, so the other members wait a little.
	}
	pub.publishAfter(now, p, wait)
}

// Saved takes up an observation that fell due before it was durable.
func (pub *Publisher) Saved(now protocol.Instant, p *observe.Payment) {
	if p.Due != 0 && p.Due <= now {
		pub.publishAfter(now, p, 0)
	}
}

// Sealed gives the carrier of a payment's seal time to put that into the log, unless the log is already needed.
func (pub *Publisher) Sealed(now protocol.Instant, p *observe.Payment) {
	p.Spared = now.Add(logWait)
	if !p.Urgent {
		pub.publishAfter(now, p, logWait)
	}
}

// Expedite gives up on the fast path for a payment.
func (pub *Publisher) Expedite(now protocol.Instant, p *observe.Payment) {
	if !p.Urgent && p.Stage() != observe.Waiting {
		p.Urgent = true
		pub.publishAfter(now, p, 0)
	}
}

// Wanted notes that one more caller wants a payment's verdict. The first makes it more than hearsay.
func (pub *Publisher) Wanted(now protocol.Instant, p *observe.Payment, by observe.Source, first bool) {
	if p.Queued {
		pub.queue(p, by)
		if first {
			pub.queueRumour(p, p.Tellers)
		}
	} else if p.Deferred != 0 && p.Stage() == observe.Saved && p.Due != 0 {
		pub.publishAfter(now, p, 0) // This caller may not be a busy one.
	}
}

// Heard notes which members have spoken of a payment in the log.
func (pub *Publisher) Heard(p *observe.Payment, t *tally.Tally) {
	members := t.Yes | t.No
	if p.Queued {
		pub.queueRumour(p, members&^p.Tellers)
	}
	p.Tellers |= members
	own := observe.Source{Name: pub.member.Name, Lane: observe.Answers}
	if t.Opener == pub.member.Place && p.Publisher == nil && slices.Contains(p.Sources(), own) {
		pub.published.Take(own.Name, 1) // It was published in an earlier life, and still takes room.
		p.Publisher = &pub.member.Name
	}
}

// publishAfter sets when the observation goes into the log, if it is still needed then.
func (pub *Publisher) publishAfter(now protocol.Instant, p *observe.Payment, wait time.Duration) {
	if p.Stage() < observe.Counted {
		p.Due = now.Add(wait)
		if pub.latest == nil || pub.latest.at != p.Due {
			pub.latest = &alarm{at: p.Due}
			pub.timers.Add(p.Due, pub.latest)
		}
		pub.latest.payments = append(pub.latest.payments, p)
	}
}

// An alarm is one timer for the payments of a batch or a round.
type alarm struct {
	at       protocol.Instant
	payments []*observe.Payment
}

// matters drops the first payments that no longer wait for the alarm, and reports whether any is left.
func (a *alarm) matters() bool {
	for len(a.payments) > 0 && (a.payments[0].Due != a.at || a.payments[0].Stage() >= observe.Counted) {
		a.payments = a.payments[1:]
	}
	return len(a.payments) > 0
}

// Next is when Tick is next needed, or zero.
func (pub *Publisher) Next() protocol.Instant {
	pub.latest = nil
	return pub.timers.NextThat((*alarm).matters)
}

// Tick queues the observations that have fallen due.
func (pub *Publisher) Tick(now protocol.Instant) {
	for a := range pub.timers.Due(now) {
		pub.latest = nil
		for _, p := range a.payments {
			pub.fallDue(now, p)
		}
	}
}

func (pub *Publisher) fallDue(now protocol.Instant, p *observe.Payment) {
	switch {
	case p.Due == 0, p.Due > now, p.Stage() != observe.Saved, p.Queued:
	case pub.canWait(now, p):
		p.Deferred, p.Urgent = cmp.Or(p.Deferred, now), true
		pub.publishAfter(now, p, spareLag*time.Duration(pub.rank(p)))
	default:
		p.Due, p.Urgent, p.Queued = 0, true, true
		for _, by := range p.Sources() {
			pub.queue(p, by)
		}
		pub.queueRumour(p, p.Tellers)
		pub.queueFlush(p)
	}
}

// canWait reports whether an observation is a spare, in a backlog of its own callers' making.
// Once put off, it waits again only if the log has yet to carry what this member had to say then.
func (pub *Publisher) canWait(now protocol.Instant, p *observe.Payment) bool {
	light := func(by observe.Source) bool { return pub.published.Held(by.Name)+pub.turns.Len(by.Name) <= few }
	switch {
	case p.Finding() == tally.Lapsed, pub.flying+pub.turns.Len() <= maxCalm:
		return false
	case p.Deferred != 0 && (len(pub.flights) == 0 || pub.flights[0].sent > p.Deferred):
		return false
	}
	return pub.rank(p) > 0 && !slices.ContainsFunc(p.Sources(), light)
}

// rank is zero for the f+1 members that speak first of a payment, and counts up
// through the spares. Members that have fallen silent are passed over.
func (pub *Publisher) rank(p *observe.Payment) int {
	lot := p.ID()[0]
	if b, _ := p.Line(); b != nil {
		lot = b.Signature[0] // So that a batch stays together.
	}
	n, ahead := len(pub.member.Names), 0
	for member := (n - int(lot)%n) % n; member != pub.member.Place; member = (member + 1) % n {
		if pub.passed&(1<<member) == 0 {
			ahead++
		}
	}
	return max(ahead-pub.member.Committee.F(), 0)
}
