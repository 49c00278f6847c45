package connector

import (
	"fmt"
	"log/slog"

	"example.com/relay/internal/connector/liquidity"
	"example.com/relay/internal/connector/trail"
	"example.com/relay/protocol"
)

// A forward is an escrow that pays us, and what we are doing about it. It lasts
// until the outgoing slot is settled, since only then do we know what we are owed.
type forward struct {
	in        protocol.Escrow // If we locked early, as the Lock described it.
	from, to  *account
	leg       protocol.Leg
	keys      protocol.LetterKeys
	key       protocol.Hash // Of the onward slot.
	outID     protocol.EscrowID
	hold      *hold                // While our Prepare is on its way.
	allotment *liquidity.Allotment // While our money is locked, or about to be.
	place     place
	stake     *stake  // If it is universal, and we have seen our money locked or set aside.
	rooms     []*room // Those in which it has that place.
	adopted   *locked // If another run filled the slot.
	tracing   bool    // It waits for the other ledgers to say that none has the slot filled. See trace.
	outHeld   bool    // We have seen the outgoing escrow prepared,
	aborted   bool    // and the incoming one refunded.
	again     bool    // We had prepared it, and its ledger has begun a new era since.

	advance  *liquidity.Advance // If we locked early.
	unproven protocol.Amount    // What it counts for in its origin's share of such.
	consent  *consent           // If we have consented.
}

func (c *Connector) incomingChanged(a *account, e *protocol.Escrow) {
	known := c.forwards[e.Terms.Onward(e.ID, e.Payee).Key]
	if known != nil && !known.advance.Unbacked() {
		if known.in.Terms != e.Terms {
			c.showSpent(known)
		}
		return
	}
	f := &forward{in: protocol.Escrow{ID: e.ID, Prepare: e.Prepare, PreparedAt: e.PreparedAt}, from: a}
	f.in.Note = nil // It is not ours to read, and no room counts it.
	opened := c.openLetter(e, f)
	if known != nil {
		c.back(known, f, opened)
		return
	}
	f.place = placeOf(e.Route.Origin, &f.leg, escrowSize+e.Route.Size())
	if !opened {
		f.leg, f.in.Route.Letters = protocol.Leg{}, nil
		f.place = place{Party: stranger(e), size: escrowSize}
	}
	old := a.old(e)
	if old && !a.recovers(e, f.place.Party, f.place.size) {
		return
	}
	to := c.accounts[f.leg.Out.Ledger]
	if !old && to != nil && !to.chosen {
		to = nil // We watch that ledger only for an older escrow's sake.
	}
	switch {
	case to == nil && old:
		// We may have forwarded it before its origin changed its key or left the directory.
		c.trace(f, nil)
		a.seek(&c.now, e, c.venues.rest)
	case to == nil && a.swamped(f.place.Party), to != nil && !old && to.swamped(f.place.Party):
		// We leave it be. If another process of ours forwards it, we claim when we see that execute.
	case to == nil:
		// We void the slot here, to show our refusal and so that a later run keeps to it. That
		// decides nothing: a process that can follow the letter may have forwarded it already.
		why := protocol.NoSuchPair
		if !opened {
			why = protocol.BadLetter
		}
		c.track(f, a)
		c.giveUp(f, why)
	case old:
		c.track(f, to)
		to.whenRebuilt(func() { c.resume(f) })
	case to.outgoing[f.slot().Key] != nil:
		// We locked early, before we started.
		c.track(f, to)
		c.adopt(f, to.outgoing[f.key])
	case to.rebuilt:
		c.track(f, to)
		c.forward(f)
	case to.room.fits(f.place):
		// That ledger may never answer, so the wait takes its room.
		c.track(f, to)
		waiting := f.place
		to.room.take(waiting)
		to.whenRebuilt(func() {
			to.room.free(waiting)
			c.resume(f)
		})
	}
}

