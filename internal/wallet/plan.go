package wallet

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
	edge   = route.Edge[*peer]
	path   = route.Route[*peer]
	filter = func(e *edge, out protocol.Amount) bool
)

// A plan is a route and, in atomic mode, the committee to use on it.
type plan struct {
	*path
	receiver *peer
	charter  *protocol.Charter // Nil if a committee has first to be founded.
}

// price settles an order's mode and finds its best route by prices and trust
// alone. Who is up or has money just now plays no part, so that the mode of a
// payment is the mode of its quote.
func (w *Wallet) price(o *order, deadline protocol.Instant) (protocol.Mode, *plan, protocol.Refusal) {
	receiver := w.walletOf(o.Receiver.Ledger)
	switch {
	case receiver == nil:
		return protocol.Plain, nil, protocol.UnknownLedger
	case receiver.listing == nil:
		return protocol.Plain, nil, protocol.Unavailable
	}
	if o.Mode != client.Universal {
		if p := w.search(o, protocol.Atomic, deadline, nil); p != nil {
			return protocol.Atomic, p, protocol.OK
		}
	}
	if o.Mode == client.Auto && w.mayLackAtomicRoute(receiver) {
		return protocol.Plain, nil, protocol.Unavailable
	}
	if p := w.search(o, protocol.Universal, deadline, nil); p != nil && o.Mode != client.Atomic {
		return protocol.Universal, p, protocol.OK
	}
	anyLock := *o
	anyLock.MaxLock = noLimit
	anyCost := anyLock
	anyCost.MaxCost = protocol.MaxAmount
	switch {
	case w.search(&anyCost, protocol.Universal, deadline, nil) == nil:
		return protocol.Plain, nil, protocol.NoRoute
	case o.Mode == client.Atomic && w.search(&anyCost, protocol.Atomic, deadline, nil) == nil:
		return protocol.Plain, nil, protocol.NoCommittee
	case o.Mode != client.Atomic && w.search(&anyLock, protocol.Universal, deadline, nil) != nil:
		return protocol.Plain, nil, protocol.LockTooLong
	}
	return protocol.Plain, nil, protocol.TooExpensive
}

// mayLackAtomicRoute reports whether a connector whose prices we still await
// could make a payment atomic. Falling back then would let an outage weaken it.
func (w *Wallet) mayLackAtomicRoute(receiver *peer) bool {
	return w.withUs(receiver).Viable() && slices.ContainsFunc(w.market.listers, (*peer).awaited)
}

// withUs is the club of a payment's two ends.
func (w *Wallet) withUs(receiver *peer) route.Club {
	return receiver.club.Join(route.Club{Notaries: ^uint64(0), F: w.listing.Trust.F})
}

// walletOf returns the wallet that serves a ledger, or nil.
func (w *Wallet) walletOf(ledger string) *peer {
	if l := w.config.Network.Ledger(ledger); l != nil {
		return w.market.peers[l.Wallet]
	}
	return nil
}

