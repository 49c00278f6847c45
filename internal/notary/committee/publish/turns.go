package publish

import (
	"slices"

	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/internal/notary/committee/observe"
	"example.com/relay/internal/notary/committee/tally"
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
	*observe.Payment
	observe.Source
	vouched bool // As it was when the payment left the queue.
}

func (t turn) stale() bool { return !t.Queued || t.Stage() != observe.Saved }

// A flight is an entry of observations that is on its way into the log.
type flight struct {
	entry *tally.Entry
	turns []turn
	sent  protocol.Instant
	// It is lost if the log gets beyond both of these without it.
	lost   protocol.Instant
	height uint64
}

func (pub *Publisher) queue(p *observe.Payment, by observe.Source) {
	if p.Decided() && !ofMember(by) {
		by.Lane = observe.Bulk
	}
	pub.turns.Push(turn{Payment: p, Source: by}, 1, by.Name, by.Lane)
}

func (pub *Publisher) queueFlush(p *observe.Payment) {
	if p.Flushing {
		pub.queue(p, observe.Source{Name: pub.member.Name, Lane: flushes})
	}
}

func (pub *Publisher) queueRumour(p *observe.Payment, tellers uint64) {
	lane := rumours
	if len(p.Sources()) == 0 {
		lane = hearsay
	}
	for member, name := range pub.member.Names {
		if tellers&(1<<member) != 0 && member != pub.member.Place {
			pub.queue(p, observe.Source{Name: name, Lane: lane})
		}
	}
}

// Ready returns what is due, as far as there is room, and when to ask again, or zero.
// The entries must be signed where they are, since Carried knows them by their signatures.
func (pub *Publisher) Ready(now protocol.Instant) (entries []*tally.Entry, again protocol.Instant) {
	pub.land(now, func(f flight) bool { return f.lost <= now && f.height < pub.count.Height })
	if pub.turns.Len() > 0 && pub.nextEntry <= now {
		pub.nextEntry = now.Add(minEntryGap)
		for groups := byBatch(pub.choose(now)); len(groups) > 0; {
			e := new(tally.Entry)
			var turns []turn
			for ; len(groups) > 0 && len(turns)+len(groups[0]) <= MaxEntry; groups = groups[1:] {
				say(e, groups[0])
				turns = append(turns, groups[0]...)
			}
			pub.launch(now, e, turns)
			entries = append(entries, e)
		}
	}
	if pub.turns.Len() > 0 {
		again = pub.nextEntry
	}
	return entries, again
}

// byBatch groups the observations that were made from one batch. Any other is alone.
func byBatch(turns []turn) (groups [][]turn) {
	places := map[*batch.Batch]int{}
	for i, t := range turns {
		b, _ := t.Line()
		if place, ok := places[b]; ok {
			groups[place] = append(groups[place], t)
			continue
		}
		if groups = append(groups, turns[i:i+1:i+1]); b != nil {
			places[b] = len(groups) - 1
			groups[len(groups)-1] = append(make([]turn, 0, min(len(b.Answers), len(turns)-i)), t)
		}
	}
	return groups
}

// say puts such a group in an entry.
func say(e *tally.Entry, group []turn) {
	var part batch.Part
	if b, _ := group[0].Line(); b != nil {
		part.Batch = *b
		for _, t := range group {
			_, line := t.Line()
			part.Lines.Add(line)
		}
	}
	if part.Dense() {
		e.Parts = append(e.Parts, part)
		return
	}
	for _, t := range group {
		e.Observations = append(e.Observations, t.Observation())
	}
}

func (pub *Publisher) launch(now protocol.Instant, e *tally.Entry, turns []turn) {
	pub.flights = append(pub.flights, flight{e, turns, now, now.Add(lostAfter), pub.count.Height})
	pub.nextEntry = now.Add(min(max(now.Sub(pub.flights[0].sent)/gapsPerWait, minEntryGap), maxEntryGap))
}

// choose takes observations from each source in turn.
func (pub *Publisher) choose(now protocol.Instant) (chosen []turn) {
	var spared []*observe.Payment
	for t := range pub.turns.Serve(func(t turn) bool { return pub.mayGo(now, t) }) {
		if t.stale() {
			continue
		}
		p := t.Payment
		p.Queued = false
		if pub.spares(now, p) {
			spared = append(spared, p)
			continue
		}
		if !ofMember(t.Source) && !p.Decided() && p.Publisher == nil {
			pub.published.Take(t.Name, 1)
			p.Publisher = pub.named(t.Name)
		}
		t.vouched = pub.vouched(t)
		chosen = append(chosen, t)
		pub.fly(t, 1)
	}
	for _, p := range spared {
		p.Urgent = false
		pub.publishAfter(now, p, p.Spared.Sub(now))
	}
	return chosen
}

// spares reports whether the log may yet take a payment's seal in place of its observations.
func (pub *Publisher) spares(now protocol.Instant, p *observe.Payment) bool {
	return now < p.Spared && len(pub.flush.pending) == 0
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
	case t.stale() || pub.spares(now, t.Payment):
		return true
	case pub.flying >= size+tally.Reserve, full && !light:
		return false
	case t.Lane == flushes:
		return true
	case !pub.mayOpen() && t.Promisee == nil && pub.count.Tally(t.ID()) == nil:
		return false
	case t.Lane == hearsay && pub.idle.Wait(now, t.Name, 1) > 0:
		return false
	case ofMember(t.Source):
		return pub.pace.Allow(now, t.Name, 1) && (t.Lane == rumours || pub.idle.Allow(now, t.Name, 1))
	case t.Decided() || t.Publisher != nil:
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
			pub.publishAfter(now, t.Payment, spareWait)
		}
		return true
	})
}