// incomingSettled frees what the outgoing ledger could otherwise keep from others for ever, since nothing is left to claim.
// If we use that ledger we follow the slot to its end, because our money is there and we may have a loss to report.
func (c *Connector) incomingSettled(a *account, e *protocol.Escrow) {
	delete(a.owed, e.ID)
	delete(a.traced, e.ID)
	f := c.forwards[e.Terms.Onward(e.ID, e.Payee).Key]
	if f == nil && c.mayBeUnclaimed(a, e) {
		c.checkForLoss(a, e)
	}
	if f == nil || f.from != a {
		return
	}
	f.in.State = e.State
	f.leave(&c.room)
	c.doubts.incomingSettled(c.now, f)
	if !f.to.chosen {
		delete(f.to.outgoing, f.key)
		c.untrack(f)
		c.endAllotment(f, false)
	}
}

func (c *Connector) openLetter(in *protocol.Escrow, f *forward) (opened bool) {
	if origin := c.config.Network.Member(in.Route.Origin); origin != nil {
		f.keys, opened = c.postbox.OpenFrom(origin.Firm, in, &f.leg)
	}
	return opened
}

// revoked reports whether a forward rests on a key that is no longer good for new business.
func (c *Connector) revoked(f *forward) bool {
	network, terms := c.config.Network, &f.in.Terms
	origin := network.Member(f.in.Route.Origin)
	return origin != nil && !origin.Firm.Current(protocol.Letters, f.keys.Writer, c.now) ||
		network.Revoked(terms, f.leg.Destination, c.charters[terms.Committee])
}

// track takes a forward on. We consent at once, whatever becomes of it, since we may have locked before we started.
func (c *Connector) track(f *forward, to *account) {
	slot := f.slot()
	f.to, f.key, f.outID = to, slot.Key, slot.On(to.ledger.Ledger.ID)
	c.forwards[f.key] = f
	if f.in.Terms.Mode == protocol.Universal && !f.from.knows(f.in.ID) {
		f.from.hold(f.in.ID, f.in.Notice(), maxHeld)
	}
	if !f.advance.Unbacked() {
		f.consent = c.consent(f)
	}
}

func (c *Connector) untrack(f *forward) {
	if c.forwards[f.key] == f {
		delete(c.forwards, f.key)
		c.consents.forget(f.consent)
	}
}

func (f *forward) slot() protocol.Slot { return f.in.Terms.Onward(f.in.ID, f.in.Payee) }

// decides reports whether the slot that a forward follows is the one on the ledger that its letter names.
// No process of ours fills any other, so only that one's closing shows that we will never pay out.
func (f *forward) decides() bool { return f.to.ledger.Ledger.ID == f.leg.Out.Ledger }

func (f *forward) mustDecide(deed string) {
	if !f.decides() {
		panic(fmt.Sprintf("connector: %s escrow %s by a slot on %s, and its letter names %q", deed, f.in.ID, f.to.ledger.Ledger.ID, f.leg.Out.Ledger))
	}
}

func (f *forward) inHop() protocol.Hop {
	return protocol.Hop{Ledger: f.from.ledger.Ledger.ID, Payee: f.in.Payee, Amount: f.in.Amount, Expiry: f.in.Expiry}
}

// resume takes up an escrow that arrived before we started. It reads the
// outgoing slot first, because a claim may be due and a read is quicker than a commit.
func (c *Connector) resume(f *forward) {
	if c.forwards[f.key] != f {
		return // It ended while it waited for the ledger.
	}
	if out := f.to.outgoing[f.key]; out != nil {
		c.adopt(f, out)
		return
	}
	f.to.findOnward(&c.now, &f.in, func(out *protocol.Escrow) {
		if out != nil && out.State != protocol.Voided {
			c.found(f, out)
			return
		}
		f.tracing = true
		c.trace(f, func(elsewhere bool) {
			f.tracing = false
			switch {
			case c.forwards[f.key] != f || f.allotment != nil: // A Prepare from before we started has come in.
			case elsewhere:
				c.untrack(f)
			case c.found(f, out):
			default:
				c.forward(f)
			}
		})
	})
}

