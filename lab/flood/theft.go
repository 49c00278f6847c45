package flood

import (
	"context"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const (
	thefts = 6
	loot   = 1000
	// claimEarly is how long before its escrow expires a claim is sent. The later, the less time its victim has.
	claimEarly = 700 * time.Millisecond
)

// A theft pays the attacker itself in universal mode, through two honest connectors, and buries
// the second in dust that all expires just before the claims. If the news of one is held up for
// long enough, that connector pays out and is not paid. It takes half of the attack's time.
type theft struct {
	begins protocol.Instant
	lasts  time.Duration
	claims []*protocol.Claim
}

func (t *theft) dustExpiry() protocol.Instant { return t.begins.Add(t.lasts * 3 / 4) }

func (t *theft) claimAt(i int) protocol.Instant {
	return t.dustExpiry().Add(t.lasts / 4 * time.Duration(i) / thefts)
}

// planTheft makes the payments, while the connectors have no reason yet to refuse them. It returns nil if there is to be none.
func (m *member) planTheft(ctx context.Context) *theft {
	if !m.sends("dust") && !m.sends("theft") {
		return nil
	}
	t := &theft{begins: now(), lasts: left(ctx) / 2}
	if m.Role == config.Connector { // When both attack, each steals while the other floods.
		t.begins = t.begins.Add(t.lasts)
	}
	ctx, stop := context.WithTimeout(ctx, t.lasts/4)
	defer stop()
	c := m.call(ctx, m.Home, "theft")
	if c == nil || !m.sends("theft") {
		return t
	}
	var probe protocol.Probe
	for i := range thefts {
		prepare, claim := m.roundTrip(t.claimAt(i).Add(claimEarly))
		m.write(c, "theft", burstOf(&protocol.Request{Tag: tagOf("theft"), Body: prepare}))
		t.claims, probe = append(t.claims, claim), protocol.Probe{Escrow: claim.Escrow, Payment: prepare.Terms.ID()}
	}
	for !m.forwarded.Load() && node.Sleep(ctx, 20*time.Millisecond) {
		c.say(&protocol.Request{Tag: tagOf("theft"), Body: &probe})
	}
	return t
}

func (m *member) steal(ctx context.Context, t *theft) {
	ctx, stop := context.WithDeadline(ctx, t.begins.Add(t.lasts).Time())
	defer stop()
	// The dust stops early, so that the claims do not wait behind it.
	dusting, stop := context.WithDeadline(ctx, t.dustExpiry().Add(-t.lasts/8).Time())
	defer stop()
	if m.sends("dust") {
		m.flood(dusting, m.Home, []*traffic{{name: "dust", next: func(a *aim) source { return a.dust(t.dustExpiry()) }}}, t.dustExpiry())
	}
	c := m.call(ctx, m.Home, "theft")
	for i := 0; c != nil && i < len(t.claims) && node.Sleep(ctx, t.claimAt(i).Sub(now())); i++ {
		m.write(c, "theft", burstOf(&protocol.Request{Tag: tagOf("theft"), Body: t.claims[i]}))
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
