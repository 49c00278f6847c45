package flood

import (
	"context"
	"slices"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/protocol"
)

const (
	thefts = 6
	loot   = 1000
	// claimEarly is how long before its escrow expires a claim is sent. The later, the less time its victim has.
	claimEarly = 700 * time.Millisecond
)

// steal pays itself in universal mode through two honest connectors, and buries the second in
// dust that all expires just before it claims. If the news is held up for long enough, that
// connector pays out and is not paid.
func (m *member) steal(ctx context.Context) {
	lasts := left(ctx)
	expiry := now().Add(lasts * 3 / 4)
	var prepares burst
	var claims []*protocol.Claim
	claimAt := func(i int) protocol.Instant { return expiry.Add(lasts / 4 * time.Duration(i) / thefts) }
	for i := 0; i < thefts && m.sends("theft"); i++ {
		prepare, claim := m.roundTrip(claimAt(i).Add(claimEarly))
		prepares.add(&protocol.Request{Tag: tagOf("theft"), Body: prepare})
		claims = append(claims, claim)
	}
	if c := m.call(ctx, m.Home, "theft"); c != nil {
		m.write(c, "theft", prepares)
		node.Sleep(ctx, 300*time.Millisecond) // They must not wait behind our own dust.
		c.hangUp()
	}

	// It stops early, so that the ledger has forgiven it by the time that it claims.
	dusting, stop := context.WithDeadline(ctx, expiry.Add(-lasts/8).Time())
	defer stop()
	if m.sends("dust") {
		m.flood(dusting, m.Home, []*traffic{{name: "dust", next: func(a *aim) source { return a.dust(expiry) }}})
	}
	<-dusting.Done()
	c := m.call(ctx, m.Home, "theft")
	for i := 0; c != nil && i < len(claims) && node.Sleep(ctx, claimAt(i).Sub(now())); i++ {
		m.write(c, "theft", burstOf(&protocol.Request{Tag: tagOf("theft"), Body: claims[i]}))
	}
	<-ctx.Done()
}

// roundTrip returns the first escrow of a payment round the loop, and the claim of its last.
// It leaves each connector just the time that it asks for.
func (m *member) roundTrip(expiry protocol.Instant) (*protocol.Prepare, *protocol.Claim) {
	hops := []protocol.Hop{{Ledger: m.Home, Payee: m.Accounts[0], Amount: loot, Expiry: expiry}}
	for _, leg := range slices.Backward(m.Loop[:]) {
		price, _ := leg.Price(hops[0].Amount) // It is far from overflowing.
		hops = slices.Insert(hops, 0, protocol.Hop{Ledger: leg.From, Payee: leg.Connector, Amount: price, Expiry: hops[0].Expiry.Add(leg.Gap)})
	}
	terms := m.terms(protocol.Universal, expiry)
	prepare, last := m.route(protocol.NewPostbox(m.Key), m.Accounts[0], terms, hops)
	return prepare, &protocol.Claim{Escrow: last, Signature: m.Key.Sign(terms.ID().Acceptance())}
}

// route returns the first escrow of some hops, with a genuine letter for each connector, and the ID of the last.
func (m *member) route(postbox *protocol.Postbox, payer string, terms protocol.Terms, hops []protocol.Hop) (*protocol.Prepare, protocol.EscrowID) {
	p := &protocol.Prepare{
		Slot: protocol.Slot{Payer: payer, Key: m.fresh()}, Payee: hops[0].Payee, Amount: hops[0].Amount,
		Terms: terms, Expiry: hops[0].Expiry, Route: protocol.Route{Origin: m.Name},
	}
	id := p.Slot.On(hops[0].Ledger)
	for i, out := range hops[1:] {
		connector, alias := hops[i].Payee, m.serial.Add(1)
		leg := &protocol.Leg{Out: out, Destination: hops[len(hops)-1].Ledger, Sender: alias, Receiver: alias}
		p.Route.Letters = append(p.Route.Letters, postbox.Seal(m.Network.Member(connector).Key, terms.ID(), id, leg))
		id = id.Onward(connector).On(out.Ledger)
	}
	return p, id
}
