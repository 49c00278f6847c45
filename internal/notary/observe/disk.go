package observe

import (
	"slices"

	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol/wire"
)

// This file keeps observations on the disk, and takes them up again.

// Unsaved reports whether there is anything to Save.
func (o *Observer) Unsaved() bool { return len(o.unsaved) > 0 }

// Save writes the new observations, and returns their payments for Synced. They must be durable
// before anyone sees them, or a member that restarted could observe one payment both ways.
func (o *Observer) Save() []*Payment {
	written := slices.DeleteFunc(o.unsaved, func(p *Payment) bool { return p.stage != Held })
	o.unsaved = nil
	changes := make([]store.Change, len(written))
	for i, p := range written {
		p.stage, p.stored, changes[i] = Written, true, o.row(p, wire.Encode((*observationRow)(p)))
	}
	o.member.Disk.Write(changes...)
	return written
}

// Synced notes that what Save wrote is durable.
func (o *Observer) Synced(written []*Payment) {
	for _, p := range written {
		p.stage, p.stood = max(p.stage, Saved), true
		o.emit(Event{Kind: Durable, Payment: p})
	}
}

// Recall takes up the observations that the disk holds, unless the count has reached their verdicts.
func (o *Observer) Recall() {
	o.member.Disk.Scan(store.Observations.Key(o.member.Committee), func(row []byte) {
		p := &Payment{stage: Saved, stored: true}
		if err := wire.Decode(row, (*observationRow)(p)); err != nil {
			panic(err) // The member stored it itself, under the store's checksums.
		}
		p.id = p.observation.Payment(o.member.Committee)
		switch {
		case o.payments[p.id] != nil:
		case o.member.Archive.Holds(p.id, p.observation.Deadline, o.member.Count.Pages):
			o.member.Disk.Write(o.row(p, nil))
		default:
			o.payments[p.id], p.sources = p, []Source{{Name: o.member.Name, Lane: Answers}}
			if p.signed {
				o.emit(Event{Kind: Promised, Payment: p, By: p.sources[0]})
			}
			o.emit(Event{Kind: Needed, Payment: p})
		}
	})
}

func (o *Observer) row(p *Payment, value []byte) store.Change {
	return store.Change{Key: store.Observations.PaymentKey(o.member.Committee, p.id, p.observation.Deadline), Value: value}
}

// ArchiveChanged notes that a snapshot has added to the archive.
func (o *Observer) ArchiveChanged(now Time) { o.restored = now.Steady }

// Restored is for when a snapshot has replaced the count. Blocks since the last page may have been of another
// branch, so it drops what they counted, for Recall to take from the disk again.
func (o *Observer) Restored() {
	for _, p := range o.Payments() {
		if p.stage >= Counted || o.member.Archive.Holds(p.id, p.observation.Deadline, o.member.Count.Pages) {
			o.file(p)
			o.forget(p)
		}
	}
}