// search returns the cheapest plan within the order's limits, or nil. Each
// committee has a fixed cost, so a running one is preferred to a cheaper route.
// With a filter it counts only on notaries that are up.
func (w *Wallet) search(o *order, mode protocol.Mode, deadline protocol.Instant, usable filter) *plan {
	receiver := w.walletOf(o.Receiver.Ledger)
	var best *plan
	var maxGaps *time.Duration
	try := func(club *route.Club, charter *protocol.Charter) {
		r := w.graph().Cheapest(route.Query[*peer]{
			From: w.home.Ledger.ID, To: o.Receiver.Ledger, Amount: o.Amount, MaxHops: config.MaxRoute, Club: club, MaxGaps: maxGaps, Usable: usable,
		})
		if r != nil && r.Cost() <= o.MaxCost && (best == nil || r.Cost() < best.Cost()) {
			best = &plan{r, receiver, charter}
		}
	}
	if mode == protocol.Universal {
		maxGaps = new(o.MaxLock - w.config.Network.Ledger(o.Receiver.Ledger).Bounds().Worst())
		try(nil, nil)
		return best
	}
	up, willing := w.market.notariesUp()
	ends := w.withUs(receiver)
	leaving := w.market.notariesLeaving()
	tryRunning := func(retiring bool) {
		for _, charter := range w.running(o) {
			members := route.ClubOf(protocol.Trust{Notaries: charter.Committee.Members, F: charter.Committee.F()}, w.listing.Trust.Notaries)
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
		w.found(successor.Club)
	}
	return best
}

// running lists the charters, starting at a place that depends on the order, so
// that payments spread over committees that serve them equally well.
func (w *Wallet) running(o *order) []*protocol.Charter {
	ids := slices.SortedFunc(maps.Keys(w.charters), protocol.CommitteeID.Compare)
	charters, first := make([]*protocol.Charter, len(ids)), int(protocol.KeyOf(o.Key)[0])
	for i := range ids {
		charters[i] = w.charters[ids[(first+i)%len(ids)]]
	}
	return charters
}

func (m *market) notariesUp() (up, willing uint64) {
	for i, p := range m.notaries {
		if p != nil && p.linked {
			up |= 1 << i
			if p.willing {
				willing |= 1 << i
			}
		}
	}
	return up, willing
}

func (m *market) notariesLeaving() (leaving uint64) {
	for i, p := range m.notaries {
		if p == nil || p.draining {
			leaving |= 1 << i
		}
	}
	return leaving
}

// hops works out each escrow of a plan. In universal mode the last expires late
// enough for a signature made at the deadline to get in, and each before it a
// connector's gap later.
func (w *Wallet) hops(p *plan, o *order, mode protocol.Mode, deadline protocol.Instant) []protocol.Hop {
	last := len(p.Edges)
	hops := make([]protocol.Hop, last+1)
	hops[last] = protocol.Hop{Ledger: o.Receiver.Ledger, Payee: o.Receiver.Account, Amount: o.Amount}
	if mode == protocol.Universal {
		hops[last].Expiry = deadline.Add(w.config.Network.Ledger(o.Receiver.Ledger).Bounds().Worst())
	}
	for i, e := range slices.Backward(p.Edges) {
		hops[i] = protocol.Hop{Ledger: e.Pair.From, Payee: e.Connector.Name, Amount: p.Amounts[i]}
		if mode == protocol.Universal {
			hops[i].Expiry = hops[i+1].Expiry.Add(e.Pair.Gap)
		}
	}
	return hops
}

// A founding is a committee that we have asked for.
type founding struct{ first, last protocol.Instant }

const (
	foundAgain   = 500 * time.Millisecond
	foundingTime = 3 * time.Second // After this, suspect a member and try other notaries.
)

// found asks for a committee from a club's notaries. It takes the first 3f+1 in
// order of key, so that wallets which ask at the same time ask for the same one.
func (w *Wallet) found(club route.Club) {
	var notaries []*peer
	for i, p := range w.market.notaries {
		if club.Notaries>>i&1 == 1 {
			notaries = append(notaries, p)
		}
	}
	for range notaries {
		members := notaries[:3*club.F+1]
		committee := w.committeeOf(members)
		f := w.market.founding[committee.ID()]
		if f == nil || w.now.Sub(f.first) > time.Minute {
			f = &founding{first: w.now}
			w.market.founding[committee.ID()] = f
		}
		if w.now.Sub(f.first) > foundingTime && len(notaries) > len(members) {
			notaries = append(notaries[1:], notaries[0])
			continue
		}
		if w.now.Sub(f.last) >= foundAgain {
			f.last = w.now
			for _, member := range members {
				w.out.Send(member.Name, &protocol.Found{Committee: committee})
			}
		}
		return
	}
}

// awaitsQuorum reports whether a committee is short of members that may be just
// about to come back, as after a power cut. One founded in its place would stay for good.
func (w *Wallet) awaitsQuorum() bool {
	if w.now.Sub(max(w.started, w.market.notaryNews)).Abs() > foundingTime {
		return false
	}
	up, _ := w.market.notariesUp()
	for _, charter := range w.charters {
		members := route.ClubOf(protocol.Trust{Notaries: charter.Committee.Members}, w.listing.Trust.Notaries)
		if bits.OnesCount64(members.Notaries&up) < charter.Committee.Quorum() {
			return true
		}
	}
	return false
}

// lacksCommittee reports whether a first committee is still to be founded ahead.
func (w *Wallet) lacksCommittee() bool {
	return w.config.Wallet.FoundAhead && w.market.surveyed && !w.market.provided && len(w.charters) == 0
}

// foundAhead asks for a first committee before any payment needs it. Founding
// takes every member, so it is best done while all are up: with no notary to
// spare, one that died before the first payment would stop atomic mode.
func (w *Wallet) foundAhead() {
	if !w.lacksCommittee() {
		return
	}
	for _, p := range w.market.listers {
		if p.Role != config.Wallet || p.listing == nil || p.Name == w.config.Name {
			continue
		}
		o := order{Receiver: protocol.Address{Ledger: p.Ledger}, Amount: 1, MaxCost: protocol.MaxAmount}
		if plan := w.search(&o, protocol.Atomic, w.now, func(*edge, protocol.Amount) bool { return true }); plan != nil {
			w.found(plan.Club)
			w.out.WakeAt(w.now.Add(foundAgain))
			w.market.provided = w.now.Sub(w.started).Abs() > 3*foundingTime // Payments will ask again.
			return
		}
	}
	w.market.provided = true
}

func (w *Wallet) committeeOf(members []*peer) (c protocol.Committee) {
	for _, member := range members {
		c.Members = append(c.Members, member.Key)
	}
	slices.SortFunc(c.Members, protocol.PublicKey.Compare)
	for old := w.charters[c.ID()]; old != nil && old.Until < w.now.Add(maxDeadline); old = w.charters[c.ID()] {
		c.Generation++ // That one has stopped renewing.
	}
	return c
}
