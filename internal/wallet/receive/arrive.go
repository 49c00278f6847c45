package receive

import (
	"encoding/binary"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node/warm"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/receive/letter"
	"example.com/relay/protocol"
)

// This file judges a payment when it is proposed, and again when its escrow comes.

const maxHandingBack = 4096 // For one payer and origin.

func (r *Receiver) invited(from *market.Peer, m *protocol.Invite) {
	origin, sender := r.origins.of(from.Name), m.Details.Sender.Account
	switch refusal := r.proposable(from.Name, &m.Terms, &m.Details, m.Expiry); {
	case refusal != protocol.OK:
		r.answerInvite(from, m, refusal)
	case m.Terms.Deadline <= r.now:
		r.answerInvite(from, m, protocol.TooLittleTime)
	case !r.rebuilt || r.home.Stuck(r.now):
		r.answerInvite(from, m, protocol.LedgerSlow)
	case origin.backlogged(m.Terms.Committee, sender), !r.room.welcomes(&m.Terms, from.Name, sender):
		r.answerInvite(from, m, protocol.Unavailable)
	case r.home.Knows(m.Details.Receiver.Account):
		r.answerInvite(from, m, protocol.OK)
	case !origin.lookups.Fits(sender, 1):
		r.answerInvite(from, m, protocol.Busy)
	default:
		origin.lookups.Take(sender, 1)
		r.home.IsCustomer(ledgerclient.Party{Member: from.Name, Account: sender}, m.Details.Receiver.Account, func(refusal protocol.Refusal) {
			origin.lookups.Free(sender, 1)
			r.answerInvite(from, m, refusal)
		})
	}
}

func (r *Receiver) answerInvite(from *market.Peer, m *protocol.Invite, refusal protocol.Refusal) {
	account := m.Details.Receiver.Account
	standing := r.home.Knows(account) && r.AutoAccepts(account) // A passing refusal does not take that back.
	r.out.Send(from.Name, &protocol.Answer{Tag: m.Tag, Refusal: refusal, Standing: standing})
}

// proposable is acceptable for details that came in no letter.
func (r *Receiver) proposable(origin string, terms *protocol.Terms, d *protocol.Details, expiry protocol.Instant) protocol.Refusal {
	if !r.letters.IsFrom(origin, d) || terms.Details != d.Digest() {
		return protocol.BadTerms
	}
	return r.acceptable(terms, d, expiry, r.now)
}

// acceptable checks a payment whose details are genuine, as of some time. An escrow has its ledger's, since our own clock may be wrong.
func (r *Receiver) acceptable(terms *protocol.Terms, d *protocol.Details, expiry, at protocol.Instant) protocol.Refusal {
	switch {
	case terms.Check() == protocol.Unsupported:
		return protocol.Unsupported
	case !r.letters.SignsWith(terms) || d.Receiver.Ledger != r.home.Ledger.ID:
		return protocol.WrongReceiver
	case terms.Mode == protocol.Universal && expiry.Sub(terms.Deadline) < r.home.Ledger.Bounds().Worst():
		return protocol.TooLittleTime
	case terms.Deadline.Sub(at) > customer.MaxDeadline+time.Minute:
		return protocol.TooMuchTime
	}
	return r.market.Check(terms)
}

// Expect warms the offers of a group of payments.
func (r *Receiver) Expect(payments []protocol.PaymentID) {
	var likely [warm.Group]*offer
	for i := range payments {
		likely[i] = r.offers[payments[i]]
	}
	for i := range payments {
		warm.Value(likely[i])
	}
}

// Changed acts on a change to an escrow, if it pays one of our customers.
func (r *Receiver) Changed(e *protocol.Escrow) { r.PaymentChanged(e, e.Terms.ID()) }

// PaymentChanged is Changed for a caller that has the ID of the escrow's terms.
func (r *Receiver) PaymentChanged(e *protocol.Escrow, id protocol.PaymentID) {
	r.choosing.furthest = max(r.choosing.furthest, e.Cursor)
	if !letter.IsLast(e) {
		if e.State == protocol.Prepared && e.Route.Origin != "" {
			r.handBack(e)
		}
		r.tell(e, nil)
		return
	}
	if e.State == protocol.Refunded {
		r.forgetSignature(e.ID, id)
	}
	o, older := r.offers[id], r.dropUnread(e, id) || !r.seenAll
	mine := o != nil && o.in(held) && o.escrow.ID == e.ID
	switch {
	case mine && e.State != protocol.Prepared:
		r.offerEnded(o, e)
	case e.State != protocol.Prepared:
		r.otherEnded(*e)
	case mine && e.Barred:
		r.markedBarred(o)
	case mine:
		r.recall(o, e.Consents)
	default:
		r.judge(e, id, older)
	}
}

