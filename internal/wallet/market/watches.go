package market

import (
	"bytes"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// In a large network a wallet has links with few of its peers. It keeps a watch on its notaries, on the wallets that are its
// sources of hearsay, and on a share of the connectors, whose listings it passes on, and on its nearest peers. Any other sleeps until a payment
// or a quote needs it. A peer that sleeps is taken to be up, but is always asked before money is locked for it.
const (
	// sponsors is how many wallets keep a watch on each connector.
	sponsors = 2
	// Of a wallet's sources one is the next wallet, so that all are joined. No other firm can tell who the rest will be.
	sources = 4
	// idleTime is how long a peer stays awake after it was last used.
	idleTime = 5 * time.Minute
)

// keep chooses the listers to watch for good, and returns them.
func (m *Market) keep() map[*Peer]bool {
	var wallets, connectors []*Peer
	for _, p := range m.listers {
		if p.Role == config.Wallet {
			wallets = append(wallets, p)
		} else {
			connectors = append(connectors, p)
		}
	}
	self := slices.Index(wallets, m.peers[m.config.Name])
	if self < 0 {
		return nil // We have been expelled.
	}
	m.chooseSources(slices.Concat(wallets[self+1:], wallets[:self]))
	kept, small := map[*Peer]bool{}, m.small()
	for i, p := range wallets {
		if small || i == self || p.source {
			kept[p] = true
		}
	}
	apart := max(len(wallets)/sponsors, 1)
	for i, p := range connectors {
		if place := (i + self) % len(wallets); small && !p.recalled || place%apart == 0 && place/apart < sponsors {
			kept[p] = true
		}
	}
	return kept
}

// small reports whether we are to have a link with every peer.
func (m *Market) small() bool { return len(m.listers) <= m.config.LinkToAll() }

// deferRecalled leaves the connectors whose listings an earlier run saved to linkAhead, if they are many. Acceptances may be falling due,
// and hundreds of handshakes would take the CPU that those need. See journal/a-fault-at-peak.md.
func (m *Market) deferRecalled() {
	if !m.shut || len(m.listers) <= aheadAtOnce {
		return
	}
	for _, p := range m.listers {
		p.recalled = p.listing != nil && !p.linked
	}
	kept := m.keep()
	for _, p := range m.listers {
		if p.kept && !kept[p] {
			p.kept, p.watched = false, p.wanted > m.now
			m.setLost(p, false)
		}
	}
}

// chooseSources is given the other wallets, from the next one on. A new directory seldom changes its choice.
func (m *Market) chooseSources(others []*Peer) {
	ranks := map[*Peer][]byte{}
	for _, p := range others[min(1, len(others)):] {
		rank := m.config.Secret("source", &p.Name)
		ranks[p] = rank[:]
	}
	slices.SortFunc(others, func(a, b *Peer) int { return bytes.Compare(ranks[a], ranks[b]) })
	m.hearing.sources = slices.Clone(others[:min(sources, len(others))])
	for i, p := range others {
		if i < sources && !p.source && p.watched {
			m.out.Send(p.Name, &protocol.WatchMarket{})
		}
		p.source = i < sources
	}
}

// Use wakes a plan's parties, and keeps them awake.
func (m *Market) Use(p *Plan) {
	for _, e := range p.Edges {
		m.Wake(e.Connector)
	}
	m.Wake(p.Receiver)
}

// Wake is Use for one peer.
func (m *Market) Wake(p *Peer) { m.wakeFor(p, idleTime) }

func (m *Market) wakeFor(p *Peer, d time.Duration) {
	if p.wanted = max(p.wanted, m.now.Add(d)); !p.watched && m.peers[p.Name] == p {
		m.beginWatch(p)
	}
}

func (m *Market) beginWatch(p *Peer) {
	p.watched = true
	m.watch(p)
}

// watch asks a peer for its news, unless it sleeps.
func (m *Market) watch(p *Peer) {
	switch {
	case !p.watched:
	case p.Role == config.Notary:
		m.out.Send(p.Name, &protocol.WatchCharters{})
	case m.shut:
	default:
		m.out.Send(p.Name, &protocol.WatchListing{})
		if p.source {
			m.out.Send(p.Name, &protocol.WatchMarket{})
		}
	}
}

// Open has it ask connectors and wallets for their news. Until then it links only to notaries.
func (m *Market) Open() {
	if m.shut {
		m.shut = false
		for _, p := range m.listers {
			m.watch(p)
		}
	}
}

// sleep ends a watch. The link ends too, unless the peer has a watch of its own on it.
func (m *Market) sleep(p *Peer) {
	m.out.SendLazily(p.Name, &protocol.Unwatch{HangUp: !p.watching})
	p.watched, p.linked, p.silent, p.firstHand = false, false, false, false
	m.setLost(p, p.listing == nil)
	p.forgetRooms()
	m.meter.Forget(p.Name)
}

// unwatched follows the end of a peer's watch on us.
func (m *Market) unwatched(p *Peer) {
	p.watching = false
	m.spreader.Remove(p.Name)
}

func (m *Market) setLinked(p *Peer, linked bool) {
	if !p.watched {
		return // It has crossed our Unwatch.
	}
	if linked && !p.linked && p.kept && p.Role != config.Connector && p.Name != m.config.Name {
		m.meter.Measure(m.now, p.Name)
	}
	if p.linked = linked; linked && !p.greeted && p.Role != config.Notary {
		p.greeted, m.ahead.ungreeted = true, append(m.ahead.ungreeted, p)
	}
	m.setLost(p, !linked)
}

func (m *Market) setLost(p *Peer, lost bool) {
	switch {
	case p.lost && !lost:
		m.unheard--
		m.surveyed = m.surveyed || m.unheard == 0
	case !p.lost && lost:
		m.unheard++
	}
	p.lost = lost
}

// Reach wakes a peer, and reports whether a question may get to it.
func (m *Market) Reach(p *Peer) bool {
	m.Wake(p)
	return p.Reachable()
}
