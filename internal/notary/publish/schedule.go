package publish

import (
	"cmp"
	"slices"
	"time"

	"example.com/relay/internal/notary/observe"
	"example.com/relay/internal/notary/tally"
	"example.com/relay/protocol"
)

// This file is when an observation joins the queues.

// Observed gives the fast path some time with a new observation.
func (pub *Publisher) Observed(now protocol.Instant, p *observe.Payment, wait time.Duration) {
	if p.Observation().Finding == tally.Lapsed {
		wait = spareWait * time.Duration(min(pub.rank(p.ID()), 1)) // f+1 decide it, so the other members wait a little.
	}
	pub.publishAfter(now, pub.item(p), wait)
}

// Saved takes up an observation that fell due before it was durable.
func (pub *Publisher) Saved(now protocol.Instant, p *observe.Payment) {
	if it := pub.item(p); it.due <= now {
		pub.publishAfter(now, it, 0)
	}
}

// Sealed gives the carrier of a payment's seal time to put that into the log, unless the log is already needed.
func (pub *Publisher) Sealed(now protocol.Instant, p *observe.Payment) {
	it := pub.item(p)
	it.spared = now.Add(logWait)
	if !it.urgent {
		pub.publishAfter(now, it, logWait)
	}
}

// Expedite gives up on the fast path for a payment.
func (pub *Publisher) Expedite(now protocol.Instant, p *observe.Payment) {
	if it := pub.item(p); !it.urgent && p.Stage() != observe.Waiting {
		it.urgent = true
		pub.publishAfter(now, it, 0)
	}
}

// Wanted notes that one more caller wants a payment's verdict. The first makes it more than hearsay.
func (pub *Publisher) Wanted(now protocol.Instant, p *observe.Payment, by observe.Source, first bool) {
	it := pub.item(p)
	if it.queued {
		pub.queue(it, by)
		if first {
			pub.queueRumour(it, it.tellers)
		}
	} else if it.deferred != 0 && p.Stage() == observe.Saved && it.due != never {
		pub.publishAfter(now, it, 0) // This caller may not be a busy one.
	}
}

// Heard notes which members have spoken of a payment in the log.
func (pub *Publisher) Heard(p *observe.Payment, t *tally.Tally) {
	it, members := pub.item(p), t.Yes|t.No
	if it.queued {
		pub.queueRumour(it, members&^it.tellers)
	}
	it.tellers |= members
	own := observe.Source{Name: pub.member.Name, Lane: observe.Answers}
	if t.Opener == pub.member.Place && it.publisher == "" && slices.Contains(p.Sources(), own) {
		pub.published.Take(own.Name, 1) // It was published in an earlier life, and still takes room.
		it.publisher = own.Name
	}
}

// publishAfter sets when the observation goes into the log, if it is still needed then.
func (pub *Publisher) publishAfter(now protocol.Instant, it *item, wait time.Duration) {
	if it.Stage() < observe.Counted {
		it.due = now.Add(wait)
		pub.timers.Add(it.due, it)
	}
}

// Next is when Tick is next needed, or zero.
func (pub *Publisher) Next() protocol.Instant { return pub.timers.Next() }

// Tick queues the observations that have fallen due.
func (pub *Publisher) Tick(now protocol.Instant) {
	for it := range pub.timers.Due(now) {
		switch {
		case it.due > now, it.Stage() != observe.Saved, it.queued:
		case pub.canWait(now, it):
			it.deferred, it.urgent = cmp.Or(it.deferred, now), true
			pub.publishAfter(now, it, spareLag*time.Duration(pub.rank(it.ID())))
		default:
			it.due, it.urgent, it.queued = never, true, true
			for _, by := range it.Sources() {
				pub.queue(it, by)
			}
			pub.queueRumour(it, it.tellers)
			pub.queueFlush(it)
		}
	}
}

// canWait reports whether an observation is a spare, in a backlog of its own callers' making.
// Once put off, it waits again only if the log has yet to carry what this member had to say then.
func (pub *Publisher) canWait(now protocol.Instant, it *item) bool {
	light := func(by observe.Source) bool { return pub.published.Held(by.Name)+pub.turns.Len(by.Name) <= few }
	switch {
	case it.Observation().Finding == tally.Lapsed, pub.flying+pub.turns.Len() <= maxCalm:
		return false
	case it.deferred != 0 && (len(pub.flights) == 0 || pub.flights[0].sent > it.deferred):
		return false
	}
	return pub.rank(it.ID()) > 0 && !slices.ContainsFunc(it.Sources(), light)
}

// rank is zero for the f+1 members that speak first of a payment, and counts up
// through the spares. Members that have fallen silent are passed over.
func (pub *Publisher) rank(id protocol.PaymentID) int {
	n, ahead := len(pub.member.Names), 0
	for member := (n - int(id[0])%n) % n; member != pub.member.Place; member = (member + 1) % n {
		if pub.passed&(1<<member) == 0 {
			ahead++
		}
	}
	return max(ahead-pub.member.Committee.F(), 0)
}
