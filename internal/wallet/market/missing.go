package market

import (
	"math/bits"
	"slices"

	"example.com/relay/protocol"
)

// maxMissing bounds the names in a failure, which a ledger keeps for good.
const maxMissing = 4

// Missing names the parties that an order needs and that do not answer: its receiver's wallet, or else the connectors
// of its best route, or the notaries without which that has no quorum, or the connectors whose prices have yet to come.
// The mode is protocol.Plain if the order has none yet.
func (m *Market) Missing(o *Order, mode protocol.Mode, deadline protocol.Instant) (names []string) {
	note := func(p *Peer, missing bool) {
		if missing && len(names) < maxMissing {
			names = append(names, p.Name)
		}
	}
	receiver := m.WalletOf(o.Receiver.Ledger)
	if receiver == nil {
		return nil
	}
	if note(receiver, receiver.listing == nil || !receiver.Reachable()); names != nil {
		return names
	}
	if mode == protocol.Plain {
		for _, p := range m.listers {
			note(p, m.awaited(p))
		}
		return names
	}
	plan := m.Search(o, mode, deadline, nil)
	if plan == nil {
		return nil
	}
	if names = Unreachable(plan); names != nil || mode != protocol.Atomic {
		return names
	}
	members, needed := plan.Club.Notaries, 3*plan.Club.F+1 // Founding takes every member.
	if plan.Charter != nil {
		members, needed = m.membersOf(&plan.Charter.Committee).Notaries, plan.Charter.Committee.Quorum()
	}
	if up, _ := m.notariesUp(); bits.OnesCount64(members&up) < needed {
		for i, p := range m.notaries {
			note(p, p != nil && members&^up>>i&1 == 1)
		}
	}
	return names
}

// Unreachable names the connectors of a plan that do not answer.
func Unreachable(p *Plan) (names []string) {
	for _, e := range p.Edges {
		if c := e.Connector; !c.Reachable() && len(names) < maxMissing && !slices.Contains(names, c.Name) {
			names = append(names, c.Name)
		}
	}
	return names
}
