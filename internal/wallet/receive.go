package wallet

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/protocol"
)

const (
	// An offer still open after arrivalTime is reported to its sender, which
	// would otherwise go looking for it.
	arrivalTime = 300 * time.Millisecond
	submitAgain = 500 * time.Millisecond
	// With less time than this to the deadline, every notary gets the signature at once.
	hurry = 2 * time.Second
	// verdictTime is how long a committee may take, before its ledger's own delays.
	verdictTime  = 1500 * time.Millisecond
	maxWithdrawn = 1 << 14 // For each sender's wallet,
	maxBarring   = 256     // and how many of those may be waiting for our ledger.
)

type receiving struct {
	offers      map[protocol.PaymentID]*offer
	offerTimers node.Timers[*offer]
	withdrawn   map[string]int // How many offers each origin has withdrawn before they arrived.
	// overdue counts the answers that each committee has left too long without a
	// verdict. While there are any, more payments would only add to its backlog.
	overdue map[protocol.CommitteeID]int
}

func newReceiving() receiving {
	return receiving{offers: map[protocol.PaymentID]*offer{}, withdrawn: map[string]int{}, overdue: map[protocol.CommitteeID]int{}}
}

// An offer is an incoming payment whose escrow we have read from our ledger, or
// one that its sender has withdrawn before it came.
type offer struct {
	id     protocol.PaymentID
	origin string
	terms  protocol.Terms
	protocol.Invitation
	escrow *protocol.Escrow // Nil if withdrawn before it arrived.

	answer   *protocol.Submit // Nil until the receiver has decided.
	answered protocol.Instant
	overdue  bool
	submits  int
	reported bool
	wake     protocol.Instant
}

func (w *Wallet) invited(from *peer, m *protocol.Invite) {
	answer := func(r protocol.Refusal) { w.out.Send(from.Name, &protocol.Answer{Tag: m.Tag, Refusal: r}) }
	switch refusal := w.acceptable(from.Name, &m.Terms, &m.Details, m.Expiry); {
	case refusal != protocol.OK:
		answer(refusal)
	case m.Terms.Deadline <= w.now:
		answer(protocol.TooLittleTime)
	case !w.rebuilt || w.home.Slow(w.now):
		answer(protocol.LedgerSlow)
	case w.overdue[m.Terms.Committee] > 0:
		answer(protocol.Unavailable)
	case w.home.Pending() > maxStarting, from.lookups >= maxLookups && !w.knownCustomer(m.Details.Receiver.Account):
		answer(protocol.Busy)
	default:
		from.lookups++
		w.isCustomer(m.Details.Receiver.Account, func(ours bool) {
			from.lookups--
			if ours {
				answer(protocol.OK)
			} else {
				answer(protocol.UnknownAccount)
			}
		})
	}
}

// acceptable checks a payment when it is proposed, and again when its escrow arrives.
func (w *Wallet) acceptable(origin string, terms *protocol.Terms, d *protocol.Details, expiry protocol.Instant) protocol.Refusal {
	switch {
	case !w.genuine(origin, terms, d):
		return protocol.BadTerms
	case terms.Receiver != w.config.Key.Public() || d.Receiver.Ledger != w.home.Ledger.ID:
		return protocol.WrongReceiver
	case terms.Mode == protocol.Universal && expiry.Sub(terms.Deadline) < w.home.Ledger.Bounds().Worst():
		return protocol.TooLittleTime
	case terms.Deadline.Sub(w.now) > maxDeadline+time.Minute:
		return protocol.TooMuchTime
	case w.now < w.formerUntil && w.charters.Check(terms, w.formerTrust) == protocol.OK:
		return protocol.OK
	}
	return w.charters.Check(terms, w.listing.Trust)
}

// genuine reports whether details belong to the terms, and come from the
// wallet of the sender that they name.
func (w *Wallet) genuine(origin string, terms *protocol.Terms, d *protocol.Details) bool {
	sender := w.walletOf(d.Sender.Ledger)
	return sender != nil && sender.Name == origin && terms.Details == d.Digest() && d.Amount.Valid() &&
		protocol.ValidName(d.Sender.Account) && protocol.ValidName(d.Receiver.Account) && len(d.Memo) <= protocol.MaxMemo
}

// invitationIn returns nil unless the escrow is the last hop of a payment to one
// of our customers, just as its sender meant it to be.
func (w *Wallet) invitationIn(e *protocol.Escrow) *protocol.Invitation {
	origin, in := w.market.peers[e.Route.Origin], new(protocol.Invitation)
	if origin == nil || len(e.Route.Letters) != 1 || e.State == protocol.Voided || !w.postbox.Open(origin.Key, e, in) {
		return nil
	}
	d := &in.Details
	if !w.genuine(origin.Name, &e.Terms, d) || d.Receiver != w.address(e.Payee) || d.Amount != e.Amount {
		return nil
	}
	return in
}

