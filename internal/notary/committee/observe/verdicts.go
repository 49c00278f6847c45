package observe

import (
	"example.com/relay/internal/node/warm"
	"example.com/relay/internal/notary/committee/archive"
	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/internal/notary/committee/deliver"
	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
)

// This file is what becomes of a payment once it is decided.

// File acts on a page that the log has added, and reports whether any of its verdicts is one that no fast seal had brought.
func (o *Observer) File(now Time, page *archive.Page, sheet *deliver.Sheet) (news bool) {
	var rows []store.Change
	filed, deadlines := make([]*Payment, len(page.Verdicts())), page.Deadlines()
	for i, v := range page.Verdicts() {
		o.payments.expect(warm.Next(page.Verdicts(), i), true)
		p := o.payments.get(v.Payment)
		if p == nil {
			p = o.track(Source{}, v.Payment, deadlines[i], 0, nil)
		}
		rows, filed[i], news = o.file(rows, p), p, news || !p.verdict.Known()
		o.Settle(p, sheet.At(i))
	}
	o.lingering.Add(now.Steady.Add(linger), filed)
	o.member.Disk.Write(rows...)
	return news
}

// file notes that the log has a payment's verdict, and adds any change that drops its observation.
func (o *Observer) file(changes []store.Change, p *Payment) []store.Change {
	if b := p.berth; b != nil { // Not at the seal, which a faulty carrier can keep from the log.
		b.room.Free(b.holder, b.size)
	}
	if row := p.bundle; row != nil {
		if row.left--; row.left == 0 {
			changes = append(changes, o.drop(row))
		}
	} else if p.stored {
		changes = append(changes, o.row(store.Observations, p, nil))
	}
	if p.held {
		changes = append(changes, o.row(store.Held, p, nil))
	}
	p.stood = p.stood || p.stage == Saved || p.stage == Counted
	p.stage, p.berth, p.stored, p.held, p.bundle = Filed, nil, false, false, nil
	if p.rare != nil {
		p.rare.consents = nil
	}
	o.owe(p, false)
	o.emit(Event{Kind: Closed, Payment: p})
	return changes
}

// Settle tells those who have asked that a payment has its verdict.
func (o *Observer) Settle(p *Payment, verdict deliver.Place) {
	if p.verdict.Known() {
		return
	}
	p.verdict = verdict
	o.owe(p, false)
	o.emit(Event{Kind: Decided, Payment: p})
	if p.rare != nil && verdict.Fast() { // Otherwise they are about to get the endorsements of a page.
		for _, name := range p.rare.listeners {
			o.member.Desk.Order(verdict, name)
		}
	}
	for _, by := range p.sources {
		if by.Lane != Answers {
			o.member.Desk.Order(verdict, by.Name)
		}
	}
}

// WaitingLedgers returns those that a verdict's Submits named, unless a fast seal had brought it already, or one member is to bring it.
func (o *Observer) WaitingLedgers(verdict deliver.Place) []string {
	if p := o.payments.get(verdict.Verdict().Payment); p != nil && p.verdict == verdict && !p.gathered {
		return p.ledgers()
	}
	return nil
}

// Signatures implements tally.Memory.
func (o *Observer) Signatures() *protocol.Verified { return o.member.Verified }

// Batches implements tally.Memory.
func (o *Observer) Batches() *batch.Cache { return o.member.Batches }

// Expect implements tally.Memory.
func (o *Observer) Expect(verdicts []protocol.Verdict) { o.payments.expect(verdicts, true) }

// Filed implements tally.Memory. After a restart or half a snapshot the archive is ahead of the count.
func (o *Observer) Filed(id protocol.PaymentID, deadline protocol.Instant, pages uint64) bool {
	if p := o.payments.get(id); p != nil {
		return p.stage == Filed
	}
	return o.member.Archive.Holds(id, deadline, pages)
}
