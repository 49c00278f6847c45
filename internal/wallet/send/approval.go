package send

import (
	"cmp"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/inquiry"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
)

// This file is what an order must pass before it joins the queue, so that it holds nothing meanwhile. Most have nothing to pass.

// A check is one of those things, in their order.
type check uint8

const (
	noCheck       check = iota
	checkQuote          // That it is ours, and has not expired.
	checkOriginal       // That the sender has been paid what it returns.
	checkSender         // That its provider's data about the sender fits.
	checkCore           // That its provider agrees. Our ledger would let a pooled account spend the whole pool, so a core reserves for all its attempts.
	checkIdentity       // That it has such data by now, if its provider requires that.
	checkReceiver       // That the receiver's provider agrees, and has the same name for it.
	checked
)

// start sets an order going from its first slot.
func (s *Sender) start(p *payment) {
	if p.Order.Plain() && !s.home.Vets(p.Order.Sender) && !s.identifies() && !s.market.WalletOf(p.Order.Receiver.Ledger).WantsConfirm() {
		s.admit(p)
		return
	}
	p.check, p.began, p.giveUp = checkQuote, s.now, s.lastChance(p)
	s.runCheck(p)
}

func (s *Sender) runCheck(p *payment) {
	s.enter(p, approving)
	t, o := p.ticket(), &p.Order
	switch options := o.Options(); {
	case p.check == checkQuote && options.Quote != "":
		s.afterCheck(t, failure{Refusal: s.Quotes.Honours(o)})
	case p.check == checkOriginal && options.Returns != protocol.PaymentID{}:
		s.Originals(o.Sender, options.Returns, 0, func(received customer.Received, refusal protocol.Refusal) { s.originalRead(t, received, refusal) })
	case p.check == checkSender && s.identifies():
		s.afterCheck(t, s.identify(p))
	case p.check == checkIdentity:
		s.afterCheck(t, s.identified(p))
	case p.check == checkCore && p.reserved && s.home.Screens:
		s.askCore(p, s.likelyRoute(p), true, func(why failure) { s.afterCheck(t, why) })
	case p.check == checkCore && p.reserved: // Such a core decides only at an order's first reserve.
		s.afterCheck(t, cmp.Or(s.identified(p), failure{customer.OriginatorChanged, s.config.Name}))
	case p.check == checkCore && s.home.Vets(o.Sender):
		era, resumed := s.home.Era(), p.keeping == kept
		s.askCore(p, s.likelyRoute(p), false, func(why failure) {
			if why.Refusal == protocol.KeyReused && resumed && s.identifies() { // An earlier process has reserved it, with other data.
				why = failure{customer.OriginatorChanged, s.config.Name}
			}
			if why.Refusal == protocol.OK && s.home.InPool(o.Sender) && options.Returns == (protocol.PaymentID{}) {
				p.cleared = era // What is reserved has not ended, so it needs no inquest.
			}
			s.afterCheck(t, why)
		})
	case p.check == checkReceiver:
		s.confirm(p)
	case p.check == checked:
		p.check, p.giveUp = noCheck, 0
		s.rejoin(p)
	default:
		s.afterCheck(t, failure{})
	}
}

// afterCheck goes on to the next, or repeats one that has had no answer while there is time. After that, no answer means no.
func (s *Sender) afterCheck(t ticket, why failure) {
	switch p := t.payment; {
	case t.stale():
	case why.Refusal == protocol.OK:
		p.check++
		s.runCheck(p)
	case passing(why.Refusal) && p.check != checkCore: // The core has been asked again already.
		s.await(p, why)
	default:
		s.refuse(p, why)
	}
}

// unconfirmed ends the wait for a Confirm's answer.
func (s *Sender) unconfirmed(p *payment) {
	receiver := s.questions[p.tags[0]].to
	s.market.TimedOut(receiver)
	s.afterCheck(p.ticket(), failure{protocol.Unavailable, receiver.Name})
}

func (s *Sender) originalRead(t ticket, received customer.Received, refusal protocol.Refusal) {
	switch p := t.payment; {
	case t.stale():
	case received.Inherited:
		refusal = received.Unreturnable()
	case refusal == protocol.NotFound, refusal == protocol.OK && received.Original == nil:
		refusal = customer.NoOriginal
	case refusal != protocol.OK:
	case received.Original.Details.Sender != p.Order.Receiver:
		refusal = customer.NoOriginal
	default:
		deal := *p.Deal
		deal.Original, deal.Proof = received.Escrow, received.Original
		p.Deal = &deal
	}
	s.afterCheck(t, failure{refusal, s.home.Ledger.ID})
}

// confirm asks the receiver's wallet, if it or the order wants that.
func (s *Sender) confirm(p *payment) {
	o, receiver := &p.Order, s.market.WalletOf(p.Order.Receiver.Ledger)
	private, _ := s.scribe.Private(&p.note)
	switch {
	case receiver == nil, private.Name == "" && !receiver.WantsConfirm():
		s.afterCheck(p.ticket(), failure{})
	case !s.market.Reach(receiver):
		s.afterCheck(p.ticket(), failure{protocol.Unavailable, receiver.Name})
	default:
		m := &protocol.Confirm{Tag: s.ask(p, receiver, 0), Sender: o.Sender, Receiver: o.Receiver.Account, Name: private.Name, Amount: o.Amount, Memo: o.Memo}
		if private.Parties != nil {
			m.Parties = private.Parties.Data
		}
		if o.Options().FixedSend {
			if _, plan, _ := s.market.Price(limits(&p.note), p.Deadline); plan != nil {
				m.Amount = plan.Delivers()
			}
		}
		s.out.Send(receiver.Name, m)
		s.beginWait(p, wait{what: "the approval of the receiver's provider", why: failure{By: receiver.Name}})
		s.after(inquiry.ConfirmTime+s.market.RoundTrip(receiver), p)
	}
}

// screenLate sends an order back to the last check, and reports whether it has. When it passed that,
// we may have had no listing of its receiver's wallet, or an old one, and so not have known that it wants to be asked.
func (s *Sender) screenLate(p *payment, receiver *market.Peer) bool {
	if p.screened || p.saved != nil || !receiver.WantsConfirm() {
		return false
	}
	s.standDown(p)
	s.park(p)
	p.check = checkReceiver
	s.runCheck(p)
	return true
}
