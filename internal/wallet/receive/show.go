package receive

import (
	"cmp"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// This file puts complete offers to their receivers.

const (
	// An escrow that we first see after staleEscrow shows that we, or our ledger, are behind.
	staleEscrow = time.Second
	// A round of longRound is some thirty times what its inputs are allowed.
	longRound = 500 * time.Millisecond
)

// showing is what an offer's receiver has chosen, and been told.
type showing struct {
	automatic bool             // Its receiver had chosen not to be asked when it came.
	unasked   bool             // So we accept it, and have yet to tell of the offer.
	ready     protocol.Instant // When only its filing began to keep it from being shown.
	heldUp    time.Duration    // How long that did.
	early     uint64           // Its number among the offers that were shown with a ticket, from 1.
	nameAgain bool             // Its next reminder is to try checkName again.
	names     string           // See view.

	previous, next *offer // In its receiver's list.
}

// display is the offers that are shown, or about to be.
type display struct {
	lists   map[string]list   // By receiver.
	due     []*offer          // At the end of this round.
	early   uint64            // Counts those that were shown with a ticket.
	changes *protocol.Changes // Those that we are being shown, if any.
	strain  node.Strain
	stalled protocol.Instant // When a long round last ended.
}

type list struct {
	first *offer
	len   int
}

// completed takes an offer that can execute.
func (r *Receiver) completed(o *offer) {
	r.enter(o, complete)
	r.remindAfter(arrivalTime, o)
	r.choose(o)
}

// choose finds out whether a complete offer's receiver is to be asked.
func (r *Receiver) choose(o *offer) {
	if !r.mayUseRows() {
		r.withRows(func() { r.choose(o) })
		return
	}
	if o.stage != complete || r.answerAgain(o) {
		return
	}
	if why := r.refuseReturn(o); why != protocol.OK {
		r.decide(o, declined, why)
		return
	}
	o.automatic = r.automatic(&o.escrow)
	// An earlier process may have shown it, or signed for it, under another choice. A prompt one never waited.
	inherited := r.mayBeInherited(&o.escrow) && !(o.automatic && o.terms().Prompt)
	vetted := r.home.Vets(o.escrow.Payee)
	switch {
	case (inherited || vetted) && !o.recorded: // A bank is told only of the escrow that the payment's ID names.
		r.file(o)
		return
	case inherited:
		o.automatic = !o.record.Asked
	}
	if vetted {
		r.askBank(o)
	} else {
		r.checkName(o)
	}
}

// unapproved reports whether an offer is to an account whose provider has yet to agree. Nothing may show or accept it.
func (r *Receiver) unapproved(o *offer) bool {
	return o.stage == vetting || o.stage == complete && r.home.Vets(o.escrow.Payee)
}

// askBank presents an offer if the bank's core agrees, and otherwise declines it.
func (r *Receiver) askBank(o *offer) {
	r.enter(o, vetting)
	r.out.Notify(customer.Approval{Offer: new(o.view()), Escrow: o.escrow.ID, Cursor: o.escrow.Cursor, Parties: o.parties(), Decide: func(refusal protocol.Refusal) {
		switch {
		case o.stage != vetting:
		case refusal == protocol.OK:
			r.checkName(o)
		case refusal == protocol.UnknownAccount, refusal == customer.AlreadyPosted:
			r.decide(o, declined, refusal)
		default: // A stranger is not told that an account is frozen.
			r.decide(o, declined, protocol.Declined)
		}
	}})
}

// present puts an offer to its receiver, or has it answered for one that has chosen not to be asked.
func (r *Receiver) present(o *offer) {
	o.unasked = o.automatic && !r.answeredElsewhere(o)
	if o.unasked || o.terms().Prompt && !o.automatic {
		r.enter(o, unasked)
		r.inTurn(o, unaskedChore) // The answer does not wait for the record.
		r.tellUnasked(o)
	} else {
		r.enter(o, unshown)
		o.ready, r.display.due = r.now, append(r.display.due, o)
	}
	r.file(o)
}

func (r *Receiver) answeredElsewhere(o *offer) bool {
	return r.NeverAutoAccept != nil && r.NeverAutoAccept(o.Details.Memo)
}

// tellUnasked tells of an offer that we accept for its receiver, once it has a record.
func (r *Receiver) tellUnasked(o *offer) {
	if o.unasked && o.recorded {
		o.unasked = false
		r.home.Announce(&o.escrow, o.view())
	}
}

func (r *Receiver) answerUnasked(o *offer) {
	switch {
	case !o.automatic: // Connectors have let it use their reserve on the word that no customer can hold it up.
		r.decide(o, declined, protocol.NeedsApproval)
	case r.answerAgain(o):
	case o.tooLateToClaim(r.now, r.home.Ledger): // The receiver may still decline.
		r.enter(o, unshown)
		o.unasked, r.display.due = false, append(r.display.due, o)
	case !r.secure(o):
		r.awaitRoom(o)
	default:
		r.decide(o, accepted, protocol.OK)
	}
}

// showOffers judges a round's offers at its end, which is when their receivers would see them, and may be seconds after they came.
func (r *Receiver) showOffers() {
	d := &r.display
	tickets := len(d.due) > 0 && r.givesTickets()
	for _, o := range d.due {
		switch {
		case o.stage != unshown, d.strain != 0 && !o.automatic && r.outOfTime(o):
		case o.filed():
			r.show(o)
		case tickets && o.early == 0 && o.first && !o.repeat && !r.mayBeInherited(&o.escrow) && !r.answeredElsewhere(o):
			r.allowRescue(o)
			d.early++
			o.early = d.early
			r.out.Notify(&Early{Event: r.home.Event(&o.escrow, o.view()), Number: o.early, Ticket: &Ticket{o.consents}})
		}
	}
	clear(d.due)
	d.due = d.due[:0]
}

// outOfTime reports whether overload has kept an offer from us, and might keep the answer from its
// deadline. Its receiver could then sign in good time and not be paid, so it is better not to ask.
// The wait for its filing is a trip to the ledger that we chose to make. That counts only if there is no time for another as long.
func (r *Receiver) outOfTime(o *offer) bool {
	age, left := r.now.Sub(o.escrow.PreparedAt), max(o.terms().Deadline.Sub(r.now), 0)
	if o.heldUp < left {
		age -= o.heldUp
	}
	return age > staleEscrow && left < r.lag()
}

// RoundBegan says when the round that is about to end took its first input.
func (r *Receiver) RoundBegan(at protocol.Instant) {
	if r.display.strain > 0 && r.now.Sub(at) >= longRound {
		r.display.stalled = r.now
	}
}

// lag is how long an answer may be held up for want of CPU. Strain is sampled only between rounds, and can
// be low while they take seconds, so on a shared machine a long round counts as the worst.
func (r *Receiver) lag() time.Duration {
	if d := &r.display; d.stalled != 0 && r.now.Sub(d.stalled).Abs() < node.MaxLag {
		return node.MaxLag
	}
	return r.display.strain.Lag()
}

func (r *Receiver) show(o *offer) {
	r.allowRescue(o)
	if o.early == 0 {
		r.home.Announce(&o.escrow, o.view())
	} else {
		r.out.Notify(&Early{Event: r.home.Event(&o.escrow, o.view()), Number: o.early})
	}
	r.enter(o, listed)
	r.notifyOffer(o, true)
	l := r.display.lists[o.escrow.Payee]
	if o.next = l.first; o.next != nil {
		o.next.previous = o
	}
	r.display.lists[o.escrow.Payee] = list{o, l.len + 1}
}

func (r *Receiver) unlist(o *offer) {
	r.notifyOffer(o, false)
	if o.previous == nil && o.next == nil {
		delete(r.display.lists, o.escrow.Payee)
		return
	}
	l := r.display.lists[o.escrow.Payee]
	if o.next != nil {
		o.next.previous = o.previous
	}
	if o.previous != nil {
		o.previous.next = o.next
	} else {
		l.first = o.next
	}
	o.previous, o.next = nil, nil
	r.display.lists[o.escrow.Payee] = list{l.first, l.len - 1}
}

// Offers lists the incoming payments that have no answer yet, oldest first: those to
// one address, or all if it is empty. A customer's call must not cost a look at everyone's.
func (r *Receiver) Offers(address string) []client.Event {
	var events []client.Event
	add := func(l list) {
		for o := l.first; o != nil; o = o.next {
			events = append(events, client.Event{Cursor: o.escrow.Cursor, Payment: o.view()})
		}
	}
	if address == "" {
		for _, l := range r.display.lists {
			add(l)
		}
	} else if account, refusal := r.home.Account(address); refusal == nil {
		add(r.display.lists[account])
	}
	slices.SortFunc(events, func(a, b client.Event) int { return cmp.Compare(a.Cursor, b.Cursor) })
	return events
}

// CountOffers is how many Offers would list for an address.
func (r *Receiver) CountOffers(address string) int {
	receiver, _ := protocol.ParseAddress(address)
	return r.display.lists[receiver.Account].len
}

// An OfferChange is news that an offer has begun to wait for its receiver's answer, or has ceased to.
// It spares those who follow every offer from listing them all again, which dust would make slow.
type OfferChange struct {
	client.Event
	Waiting   bool
	Automatic bool // Its receiver had chosen to accept such offers without being asked.
}

func (r *Receiver) notifyOffer(o *offer, waiting bool) {
	if r.NotifyOffers {
		r.out.Notify(OfferChange{client.Event{Cursor: o.escrow.Cursor, Payment: o.view()}, waiting, o.automatic})
	}
}
