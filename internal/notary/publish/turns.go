package publish

import (
	"slices"

	"example.com/relay/internal/notary/observe"
	"example.com/relay/internal/notary/tally"
	"example.com/relay/protocol"
)

// This file is the queues, and the entries that are made from them.

// The lanes of a member. Package observe has those of a caller.
const (
	rumours = "rumours" // That a caller wants too.
	hearsay = "hearsay" // That none does.
	flushes = "flushes" // The member's own.
)

func ofMember(by observe.Source) bool {
	return by.Lane == rumours || by.Lane == hearsay || by.Lane == flushes
}

// A turn is a payment's place in one source's queue.
type turn struct {
	*item
	observe.Source
	vouched bool // As it was when the payment left the queue.
}

func (t turn) stale() bool { return !t.queued || t.Stage() != observe.Saved }

// A flight is an entry of observations that is on its way into the log.
type flight struct {
	entry *tally.Entry
	turns []turn
	sent  protocol.Instant
	// It is lost if the log gets beyond both of these without it.
	lost   protocol.Instant
	height uint64
}

func (pub *Publisher) queue(it *item, by observe.Source) {
	if it.Decided() && !ofMember(by) {
		by.Lane = observe.Bulk
	}
	pub.turns.Push(turn{item: it, Source: by}, 1, by.Name, by.Lane)
}

func (pub *Publisher) queueFlush(it *item) {
	if it.flushing {
		pub.queue(it, observe.Source{Name: pub.member.Name, Lane: flushes})
	}
}

func (pub *Publisher) queueRumour(it *item, tellers uint64) {
	lane := rumours
	if len(it.Sources()) == 0 {
		lane = hearsay
	}
	for member, name := range pub.member.Names {
		if tellers&(1<<member) != 0 && member != pub.member.Place {
			pub.queue(it, observe.Source{Name: name, Lane: lane})
		}
	}
}

// Ready returns what is due, as far as there is room, and when to ask again, or zero.
// The entries must be signed where they are, since Carried knows them by their signatures.
func (pub *Publisher) Ready(now protocol.Instant) (entries []*tally.Entry, again protocol.Instant) {
	pub.land(now, func(f flight) bool { return f.lost <= now && f.height < pub.count.Height })
	if pub.turns.Len() > 0 && pub.nextEntry <= now {
		pub.nextEntry = now.Add(minEntryGap)
		for some := range slices.Chunk(pub.choose(now), MaxEntry) {
			entries = append(entries, pub.launch(now, some))
		}
	}
	if pub.turns.Len() > 0 {
		again = pub.nextEntry
	}
	return entries, again
}

func (pub *Publisher) launch(now protocol.Instant, turns []turn) *tally.Entry {
	e := new(tally.Entry)
	for _, t := range turns {
		e.Observations = append(e.Observations, t.Observation())
	}
	pub.flights = append(pub.flights, flight{e, turns, now, now.Add(lostAfter), pub.count.Height})
	pub.nextEntry = now.Add(min(max(now.Sub(pub.flights[0].sent)/gapsPerWait, minEntryGap), maxEntryGap))
	return e
}

// choose takes observations from each source in turn.
func (pub *Publisher) choose(now protocol.Instant) (chosen []turn) {
	var spared []*item
	for t := range pub.turns.Serve(func(t turn) bool { return pub.mayGo(now, t) }) {
		if t.stale() {
			continue
		}
		it := t.item
		it.queued = false
		if pub.spares(now, it) {
			spared = append(spared, it)
			continue
		}
		if !ofMember(t.Source) && !it.Decided() && it.publisher == "" {
			pub.published.Take(t.Name, 1)
			it.publisher = t.Name
		}
		t.vouched = pub.vouched(t)
		chosen = append(chosen, t)
		pub.fly(t, 1)
	}
	for _, it := range spared {
		it.urgent = false
		pub.publishAfter(now, it, it.spared.Sub(now))
	}
	return chosen
}

// spares reports whether the log may yet take a payment's seal in place of its observations.
func (pub *Publisher) spares(now protocol.Instant, it *item) bool {
	return now < it.spared && len(pub.flush.pending) == 0
}