// received acts on a change to an escrow, if it pays one of our customers.
func (w *Wallet) received(e *protocol.Escrow) {
	if e.Route.Origin == "" {
		return // The ledger shows a route only to the payee.
	}
	id, in := e.Terms.ID(), w.invitationIn(e)
	o := w.offers[id]
	mine := o != nil && o.escrow != nil && o.escrow.ID == e.ID
	if e.State != protocol.Prepared {
		if mine {
			delete(w.offers, id)
			in = &o.Invitation // The letter no longer opens if its origin has changed its key, or left.
		}
		if mine && o.overdue {
			w.overdue[o.terms.Committee]--
		}
		if in != nil {
			view := w.incoming(e, in)
			w.counts.received[view.State]++
			w.out.Notify(client.Event{Cursor: e.Cursor, Payment: view})
		}
		return
	}
	switch {
	case mine:
	case in == nil || o != nil && (o.escrow != nil || o.answer != nil) || w.acceptable(e.Route.Origin, &e.Terms, &in.Details, e.Expiry) != protocol.OK:
		w.handBack(e)
	default:
		if o != nil { // It was being withdrawn, and has come ahead of the bar.
			w.forgetWithdrawn(o)
		}
		escrow := *e
		o = &offer{id: id, origin: e.Route.Origin, terms: e.Terms, Invitation: *in, escrow: &escrow}
		w.offers[id] = o
		w.remindAfter(arrivalTime, o)
		w.out.Notify(client.Event{Cursor: e.Cursor, Payment: w.incoming(e, in)})
		if w.AutoAccepts(e.Payee) && (w.NeverAutoAccept == nil || !w.NeverAutoAccept(in.Details.Memo)) {
			w.Decide(id, "", true)
		}
	}
}

// AutoAccepts reports whether an account's offers are accepted without asking.
func (w *Wallet) AutoAccepts(account string) bool {
	if on, chosen := w.autoAccept[account]; chosen {
		return on
	}
	return w.config.Wallet.AutoAccept
}

// SetAutoAccept records a customer's choice for future offers.
func (w *Wallet) SetAutoAccept(account string, on bool) { w.autoAccept[account] = on }

// Offers lists the incoming payments that have no answer yet, oldest first: those to
// one address, or all if it is empty. A customer's call must not cost a view of everyone's.
func (w *Wallet) Offers(address string) []client.Event {
	receiver, _ := protocol.ParseAddress(address)
	var events []client.Event
	for o := range maps.Values(w.offers) {
		if o.escrow != nil && o.answer == nil && (address == "" || o.Details.Receiver == receiver) {
			events = append(events, client.Event{Cursor: o.escrow.Cursor, Payment: w.incoming(o.escrow, &o.Invitation)})
		}
	}
	slices.SortFunc(events, func(a, b client.Event) int { return cmp.Compare(a.Cursor, b.Cursor) })
	return events
}

// Decide accepts or declines an offer, which must be to the receiver's address
// unless that is empty.
func (w *Wallet) Decide(id protocol.PaymentID, receiver string, accept bool) *client.Error {
	o, bounds := w.offers[id], w.home.Ledger.Bounds()
	switch {
	case o == nil || o.escrow == nil || receiver != "" && receiver != o.Details.Receiver.String():
		return Refuse(protocol.NotFound, "there is no such offer, or it has ended")
	case o.answer != nil && o.answer.Accept != accept:
		return Refuse(protocol.KeyReused, "this offer already has the opposite answer")
	case o.answer != nil:
	case accept && o.terms.Mode == protocol.Universal && o.escrow.Expiry.Sub(w.now) < bounds.Message+bounds.Skew:
		return Refuse(protocol.TooLittleTime, "the escrow would expire before the signature reached it")
	default:
		// In atomic mode it is for the notaries, not our clock, to say what is too late.
		w.decide(o, accept, protocol.Declined)
	}
	return nil
}

