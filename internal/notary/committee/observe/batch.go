package observe

import (
	"slices"

	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/internal/notary/committee/deliver"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
)

// This file is whether a member's observations let it vote for a receiver's batch.

// A Batch is a Submit in progress.
type Batch struct {
	Sheet       *deliver.Sheet // Nil if it was never fit for the fast path.
	Answers     *batch.Batch
	From        string
	Quiet       bool // Its wallet expects no seal, so votes for it are only for the log.
	Gather      bool // One member sends the ledgers its verdicts. It has a Sheet.
	News        bool // Its caller had not submitted them all before.
	Carrier     int
	Submissions []Submission
	Payments    []*Payment           // By line, once all are checked. One that found no room, or was long decided, is nil.
	audiences   *[]protocol.Audience // For payments to share.
	fast        bool                 // The member may yet vote for it.
	portion     *portion             // Its part of the inquiry under way, if any.
	unchecked   int
	signed      protocol.Check   // The receiver's signature.
	berth       *berth           // That of its latest new payment.
	lastWeight  uint8            // Of the answer for which that was found, while the batch is being read.
	sources     []Source         // Its caller alone, for payments to share.
	at          protocol.Instant // When it reached the notary.
	queued      protocol.Instant // When it was put in line.
}

// Votable reports whether the member has observed all of a batch's payments, and a vote could still decide one.
func (b *Batch) Votable() bool {
	unobserved := func(p *Payment) bool { return p == nil || p.stage == Waiting }
	undecided := func(p *Payment) bool { return !p.verdict.Known() }
	return b.fast && !slices.ContainsFunc(b.Payments, unobserved) && slices.ContainsFunc(b.Payments, undecided)
}

// Decided reports whether all its payments are, of those that the member keeps.
func (b *Batch) Decided() bool {
	return !slices.ContainsFunc(b.Payments, func(p *Payment) bool { return p != nil && !p.verdict.Known() })
}

// Verdict is that of a line, in a batch that the member has voted for.
func (b *Batch) Verdict(line int) deliver.Place { return b.Payments[line].verdict }

// Promise notes on the disk which observations a vote for a batch will rest on.
func (o *Observer) Promise(b *Batch) {
	var rows []store.Change
	for _, p := range b.Payments {
		if p.signed || p.stage == Filed {
			continue
		}
		p.signed = true
		o.emit(Event{Kind: Promised, Payment: p, By: b.sources[0]})
		if p.stored && !p.overruled {
			rows = append(rows, o.rewrite(p))
		}
	}
	if rows != nil {
		o.member.Disk.Write(rows...)
	}
}

// Backs reports whether the member stands by every line of a batch for good.
func (o *Observer) Backs(b *Batch) bool {
	for i, p := range b.Payments {
		if p.forgotten || !o.mayVote(p.deadline) || !o.standsBy(p, b.Sheet.At(i).Verdict().Execute) {
			return false
		}
	}
	return true
}

// standsBy reports whether nothing from this member can ever count the other way.
// The log outranks the disk, which may have forgotten an earlier life.
func (o *Observer) standsBy(p *Payment, execute bool) bool {
	// A winding up takes a disk without the receiver's refusal to mean that the member never voted for it.
	recorded := execute || p.finding == tally.Declined && (p.stored || p.stage == Filed)
	if p.stage == Filed {
		// A page with no seal may be on a branch that loses, and the member's observation count on the one that wins.
		agreed := p.stood && recorded && (p.finding == tally.Accepted) == execute
		return p.verdict.Known() && p.verdict.Verdict().Execute == execute && (agreed || o.member.Desk.Certified(p.verdict))
	}
	if t, me := o.member.Count.Tally(p.id), uint64(1)<<o.member.Place; t != nil && (t.Yes|t.No)&me != 0 {
		return recorded && (t.Yes&me != 0) == execute
	}
	return recorded && p.stage == Saved && (p.finding == tally.Accepted) == execute
}
