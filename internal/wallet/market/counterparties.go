package market

import (
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/policy"
	"example.com/relay/protocol"
)

// This file keeps routes to the provider's lists, and away from connectors that do not serve it. Their edges are
// left out of the graph, so no search pays for a list, and no quote, retry or fallback can find a way round one.

// counterparties follows the provider's lists.
type counterparties struct {
	policy func() *policy.Policy // Nil in a market that has no provider.
	drawn  *policy.Policy        // By which the graphs were made.
}

// Follow says where the provider's policy is to be had.
func (m *Market) Follow(current func() *policy.Policy) { m.lists.policy = current }

func (m *Market) followLists() {
	if l := &m.lists; l.policy != nil && l.policy() != l.drawn {
		l.drawn, m.edges = l.policy(), nil
	}
}

// admits reports whether a pair may be used. A route leaves any ledger but our own only in transit.
func (m *Market) admits(connector *Peer, pair *protocol.Pair) bool {
	p := m.lists.drawn
	return m.allows(connector) && !connector.unserving() && (p == nil || pair.From == m.home.ID || p.Transit.Allows(pair.From))
}

func (m *Market) allows(connector *Peer) bool {
	return m.lists.drawn == nil || m.lists.drawn.Connectors.Allows(connector.Name)
}

func (p *Peer) unserving() bool { return p.limits != nil && p.limits.Unserved() }

func (m *Market) setLimits(p *Peer, limits *heardLimits) {
	unserving := p.unserving()
	if p.limits = limits; p.unserving() != unserving {
		m.edges = nil
		m.keeper.relisted(p, true)
	}
}

// Permits reports whether a plan that was made earlier keeps to the lists as they are now.
func (m *Market) Permits(p *Plan) bool {
	m.followLists()
	for _, e := range p.Edges {
		if !m.admits(e.Connector, &e.Pair) {
			return false
		}
	}
	return true
}

// avoidingOwners keeps a payment from or to a connector's treasury off that connector's own pairs.
// It would give back on one ledger what it moved to the other, and count the spread as a profit.
func avoidingOwners(o *Order, usable Filter) Filter {
	payer, fromOne := strings.CutSuffix(o.Sender, client.TreasurySuffix)
	payee, toOne := strings.CutSuffix(o.Receiver.Account, client.TreasurySuffix)
	if !fromOne && !toOne {
		return usable
	}
	return func(e *Edge, out protocol.Amount) bool {
		name := e.Connector.Name
		return !(fromOne && name == payer) && !(toOne && name == payee) && (usable == nil || usable(e, out))
	}
}