// senderBuckets is enough to keep senders apart in a ledger's queues, and too few for it to follow one of them.
const senderBuckets = 1 << 14

func (c *Connector) forward(f *forward) {
	e, in := &f.in, f.inHop()
	key := proposalKey{e.Route.Origin, e.Terms.Details, in.Ledger}
	out := f.leg.Out
	if refusal := c.secure(f, key, in); refusal != protocol.OK {
		c.giveUp(f, refusal)
		return
	}
	f.mustDecide("forwarding")
	prepare := &protocol.Prepare{
		Slot: f.slot(), Payee: out.Payee, Amount: out.Amount, Terms: e.Terms, Expiry: out.Expiry,
		Route: e.Route.Rest(), Sender: f.leg.Sender % senderBuckets,
	}
	before := trail.Trail{Ledger: in.Ledger, Escrow: e.ID, Payer: e.Payer, Amount: e.Amount, Expiry: e.Expiry, Origin: e.Route.Origin, Stub: f.leg.Stub}
	prepare.Note = before.Seal(c.postbox, e.Terms.ID(), f.outID)
	c.payOut(f, prepare)
}

// payOut fills a forward's slot, or voids it if we might be unable to claim.
func (c *Connector) payOut(f *forward, prepare *protocol.Prepare) {
	f.to.ledger.SubmitPrepare(c.now, f.place.Party, prepare, 0, c.charters[prepare.Terms.Committee], &payout{c: c, f: f, eras: f.from.eras + f.to.eras})
}

type payout struct {
	c         *Connector
	f         *forward
	eras      int
	withdrawn bool
}

// Withdrawn is true in a new era of either ledger, when nothing may pay us for it any more.
func (p *payout) Withdrawn() bool {
	p.withdrawn = p.f.from.eras+p.f.to.eras != p.eras || p.c.overcommitted(p.f.stake)
	return p.withdrawn
}

func (p *payout) Replied(r *protocol.Reply) {
	c, f := p.c, p.f
	f.release()
	e, _ := r.Body.(*protocol.Escrow)
	if p.withdrawn && e != nil && e.State == protocol.Voided {
		c.tellOrigin(f, protocol.LedgerSlow)
	}
	if !c.found(f, e) && r.Refusal != protocol.OK {
		c.giveUp(f, r.Refusal)
	}
}

