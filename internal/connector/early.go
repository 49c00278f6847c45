package connector

import (
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// A Lock has us fill the onward slot before the incoming escrow exists. We cannot lose by that: the terms
// require our consent to that very pair of escrows, and we give it only on reading the incoming one (consent.go).
// Whenever we let a Lock be, the payment goes on hop by hop.

func (c *Connector) lock(origin string, m *protocol.Lock) {
	f := &forward{from: c.accounts[m.In.Ledger]}
	f.in = protocol.Escrow{ID: m.Incoming, PreparedAt: c.now, Prepare: protocol.Prepare{
		Payee: m.In.Payee, Amount: m.In.Amount, Terms: m.Terms, Expiry: m.In.Expiry, Route: m.Route,
	}}
	if refusal := c.checkLock(origin, m, f); refusal != protocol.OK {
		c.out.Send(origin, &protocol.Progress{Payment: m.Terms.ID(), Refusal: refusal})
		return
	}
	f.place = placeOf(origin, &f.leg, escrowSize+m.Route.Size())
	key, to := f.slot().Key, c.accounts[f.leg.Out.Ledger]
	switch {
	case c.forwards[key] != nil, to.outgoing[key] != nil:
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
		c.forward(f)
	}
}

// checkLock opens a Lock's letter into f, and checks that the payment cannot execute without our consent to it.
func (c *Connector) checkLock(origin string, m *protocol.Lock, f *forward) protocol.Refusal {
	switch {
	case m.Route.Origin != origin:
		return protocol.NotAuthorized
	case !m.Route.Valid() || len(m.Requirements) > protocol.MaxConsents:
		return protocol.Malformed
	case !c.openLetter(&f.in, f):
		return protocol.BadLetter
	case !m.Terms.Valid():
		return m.Terms.Check()
	case m.Terms.Mode != protocol.Atomic:
		return protocol.BadTerms
	case protocol.ConsentsOf(m.Requirements) != m.Terms.Consents:
		return protocol.BadTerms
	case m.In.Payee != c.config.Name || !c.signsWith(f.leg.Consent):
		return protocol.BadTerms
	case !c.config.Self().Firm.Current(protocol.Signing, f.leg.Consent.Key(), c.now):
		return protocol.Revoked // Whoever else has that key could consent for us.
	case !slices.Contains(m.Requirements, protocol.Require(*f.leg.Consent, protocol.Link(m.Incoming, m.In, f.leg.Out))):
		return protocol.BadTerms
	case !c.tradesOn(m.In.Ledger) || !c.tradesOn(f.leg.Out.Ledger):
		return protocol.NoSuchPair
	case !f.leg.Out.Amount.Valid():
		return protocol.BadAmount
	}
	return protocol.OK
}

// signsWith reports whether we hold a key, and may begin new business under it.
func (c *Connector) signsWith(key *protocol.PublicKey) bool {
	if key == nil {
		return false
	}
	_, held := c.config.Holding(*key)
	return held && c.config.Self().Firm.Current(protocol.Signing, key.Key(), c.now)
}

// back takes the incoming escrow of a slot that we filled early. If it is not the one that the Lock
// promised, the slot is spent all the same. No consent to that Lock will ever exist, so its money comes back.
func (c *Connector) back(early, arrived *forward, opened bool) {
	refusal := protocol.OK
	switch {
	case !opened:
		refusal = protocol.BadLetter
	case arrived.in.Amount < early.in.Amount:
		refusal = protocol.PriceTooLow
	case arrived.in.Terms != early.in.Terms || arrived.link() != early.link():
		refusal = protocol.BadTerms
	}
	if refusal != protocol.OK {
		c.tellOrigin(early, refusal)
	} else {
		early.advance.Back(c.now, arrived.in.PreparedAt)
		early.consent = c.consent(arrived)
		if !c.unproven(arrived) {
			early.prove()
		}
	}
	if arrived.in.Route.Origin != early.in.Route.Origin || arrived.in.Terms != early.in.Terms {
		c.tellOrigin(arrived, protocol.KeyReused) // The Lock was another wallet's, or its own from before a crash. We must not be blamed for that.
	}
}

// unproven reports whether, for all that we can see, a forward's origin has locked nothing. Another connector's escrow is no proof: that may have locked early.
func (c *Connector) unproven(f *forward) bool {
	return f.advance.Unbacked() || f.in.Terms.NeedsConsents() && c.config.Network.Is(f.in.Payer, config.Connector)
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
	f.to.unproven.Free(f.in.Route.Origin, f.unproven)
	f.unproven = 0
}
