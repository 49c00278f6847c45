package receive

import (
	"maps"
	"slices"

	"example.com/relay/protocol"
)

// NewEra forgets every escrow, since the ledger may have lost it. The stream will show those that are held once more.
func (r *Receiver) NewEra() {
	r.learnAccepted()
	for _, id := range slices.SortedFunc(maps.Keys(r.offers), protocol.PaymentID.Compare) {
		o := r.offers[id]
		if o.escrow == nil {
			continue // It was withdrawn, and our decline stands.
		}
		if o.answer != nil {
			r.answers.earlier[id] = o.answer.Accept
		}
		r.drop(o, protocol.Unavailable)
	}
	clear(r.unread)
	r.answers.spent = nil
	r.seenAll, r.relisting.offers, r.relisting.payees = false, nil, nil
	r.choosing.furthest = 0
	if r.sweep.done { // The ledger may have kept a payment, and lost its record.
		r.sweep, r.tidy = sweep{}, 0
	}
}