// secure sets the money aside for a forward. What was agreed stands, and
// anything else is judged as a new proposal would be.
func (c *Connector) secure(f *forward, key proposalKey, in protocol.Hop) protocol.Refusal {
	out, terms := f.leg.Out, &f.in.Terms
	if h := c.proposals[key]; h != nil && !h.covers(*terms, out) {
		c.forget(key)
	}
	pair, agreed := c.pair(in.Ledger, out.Ledger), c.take(key)
	if agreed != nil {
		pair, f.allotment = agreed.pair, agreed.allotment
	}
	refusal := c.judge(key.origin, terms, in, out, pair, agreed != nil || f.again) // Later hops may be held, and a ledger that is just back looks slow.
	// A thief of our own key can write a letter in any wallet's name, but cannot propose or lock on that wallet's link.
	forgeable := agreed == nil && !f.advance.Unbacked() && c.config.Self().Firm.Stolen(f.keys.Reader, protocol.Never)
	if refusal == protocol.OK && (forgeable || c.revoked(f)) {
		refusal = protocol.Revoked
	}
	if refusal == protocol.OK && !f.in.Route.Valid() { // Only a lying ledger shows one, and it could end our link to the next.
		refusal = protocol.Malformed
	}
	if b := f.from.ledger.Ledger.Bounds(); refusal == protocol.OK && terms.Mode == protocol.Universal && f.in.PreparedAt > c.now.Add(b.Message+2*b.Skew) {
		refusal = protocol.TooLittleTime // That ledger's clock is ahead of ours beyond its bounds, so the gap is not what it seems.
	}
	if refusal == protocol.OK && f.givenUp() { // While a reading of its slot was on its way.
		refusal = protocol.LedgerSlow
	}
	if refusal == protocol.OK && terms.NeedsConsents() && len(f.in.Route.Letters) < 2 {
		refusal = protocol.BadLetter // None is left for the receiver, so whoever locked early may not have counted our escrow.
	}
	unproven := c.unproven(f)
	if refusal == protocol.OK && unproven && !f.to.fitsUnproven(key.origin, out.Amount, agreed != nil) {
		refusal = protocol.KeyReused // As for a slot that another Lock has filled, the origin then tries again without consents.
	}
	placed := agreed != nil && agreed.place.Party == f.place.Party && c.room.fitsBytes(f.place) && f.to.room.fitsBytes(f.place)
	if refusal == protocol.OK && !placed && !c.fits(f.to, f.place) {
		refusal = protocol.OverLimit
	}
	if refusal != protocol.OK || agreed == nil {
		d := c.admit(terms, out.Ledger, c.request(key.origin, terms, &f.leg), refusal)
		if d.refusal != protocol.OK {
			return d.refusal
		}
		f.allotment = d.Allotment
	}
	f.allotment.Lock(c.now)
	f.stake = c.stakeOf(terms, f.from, f.to, key.origin, out.Amount, out.Expiry)
	if unproven {
		f.unproven = out.Amount
		f.to.unproven.Take(key.origin, f.unproven)
	}
	f.take(&f.to.room)
	if f.in.State == protocol.Prepared { // It may have settled while we waited for the outgoing ledger.
		f.take(&c.room)
	}
	f.hold = f.to.reserve(key, pair, out, f.allotment)
	return protocol.OK
}

// giveUp voids the outgoing slot. Until that commits we cannot hand back the
// incoming escrow: a Prepare from before a crash might still fill the slot.
func (c *Connector) giveUp(f *forward, why protocol.Refusal) {
	unbacked := f.advance.Unbacked()
	c.endAllotment(f, false)
	if unbacked { // There may never be an incoming escrow, and if one comes it is judged afresh.
		c.untrack(f)
		c.tellOrigin(f, why)
		return
	}
	f.in.Route.Letters = nil // Junk may wait long for its turn.
	f.to.ledger.DoFor(c.now, f.place.Party, &protocol.Void{Slot: f.slot()}, func(r *protocol.Reply) {
		e, _ := r.Body.(*protocol.Escrow)
		if e != nil && e.State == protocol.Voided {
			c.tellOrigin(f, why)
		}
		if c.found(f, e) {
			return
		}
		// The slot is still open, so the incoming escrow waits for its verdict or its expiry. If it is filled after all, we claim when that executes.
		c.untrack(f)
		if r.Refusal == protocol.DiskFull {
			c.tellOrigin(f, why)
		} else {
			slog.Error("the ledger will not let us void our own slot", "payment", f.in.Terms.ID(), "refusal", r.Refusal)
		}
	})
}

// givenUp reports whether a forward has no letters left, and so must never be forwarded. It lasts if its Void finds the slot filled.
func (f *forward) givenUp() bool { return len(f.in.Route.Letters) == 0 }

// showSpent has the outgoing ledger witness that a slot was no longer ours to fill, by a Void that comes too late.
// A ledger that is restored from a backup may give an escrow's ID to a second payment, whose sender would blame us.
func (c *Connector) showSpent(f *forward) {
	if !f.in.Terms.NeedsConsents() && !f.to.swamped(f.place.Party) {
		f.to.ledger.DoFor(c.now, f.place.Party, &protocol.Void{Slot: f.slot()}, nil)
	}
}

