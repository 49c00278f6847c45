package market

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/market/route"
	"example.com/relay/protocol"
)

const noLimit = time.Duration(math.MaxInt64)

type (
	// An Edge is one pair of a connector.
	Edge = route.Edge[*Peer]
	path = route.Route[*Peer]
	// A Filter says whether an edge may be used to pay out an amount.
	Filter = func(e *Edge, out protocol.Amount) bool
)

// An Order is what a route must satisfy.
type Order struct {
	Sender   string // An account on our ledger.
	Receiver protocol.Address
	Amount   protocol.Amount
	MaxCost  protocol.Amount
	MaxLock  time.Duration // How long after the deadline a universal escrow may expire.
	Mode     client.Mode
	Urgency  int  // As in route.Score.
	Patient  bool // Even a search with a filter counts on notaries that are down.
	// Toll, unless nil, is the time that it is taken to cost to pay an amount out by an edge. Only the quickest route for its price is then looked for.
	Toll func(e *Edge, out protocol.Amount) time.Duration

	// Exact has the sender pay all of MaxCost. Unless the order is Quoted, Amount is then only the least that the receiver gets.
	Exact     bool
	Quoted    []protocol.Hop
	FirmUntil protocol.Instant
}

// A Plan is a route and, in atomic mode, the committee to use on it.
type Plan struct {
	*path
	Receiver *Peer
	Charter  *protocol.Charter // Nil if a committee has first to be founded.
	Delay    Delay
	cheapest bool // No route would cost less, whatever committee were founded for it.

	trusted route.Club    // By all its parties, whichever committee it has.
	sites   []*site       // Of its hops.
	charge  time.Duration // On its parties, for excess delay.
	crowded uint64        // The notaries that say so of their machines.
}

// Committee is the ID of a plan's, or zero.
func (m *Market) Committee(p *Plan) protocol.CommitteeID {
	if p.Charter == nil {
		return protocol.CommitteeID{}
	}
	for _, c := range m.running() {
		if c.charter == p.Charter {
			return c.id
		}
	}
	return p.Charter.Committee.ID()
}

// Price settles an order's mode and finds its best route by prices, delays and trust
// alone. Who is up or has money just now plays no part, so that the mode of a
// payment between ledgers is the mode of its quote.
func (m *Market) Price(o *Order, deadline protocol.Instant) (protocol.Mode, *Plan, protocol.Refusal) {
	receiver := m.WalletOf(o.Receiver.Ledger)
	switch {
	case receiver == nil:
		return protocol.Plain, nil, protocol.UnknownLedger
	case receiver.listing == nil:
		return protocol.Plain, nil, protocol.Unavailable
	}
	// A payment that stays on our ledger has one hop, and cannot split. So it need not wait for other firms' notaries.
	var usable Filter
	local := o.Mode == client.Auto && o.Receiver.Ledger == m.home.ID
	if local {
		usable = func(*Edge, protocol.Amount) bool { return true }
	}
	if o.Mode != client.Universal {
		if p := m.Search(o, protocol.Atomic, deadline, usable); p != nil {
			return protocol.Atomic, p, protocol.OK
		}
	}
	if o.Mode == client.Auto && !local && m.mayLackAtomicRoute(receiver) {
		return protocol.Plain, nil, protocol.Unavailable
	}
	if p := m.Search(o, protocol.Universal, deadline, nil); p != nil && o.Mode != client.Atomic {
		return protocol.Universal, p, protocol.OK
	}
	anyLock := *o
	anyLock.MaxLock = noLimit
	anyCost := anyLock
	anyCost.MaxCost, anyCost.Exact = protocol.MaxAmount, false
	least := anyCost
	least.Amount = 1
	switch {
	case slices.ContainsFunc(m.listers, m.awaited) && m.Search(&least, protocol.Universal, deadline, nil) == nil:
		return protocol.Plain, nil, protocol.Unavailable // The connector that joins the two may be one whose prices have yet to come.
	case m.Search(&least, protocol.Universal, deadline, nil) == nil:
		return protocol.Plain, nil, protocol.NoRoute
	case m.Search(&anyCost, protocol.Universal, deadline, nil) == nil:
		return protocol.Plain, nil, protocol.BadAmount
	case o.Mode == client.Atomic && m.Search(&anyCost, protocol.Atomic, deadline, nil) == nil:
		return protocol.Plain, nil, protocol.NoCommittee
	case m.pricesInDoubt():
		return protocol.Plain, nil, protocol.Unavailable
	case o.Mode != client.Atomic && m.Search(&anyLock, protocol.Universal, deadline, takesUniversal) != nil:
		return protocol.Plain, nil, protocol.LockTooLong
	case o.Mode == client.Atomic || m.Search(&anyCost, protocol.Universal, deadline, takesUniversal) != nil:
	case o.Mode == client.Universal:
		return protocol.Plain, nil, protocol.NoRoute
	case m.Search(&anyCost, protocol.Atomic, deadline, nil) == nil:
		return protocol.Plain, nil, protocol.NoCommittee
	}
	return protocol.Plain, nil, protocol.TooExpensive
}

