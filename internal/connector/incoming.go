package connector

import "example.com/relay/protocol"

// incomingPrepared takes an escrow that is held for us on a ledger where we trade.
func (c *Connector) incomingPrepared(a *account, e *protocol.Escrow, payment protocol.PaymentID) {
	key := e.Terms.Onward(e.ID, e.Payee).Key
	switch known := c.forwards[key]; {
	case known == nil && a.old(e):
		c.takeUp(c.read(a, e, payment, key), e)
	case known == nil:
		c.takeOn(c.read(a, e, payment, key))
	case known.advance.Unbacked():
		c.back(known, a, e, payment)
	case known.payment != payment:
		c.showSpent(known)
	}
}

// read returns the forward of an incoming escrow. If the letter does not open, that is given up, and names no outgoing ledger.
func (c *Connector) read(a *account, e *protocol.Escrow, payment protocol.PaymentID, key protocol.Hash) *forward {
	f := &forward{from: a, payment: payment, key: key}
	f.in.ID, f.in.Prepare, f.in.PreparedAt = e.ID, e.Prepare, e.PreparedAt
	f.in.Note = nil // It is not ours to read, and no room counts it.
	if c.openLetter(f) {
		f.place = placeOf(e.Route.Origin, &f.leg, escrowSize+e.Route.Size())
	} else {
		f.leg, f.in.Route = protocol.Leg{}, protocol.Route{Origin: e.Route.Origin}
		f.place = place{Party: stranger(e), size: escrowSize}
	}
	return f
}

func (c *Connector) openLetter(f *forward) (opened bool) {
	if origin := c.config.Network.Member(f.in.Route.Origin); origin != nil {
		f.keys, opened = c.postbox.OpenFor(f.payment, origin.Firm, &f.in, &f.leg)
	}
	return opened
}

// takeOn forwards an escrow that no earlier run can have seen.
func (c *Connector) takeOn(f *forward) {
	to := c.accounts[f.leg.Out.Ledger]
	switch {
	case to == nil || !to.chosen: // We may watch that ledger only for an older escrow's sake.
		c.turnAway(f)
	case to.swamped(f.place.Party):
		// We leave it be. If another process of ours forwards it, we claim when we see that execute.
	case to.hasFilled(f.key): // We locked early, before we started.
		c.track(f, to)
		c.adopt(f, to.outgoing[f.key])
	case to.rebuilt && c.heardLate(f, to):
		c.track(f, to)
		c.giveUp(f, protocol.LedgerSlow)
	case to.rebuilt:
		c.track(f, to)
		c.payOut(f)
	default:
		c.awaitLedger(f, to)
	}
}

// turnAway voids the onward slot on the incoming ledger, to show our refusal and so that a later run keeps to it.
// That decides nothing: a process that can follow the letter may have forwarded it already.
func (c *Connector) turnAway(f *forward) {
	why := protocol.NoSuchPair
	if f.givenUp() {
		why = protocol.BadLetter
	}
	if !f.from.swamped(f.place.Party) {
		c.track(f, f.from)
		c.giveUp(f, why)
	}
}

// incomingSettled frees what the outgoing ledger could otherwise keep from others for ever, since nothing is left to claim.
// If we use that ledger we follow the slot to its end, because our money is there and we may have a loss to report.
func (c *Connector) incomingSettled(a *account, e *protocol.Escrow) {
	a.position.settle(e.ID)
	delete(a.owed, e.ID)
	delete(a.traced, e.ID)
	f := c.forwards[e.Terms.Onward(e.ID, e.Payee).Key]
	if f == nil && c.expiredUnpaid(e) && c.mayBeUnclaimed(a, e) && a.has(e) {
		c.checkForLoss(a, e)
	}
	if f == nil || f.from != a {
		return
	}
	f.in.State = e.State
	f.inRoom.leave()
	c.doubts.incomingSettled(c.now, f)
	if !f.to.chosen {
		c.untrack(f)
		c.endAllotment(f, false)
		f.to.dropOutgoing(f.key)
	}
}