func (c *Connector) tellOrigin(f *forward, why protocol.Refusal) {
	if c.config.Network.Member(f.in.Route.Origin) != nil {
		c.out.Send(f.in.Route.Origin, &protocol.Progress{Payment: f.in.Terms.ID(), Refusal: why})
	}
}

// found acts on the outgoing escrow, and reports whether there is one.
func (c *Connector) found(f *forward, e *protocol.Escrow) bool {
	if e != nil && c.forwards[f.key] == f {
		c.outgoingChanged(f, e)
	}
	return e != nil
}

func (c *Connector) outgoingChanged(f *forward, e *protocol.Escrow) {
	f.release()
	// Another Lock may have spent the slot, or a payment that the incoming ledger lost when it was restored from a backup.
	spent := e.State != protocol.Voided && e.Terms != f.in.Terms
	if spent && (f.in.Terms.NeedsConsents() || e.State == protocol.Executed) {
		c.tellOrigin(f, protocol.KeyReused)
	}
	if !f.decides() {
		c.untrack(f) // The incoming escrow waits for its verdict or its expiry.
		return
	}
	if e.State == protocol.Prepared {
		c.adopt(f, c.lockedIn(e))
		return
	}
	c.untrack(f)
	if f.advance.Unbacked() {
		c.endAllotment(f, false) // If it executed, this Lock was an old one, sent again to earn a reputation.
		return
	}
	paid := e.State == protocol.Executed && !spent
	c.endAllotment(f, paid)
	var due *receivable
	if !spent {
		due = c.enter(f, e)
	}
	switch {
	case f.in.Terms.Mode != protocol.Universal:
		// The verdict that settled this settles the incoming escrow too, but may reach its ledger much later.
		if paid {
			c.awaitVerdict(f, e, due)
		}
	case !paid && f.to.restoredSince(f.in.PreparedAt):
		// A lost escrow in that slot may have been passed on, and its receiver paid. If so, the origin claims the incoming one.
	case !paid:
		c.handBack(f)
	case e.Acceptance != nil:
		c.claim(f, &f.to.venue, e, due)
	}
}

// awaitVerdict books an atomic payment that we have paid out, and follows its incoming escrow until that executes too.
func (c *Connector) awaitVerdict(f *forward, out *protocol.Escrow, due *receivable) {
	due.close(true)
	f.from.owed.follow(f)
	f.from.owed.note(f.in.ID, out)
}

func (c *Connector) handBack(f *forward) {
	f.mustDecide("handing back")
	if !f.from.swamped(f.place.Party) {
		f.from.ledger.DoFor(c.now, f.place.Party, &protocol.HandBack{Escrow: f.in.ID}, nil)
	}
}

func (c *Connector) claim(f *forward, paidOn *venue, out *protocol.Escrow, due *receivable) {
	heard, out := c.now, new(*out)
	c.timeClaim(f.to, f.stake, out.SettledAt)
	if f.in.State == protocol.Executed {
		due.close(true)
		return // Such a claim earns no time at that ledger, and would only be in the way of others.
	}
	// It names its payment, since a ledger that has been restored from a backup may have given the ID to another escrow.
	m := protocol.Claim{Escrow: f.in.ID, Signature: out.Acceptance.Signature, Payment: new(f.in.Terms.ID())}
	f.from.losses.await(f.in.Expiry)
	f.from.claimsFor(paidOn).add(&claim{Claim: m, expiry: f.in.Expiry, done: func(r *protocol.Reply) {
		f.from.losses.answered(f.in.Expiry)
		c.timeClaim(f.from, f.stake, heard)
		due.close(r.Refusal == protocol.OK)
		if r.Refusal != protocol.OK {
			c.reportLoss(f.from, &f.in, paidOn, out)
		}
	}})
}

func (f *forward) release() {
	if f.hold != nil {
		f.hold.release()
		f.hold = nil
	}
}