// takesUniversal is false of a connector that declines the mode, which it does by a gap that no route has the time for.
func takesUniversal(e *Edge, _ protocol.Amount) bool { return e.Pair.Gap < config.LongestLock }

// mayLackAtomicRoute reports whether a listing that we still await
// could make a payment atomic. Falling back then would let an outage weaken it.
func (m *Market) mayLackAtomicRoute(receiver *Peer) bool {
	return m.unsure(receiver) || m.withUs(receiver).Viable() && slices.ContainsFunc(m.listers, m.awaited)
}

// withUs is the club of a payment's two ends.
func (m *Market) withUs(receiver *Peer) route.Club {
	return receiver.club.Join(route.Club{Notaries: ^uint64(0), F: m.listing.Trust.F})
}

// WalletOf returns the wallet that serves a ledger, or nil.
func (m *Market) WalletOf(ledger string) *Peer {
	if l := m.config.Network.Ledger(ledger); l != nil {
		return m.peers[l.Wallet]
	}
	return nil
}

// Search returns the best plan within the order's limits, or nil. A running
// committee is preferred to a cheaper route that has none: it is for Bargain to found that.
// With a filter it counts only on notaries that are up.
func (m *Market) Search(o *Order, mode protocol.Mode, deadline protocol.Instant, usable Filter) *Plan {
	if o.Exact {
		return m.searchExact(o, mode, deadline, usable)
	}
	s := m.newSearch(o, mode, usable)
	if mode == protocol.Universal {
		s.query.MaxGaps = new(o.MaxLock - m.config.Network.Ledger(o.Receiver.Ledger).Bounds().Worst())
		return s.best(nil, nil)
	}
	up, willing := m.notariesUp()
	leaving, live := m.notariesLeaving(), usable != nil && !o.Patient
	staying, retiring := make([]running, 0, 8), []running(nil)
	for _, c := range m.running() {
		switch {
		case c.charter.Until < deadline, live && bits.OnesCount64(c.members.Notaries&up) < c.charter.Committee.Quorum():
		case c.members.Notaries&leaving == 0 && !c.superseded:
			staying = append(staying, c)
		default:
			retiring = append(retiring, c)
		}
	}
	if best := s.under(staying); best != nil {
		return best
	}
	founders := m.withUs(s.receiver)
	if live {
		founders.Notaries &= willing
	}
	// A committee that a member is leaving serves until its successor runs, so nobody waits for that.
	successor, best := s.best(&founders, nil), s.under(retiring)
	if best == nil {
		return successor
	}
	if successor != nil && live {
		m.Found(successor.Club)
	}
	return best
}

type search struct {
	*Market
	order    *Order
	mode     protocol.Mode
	receiver *Peer
	query    route.Query[*Peer]
}

func (m *Market) newSearch(o *Order, mode protocol.Mode, usable Filter) search {
	return search{m, o, mode, m.WalletOf(o.Receiver.Ledger), route.Query[*Peer]{
		From: m.home.ID, To: o.Receiver.Ledger, Amount: o.Amount, MaxHops: config.MaxRoute, Usable: avoidingOwners(o, usable), Expect: expect,
	}}
}

// under returns the best plan that has one of some committees, or nil.
func (s *search) under(committees []running) (best *Plan) {
	ends := s.withUs(s.receiver)
	if len(committees) > 1 { // As a rule one of them will serve the best route of all, which saves a search for each.
		if best = s.best(&ends, committees); best != nil {
			return best
		}
	}
	for _, c := range committees {
		best = s.better(best, s.best(new(ends.Join(c.members)), committees))
	}
	return best
}

