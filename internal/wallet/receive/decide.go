package receive

import (
	"slices"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/receive/answers"
	"example.com/relay/internal/wallet/receive/submit"
	"example.com/relay/protocol"
)

// This file takes an offer's answer to the notaries or the ledger.

const (
	// An answer is repeated after twice as long as escrows have lately taken to settle, within these. Every member
	// answers a repeat with whole certificates for every ledger, so one that is only early makes a slow committee slower.
	submitAgain   = 500 * time.Millisecond
	submitLatest  = 2 * time.Second
	submitAtLeast = 4 * time.Second // However many are overdue, unless the notaries are behind.
	// Near the deadline the first few repeats come sooner, but no sooner than submitSoonest.
	lastChances   = 2
	submitSoonest = 100 * time.Millisecond
	// verdictTime is how long a committee may take, before its ledger's own delays.
	verdictTime = 1500 * time.Millisecond
	// signedTogether is the fewest claims that are worth another goroutine.
	signedTogether = 16
	// While a burst of acceptances is within submitLatest of its deadlines, customers' calls have rushTime more of each round.
	// The payments that it has already brought about would otherwise take most of the wallet's time, and those can wait.
	rushTime = 25 * time.Millisecond
)

// submitting is how far an offer's answer has got.
type submitting struct {
	answered     protocol.Instant
	submits      int
	serial       uint64              // Of the latest of those.
	sent, latest protocol.Instant    // When it was last submitted, and is pressing again.
	reported     bool                // Its sender has been told that it is here.
	overdue      bool                // Its verdict is.
	claiming     bool                // Its claim has yet to be sent.
	committee    *protocol.Committee // For a rescue.
	unsent       []*answers.Call     // See WhenSent.
}

// answering is what all offers share of that.
type answering struct {
	settling   flow.Timeout
	claims     []*offer         // To be signed at the end of this round.
	ended      bool             // Our part of this round has.
	nearlyDue  int              // How many acceptances near their deadlines customers have given in it.
	rushUntil  protocol.Instant // See favourCalls.
	asked      protocol.Instant // See attendHearings.
	notaryNews protocol.Instant // The latest that hurryRepeats has acted on.
}

// isTo reports whether an offer is to an address. All are to the empty one.
func (o *offer) isTo(address string) bool {
	ledger, account, _ := strings.Cut(address, ":")
	return address == "" || o.Details.Receiver == protocol.Address{Ledger: ledger, Account: account}
}

// Unanswered returns an offer that Decide could still accept for a receiver's address, or for any if that is empty.
func (r *Receiver) Unanswered(id protocol.PaymentID, receiver string) (client.Payment, bool) {
	o := r.offers[id]
	if o == nil || !o.in(answerable) || !r.readRows() || r.answerAgain(o) || r.unapproved(o) {
		return client.Payment{}, false
	}
	return o.view(), o.isTo(receiver)
}

// Decide accepts or declines an offer, which must be to the receiver's address unless that is empty.
func (r *Receiver) Decide(id protocol.PaymentID, receiver string, accept bool) *client.Error {
	o := r.offers[id]
	if o != nil && o.stage == verifying && o.kept && o.isTo(receiver) { // It was shown before we started.
		r.verify(o)
	}
	switch arrived := o != nil && o.in(held); {
	case !arrived && !r.seenAll:
		return customer.Refuse(protocol.Unavailable, "the wallet is still reading older offers from its ledger")
	case o == nil && r.unread[id] != nil:
		return customer.Refuse(protocol.Unavailable, "the wallet has yet to learn whether this payment was offered before it started")
	case !arrived || o.stage == withdrawing || o.answer == withdrawn || !o.isTo(receiver):
		return customer.Refuse(protocol.NotFound, "there is no such offer, or it has ended")
	case o.in(incomplete): // We may have offered it before we started.
		return customer.Refuse(protocol.Unavailable, "the wallet is still waiting for a connector's consent to this payment")
	case !r.readRows():
		return customer.Refuse(protocol.Unavailable, "the wallet is still reading earlier answers from its ledger")
	case r.hasAnswer(o, accept) && o.answer != answerOf(accept):
		return customer.Refuse(protocol.KeyReused, "this offer already has the opposite answer")
	case o.stage == answered:
	case accept && r.unapproved(o):
		return customer.Refuse(protocol.Unavailable, "the wallet is still waiting for the bank's core to agree to this payment")
	case accept && o.tooLateToClaim(r.now, r.home.Ledger):
		return customer.Refuse(protocol.TooLittleTime, "the escrow would expire before the signature reached it")
	case accept && !r.secure(o):
		return customer.Refuse(protocol.Unavailable, "the notaries have no room for another acceptance, so the offer is not accepted: try again shortly")
	default:
		if accept && o.terms().Deadline.Sub(r.now) < submitLatest {
			r.answering.nearlyDue++
		}
		r.decide(o, answerOf(accept), protocol.Declined)
	}
	return nil
}

