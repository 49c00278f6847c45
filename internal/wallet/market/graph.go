package market

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node/counts"
	"example.com/relay/internal/wallet/market/route"
	"example.com/relay/protocol"
)

// To make the graph of a large network costs as much as fifty payments. So it is made only when the routes change, and
// ahead of the next payment if there is time. New prices and delays are written into the one that there is.
const (
	reviseEvery = time.Second // How long a delay, or a price that is only hearsay, may wait to be routed by.
	reviseFirms = 512         // It waits as long again for each so many firms.
)

// lacking is the news that the graph has yet to be given.
type lacking struct {
	since  protocol.Instant // Zero if there is none.
	urgent bool
	prices []*Peer
	delays map[string]bool  // Of these ledgers.
	drawn  protocol.Instant // When the graph was last made ahead.
}

// reviseWait keeps the share of our time that goes to the graph from growing with the network.
func (m *Market) reviseWait() time.Duration {
	return reviseEvery * time.Duration(1+len(m.listers)/reviseFirms)
}

// retime has the edges take a ledger's new delays, at once or soon.
func (m *Market) retime(ledger string, atOnce bool) {
	if m.revise(atOnce); m.lacking.delays == nil {
		m.lacking.delays = map[string]bool{}
	}
	m.lacking.delays[ledger] = true
}

func (m *Market) revise(atOnce bool) {
	m.lacking.since, m.lacking.urgent = cmp.Or(m.lacking.since, m.now), m.lacking.urgent || atOnce
}

// repriceSoon is reprice for hearsay, which comes from the whole network. The search after each lower price must begin afresh.
func (m *Market) repriceSoon(p *Peer) {
	if m.revise(false); !p.repriced {
		p.repriced, m.lacking.prices = true, append(m.lacking.prices, p)
	}
}

// reprice brings a connector's edges up to date, whose pairs are the same but for their prices.
func (m *Market) reprice(p *Peer) {
	for _, pair := range p.listing.Pairs {
		if m.edges != nil && (pair.Gap > config.LongestLock || !route.Reprice(m.edges, p, pair)) {
			m.edges = nil
		}
	}
}

// graph has an edge for each pair that a connector lists.
func (m *Market) graph() *route.Graph[*Peer] {
	m.followLists()
	if l := &m.lacking; l.since != 0 && (m.edges == nil || l.urgent || m.now.Sub(l.since).Abs() >= m.reviseWait()) {
		for _, p := range l.prices {
			p.repriced = false
			m.reprice(p)
		}
		if l.since, l.urgent, l.prices = 0, false, nil; m.edges != nil {
			m.edges.Retime(maps.Keys(l.delays), func(e *Edge) time.Duration { return m.crossing(e.Connector.Name, &e.Pair) })
		}
		l.delays = nil
	}
	if m.edges == nil {
		m.edges = m.newGraph()
	}
	return m.edges
}

func (m *Market) newGraph() *route.Graph[*Peer] {
	counts.Graphs.Add(1)
	g := new(route.Graph[*Peer])
	for _, p := range m.listers {
		// A connector's accounts have its name, so it must have one that an account can.
		if p.Role != config.Connector || p.listing == nil || !protocol.ValidName(p.Name) || p.Name == protocol.Mint {
			continue
		}
		for _, pair := range p.listing.Pairs {
			if m.joins(&pair) && m.admits(p, &pair) && 0 <= pair.Gap && pair.Gap <= config.LongestLock {
				g.Add(route.Edge[*Peer]{Connector: p, Pair: pair, Club: p.club, Delay: m.crossing(p.Name, &pair)})
			}
		}
	}
	return g
}

// drawAhead has a wallet with no payments make the graph, once it knows all that it soon will of the market.
func (m *Market) drawAhead() {
	if m.followLists(); m.edges != nil || m.shut || m.lately(m.ahead.busy) || slices.ContainsFunc(m.listers, m.awaited) {
		return
	}
	if l := &m.lacking; m.now.Sub(l.drawn).Abs() < m.reviseWait() {
		m.out.WakeAt(l.drawn.Add(m.reviseWait()))
		return
	}
	m.lacking.drawn = m.now
	m.graph().Prepare(m.home.ID, config.MaxRoute)
}
