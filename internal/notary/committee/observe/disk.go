package observe

import (
	"math"
	"slices"

	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file keeps observations on the disk, and takes them up again.

// Unsaved reports whether there is anything to Save.
func (o *Observer) Unsaved() bool { return len(o.unsaved) > 0 }

// Save writes the new observations, and returns their payments for Synced. They must be durable
// before anyone sees them, or a member that restarted could observe one payment both ways.
func (o *Observer) Save(now Time) []*Payment {
	written := slices.DeleteFunc(o.unsaved, func(p *Payment) bool { return p.stage != Held })
	o.unsaved, o.looked = nil, 0
	// One that is promised later has its bundle untied, and must not take all the rest with it.
	signed, unsigned := make([]*Payment, 0, len(written)), []*Payment(nil)
	for _, p := range written {
		p.enter(Written)
		if p.stored = true; p.signed {
			signed = append(signed, p)
		} else {
			unsigned = append(unsigned, p)
		}
	}
	o.member.Disk.Write(append(o.tie(now.Steady, signed), o.tie(now.Steady, unsigned)...)...)
	return written
}

// Hold is Save for a member that may not observe yet, and reports whether it wrote anything. A wallet's repeat could be
// too late, so that an acceptance came in time must outlive a restart. It is not an observation, and nobody is shown it.
func (o *Observer) Hold() bool {
	var changes []store.Change
	for _, p := range o.unsaved[o.looked:] {
		if p.detach(); p.stage == Held && p.finding == tally.Accepted && !p.held {
			p.held, changes = true, append(changes, o.row(store.Held, p, p.encode()))
		}
	}
	o.looked = len(o.unsaved)
	if len(changes) > 0 {
		o.member.Disk.Write(changes...)
	}
	return len(changes) > 0
}

// Synced notes that what Save wrote is durable.
func (o *Observer) Synced(written []*Payment) {
	for _, p := range written {
		if p.stood = true; p.stage < Counted {
			p.enter(Saved)
		}
		o.emit(Event{Kind: Durable, Payment: p})
	}
}

// Recall takes up the observations and the held acceptances that the disk has, unless the count has reached their verdicts.
func (o *Observer) Recall() {
	o.scan(store.Observations, func(p *Payment) {
		if o.payments.get(p.id) != nil {
			return
		}
		o.payments.add(p)
		p.stage, p.stored = Saved, true
		if p.signed {
			o.emit(Event{Kind: Promised, Payment: p, By: p.sources[0]})
		}
		o.emit(Event{Kind: Needed, Payment: p})
	})
	o.scan(store.Held, func(p *Payment) {
		if o.payments.get(p.id) == nil {
			o.payments.add(p)
			p.stage, o.unsaved = Held, append(o.unsaved, p)
			p.signed = false // No vote leaves before an observation is saved.
			o.emit(Event{Kind: Needed, Payment: p})
		}
		o.payments.get(p.id).held = true
	})
}

// SavedAnswer returns the receiver's signature if the member's observation on the disk is a yes, and whether that is of a refusal.
func (o *Observer) SavedAnswer(id protocol.PaymentID, deadline protocol.Instant) (acceptance *protocol.Proof, declined bool) {
	o.untieUpTo(math.MaxInt64)
	row := o.member.Disk.Get(store.Observations.PaymentKey(o.member.Committee, id, deadline))
	if row == nil {
		return nil, false
	}
	saved := decodeRow(row).observation
	if saved.Finding == tally.Accepted {
		return saved.Proof, false
	}
	return nil, saved.Finding == tally.Declined
}

// overrule puts the log's word for the member's observation in place of the disk's, but only in memory.
// This branch may be one that has lost, and a vote may rest on the row.
func (o *Observer) overrule(p *Payment, observation tally.Observation) {
	p.set(observation)
	p.overruled = true
}

// Correct writes the log's word over an old disk's, which a winding up would read, and reports whether it wrote anything.
// It is for a member that knows its branch to be the sealed one, and has yet to vote on it.
func (o *Observer) Correct() bool {
	var changes []store.Change
	for _, p := range o.Payments() {
		if p.overruled && p.stored {
			changes = append(changes, o.rewrite(p))
		}
		p.overruled = false
	}
	if len(changes) > 0 {
		o.member.Disk.Write(changes...)
	}
	return len(changes) > 0
}

func decodeRow(data []byte) (row observationRow) {
	if err := wire.Decode(data, &row); err != nil {
		panic(err) // The member stored it itself, under the store's checksums.
	}
	return row
}

// scan visits the payments of a table that are undecided, and drops the rest.
func (o *Observer) scan(table store.Table, visit func(*Payment)) {
	o.member.Disk.Scan(table.Key(o.member.Committee), func(data []byte) {
		row := decodeRow(data)
		p := &Payment{id: row.observation.Payment(o.member.Committee), deadline: row.observation.Deadline, signed: row.signed}
		p.set(row.observation)
		p.sources, p.rare.consents = []Source{{Name: o.member.Name, Lane: Answers}}, row.consents
		if o.payments.get(p.id) == nil && o.decided(p) {
			o.member.Disk.Write(o.row(table, p, nil))
		} else {
			visit(p)
		}
	})
}

func (o *Observer) row(table store.Table, p *Payment, value []byte) store.Change {
	return store.Change{Key: table.PaymentKey(o.member.Committee, p.id, p.deadline), Value: value}
}

// ArchiveChanged notes that a snapshot has added to the archive.
func (o *Observer) ArchiveChanged(now Time) { o.restored = now.Steady }

// Restored is for when a snapshot has replaced the count. Blocks since the last page may have been of another
// branch, so it drops what they counted, for Recall to take from the disk again.
func (o *Observer) Restored() {
	o.untieUpTo(math.MaxInt64)
	for _, p := range o.Payments() {
		if p.stage >= Counted || o.decided(p) {
			o.file(nil, p)
			o.forget(p)
		}
	}
}
