package receive

import (
	"cmp"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/accounts/payee"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// This file keeps a payment that names its receiver from the account's next holder. Its sender has had the name confirmed,
// but only an escrow that is held keeps an account from changing hands.

const nameAgain = time.Second

// checkName presents an offer unless it is meant for another holder. A core may give an account away and not tell us.
func (r *Receiver) checkName(o *offer) {
	account := o.escrow.Payee
	if o.Annex == nil || o.Annex.Name == "" || !r.home.Vets(account) && holders.Since(r.rows.Peek(), account) == 0 {
		r.present(o)
		return
	}
	if o.nameAgain = false; o.stage != vetting {
		r.enter(o, vetting)
	}
	done := func(refusal protocol.Refusal, name string) { r.withRows(func() { r.nameFound(o, refusal, name) }) }
	if r.home.Vets(account) {
		r.out.Notify(customer.Lookup{Account: account, Sender: o.Details.Sender.String(), Done: done})
	} else {
		done(protocol.OK, "")
	}
}

// nameFound takes the name that our provider's core has, if any. A payment tells as much as a Confirm, so it counts as a guess too.
// A name that we have confirmed to its wallet need not wait for the limit on those.
func (r *Receiver) nameFound(o *offer, refusal protocol.Refusal, name string) {
	origin, guess := r.origins.of(o.origin()), &protocol.Confirm{Sender: o.sender(), Name: o.Annex.Name}
	rows := r.rows.Peek()
	name = cmp.Or(name, payee.Vouched(rows, o.escrow.Payee))
	suspended := refusal == protocol.OK && name == "" && payee.Name(rows, o.escrow.Payee) != "" // It may be a thief's, or the holder's own.
	switch {
	case o.stage != vetting:
	case refusal == protocol.Unavailable, suspended, !origin.matched.Get(pairing(o.escrow.Payee, guess.Name)) && !origin.mayGuess(r.now, guess):
		o.nameAgain = true
		r.remindAfter(nameAgain, o)
	case refusal == protocol.OK && sameName(guess.Name, name):
		r.present(o)
	default:
		origin.guessed(r.now, guess, protocol.NoMatch)
		r.decide(o, declined, protocol.NoMatch)
	}
}

// namesHolder reports whether a payment is for one holder of its account, and not for whoever has that.
func namesHolder(annex *protocol.Annex) bool {
	return annex != nil && (annex.Name != "" || annex.Original != nil)
}

// strays reports whether a payment has come in the present holder's time, but was meant for another.
// Names and holders change, so this is asked only for the payment's record.
func (r *Receiver) strays(e *protocol.Escrow, annex *protocol.Annex) bool {
	if !namesHolder(annex) {
		return false
	}
	rows := r.rows.Peek()
	if holders.Since(rows, e.Payee) == 0 || e.State != protocol.Prepared && holders.Earlier(rows, e.Payee, e.Cursor) {
		return false
	}
	misnamed := annex.Name != "" && !sameName(annex.Name, payee.Name(rows, e.Payee))
	return misnamed || annex.Original != nil && !holders.Made(rows, e.Payee, annex.Original)
}

// withhold takes what its letter says out of a stray payment that was refunded.
func (rec *record) withhold(view *client.Payment, e *protocol.Escrow) {
	if rec.stray && e.State == protocol.Refunded {
		view.Sender, view.Memo, view.Returns, view.OrderTag = "", "", "", customer.TagIn(new(protocol.Hash))
	}
}

func sameName(given, held string) bool {
	return payee.Valid(given) && payee.Compare(given, held) == protocol.OK
}
