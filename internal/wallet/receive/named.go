package receive

import (
	"cmp"
	"time"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/holders"
	"example.com/relay/internal/wallet/payee"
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
func (r *Receiver) nameFound(o *offer, refusal protocol.Refusal, name string) {
	origin, guess := r.origins.of(o.origin()), &protocol.Confirm{Sender: o.sender(), Name: o.Annex.Name}
	name = cmp.Or(name, payee.Name(r.rows.Peek(), o.escrow.Payee))
	switch {
	case o.stage != vetting:
	case refusal == protocol.Unavailable, !origin.mayGuess(r.now, guess):
		o.nameAgain = true
		r.remindAfter(nameAgain, o)
	case refusal == protocol.OK && payee.Valid(guess.Name) && payee.Compare(guess.Name, name) == protocol.OK:
		r.present(o)
	default:
		origin.guessed(r.now, guess, protocol.NoMatch)
		r.decide(o, declined, protocol.NoMatch)
	}
}