// favourCalls ends a round. After a burst of acceptances that were nearly due more may come, as their callers are answered.
func (r *Receiver) favourCalls() {
	a := &r.answering
	if a.nearlyDue >= protocol.MaxAnswers {
		a.rushUntil = r.now.Add(submitLatest)
	}
	if a.nearlyDue = 0; r.now < a.rushUntil && a.rushUntil.Sub(r.now) <= submitLatest {
		r.out.Favour(node.Favour{Time: rushTime})
	}
}

// hasAnswer is answerAgain for an offer that is about to be given one. No rescue can follow a decline.
func (r *Receiver) hasAnswer(o *offer, accept bool) bool {
	if !accept && o.stage != answered {
		o.rescue.CompareAndSwap(rescuable, notRescuable)
	}
	return r.answerAgain(o)
}

func answerOf(accept bool) answer {
	if accept {
		return accepted
	}
	return declined
}

// tooLateToClaim is never so in atomic mode, where it is for the notaries, not our clock, to say what is too late.
func (o *offer) tooLateToClaim(now protocol.Instant, ledger *config.Ledger) bool {
	if o.terms().Mode != protocol.Universal {
		return false
	}
	bounds := ledger.Bounds()
	return now > o.escrow.Expiry.Add(-bounds.Message-bounds.Skew)
}

// answerAgain gives an offer the answer that it had before, if it had one, and reports whether it now has one.
func (r *Receiver) answerAgain(o *offer) bool {
	switch accept, had := r.answers.Earlier(o.id); {
	case o.stage == answered:
	case o.rescue.Load() == rescued:
		r.decide(o, accepted, protocol.OK)
	case had:
		o.rescue.Store(notRescuable)
		r.decide(o, answerOf(accept), protocol.Declined)
	}
	return o.stage == answered
}

func (r *Receiver) decide(o *offer, a answer, orElse protocol.Refusal) {
	if a != accepted {
		r.out.Send(o.origin(), &protocol.Progress{Payment: o.id, Refusal: orElse})
	} else {
		r.room.charge(o)
	}
	if o.answer, o.answered = a, r.now; o.stage != forestalled {
		r.enter(o, answered)
		r.file(o)
	}
	switch atomic := o.terms().Mode == protocol.Atomic; {
	case atomic && !r.turns.attending && (r.turns.backlog.Len() > 0 && !r.pressing(o) || r.submits.Wait(r.now) > 0 || o.weight() > 1):
		// Sent at once, dust that is accepted by hand would make a backlog in the links, where everybody else's answers would wait behind it.
		r.inTurn(o, submitChore)
	case atomic:
		r.submit(o)
	case a == accepted:
		o.claiming, r.answering.claims = true, append(r.answering.claims, o)
	case o.stage == answered:
		r.handBack(&o.escrow)
	}
}

// pressing reports whether an acceptance cannot wait behind other chores: the repeats of a burst, or a restarted wallet's checks of all its offers.
func (r *Receiver) pressing(o *offer) bool {
	return o.answer == accepted && o.terms().Deadline.Sub(r.now) < submitLatest && (!r.Relisted() || r.submits.Ample(r.now))
}

