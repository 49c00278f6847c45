package market

import (
	"slices"

	"example.com/relay/protocol"
)

// A ledger refuses an escrow if its payee is far behind with that payer, or too many fall due with it. The payee
// may be reading slowly, the payer may be flooding it, or others may have taken the room. Nobody can tell
// which, so neither party is penalized. Routes only keep the one from coming straight after the other.

// maxCrowded is how many such hops a search will go round. Each doubles its work.
const maxCrowded = 3

// Crowded notes a ledger's word that it refused an escrow between two parties.
func (m *Market) Crowded(payer, payee *Peer, sender string) {
	if payer.crowded == nil {
		payer.crowded = map[*Peer]*offences{}
	}
	if payer.crowded[payee] == nil {
		payer.crowded[payee] = new(offences)
	}
	payer.crowded[payee].Penalize(m.now, sender)
}

// Excuse notes that a ledger's break may have kept a connector from making a hop, and reports whether routes should still use that.
// They should after one break, with all the payments that it caught. Another soon after could be a ledger's way of shielding a staller.
func (p *Peer) Excuse(now protocol.Instant) bool {
	p.excused.strike(now)
	return p.excused.strikes == 1
}

// crowdedHop returns the connectors at the ends of a plan's first hop that is likely to be refused.
func (m *Market) crowdedHop(p *Plan, sender string) []*Peer {
	for i, e := range p.Edges {
		switch payer := e.Connector; {
		case len(payer.crowded) == 0:
		case i+1 == len(p.Edges) && payer.crowded[p.Receiver].count(m.now, sender):
			return []*Peer{payer}
		case i+1 < len(p.Edges) && payer.crowded[p.Edges[i+1].Connector].count(m.now, sender):
			return []*Peer{p.Edges[i+1].Connector, payer}
		}
	}
	return nil
}

// Uncrowded returns a plan that has no such hop: the given one, or the best other. If there is none, it returns the given one.
func (m *Market) Uncrowded(plan *Plan, o *Order, mode protocol.Mode, deadline protocol.Instant, usable Filter) *Plan {
	if m.crowdedHop(plan, o.Sender) == nil {
		return plan
	}
	var avoiding func(plan *Plan, left []*Peer) *Plan
	avoiding = func(plan *Plan, left []*Peer) (best *Plan) {
		if plan == nil {
			return nil
		}
		ends := m.crowdedHop(plan, o.Sender)
		if ends == nil {
			return plan
		}
		for _, end := range ends {
			if left := append(slices.Clip(left), end); len(left) <= maxCrowded {
				without := func(e *Edge, out protocol.Amount) bool { return usable(e, out) && !slices.Contains(left, e.Connector) }
				other := avoiding(m.Search(o, mode, deadline, without), left)
				if best == nil || other != nil && other.score(o.Urgency) < best.score(o.Urgency) {
					best = other
				}
			}
		}
		return best
	}
	if best := avoiding(plan, nil); best != nil {
		return best
	}
	return plan
}