func (w *Wallet) decide(o *offer, accept bool, orElse protocol.Refusal) {
	statement := o.id.Acceptance()
	if !accept {
		statement = o.id.Decline()
		w.out.Send(o.origin, &protocol.Progress{Payment: o.id, Refusal: orElse})
	}
	ledgers := o.Ledgers
	if home := w.home.Ledger.ID; !slices.Contains(ledgers[:min(len(ledgers), protocol.MaxHops)], home) {
		ledgers = []string{home} // The sender must not be able to keep the verdict from us.
	}
	o.answer = &protocol.Submit{Terms: o.terms, Accept: accept, Signature: w.config.Key.Sign(statement), Ledgers: ledgers}
	o.answered = w.now
	switch {
	case o.terms.Mode == protocol.Atomic:
		w.submit(o)
	case accept:
		w.home.Do(w.now, &protocol.Claim{Escrow: o.escrow.ID, Signature: o.answer.Signature}, nil)
	case o.escrow != nil:
		w.handBack(o.escrow)
	}
}

// submit sends the receiver's answer to every member of the committee. The first
// passes it on to the others, so as a rule their own copies can wait for company.
func (w *Wallet) submit(o *offer) {
	for i, key := range w.charters[o.terms.Committee].Committee.Members {
		member := w.config.Network.Holder(key)
		if member == nil {
			continue
		}
		if i == 0 || o.terms.Deadline.Sub(w.now) < hurry {
			w.out.Send(member.Name, o.answer)
		} else {
			w.out.SendLazily(member.Name, o.answer)
		}
	}
	if o.escrow != nil {
		// Notaries that are behind must not be buried in repeats.
		w.remindAfter(submitAgain<<min(o.submits, 3), o)
		o.submits++
	}
}

func (w *Wallet) handBack(e *protocol.Escrow) {
	if e.Terms.Mode == protocol.Universal {
		w.home.Do(w.now, &protocol.HandBack{Escrow: e.ID}, nil)
	}
}

func (w *Wallet) withdraw(origin *peer, m *protocol.Withdraw) {
	from, id := origin.Name, m.Terms.ID()
	// We keep these names, and send them to every notary.
	invalid := func(ledger string) bool { return !protocol.ValidName(ledger) }
	expiry := m.Terms.Deadline.Add(w.home.Ledger.Bounds().Worst())
	if !w.rebuilt || len(m.Invitation.Ledgers) > protocol.MaxHops || slices.ContainsFunc(m.Invitation.Ledgers, invalid) ||
		w.acceptable(from, &m.Terms, &m.Invitation.Details, expiry) != protocol.OK ||
		!origin.withdrawals.take(w.now, withdrawalEvery, withdrawalBurst) {
		return
	}
	switch o := w.offers[id]; {
	case o != nil && o.escrow != nil && (o.answer == nil || o.answer.Accept):
		w.out.Send(from, &protocol.Progress{Payment: id}) // It has arrived, so the choice is the receiver's.
	case o != nil && o.escrow == nil && o.answer != nil:
		w.decide(o, false, protocol.Withdrawn)
	case o == nil && w.now < m.Terms.Deadline && w.withdrawn[from] < maxWithdrawn && origin.barring < maxBarring:
		w.bar(origin, &offer{id: id, origin: from, terms: m.Terms, Invitation: m.Invitation})
	}
}

// bar has the ledger keep our promise before we give it. We could forget it
// in a restart, and then offer a payment that we had declined.
func (w *Wallet) bar(origin *peer, o *offer) {
	w.offers[o.id] = o
	w.withdrawn[o.origin]++
	w.remindAfter(o.terms.Deadline.Add(2*protocol.BarTime).Sub(w.now), o)
	origin.barring++
	w.home.Do(w.now, &protocol.Bar{Terms: o.terms}, func(r *protocol.Reply) {
		switch origin.barring--; {
		case w.offers[o.id] != o: // The escrow came first.
		case r.Refusal == protocol.OK:
			w.decide(o, false, protocol.Withdrawn)
		default:
			w.forgetWithdrawn(o)
		}
	})
}

func (w *Wallet) forgetWithdrawn(o *offer) {
	delete(w.offers, o.id)
	w.withdrawn[o.origin]--
}

func (w *Wallet) remindAfter(d time.Duration, o *offer) {
	o.wake = w.now.Add(d)
	w.offerTimers.Add(o.wake, o)
}

func (w *Wallet) remind(o *offer) {
	switch {
	case w.offers[o.id] != o || o.wake > w.now:
	case o.escrow == nil:
		w.forgetWithdrawn(o)
	default:
		claiming := o.answer != nil && o.terms.Mode == protocol.Universal
		if !o.reported && !claiming {
			o.reported = true
			w.out.SendLazily(o.origin, &protocol.Progress{Payment: o.id, Answered: o.answer != nil})
		}
		if o.answer != nil && !claiming {
			if !o.overdue && w.now.Sub(o.answered) > verdictTime+w.home.Ledger.Bounds().Worst() {
				o.overdue = true
				w.overdue[o.terms.Committee]++
			}
			w.submit(o)
		}
	}
}