func (r *Receiver) submitInTurn(o *offer) {
	if o.stage == answered && o.submits == 0 { // Or a reminder has come first.
		o.answered = r.now
		r.submit(o)
	}
	o.passUnsent()
}

// withheld reports whether an offer's answer has yet to be in a batch, or its claim has yet to be sent. It would die with this process.
func (o *offer) withheld() bool {
	return o.stage == answered && (o.claiming || o.awaits(submitChore))
}

// passUnsent lets go the calls that wait for an answer which is no longer withheld.
func (o *offer) passUnsent() {
	if len(o.unsent) > 0 && !o.withheld() {
		for _, call := range o.unsent {
			call.Pass(nil)
		}
		o.unsent = nil
	}
}

// A claimant is an offer as the ledgerclient.Departer of its claim. That may wait for its sender's turn, and be overtaken by its row.
type claimant offer

func (c *claimant) Replied(*protocol.Reply) {}

func (c *claimant) Departed() {
	c.claiming = false
	(*offer)(c).passUnsent()
}

// submit puts the receiver's answer in the next batch for its committee. An acceptance had its ration before it was given.
func (r *Receiver) submit(o *offer) {
	wait, longest := submitAgain<<2, submitAtLeast
	if o.submits > 0 || o.answer == accepted || r.submits.TakeRation(o.terms().Committee, o.origin(), o.sender()) {
		m := o.response(o.answer == accepted, r.home.Ledger.ID)
		o.serial = r.submits.Add(r.now, &m, o.repeat || o.submits > 0 || o.rescue.Load() == rescued)
		if left := o.terms().Deadline.Sub(r.now); o.submits < lastChances && left > 2*submitSoonest {
			longest = min(longest, left/2) // A link may have ended with it, and a repeat must still be in time.
		}
		wait = max(submitAgain, r.answering.settling.Value()) << min(o.submits, 3)
		o.submits, o.sent, o.latest = o.submits+1, r.now, r.now.Add(longest)
	}
	if o.stage == answered {
		r.remindToSubmit(o, wait)
	}
}

// remindToSubmit has repeats that are in no hurry fall due together, so that they share a batch.
func (r *Receiver) remindToSubmit(o *offer, wait time.Duration) {
	if o.latest > r.now {
		wait = min(wait, o.latest.Sub(r.now))
	}
	if wait >= submitAgain {
		wait += (submitSoonest - r.now.Add(wait).Sub(0)%submitSoonest) % submitSoonest
	}
	r.remindAfter(wait, o)
}

// hurryRepeats follows a change to our links with the notaries. An answer may have been lost, and its next repeat may be too late.
func (r *Receiver) hurryRepeats() {
	news := r.market.NotaryNews()
	if news == r.answering.notaryNews {
		return
	}
	r.answering.notaryNews = news
	var late []*offer
	for _, o := range r.offers {
		if deadline := o.terms().Deadline; o.stage == answered && o.submits > 0 && r.now < deadline && deadline.Sub(o.wake) < submitAgain {
			late = append(late, o)
		}
	}
	slices.SortFunc(late, func(a, b *offer) int { return a.id.Compare(b.id) })
	for _, o := range late {
		r.remindAfter(min(submitSoonest, o.wake.Sub(r.now)), o)
	}
}

func (o *offer) response(accept bool, home string) protocol.Response {
	m := protocol.Response{Terms: *o.terms(), Accept: accept, Ledgers: o.Ledgers}
	if !fitToSubmit(m.Ledgers) || !slices.Contains(m.Ledgers, home) {
		m.Ledgers = []string{home} // The sender must not be able to keep the verdict from us.
	}
	if accept {
		m.Consents = o.consents
	}
	return m
}

func (o *offer) claim(key protocol.PrivateKey) protocol.Claim {
	return protocol.Claim{Escrow: o.escrow.ID, Signature: key.Sign(o.id.Acceptance())}
}

