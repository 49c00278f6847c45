package protocol

// A Plan is one attempt at a payment, as the sender's wallet has chosen it.
type Plan struct {
	Origin  string // The sender's wallet.
	Terms   Terms  // But for Consents.
	Details Details
	Annex   *Annex
	Slot    Slot  // The sender's.
	First   Hop   // The sender's escrow.
	Legs    []Leg // One for each connector. Those with a Consent are asked to lock early.
	// Readers are the keys that the letters are sealed to: each connector's, and then the receiver's wallet's.
	Readers []PublicKey
	Stub    Stub // If not nil, it goes into the route.
}

// A Stub is an origin's record of an order, which it seals to itself.
type Stub interface{ Seal(PaymentID) []byte }

// An Attempt is all that a sender's wallet sends to carry out a Plan.
type Attempt struct {
	Terms      Terms
	ID         PaymentID  // Of the terms.
	Escrows    []EscrowID // Of each hop.
	Route      Route      // For the sender's Prepare.
	Invitation Invitation
	Locks      []*Lock // One for each early connector, which is its In.Payee.
}

// outline is an attempt but for its letters and Locks.
func (plan *Plan) outline(hops []Hop) (a *Attempt, requirements []Hash) {
	a = &Attempt{Terms: plan.Terms, Invitation: Invitation{Details: plan.Details, Annex: plan.Annex, Ledgers: make([]string, len(hops))}}
	a.Terms.Consents = Hash{}
	for i := range hops {
		if a.Invitation.Ledgers[i] = hops[i].Ledger; i > 0 && plan.Legs[i-1].Consent != nil {
			a.Terms.Consents = Hash{1} // For now: the slots depend only on whether there are any.
		}
	}
	a.Escrows = a.Terms.Escrows(plan.Slot, hops)
	for i := range plan.Legs {
		if leg := &plan.Legs[i]; leg.Consent != nil {
			hash := Require(*leg.Consent, Link(a.Escrows[i], hops[i], leg.Out))
			a.Invitation.Requirements = append(a.Invitation.Requirements, Requirement{hops[i].Payee, hash})
		}
	}
	requirements = HashesOf(a.Invitation.Requirements)
	a.Terms.Consents = ConsentsOf(requirements)
	a.ID = a.Terms.ID()
	return a, requirements
}

// Attempt works out a plan's terms, requirements, letters and Locks.
func (p *Postbox) Attempt(plan *Plan) *Attempt {
	hops, last := append(make([]Hop, 0, MaxHops), plan.First), len(plan.Legs)
	for i := range plan.Legs {
		hops = append(hops, plan.Legs[i].Out)
	}
	a, requirements := plan.outline(hops)
	a.Route = Route{Origin: plan.Origin, Letters: make([][]byte, len(hops))}
	p.invitation = a.Invitation.abridged(&hops[last])
	a.Route.Letters[last] = p.Seal(plan.Readers[last], a.ID, a.Escrows[last], &p.invitation)
	if plan.Stub != nil && last > 0 {
		a.Route.Stub = plan.Stub.Seal(a.ID)
	}
	if len(a.Route.Stub) > MaxStub {
		a.Route.Stub = nil // No order that our wallet takes is so long.
	}
	route := a.Route
	for i := range plan.Legs {
		p.leg = plan.Legs[i]
		a.Route.Letters[i] = p.sealBeside(route.Stub, plan.Readers[i], a.ID, a.Escrows[i], &p.leg)
		if plan.Legs[i].Consent != nil {
			a.Locks = append(a.Locks, &Lock{Terms: a.Terms, Incoming: a.Escrows[i], In: hops[i], Route: route, Requirements: requirements})
		}
		route = route.Rest()
	}
	return a
}

// Escrows lists the IDs that a payment's escrows must have, from the sender's slot on.
func (t *Terms) Escrows(slot Slot, hops []Hop) []EscrowID {
	ids := make([]EscrowID, len(hops))
	for i, hop := range hops {
		ids[i] = slot.On(hop.Ledger)
		slot = t.Onward(ids[i], hop.Payee)
	}
	return ids
}