// best returns the best plan in a club, or nil. If it is given committees, the plan must have one of them.
//
// The search of the graph adds delays up, though hops may overlap, and does not heed max_cost. So it only
// suggests a rival to the cheapest route, and is asked again with less urgency while that costs too much.
func (s *search) best(club *route.Club, committees []running) *Plan {
	q := s.query
	q.Club = club
	if s.charging() {
		t, to := &s.timings, q.To
		q.Charge = func(e *Edge) time.Duration { return t.chargeOn(e, to) }
	}
	if q.Toll = s.order.Toll; q.Toll != nil {
		q.Urgency = s.order.Urgency
	}
	graph := s.graph()
	r := graph.Cheapest(q)
	if r == nil || r.Cost() > s.order.MaxCost {
		return nil
	}
	cheapest := s.plan(r, committees)
	if cheapest != nil && club != nil && q.Urgency == 0 {
		cheapest.cheapest = *club == s.withUs(s.receiver)
	}
	q.Urgency = s.order.Urgency
	if s.mode == protocol.Universal {
		q.Urgency *= 2 // Each delay comes again on the way back.
	}
	for tries := 0; tries < 3 && cheapest != nil && q.Toll == nil && r.Delay > r.Least && q.Urgency > 0; tries++ {
		switch quick := graph.Cheapest(q); {
		case quick == nil, quick.Cost() > s.order.MaxCost:
		case slices.Equal(quick.Edges, r.Edges):
			return cheapest
		default:
			return s.better(cheapest, s.plan(quick, committees))
		}
		q.Urgency /= 4
	}
	return cheapest
}

func (s *search) better(a, b *Plan) *Plan {
	if a == nil || b != nil && b.score(s.order.Urgency) < a.score(s.order.Urgency) {
		return b
	}
	return a
}

// plan estimates a route. It returns nil if there are committees, and none that the route's parties trust.
func (s *search) plan(r *path, committees []running) *Plan {
	whole := new(struct {
		Plan
		sites  [config.MaxRoute]*site
		escrow [config.MaxRoute]time.Duration
	})
	p := &whole.Plan
	p.path, p.Receiver, p.trusted = r, s.receiver, s.withUs(s.receiver)
	p.sites, p.Delay.Escrow = append(whole.sites[:0], s.site(s.home.ID)), whole.escrow[:0]
	for _, e := range r.Edges {
		p.trusted, p.sites = p.trusted.Join(e.Club), append(p.sites, s.drawn(e).to)
	}
	if s.charging() {
		for i, e := range r.Edges {
			if p.charge += s.timings.chargeOn(e, s.query.To); i == len(r.Edges)-1 { // The last ledger is no party.
				p.charge -= courseOf(e).charged[1].chargeTo(s.query.To)
			}
		}
	}
	s.estimate(p, s.mode)
	if committees != nil && !s.seat(p, committees) {
		return nil
	}
	return p
}

// Hops works out each escrow of a plan. In universal mode the last expires late
// enough for a signature made at the deadline to get in, and each before it a
// connector's gap later.
func (m *Market) Hops(p *Plan, o *Order, mode protocol.Mode, deadline protocol.Instant) []protocol.Hop {
	last := len(p.Edges)
	hops := make([]protocol.Hop, last+1)
	hops[last] = protocol.Hop{Ledger: o.Receiver.Ledger, Payee: o.Receiver.Account, Amount: p.Delivers()}
	if mode == protocol.Universal {
		hops[last].Expiry = deadline.Add(m.config.Network.Ledger(o.Receiver.Ledger).Bounds().Worst())
	}
	for i, e := range slices.Backward(p.Edges) {
		hops[i] = protocol.Hop{Ledger: e.Pair.From, Payee: e.Connector.Name, Amount: p.Amounts[i]}
		if mode == protocol.Universal {
			hops[i].Expiry = hops[i+1].Expiry.Add(e.Pair.Gap)
		}
	}
	return hops
}

// Allowed reports whether an old plan still keeps to its order. The receiver's ledger may since have left, or published longer bounds.
func (m *Market) Allowed(p *Plan, o *Order, mode protocol.Mode) bool {
	const deadline = 0
	return m.WalletOf(o.Receiver.Ledger) != nil && m.Permits(p) && m.Hops(p, o, mode, deadline)[0].Expiry.Sub(deadline) <= o.MaxLock
}
