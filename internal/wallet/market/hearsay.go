package market

import (
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// The mode of an auto payment depends on every connector's prices, even those of one
// that is down. Listings are signed, so a wallet that lacks one can have it from any
// other. A connector that no wallet has heard from for half a minute is taken to
// offer nothing, or it could stop every fallback by never saying a word.
const (
	inquireEvery = 5 * time.Second
	maxSought    = 6
	// One wallet may show an old listing, so hearsay counts only when the rest have had an inquiry's time to answer.
	minSought   = 2
	maxInquiry  = 256 // Connectors.
	inquiryCost = 3   // In seconds, until its sender may ask again.
)

func (p *Peer) unknown() bool { return p.Role == config.Connector && !p.firstHand }

func (p *Peer) awaited() bool {
	return p.unknown() && (p.sought < minSought || p.listing == nil && p.sought < maxSought)
}

func (m *Market) inquire() {
	if m.listings.asked != 0 && m.now.Sub(m.listings.asked).Abs() >= inquireEvery {
		m.listings.asked = 0
		if slices.ContainsFunc(m.listers, (*Peer).unknown) {
			m.listings.asked = m.now
			m.askAround()
		}
	}
	if m.listings.asked != 0 {
		m.out.WakeAt(m.listings.asked.Add(inquireEvery))
	}
}

func (m *Market) askAround() {
	inquiry, others, asked := new(protocol.Inquiry), 0, 0
	for _, p := range m.listers {
		if p.unknown() && len(inquiry.Connectors) < maxInquiry {
			inquiry.Connectors = append(inquiry.Connectors, p.Name)
		}
	}
	for _, p := range m.listers {
		if p.Role == config.Wallet && p.Name != m.config.Name {
			others++
			if p.linked {
				asked++
				m.out.SendLazily(p.Name, inquiry)
			}
		}
	}
	if 2*asked < others {
		return // It may be we who are cut off, and then the silence says nothing.
	}
	for _, name := range inquiry.Connectors {
		m.peers[name].sought++
	}
}

func (m *Market) inquired(from *Peer, msg *protocol.Inquiry) {
	if from.Role != config.Wallet || !m.listings.inquiries.Allow(m.now, from.Name, inquiryCost) {
		return
	}
	names := slices.Sorted(slices.Values(msg.Connectors[:min(len(msg.Connectors), maxInquiry)]))
	for _, name := range slices.Compact(names) {
		if p := m.peers[name]; p != nil && p.listing != nil {
			m.out.SendLazily(from.Name, &protocol.Hearsay{Lister: name, Listing: *p.listing})
		}
	}
}

// overheard takes the latest listing that anyone shows, until the connector speaks for itself.
func (m *Market) overheard(from *Peer, msg *protocol.Hearsay) {
	if lister := m.config.Network.Member(msg.Lister); lister != nil && lister.Role == config.Replica {
		m.relayed(from, lister, &msg.Listing)
		return
	}
	p := m.peers[msg.Lister]
	news := p != nil && p.unknown() && (p.listing == nil || p.listing.Issued < msg.Listing.Issued)
	if news && from.Role == config.Wallet && wellFormed(&msg.Listing) && m.listings.hearsay.Allow(m.now, from.Name, 1) {
		m.adopt(p, &msg.Listing)
	}
}
