package connector

import (
	"bytes"
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// A Lock has us fill the onward slot before the incoming escrow exists. We cannot lose by that: the terms
// require our consent to that very pair of escrows, and we give it only on reading the incoming one (consent.go).
// Whenever we let a Lock be, the payment goes on hop by hop.

func (c *Connector) lock(origin string, m *protocol.Lock) {
	f := &forward{from: c.accounts[m.In.Ledger], payment: m.Terms.ID(), key: m.Terms.Onward(m.Incoming, m.In.Payee).Key}
	f.in = protocol.Escrow{ID: m.Incoming, PreparedAt: c.now, Prepare: protocol.Prepare{
		Payee: m.In.Payee, Amount: m.In.Amount, Terms: m.Terms, Expiry: m.In.Expiry, Route: m.Route,
	}}
	if refusal := c.checkLock(origin, m, f); refusal != protocol.OK {
		c.out.Send(origin, &protocol.Progress{Payment: f.payment, Refusal: refusal})
		return
	}
	f.place = placeOf(origin, &f.leg, escrowSize+m.Route.Size())
	to := c.accounts[f.leg.Out.Ledger]
	switch {
	case c.forwards[f.key] != nil, to.hasFilled(f.key):
		return // The slot is filled, or about to be.
	case c.stopping, !f.from.rebuilt, !to.rebuilt, to.swamped(f.place.Party):
		return
	case !to.fitsUnproven(origin, f.leg.Out.Amount, false):
		return
	case m.Terms.Deadline.Sub(c.now) > config.EarlyBriefs*c.settings.Limits.OrDefaults().Brief.Duration:
		return // Nothing but the receiver can free the money before the deadline.
	}
	// The incoming escrow's command leaves when the Lock does, and then takes a commit and its news.
	bounds := f.from.ledger.Ledger.Bounds()
	// Each later connector will forward our escrow, and cannot tell that nothing backs it. So the origin answers to us for theirs too.
	escrows := protocol.Amount(max(len(m.Route.Letters)-1, 1))
	f.advance = to.early.Advance(c.now, origin, escrows*f.leg.Out.Amount, bounds.Commit+2*bounds.Message, to.free(), to.free()+to.pool.Held())
	if f.advance != nil {
		f.advance.Until(m.Terms.Deadline)
		c.track(f, to)
		c.payOut(f)
	}
}

// checkLock opens a Lock's letter into f, and checks that the payment cannot execute without our consent to it.
func (c *Connector) checkLock(origin string, m *protocol.Lock, f *forward) protocol.Refusal {
	switch {
	case m.Route.Origin != origin:
		return protocol.NotAuthorized
	case !m.Route.Valid() || len(m.Requirements) > protocol.MaxConsents:
		return protocol.Malformed
	case !c.openLetter(f):
		return protocol.BadLetter
	case !m.Terms.Valid():
		return m.Terms.Check()
	case m.Terms.Mode != protocol.Atomic:
		return protocol.BadTerms
	case protocol.ConsentsOf(m.Requirements) != m.Terms.Consents:
		return protocol.BadTerms
	case m.In.Payee != c.config.Name || !c.signsWith(f.leg.Consent):
		return protocol.BadTerms
	}
	f.linked = protocol.Link(m.Incoming, m.In, f.leg.Out)
	switch {
	case !slices.Contains(m.Requirements, protocol.Require(*f.leg.Consent, f.linked)):
		return protocol.BadTerms
	case !c.tradesOn(m.In.Ledger) || !c.tradesOn(f.leg.Out.Ledger):
		return protocol.NoSuchPair
	case !f.leg.Out.Amount.Valid():
		return protocol.BadAmount
	}
	return protocol.OK
}

// signsWith reports whether we hold a key, and may begin new business under it. Whoever else has a revoked one could consent for us.
func (c *Connector) signsWith(key *protocol.PublicKey) bool {
	if key == nil {
		return false
	}
	_, held := c.config.Holding(*key)
	return held && c.config.Self().Firm.Current(protocol.Signing, key.Key(), c.now)
}

// back takes the incoming escrow of a slot that we filled early. If it is not the one that the Lock
// promised, the slot is spent all the same. No consent to that Lock will ever exist, so its money comes back.
func (c *Connector) back(early *forward, a *account, e *protocol.Escrow, payment protocol.PaymentID) {
	// A letter has one meaning, so the one that the Lock had need not be opened again.
	arrived := early
	if payment != early.payment || e.ID != early.in.ID || !sameLetter(&e.Route, &early.in.Route) {
		arrived = c.read(a, e, payment, early.key)
	}
	switch {
	case arrived.givenUp():
		c.tellOrigin(early, protocol.BadLetter)
	case e.Amount < early.in.Amount:
		c.tellOrigin(early, protocol.PriceTooLow)
	case payment != early.payment || e.ID != early.in.ID || hopOf(a, e) != early.inHop() || arrived.leg.Out != early.leg.Out:
		c.tellOrigin(early, protocol.BadTerms)
	default:
		early.advance.Back(c.now, e.PreparedAt)
		c.consent(arrived)
		if early.consent = arrived.consent; !c.unproven(early, e.Payer) {
			early.prove()
		}
	}
	if e.Route.Origin != early.in.Route.Origin || payment != early.payment {
		c.tellOrigin(arrived, protocol.KeyReused) // The Lock was another wallet's, or its own from before a crash. We must not be blamed for that.
	}
}

func sameLetter(a, b *protocol.Route) bool {
	return a.Origin == b.Origin && len(a.Letters) > 0 && len(b.Letters) > 0 && bytes.Equal(a.Letters[0], b.Letters[0]) && bytes.Equal(a.Stub, b.Stub)
}

// unproven reports whether, for all that we can see, a forward's origin has locked nothing. Another connector's escrow is no proof: that may have locked early.
func (c *Connector) unproven(f *forward, payer string) bool {
	return f.advance.Unbacked() || f.in.Terms.NeedsConsents() && c.config.Network.Is(payer, config.Connector)
}

// fitsUnproven is told whether the pool has the amount already, for a proposal.
func (a *account) fitsUnproven(origin string, amount protocol.Amount, allotted bool) bool {
	money := a.free() + a.pool.Held()
	if allotted {
		money -= amount
	}
	return a.unproven.Fits(origin, amount, money)
}

// prove takes a forward out of its origin's share of unproven ones.
func (f *forward) prove() {
	if f.unproven != 0 {
		f.to.unproven.Free(f.in.Route.Origin, f.unproven)
		f.unproven = 0
	}
}
