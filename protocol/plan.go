package protocol

import "example.com/relay/protocol/wire"

// A Plan is one attempt at a payment, as the sender's wallet has chosen it.
type Plan struct {
	Origin  string // The sender's wallet.
	Terms   Terms  // But for Consents.
	Details Details
	Slot    Slot  // The sender's.
	First   Hop   // The sender's escrow.
	Legs    []Leg // One for each connector. Those with a Consent are asked to lock early.
	// Readers are the keys that the letters are sealed to: each connector's, and then the receiver's wallet's.
	Readers []PublicKey
	Stub    wire.Value // If not nil, it is sealed into the route,
	StubBox *Postbox   // by this one to itself.
}

// An Attempt is all that a sender's wallet sends to carry out a Plan.
type Attempt struct {
	Terms      Terms
	Escrows    []EscrowID // Of each hop.
	Route      Route      // For the sender's Prepare.
	Invitation Invitation
	Locks      []*Lock // One for each early connector, which is its In.Payee.
}

// outline is an attempt but for its letters and Locks.
func (plan *Plan) outline() (a *Attempt, hops []Hop, requirements []Hash) {
	hops = []Hop{plan.First}
	a = &Attempt{Terms: plan.Terms, Invitation: Invitation{Details: plan.Details, Ledgers: []string{plan.First.Ledger}}}
	a.Terms.Consents = Hash{}
	for _, leg := range plan.Legs {
		hops, a.Invitation.Ledgers = append(hops, leg.Out), append(a.Invitation.Ledgers, leg.Out.Ledger)
		if leg.Consent != nil {
			a.Terms.Consents = Hash{1} // For now: the slots depend only on whether there are any.
		}
	}
	a.Escrows = a.Terms.Escrows(plan.Slot, hops)
	for i, leg := range plan.Legs {
		if leg.Consent != nil {
			hash := Require(*leg.Consent, Link(a.Escrows[i], hops[i], leg.Out))
			a.Invitation.Requirements = append(a.Invitation.Requirements, Requirement{hops[i].Payee, hash})
		}
	}
	requirements = HashesOf(a.Invitation.Requirements)
	a.Terms.Consents = ConsentsOf(requirements)
	return a, hops, requirements
}

// Attempt works out a plan's terms, requirements, letters and Locks.
func (p *Postbox) Attempt(plan *Plan) *Attempt {
	a, hops, requirements := plan.outline()
	payment, last := a.Terms.ID(), len(plan.Legs)
	a.Route = Route{Origin: plan.Origin, Letters: make([][]byte, len(hops))}
	a.Route.Letters[last] = p.Seal(plan.Readers[last], payment, a.Escrows[last], &a.Invitation)
	if plan.Stub != nil && last > 0 {
		a.Route.Stub = plan.StubBox.SealOwn(payment, EscrowID{}, plan.Stub)
	}
	if len(a.Route.Stub) > MaxStub {
		a.Route.Stub = nil // The payment can do without, and is a break if its first hop is lost.
	}
	route := a.Route
	for i, leg := range plan.Legs {
		a.Route.Letters[i] = p.sealBeside(route.Stub, plan.Readers[i], payment, a.Escrows[i], &leg)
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