// vouched reports whether a turn is for a payment that a ledger has counted, or one that an honest ledger could
// be asking about for a payer with few overdue. A member vouches for what it must say again after a restart.
func (pub *Publisher) vouched(t turn) bool {
	switch t.Lane {
	case observe.Answers:
		return t.Credited() || t.Name == pub.member.Name || pub.member.Credit.Granted(t.Name)
	case observe.Questions:
		return pub.member.Undecided(t.Name) <= protocol.MaxQuestions && pub.published.Held(t.Name) < maxAsked
	}
	return t.Lane == flushes
}

// fly counts an observation into the windows, or out of them.
func (pub *Publisher) fly(t turn, change int) {
	pub.flying += change
	if !t.vouched {
		pub.unvouched += change
	}
}

// mayGo reports whether the first in a queue may leave it. A rumour pays for that here.
func (pub *Publisher) mayGo(now protocol.Instant, t turn) bool {
	size := tally.Window(pub.member.Committee)
	full := pub.flying >= size || pub.unvouched >= size/unvouchedPart && !pub.vouched(t)
	light := !ofMember(t.Source) && pub.turns.Len(t.Name, t.Lane) <= few
	switch {
	case t.stale() || pub.spares(now, t.item):
		return true
	case pub.flying >= size+tally.Reserve, full && !light:
		return false
	case t.Lane == flushes:
		return true
	case !pub.mayOpen() && t.promisee == "" && pub.count.Tally(t.ID()) == nil:
		return false
	case t.Lane == hearsay && pub.idle.Wait(now, t.Name, 1) > 0:
		return false
	case ofMember(t.Source):
		return pub.pace.Allow(now, t.Name, 1) && (t.Lane == rumours || pub.idle.Allow(now, t.Name, 1))
	case t.Decided() || t.publisher != "":
		return true // It takes no more room.
	}
	// The reserve is measured from the caller's part, or a few light callers could overfill the room and shut out every busy one.
	return pub.published.Fits(t.Name, 1) || pub.published.Held(t.Name) < tally.Reserve || light && pub.published.Fits(t.Name, 1-tally.Reserve)
}

// mayOpen reports whether the member has room in the count for more tallies, beside those that a flush may open.
// The reserve is for payments that have a seal: every member flushes those, so they soon make way.
func (pub *Publisher) mayOpen() bool {
	return pub.count.Members[pub.member.Place].Open+pub.promised.Total()+pub.flying < tally.MaxOpen-tally.Reserve-protocol.MaxAnswers
}

// Carried takes note of whose entries a block held.
func (pub *Publisher) Carried(now protocol.Instant, block tally.Effect) {
	for member := range pub.member.Names {
		if block.Spoke&(1<<member) != 0 {
			pub.silent[member] = 0
		} else if block.Spoke != 0 {
			pub.silent[member]++
		}
	}
	// In quiet times a sound member may have nothing to say for a few blocks. So only the f that have been silent longest are passed over.
	silent := pub.silent[:len(pub.member.Names)]
	usual := slices.Sorted(slices.Values(silent))[len(silent)-1-pub.member.Committee.F()]
	pub.passed = 0
	for member, blocks := range silent {
		if blocks >= quietBlocks && blocks > usual {
			pub.passed |= 1 << member
		}
	}
	// The log takes a member's entries in order, so those behind one that has landed are only waiting.
	// To send them again would lengthen the very queue that they wait in.
	landed := func(f flight) bool { return slices.Contains(block.Entries, f.entry.Signature) }
	for i := slices.IndexFunc(pub.flights, landed); 0 <= i && i < len(pub.flights); i++ {
		pub.flights[i].lost, pub.flights[i].height = now.Add(lostAfter), pub.count.Height
	}
	pub.land(now, landed)
}

// land ends some flights. Whatever the log has not counted from them goes again.
func (pub *Publisher) land(now protocol.Instant, over func(flight) bool) {
	pub.flights = slices.DeleteFunc(pub.flights, func(f flight) bool {
		if !over(f) {
			return false
		}
		for _, t := range f.turns {
			pub.fly(t, -1)
			pub.publishAfter(now, t.item, spareWait)
		}
		return true
	})
}
