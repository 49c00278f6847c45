package wallet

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

func (p *peer) unknown() bool { return p.Role == config.Connector && !p.firstHand }

func (p *peer) awaited() bool {
	return p.unknown() && (p.sought < minSought || p.listing == nil && p.sought < maxSought)
}

func (w *Wallet) inquire() {
	m := &w.market
	if m.inquired != 0 && w.now.Sub(m.inquired).Abs() >= inquireEvery {
		m.inquired = 0
		if slices.ContainsFunc(m.listers, (*peer).unknown) {
			m.inquired = w.now
			w.askAround()
		}
	}
	if m.inquired != 0 {
		w.out.WakeAt(m.inquired.Add(inquireEvery))
	}
}

func (w *Wallet) askAround() {
	inquiry, others, asked := new(protocol.Inquiry), 0, 0
	for _, p := range w.market.listers {
		if p.unknown() && len(inquiry.Connectors) < maxInquiry {
			inquiry.Connectors = append(inquiry.Connectors, p.Name)
		}
	}
	for _, p := range w.market.listers {
		if p.Role == config.Wallet && p.Name != w.config.Name {
			others++
			if p.linked {
				asked++
				w.out.SendLazily(p.Name, inquiry)
			}
		}
	}
	if 2*asked < others {
		return // It may be we who are cut off, and then the silence says nothing.
	}
	for _, name := range inquiry.Connectors {
		w.market.peers[name].sought++
	}
}

func (w *Wallet) inquired(from *peer, m *protocol.Inquiry) {
	if from.Role != config.Wallet || !w.market.inquiries.Allow(w.now, from.Name, inquiryCost) {
		return
	}
	names := slices.Sorted(slices.Values(m.Connectors[:min(len(m.Connectors), maxInquiry)]))
	for _, name := range slices.Compact(names) {
		if p := w.market.peers[name]; p != nil && p.listing != nil {
			w.out.SendLazily(from.Name, &protocol.Hearsay{Connector: name, Listing: *p.listing})
		}
	}
}

// overheard takes the latest listing that anyone shows, until the connector speaks for itself.
func (w *Wallet) overheard(from *peer, m *protocol.Hearsay) {
	p := w.market.peers[m.Connector]
	news := p != nil && p.unknown() && (p.listing == nil || p.listing.Issued < m.Listing.Issued)
	if news && from.Role == config.Wallet && wellFormed(&m.Listing) && w.market.listings.hearsay.Allow(w.now, from.Name, 1) {
		w.adopt(p, &m.Listing)
	}
}
