package receive

import (
	"maps"
	"slices"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// NewEra forgets every escrow, since the ledger may have lost it. The stream will show those that are held once more.
func (r *Receiver) NewEra() {
	for _, id := range slices.SortedFunc(maps.Keys(r.offers), protocol.PaymentID.Compare) {
		o := r.offers[id]
		if !o.in(held) {
			continue // It was withdrawn, and our decline stands.
		}
		if signed := o.rescue.Swap(notRescuable) == rescued; signed || o.stage == answered {
			r.answers.Remember(id, signed || o.answer == accepted)
		}
		r.drop(o, gone, protocol.Unavailable)
		r.thaw(o)
	}
	clear(r.unread)
	r.keeping.newEra()
	r.answers.NewEra()
	r.seenAll, r.relisting.offers, r.relisting.payees = false, nil, nil
	r.choosing.furthest = 0
	r.records.sweep.tidy, r.records.passed = 0, flow.Recent[protocol.Slot, *record]{}
	if r.records.sweep.done { // The ledger may have kept a payment, and lost its record.
		r.records.sweep, r.records.tidy = sweep{}, 0
	}
}

// predatesRestore reports whether our ledger may have lost something of an escrow.
func (r *Receiver) predatesRestore(e *protocol.Escrow) bool {
	era := r.home.Eras().Current()
	return era.Restored() && e.PreparedAt <= era.Began
}
