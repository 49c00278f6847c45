package market

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/wallet/market/gossip"
	"example.com/relay/protocol"
)

// Listings are signed, so a wallet has most of them from a few other wallets, its sources. Those cannot forge a price, but
// could all withhold one. So it also visits the peers of which it has heard nothing, and now and then a connector at random.
//
// The mode of an auto payment depends on every connector's prices, even those of one that is down. A connector that no wallet
// has heard from for half a minute is taken to offer nothing, or it could stop every fallback by never saying a word.
const (
	reviewEvery = 5 * time.Second
	maxSought   = 6
	// One wallet may show an old listing, so hearsay counts only when all our sources have spoken, or have had so many reviews to.
	minSought = 2
	// maxVisits bounds those of one review, since while a whole network starts nearly every peer is unknown.
	maxVisits  = 4
	checkEvery = 30 * time.Second // From one visit at random to the next.
)

// hearing is the state of that.
type hearing struct {
	sources  []*Peer
	informed protocol.Instant // When a source first finished telling us all that it knew, and that was every listing.
	checks   flow.Limit       // Of signatures, by the wallet that passes them on.
	random   *rand.Rand
	succeeds bool // See Succeed.
	hurried  bool // It has stopped waiting for that reason.

	reviewed protocol.Instant // Zero while every peer is kept and has spoken for itself.
	checked  protocol.Instant
}

// allow gives each wallet twice what an honest one can pass on.
func (h *hearing) allow(firms int) {
	h.checks.PerSecond, h.checks.Burst = listingRate+2*firms/int(gossip.Gap/time.Second), listingBurst+2*firms*gossip.Burst
}

// awaited reports whether a connector's prices may be yet to come.
func (m *Market) awaited(p *Peer) bool {
	return p.Role == config.Connector && m.unsure(p) && m.allows(p)
}

// unsure reports whether we may soon hear of a listing of the peer's, or of a later one than an old one that we were shown.
func (m *Market) unsure(p *Peer) bool {
	switch {
	case p.firstHand:
		return false
	case p.listing == nil:
		return p.sought < maxSought
	}
	uninformed := func(source *Peer) bool { return !source.informed }
	return p.sought < minSought && (p.kept || slices.ContainsFunc(m.hearing.sources, uninformed))
}

// discredited reports whether a peer's listing may be a thief's, or is dated by a wrong clock. Hearsay might never replace it, so the peer must speak for itself.
func (m *Market) discredited(p *Peer) bool {
	return p.listing != nil && (p.listing.Issued > m.now.Add(reviewEvery) || p.Firm.Revoked(p.signer))
}

// review lets idle peers sleep, counts the time for which connectors have been sought, and pays visits.
func (m *Market) review() {
	h := &m.hearing
	if h.reviewed != 0 && m.now.Sub(h.reviewed).Abs() >= reviewEvery {
		h.reviewed = 0
		inTouch := m.inTouch()
		var strangers, sleepers []*Peer
		for _, p := range m.listers {
			if inTouch {
				p.sought = min(p.sought+1, maxSought)
			}
			if !p.kept || m.unsure(p) {
				h.reviewed = m.now
			}
			switch {
			case p.kept, p.near && p.watched:
			case m.discredited(p):
				m.Wake(p)
			case p.watched && (p.wanted <= m.now || p.wanted > m.now.Add(idleTime)):
				p.wanted = 0
				m.sleep(p)
			case p.watched:
			case p.listing == nil:
				strangers = append(strangers, p)
			case p.Role == config.Connector && m.now.Sub(h.checked).Abs() >= checkEvery:
				sleepers = append(sleepers, p)
			}
		}
		m.visit(strangers, maxVisits)
		if m.visit(sleepers, 1); sleepers != nil {
			h.checked = m.now
		}
	}
	if h.reviewed != 0 {
		m.out.WakeAt(h.reviewed.Add(reviewEvery))
	}
}

// inTouch reports whether we hear half of the wallets that we keep. If not, it may be we who are cut off, and then silence says nothing.
func (m *Market) inTouch() bool {
	others, linked := 0, 0
	for _, p := range m.wallets {
		if p.watched && p.Name != m.config.Name {
			if others++; p.linked {
				linked++
			}
		}
	}
	return 2*linked >= others
}

// visit wakes a few of some peers until the next review but one.
func (m *Market) visit(peers []*Peer, most int) {
	for ; most > 0 && len(peers) > 0; most-- {
		i := m.hearing.random.IntN(len(peers))
		m.wakeFor(peers[i], 3*reviewEvery/2)
		peers[i], peers = peers[len(peers)-1], peers[:len(peers)-1]
	}
}

func (m *Market) informedBy(p *Peer) {
	if !p.source || p.informed {
		return
	}
	p.informed = true
	if !slices.ContainsFunc(m.listers, func(p *Peer) bool { return p.listing == nil }) {
		m.hearing.informed = cmp.Or(m.hearing.informed, m.now)
	}
}

// successionTime is what a takeover within 2 s leaves for prices.
const successionTime = 600 * time.Millisecond

// Succeed says that the wallet takes over from another node. The network is then not starting, so a peer of which nobody has heard is not about to speak.
func (m *Market) Succeed() { m.hearing.succeeds = true }

// endSuccession stops a successor's wait for listings, unless they are arriving from its first source.
func (m *Market) endSuccession() {
	h := &m.hearing
	if !h.succeeds || m.Surveyed() {
		return
	}
	if due := m.started.Add(successionTime); m.now < due {
		m.out.WakeAt(due)
		return
	}
	h.hurried = slices.ContainsFunc(h.sources, func(p *Peer) bool { return p.informed }) || !slices.ContainsFunc(h.sources, func(p *Peer) bool { return p.linked })
}

// overheard takes the latest listing that any wallet shows, unless the lister is speaking for itself.
func (m *Market) overheard(from *Peer, msg *protocol.Hearsay) {
	if from.Role != config.Wallet {
		return
	}
	p, l := m.peers[msg.Lister], &msg.Listing
	if p == nil {
		m.relayed(from, msg)
		return
	}
	news := p.Role != config.Notary && !p.firstHand && (p.listing == nil || p.listing.Issued < l.Issued)
	if news && wellFormed(l) && m.hearing.checks.Allow(m.now, from.Name, 1) && m.adopt(p, l, from.Name) && m.discredited(p) {
		m.Wake(p)
	}
}

// relayed takes a ledger's listing. Its own wallet may show one with an earlier date, since its leaders' clocks differ.
func (m *Market) relayed(from *Peer, msg *protocol.Hearsay) {
	replica, l := m.config.Network.Member(msg.Lister), &msg.Listing
	if replica == nil || replica.Role != config.Replica || replica.Ledger == m.home.ID {
		return
	}
	wallet := m.WalletOf(replica.Ledger)
	if wallet == nil {
		return
	}
	was := wallet.ledgers
	news := was == nil || was.Issued < l.Issued || from == wallet && was.Signature != l.Signature
	if news && wellFormed(l) && m.hearing.checks.Allow(m.now, from.Name, 1) && signed(replica.Key, l.Statement(), l) {
		wallet.ledgers = l
		m.redrawSite(replica.Ledger)
		m.retime(replica.Ledger, was == nil)
		m.spreader.Tell(m.now, replica.Ledger, msg, from.Name, was == nil)
	}
}