func (r *Receiver) submitAgain(o *offer) {
	if !o.overdue && r.now.Sub(o.answered) > verdictTime+r.home.Ledger.Bounds().Worst() {
		o.overdue = true
		r.origins.of(o.origin()).countOverdue(o, 1)
	}
	if !r.submits.MayRepeat(r.now, o.sent, r.now >= o.latest || r.now.Sub(o.sent).Abs() >= submitAtLeast) {
		r.remindToSubmit(o, submitAgain)
		return
	}
	r.submit(o)
}

// fitToSubmit reports whether we can keep a sender's list of ledgers, and send it to every notary.
func fitToSubmit(ledgers []string) bool {
	invalid := func(ledger string) bool { return !protocol.ValidName(ledger) }
	return len(ledgers) <= protocol.MaxHops && !slices.ContainsFunc(ledgers, invalid)
}

// signClaims signs a round's universal acceptances on all our cores, since each needs a signature of its own.
func (r *Receiver) signClaims() {
	offers := r.answering.claims
	if len(offers) == 0 {
		return
	}
	claims := make([]protocol.Claim, len(offers))
	node.Spread(len(offers), signedTogether, func(i int) {
		if key, held := r.config.Holding(offers[i].terms().Signer()); held { // Or its operator has removed it since.
			claims[i] = offers[i].claim(key)
		}
	})
	for i, o := range offers {
		if claims[i].Escrow == o.escrow.ID {
			o.signature = &claims[i].Signature
			r.home.Submit(r.now, o.party(), &claims[i], (*claimant)(o))
		} else {
			(*claimant)(o).Departed() // It never will.
		}
	}
	clear(offers)
	r.answering.claims = offers[:0]
}

// Sent is news that some answers have left. The front end calls it once the round's messages are with their links.
type Sent = submit.Sent

// WhenSent has sent notified with the round that sends the last of the answers given so far.
// Of those that are withheld, it waits only for the offers named.
func (r *Receiver) WhenSent(sent Sent, offers ...protocol.PaymentID) {
	call := answers.NewCall(func(error) {
		if r.submits.WhenSent(sent); r.answering.ended {
			r.out.WakeAt(r.now)
		}
	})
	for _, id := range offers {
		if o := r.offers[id]; o != nil && o.withheld() {
			o.unsent = append(o.unsent, call.More())
		}
	}
	call.Pass(nil)
}

// WhenSaved calls done once no crash could take back the answers that some offers have. After an error one still could.
// Some may be Thwarted by then.
func (r *Receiver) WhenSaved(offers []protocol.PaymentID, done func(error)) {
	call := answers.NewCall(func(err error) {
		if err == nil && slices.ContainsFunc(offers, r.Thwarted) {
			r.rows.Confirm(done) // It may have been our successor that gave the other answer.
		} else {
			done(err)
		}
	})
	for _, id := range offers {
		if o := r.offers[id]; o != nil && o.stage == answered {
			r.answers.Await(call, &o.saving, id, o.answer == accepted, max(o.terms().Deadline, o.escrow.Expiry), r.needsMoreThanARow(o))
		} else if _, lost := r.answers.Earlier(id); o == nil && lost { // It went with its era, and has not ended.
			call.Pass(protocol.Unavailable)
			return
		}
	}
	call.Pass(nil)
}

// needsMoreThanARow reports whether an answer could be undone although it is saved. An acceptance needs its consents to be filed.
// A decline stands only once its offer has ended, if an earlier process may have left the notaries or the ledger an acceptance that it never saved.
func (r *Receiver) needsMoreThanARow(o *offer) bool {
	if o.answer == accepted {
		return o.underWay
	}
	return r.mayBeInherited(&o.escrow)
}

// Thwarted reports whether an offer has lately ended against the answer that we gave it.
func (r *Receiver) Thwarted(id protocol.PaymentID) bool { return r.answers.Thwarted(id) }
