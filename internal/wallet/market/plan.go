package market

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/route"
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
	Key      string
	Sender   string // An account on our ledger.
	Receiver protocol.Address
	Amount   protocol.Amount
	MaxCost  protocol.Amount
	MaxLock  time.Duration // How long after the deadline a universal escrow may expire.
	Mode     client.Mode
}

// A Plan is a route and, in atomic mode, the committee to use on it.
type Plan struct {
	*path
	Receiver *Peer
	Charter  *protocol.Charter // Nil if a committee has first to be founded.
}

// Price settles an order's mode and finds its best route by prices and trust
// alone. Who is up or has money just now plays no part, so that the mode of a
// payment is the mode of its quote.
func (m *Market) Price(o *Order, deadline protocol.Instant) (protocol.Mode, *Plan, protocol.Refusal) {
	receiver := m.WalletOf(o.Receiver.Ledger)
	switch {
	case receiver == nil:
		return protocol.Plain, nil, protocol.UnknownLedger
	case receiver.listing == nil:
		return protocol.Plain, nil, protocol.Unavailable
	}
	if o.Mode != client.Universal {
		if p := m.Search(o, protocol.Atomic, deadline, nil); p != nil {
			return protocol.Atomic, p, protocol.OK
		}
	}
	if o.Mode == client.Auto && m.mayLackAtomicRoute(receiver) {
		return protocol.Plain, nil, protocol.Unavailable
	}
	if p := m.Search(o, protocol.Universal, deadline, nil); p != nil && o.Mode != client.Atomic {
		return protocol.Universal, p, protocol.OK
	}
	anyLock := *o
	anyLock.MaxLock = noLimit
	anyCost := anyLock
	anyCost.MaxCost = protocol.MaxAmount
	switch {
	case m.Search(&anyCost, protocol.Universal, deadline, nil) == nil:
		return protocol.Plain, nil, protocol.NoRoute
	case o.Mode == client.Atomic && m.Search(&anyCost, protocol.Atomic, deadline, nil) == nil:
		return protocol.Plain, nil, protocol.NoCommittee
	case o.Mode != client.Atomic && m.Search(&anyLock, protocol.Universal, deadline, nil) != nil:
		return protocol.Plain, nil, protocol.LockTooLong
	}
	return protocol.Plain, nil, protocol.TooExpensive
}

// mayLackAtomicRoute reports whether a connector whose prices we still await
// could make a payment atomic. Falling back then would let an outage weaken it.
func (m *Market) mayLackAtomicRoute(receiver *Peer) bool {
	return m.withUs(receiver).Viable() && slices.ContainsFunc(m.listers, (*Peer).awaited)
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

// Search returns the cheapest plan within the order's limits, or nil. Each
// committee has a fixed cost, so a running one is preferred to a cheaper route.
// With a filter it counts only on notaries that are up.
func (m *Market) Search(o *Order, mode protocol.Mode, deadline protocol.Instant, usable Filter) *Plan {
	receiver := m.WalletOf(o.Receiver.Ledger)
	var best *Plan
	var maxGaps *time.Duration
	try := func(club *route.Club, charter *protocol.Charter) {
		r := m.graph().Cheapest(route.Query[*Peer]{
			From: m.home.ID, To: o.Receiver.Ledger, Amount: o.Amount, MaxHops: config.MaxRoute, Club: club, MaxGaps: maxGaps, Usable: usable,
		})
		if r != nil && r.Cost() <= o.MaxCost && (best == nil || r.Cost() < best.Cost()) {
			best = &Plan{r, receiver, charter}
		}
	}
	if mode == protocol.Universal {
		maxGaps = new(o.MaxLock - m.config.Network.Ledger(o.Receiver.Ledger).Bounds().Worst())
		try(nil, nil)
		return best
	}
	up, willing := m.notariesUp()
	ends := m.withUs(receiver)
	leaving := m.notariesLeaving()
	tryRunning := func(retiring bool) {
		for _, charter := range m.running(o) {
			members := route.ClubOf(protocol.Trust{Notaries: charter.Committee.Members, F: charter.Committee.F()}, m.listing.Trust.Notaries)
			quorate := usable == nil || bits.OnesCount64(members.Notaries&up) >= charter.Committee.Quorum()
			if club := ends.Join(members); charter.Until >= deadline && quorate && retiring == (members.Notaries&leaving != 0) {
				try(&club, charter)
			}
		}
	}
	tryRunning(false)
	if best != nil {
		return best
	}
	founders := ends
	if usable != nil {
		founders.Notaries &= willing
	}
	try(&founders, nil)
	if leaving == 0 {
		return best
	}
	// A committee that a member is leaving serves until its successor runs, so nobody waits for that.
	successor := best
	best = nil
	tryRunning(true)
	if best == nil {
		return successor
	}
	if successor != nil && usable != nil {
		m.Found(successor.Club)
	}
	return best
}

// running lists the charters, starting at a place that depends on the order, so
// that payments spread over committees that serve them equally well.
func (m *Market) running(o *Order) []*protocol.Charter {
	ids := slices.SortedFunc(maps.Keys(m.charters), protocol.CommitteeID.Compare)
	charters, first := make([]*protocol.Charter, len(ids)), int(protocol.KeyOf(o.Key)[0])
	for i := range ids {
		charters[i] = m.charters[ids[(first+i)%len(ids)]]
	}
	return charters
}

// Hops works out each escrow of a plan. In universal mode the last expires late
// enough for a signature made at the deadline to get in, and each before it a
// connector's gap later.
func (m *Market) Hops(p *Plan, o *Order, mode protocol.Mode, deadline protocol.Instant) []protocol.Hop {
	last := len(p.Edges)
	hops := make([]protocol.Hop, last+1)
	hops[last] = protocol.Hop{Ledger: o.Receiver.Ledger, Payee: o.Receiver.Account, Amount: o.Amount}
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

// Stands reports whether a plan made from prices alone can be used as it is,
// which nearly always saves a second search.
func (m *Market) Stands(p *Plan, mode protocol.Mode, usable Filter) bool {
	for i, e := range p.Edges {
		if !usable(e, p.Amounts[i+1]) {
			return false
		}
	}
	up, _ := m.notariesUp()
	return mode == protocol.Universal || p.Charter != nil && p.Club.Notaries&(^up|m.notariesLeaving()) == 0
}
