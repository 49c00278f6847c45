package connector

import (
	"log/slog"

	"example.com/relay/internal/connector/trail"
	"example.com/relay/protocol"
)

// senderBuckets is enough to keep senders apart in a ledger's queues, and too few for it to follow one of them.
const senderBuckets = 1 << 14

// A payout is a forward's Prepare, until that is answered.
type payout struct {
	protocol.Prepare
	c         *Connector
	f         *forward
	eras      int // That its two ledgers had had.
	withdrawn bool
}

// payOut fills a forward's slot, or gives the forward up.
func (c *Connector) payOut(f *forward) {
	if refusal := c.secure(f); refusal != protocol.OK {
		c.giveUp(f, refusal)
		return
	}
	f.mustDecide("forwarding")
	f.enter(paying)
	in, out := &f.in, &f.leg.Out
	p := &payout{c: c, f: f, eras: f.from.eras + f.to.eras, Prepare: protocol.Prepare{
		Slot: f.slot(), Payee: out.Payee, Amount: out.Amount, Terms: in.Terms, Expiry: out.Expiry,
		Route: in.Route.Rest(), Sender: f.leg.Sender % senderBuckets,
	}}
	before := trail.Trail{Ledger: f.from.id, Escrow: in.ID, Payer: in.Payer, Amount: in.Amount, Expiry: in.Expiry}
	before.Asked = c.prices.Asked(c.now, f.inHop(), *out)
	c.prices.Trace(c.now, f.from.ledger, f.inHop(), *out)
	p.Note = c.trails.Seal(&before, f.payment, f.outID, &p.Prepare)
	f.to.ledger.SubmitPrepare(c.now, f.place.Party, &p.Prepare, 0, c.charters[in.Terms.Committee], p)
}

// Withdrawn has the slot voided if we might be unable to claim. In a new era of either ledger, nothing may pay us for it any more.
func (p *payout) Withdrawn() bool {
	p.withdrawn = p.f.from.eras+p.f.to.eras != p.eras || p.c.overcommitted(&p.f.stake)
	return p.withdrawn
}

// Replied follows the change that the Prepare has made, if it made one.
func (p *payout) Replied(r *protocol.Reply) {
	c, f := p.c, p.f
	if f.stage == paying {
		f.enter(funded)
	}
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
func (c *Connector) secure(f *forward) protocol.Refusal {
	origin, terms, out := f.in.Route.Origin, &f.in.Terms, &f.leg.Out
	agreed, unproven := c.takeAgreed(f), c.unproven(f, f.in.Payer)
	if agreed != nil {
		f.allotment = agreed.allotment
	}
	if refusal := c.vet(f, agreed, unproven); refusal != protocol.OK || agreed == nil {
		d := c.admit(terms, out.Ledger, c.request(origin, terms, &f.leg), refusal)
		if d.refusal != protocol.OK {
			return d.refusal
		}
		f.allotment = d.Allotment
	}
	f.allotment.Lock(c.now)
	f.from.position.expect(&f.in)
	f.stake = c.stakeOf(terms, f.from, f.to, origin, out.Amount, out.Expiry)
	if unproven {
		f.unproven = out.Amount
		f.to.unproven.Take(origin, f.unproven)
	}
	f.outRoom.take(&f.to.room, &f.place)
	if f.in.State == protocol.Prepared { // It may have settled while we waited for the outgoing ledger.
		f.inRoom.take(&c.room, &f.place)
	}
	return protocol.OK
}

// vet makes every check of a forward but that of its share of the money. Its proposal may be nil.
func (c *Connector) vet(f *forward, agreed *proposal, unproven bool) protocol.Refusal {
	origin, terms, out, bounds := f.in.Route.Origin, &f.in.Terms, f.leg.Out, f.from.ledger.Ledger.Bounds()
	pair := c.prices.Pair(f.from.id, out.Ledger)
	if agreed != nil {
		pair = agreed.pair
	}
	switch refusal := c.judge(origin, terms, f.inHop(), out, pair, agreed != nil || f.again, !f.advance.Unbacked()); { // Later hops may be held, and a ledger that is just back looks slow.
	case refusal != protocol.OK:
		return refusal
	case agreed == nil && !f.advance.Unbacked() && c.config.Self().Firm.Stolen(f.keys.Reader, protocol.Never):
		return protocol.Revoked // A thief of our own key can write a letter in any wallet's name, but cannot propose or lock on that wallet's link.
	case c.revoked(f):
		return protocol.Revoked
	case !f.in.Route.Valid():
		return protocol.Malformed // Only a lying ledger shows one, and it could end our link to the next.
	case terms.Mode == protocol.Universal && f.in.PreparedAt > c.now.Add(bounds.Message+2*bounds.Skew):
		return protocol.TooLittleTime // That ledger's clock is ahead of ours beyond its bounds, so the gap is not what it seems.
	case f.givenUp():
		return protocol.LedgerSlow // That happened while a reading of its slot was on its way.
	case terms.NeedsConsents() && len(f.in.Route.Letters) < 2:
		return protocol.BadLetter // None is left for the receiver, so whoever locked early may not have counted our escrow.
	case unproven && !f.to.fitsUnproven(origin, out.Amount, agreed != nil):
		return protocol.KeyReused // As for a slot that another Lock has filled, the origin then tries again without consents.
	case agreed != nil && agreed.place.Party == f.place.Party && c.room.fitsBytes(&f.place) && f.to.room.fitsBytes(&f.place):
		return protocol.OK // It had its place among those that expire together.
	case !c.fits(f.to, f.place):
		return protocol.OverLimit
	}
	return protocol.OK
}

// revoked reports whether a forward rests on a key that is no longer good for new business.
func (c *Connector) revoked(f *forward) bool {
	network, terms := c.config.Network, &f.in.Terms
	origin := network.Member(f.in.Route.Origin)
	return origin != nil && !origin.Firm.Current(protocol.Letters, f.keys.Writer, c.now) ||
		network.Revoked(terms, f.leg.Destination, c.charters[terms.Committee])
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
	if f.stage != ended {
		f.enter(voiding)
	}
	f.in.Route = protocol.Route{Origin: f.in.Route.Origin} // Junk may wait long for its turn.
	f.to.ledger.DoFor(c.now, f.place.Party, f.void(), func(r *protocol.Reply) {
		e, _ := r.Body.(*protocol.Escrow)
		if e != nil && e.State == protocol.Voided {
			c.tellOrigin(f, why)
		}
		if c.found(f, e) {
			return
		}
		// The slot is still open, so the incoming escrow waits for its verdict or its expiry. If it is filled after all, we claim when that executes.
		c.untrack(f)
		c.endAllotment(f, false) // The ledger may have shown it filled meanwhile.
		if r.Refusal == protocol.DiskFull {
			c.tellOrigin(f, why)
		} else {
			slog.Error("the ledger will not let us void our own slot", "payment", f.payment, "refusal", r.Refusal)
		}
	})
}

// showSpent has the outgoing ledger witness that a slot was no longer ours to fill, by a Void that comes too late.
// A ledger that is restored from a backup may give an escrow's ID to a second payment, whose sender would blame us.
func (c *Connector) showSpent(f *forward) {
	if !f.in.Terms.NeedsConsents() && !f.to.swamped(f.place.Party) {
		f.to.ledger.DoFor(c.now, f.place.Party, f.void(), nil)
	}
}
