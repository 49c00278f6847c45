package receive

import (
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// unapproved reports whether an offer is to a pooled account whose bank's core has yet to agree. Nothing may show or accept it.
func (r *Receiver) unapproved(o *offer) bool {
	return !o.approved && r.home.InPool(o.Details.Receiver.Account)
}

// askCore presents an offer if the core agrees, and otherwise declines it.
// It waits for the record, so that the core is told only of the escrow that the payment's ID names.
func (r *Receiver) askCore(o *offer, automatic bool) {
	decide := func(refusal protocol.Refusal) {
		switch {
		case !r.waits(o):
		case refusal == protocol.OK:
			o.approved = true
			r.present(o, automatic)
		case refusal == protocol.UnknownAccount:
			r.decide(o, false, refusal)
		default: // A stranger is not told that an account is frozen.
			r.decide(o, false, protocol.Declined)
		}
	}
	o.whenRecorded(func() {
		if r.waits(o) {
			r.out.Notify(customer.Approval{Offer: new(r.incoming(o.escrow, &o.Invitation)), Escrow: o.escrow.ID, Decide: decide})
		}
	})
}