// judge takes an escrow that is new to us, or turns it away.
func (r *Receiver) judge(e *protocol.Escrow, id protocol.PaymentID, older bool) {
	o := &offer{id: id, escrow: *e, stale: !r.rebuilt, first: r.hasNoRecord(id)}
	switch _, refusal := r.assess(o); {
	case refusal == protocol.OK:
		r.arrived(o)
	case older:
		r.recollect(o)
	default:
		r.turnAway(o, refusal)
	}
}

// assess opens a held escrow's letter, and says whether we believe that, and would take the payment as things stand.
func (r *Receiver) assess(o *offer) (believed bool, _ protocol.Refusal) {
	switch {
	case r.letters.Open(&o.escrow, o.id, &o.Letter) != letter.Believed:
		return false, protocol.BadTerms
	case !o.annexed():
		return true, protocol.BadTerms
	case r.spokenFor(o.id):
		return true, protocol.KeyReused
	case r.config.Network.Compromised(r.market.Charter(o.terms().Committee)): // The sender will withdraw it.
		return true, protocol.Revoked
	}
	return true, r.acceptable(o.terms(), &o.Details, o.escrow.Expiry, max(r.now, o.escrow.PreparedAt))
}

// spokenFor reports whether a payment has an escrow already, or our decline.
func (r *Receiver) spokenFor(id protocol.PaymentID) bool {
	o := r.offers[id]
	return o != nil && o.stage != barring
}

func (r *Receiver) turnAway(o *offer, refusal protocol.Refusal) {
	if refusal == protocol.TooLittleTime { // Our ledger's bounds may have just changed, so another attempt could do.
		r.out.Send(o.origin(), &protocol.Progress{Payment: o.id, Refusal: refusal})
	}
	r.handBack(&o.escrow)
}

// payerOf is whose turn is taken by an escrow that is no offer. Its payer comes first, since that can name any origin.
func payerOf(e *protocol.Escrow) ledgerclient.Party {
	return ledgerclient.Party{Member: e.Payer, Account: e.Route.Origin}
}

// handBack is a courtesy: an escrow that we leave alone expires.
func (r *Receiver) handBack(e *protocol.Escrow) {
	party := payerOf(e)
	if e.Terms.Mode == protocol.Universal && r.home.Queued(party.Member, party.Account) < maxHandingBack {
		r.home.DoFor(r.now, party, &protocol.HandBack{Escrow: e.ID}, nil)
	}
}

// arrived takes an escrow that is the last hop of a payment to one of our customers.
func (r *Receiver) arrived(o *offer) {
	overtaken := r.offers[o.id] // If so, it has come ahead of the bar.
	if overtaken != nil {
		r.forgetWithdrawn(overtaken)
	}
	o.escrow.Route.Letters, o.escrow.Note = nil, nil
	o.repeat = r.seen.again(o.id)
	r.put(o)
	r.place(o)
	r.awaitOffer(o)
	if !o.terms().NeedsConsents() {
		r.completed(o)
		return
	}
	r.gather(o)
	if o.escrow.Barred {
		r.markedBarred(o)
	} else if overtaken != nil {
		r.barHeld(o)
	}
}

// seen has a fingerprint of each of the latest payments, since a sender can have the same terms offered again. A mistake either way costs only speed.
type seen struct {
	factor uint64 // A secret, so that nobody can aim at another's place.
	prints []uint32
}

const seenBits = 17

func newSeen(c *config.Node) seen {
	secret := c.Secret("seen")
	return seen{binary.BigEndian.Uint64(secret[:]) | 1, make([]uint32, 1<<seenBits)}
}

// again notes a payment, and reports whether it was there.
func (s *seen) again(id protocol.PaymentID) bool {
	place, print := &s.prints[binary.BigEndian.Uint64(id[:])*s.factor>>(64-seenBits)], binary.BigEndian.Uint32(id[8:])|1
	was := *place
	*place = print
	return was == print
}
