package wallet

import (
	"cmp"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const (
	// An offer still open after arrivalTime is reported to its sender, which
	// would otherwise go looking for it.
	arrivalTime = 300 * time.Millisecond
	submitAgain = 500 * time.Millisecond
	// Near the deadline the first few repeats come sooner, but no sooner than submitSoonest.
	lastChances   = 2
	submitSoonest = 100 * time.Millisecond
	// With less time than this to the deadline, every notary gets the signature at once.
	hurry = 2 * time.Second
	// verdictTime is how long a committee may take, before its ledger's own delays.
	verdictTime = 1500 * time.Millisecond

	// A notary allows us only so many answers. We keep within that, so that it is we who choose whose wait.
	submitRate  = 10_000
	submitBurst = 25_000

	maxHandingBack = 4096 // For one payer and origin.
)

type receiving struct {
	offers      map[protocol.PaymentID]*offer
	undecided   map[string]map[*offer]bool // By receiver.
	offerTimers node.Timers[*offer]
	// chores are the signatures, submissions and reports that others can cause in bulk, by origin and sender.
	chores  flow.Queue[func()]
	submits flow.Limit
	origins origins
}

func newReceiving() receiving {
	return receiving{
		offers: map[protocol.PaymentID]*offer{}, undecided: map[string]map[*offer]bool{},
		submits: flow.Limit{PerSecond: submitRate, Burst: submitBurst}, origins: origins{},
	}
}

// An offer is an incoming payment whose escrow we have read from our ledger, or
// one that its sender has withdrawn before it came.
type offer struct {
	id     protocol.PaymentID
	origin string
	terms  protocol.Terms
	protocol.Invitation
	escrow *protocol.Escrow // Nil if withdrawn before it arrived.

	answer    *protocol.Submit // Nil until the receiver has decided.
	answered  protocol.Instant
	overdue   bool
	submits   int
	reported  bool
	declining bool // It is withdrawn, and our decline is waiting for its turn.
	wake      protocol.Instant
}

func (o *offer) sender() string { return o.Details.Sender.Account }

// party is whose turn an offer's requests to our ledger take.
func (o *offer) party() ledgerclient.Party {
	return ledgerclient.Party{Member: o.origin, Account: o.sender()}
}

func (w *Wallet) invited(from *peer, m *protocol.Invite) {
	answer := func(r protocol.Refusal) { w.out.Send(from.Name, &protocol.Answer{Tag: m.Tag, Refusal: r}) }
	origin, sender := w.origins.of(from.Name), m.Details.Sender.Account
	switch refusal := w.acceptable(from.Name, &m.Terms, &m.Details, m.Expiry); {
	case refusal != protocol.OK:
		answer(refusal)
	case m.Terms.Deadline <= w.now:
		answer(protocol.TooLittleTime)
	case !w.rebuilt || w.home.Slow(w.now):
		answer(protocol.LedgerSlow)
	case origin.backlogged(m.Terms.Committee, sender):
		answer(protocol.Unavailable)
	case w.knownCustomer(m.Details.Receiver.Account):
		answer(protocol.OK)
	case !origin.lookups.Fits(sender, 1):
		answer(protocol.Busy)
	default:
		origin.lookups.Take(sender, 1)
		w.isCustomer(ledgerclient.Party{Member: from.Name, Account: sender}, m.Details.Receiver.Account, func(ours bool) {
			origin.lookups.Free(sender, 1)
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
			w.unlistOffer(o)
		}
		if mine && o.overdue {
			w.origins.of(o.origin).countOverdue(o, -1)
		}
		if in != nil {
			view := w.incoming(e, in)
			w.counts.received[view.State]++
			w.announce(e, view)
		}
		return
	}
	switch {
	case mine:
	case in == nil || o != nil && (o.escrow != nil || o.answer != nil || o.declining) || w.acceptable(e.Route.Origin, &e.Terms, &in.Details, e.Expiry) != protocol.OK:
		w.handBack(e)
	default:
		if o != nil { // It was being withdrawn, and has come ahead of the bar.
			w.forgetWithdrawn(o)
		}
		escrow := *e
		o = &offer{id: id, origin: e.Route.Origin, terms: e.Terms, Invitation: *in, escrow: &escrow}
		w.offers[id] = o
		w.remindAfter(arrivalTime, o)
		w.announce(e, w.incoming(e, in))
		if w.AutoAccepts(e.Payee) && (w.NeverAutoAccept == nil || !w.NeverAutoAccept(in.Details.Memo)) {
			w.inTurn(o, func() { w.acceptUnasked(o) })
		} else {
			w.listOffer(o)
		}
	}
}

func (w *Wallet) acceptUnasked(o *offer) {
	if w.Decide(o.id, "", true) != nil && o.answer == nil {
		w.listOffer(o) // It is too late to accept, but the receiver may still decline.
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
// one address, or all if it is empty. A customer's call must not cost a look at everyone's.
func (w *Wallet) Offers(address string) []client.Event {
	var events []client.Event
	list := func(offers map[*offer]bool) {
		for o := range offers {
			events = append(events, client.Event{Cursor: o.escrow.Cursor, Payment: w.incoming(o.escrow, &o.Invitation)})
		}
	}
	if address == "" {
		for _, offers := range w.undecided {
			list(offers)
		}
	} else if account, refusal := w.account(address); refusal == nil {
		list(w.undecided[account])
	}
	slices.SortFunc(events, func(a, b client.Event) int { return cmp.Compare(a.Cursor, b.Cursor) })
	return events
}

// CountOffers is how many Offers would list for an address.
func (w *Wallet) CountOffers(address string) int {
	receiver, _ := protocol.ParseAddress(address)
	return len(w.undecided[receiver.Account])
}

// An OfferChange is news that an offer has begun to wait for its receiver's answer, or has ceased to.
// It spares those who follow every offer from listing them all again, which dust would make slow.
type OfferChange struct {
	client.Event
	Waiting bool
}

func (w *Wallet) notifyOffer(o *offer, waiting bool) {
	if w.NotifyOffers {
		w.out.Notify(OfferChange{client.Event{Cursor: o.escrow.Cursor, Payment: w.incoming(o.escrow, &o.Invitation)}, waiting})
	}
}

func (w *Wallet) listOffer(o *offer) {
	w.notifyOffer(o, true)
	receiver := o.Details.Receiver.Account
	if w.undecided[receiver] == nil {
		w.undecided[receiver] = map[*offer]bool{}
	}
	w.undecided[receiver][o] = true
}

func (w *Wallet) unlistOffer(o *offer) {
	receiver := o.Details.Receiver.Account
	if !w.undecided[receiver][o] {
		return
	}
	w.notifyOffer(o, false)
	delete(w.undecided[receiver], o)
	if len(w.undecided[receiver]) == 0 {
		delete(w.undecided, receiver)
	}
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
	if home := w.home.Ledger.ID; !fitToSubmit(ledgers) || !slices.Contains(ledgers, home) {
		ledgers = []string{home} // The sender must not be able to keep the verdict from us.
	}
	o.answer = &protocol.Submit{Terms: o.terms, Accept: accept, Signature: w.config.Key.Sign(statement), Ledgers: ledgers}
	o.answered = w.now
	w.unlistOffer(o)
	switch {
	case o.terms.Mode == protocol.Atomic:
		w.submit(o)
	case accept:
		w.home.DoFor(w.now, o.party(), &protocol.Claim{Escrow: o.escrow.ID, Signature: o.answer.Signature}, nil)
	case o.escrow != nil:
		w.handBack(o.escrow)
	}
}

// submit sends the receiver's answer to every member of the committee. The first
// passes it on to the others, so as a rule their own copies can wait for company.
func (w *Wallet) submit(o *offer) {
	w.submits.Charge(w.now, "", 1)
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
		wait := submitAgain << min(o.submits, 3)
		if left := o.terms.Deadline.Sub(w.now); o.submits < lastChances && left > 2*submitSoonest {
			wait = min(wait, left/2) // A link may have ended with it, and a repeat must still be in time.
		}
		w.remindAfter(wait, o)
		o.submits++
	}
}

// handBack is charged first to the escrow's payer, since that can name any origin.
// It is a courtesy: an escrow that we leave alone expires.
func (w *Wallet) handBack(e *protocol.Escrow) {
	party := ledgerclient.Party{Member: e.Payer, Account: e.Route.Origin}
	if e.Terms.Mode == protocol.Universal && w.home.Queued(party.Member, party.Account) < maxHandingBack {
		w.home.DoFor(w.now, party, &protocol.HandBack{Escrow: e.ID}, nil)
	}
}

// fitToSubmit reports whether we can keep a sender's list of ledgers, and send it to every notary.
func fitToSubmit(ledgers []string) bool {
	invalid := func(ledger string) bool { return !protocol.ValidName(ledger) }
	return len(ledgers) <= protocol.MaxHops && !slices.ContainsFunc(ledgers, invalid)
}

func (w *Wallet) withdraw(peer *peer, m *protocol.Withdraw) {
	from, sender := peer.Name, m.Invitation.Details.Sender.Account
	origin := w.origins.of(from)
	expiry := m.Terms.Deadline.Add(w.home.Ledger.Bounds().Worst())
	if !w.rebuilt || !fitToSubmit(m.Invitation.Ledgers) || w.acceptable(from, &m.Terms, &m.Invitation.Details, expiry) != protocol.OK ||
		!origin.mayWithdraw(w.now, sender) {
		return
	}
	id := m.Terms.ID()
	switch o := w.offers[id]; {
	case o != nil && o.escrow != nil && (o.answer == nil || o.answer.Accept):
		w.out.Send(from, &protocol.Progress{Payment: id}) // It has arrived, so the choice is the receiver's.
	case o != nil && o.escrow == nil && o.answer != nil:
		w.declineWithdrawn(o)
	case o == nil && w.now < m.Terms.Deadline && origin.withdrawn.Fits(sender, 1) && origin.barring.Fits(sender, 1):
		w.bar(origin, &offer{id: id, origin: from, terms: m.Terms, Invitation: m.Invitation})
	}
}

// bar has the ledger keep our promise before we give it. We could forget it
// in a restart, and then offer a payment that we had declined.
func (w *Wallet) bar(origin *origin, o *offer) {
	w.offers[o.id] = o
	origin.withdrawn.Take(o.sender(), 1)
	origin.barring.Take(o.sender(), 1)
	w.home.DoFor(w.now, o.party(), &protocol.Bar{Terms: o.terms}, func(r *protocol.Reply) {
		origin.barring.Free(o.sender(), 1)
		switch {
		case w.offers[o.id] != o: // The escrow came first.
		case r.Refusal == protocol.OK:
			w.remindAfter(o.terms.Deadline.Add(2*protocol.BarTime).Sub(w.now), o) // No sooner: a timer would outlive a refusal.
			w.declineWithdrawn(o)
		default:
			w.forgetWithdrawn(o)
		}
	})
}

func (w *Wallet) declineWithdrawn(o *offer) {
	if !o.declining {
		o.declining = true
		w.inTurn(o, func() {
			o.declining = false
			w.decide(o, false, protocol.Withdrawn)
		})
	}
}

func (w *Wallet) forgetWithdrawn(o *offer) {
	delete(w.offers, o.id)
	w.origins.of(o.origin).withdrawn.Free(o.sender(), 1)
}

// inTurn does a chore for an offer in its sender's turn, unless the offer has ended by then.
func (w *Wallet) inTurn(o *offer, chore func()) {
	w.chores.Push(func() {
		if w.offers[o.id] == o {
			chore()
		}
	}, 1, o.origin, o.sender())
}

// attendOffers does a round's worth of chores, as far as our rate limit with the notaries goes.
func (w *Wallet) attendOffers() {
	for o := range w.offerTimers.Due(w.now) {
		if w.offers[o.id] == o {
			w.inTurn(o, func() { w.remind(o) })
		}
	}
	if w.chores.Len() > 0 && w.submits.Wait(w.now, "", 0) == 0 {
		for range min(w.chores.Len(), maxChores) {
			chore, _ := w.chores.Pop()
			chore()
		}
	}
	if w.chores.Len() > 0 {
		w.out.WakeAt(w.now.Add(w.submits.Wait(w.now, "", 0).Round(time.Microsecond) + time.Microsecond))
	}
}

func (w *Wallet) remindAfter(d time.Duration, o *offer) {
	o.wake = w.now.Add(d)
	w.offerTimers.Add(o.wake, o)
}

func (w *Wallet) remind(o *offer) {
	switch {
	case o.wake > w.now:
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
				w.origins.of(o.origin).countOverdue(o, 1)
			}
			w.submit(o)
		}
	}
}
