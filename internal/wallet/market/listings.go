package market

import (
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/wallet/market/route"
	"example.com/relay/protocol"
)

// A new listing costs a signature check and a new graph, so a peer may have only so many read.
const (
	listingRate  = 10
	listingBurst = 32
)

// listings are those that have come too fast. Only a peer's latest waits, and it is never
// dropped. The latest is the last to come on its link, whatever its clock says.
type listings struct {
	limit   flow.Limit // By their lister.
	waiting []*Peer

	home       *protocol.Hearsay // Our ledger's latest, as we pass it on.
	leader     string            // The replica that last asked for our own.
	stale      bool              // Our own lacks some change in a delay.
	standing   bool              // Every account of ours accepts automatically.
	noStanding bool              // None does.
	confirms   bool              // We ask to hear of each order first.

	trusts []protocol.Trust // The latest few that differ. Most firms have one of a few, and it is most of a listing.
}

func newListings() listings {
	return listings{limit: flow.Limit{PerSecond: listingRate, Burst: listingBurst}}
}

// shared returns an equal list of trust, which other listings may have too.
func (all *listings) shared(trust protocol.Trust) protocol.Trust {
	const most = 32
	if i := slices.IndexFunc(all.trusts, func(t protocol.Trust) bool { return t.F == trust.F && slices.Equal(t.Notaries, trust.Notaries) }); i >= 0 {
		return all.trusts[i]
	}
	all.trusts = append(all.trusts[max(len(all.trusts)+1-most, 0):], trust)
	return trust
}

// wellFormed bounds a listing's size, since we keep it and pass it on.
func wellFormed(l *protocol.Listing) bool {
	return len(l.Pairs) <= protocol.MaxPairs && len(l.Delays) <= protocol.MaxDelays && len(l.Trust.Notaries) <= protocol.MaxNotaries &&
		!slices.ContainsFunc(l.Pairs, func(p protocol.Pair) bool { return max(len(p.From), len(p.To)) > protocol.MaxName }) &&
		!slices.ContainsFunc(l.Delays, func(d protocol.Delay) bool { return len(d.Peer) > protocol.MaxName })
}

func (m *Market) listed(p *Peer, l *protocol.Listing) {
	if p.Role == config.Notary || !p.watched || !wellFormed(l) {
		return
	}
	m.setLinked(p, true)
	m.takeLimits(p)
	waiting := p.unread != nil
	p.unread = l
	if !waiting && !m.readListing(p) {
		m.listings.waiting = append(m.listings.waiting, p)
	}
}

// ReadListings reads those whose turn has come.
func (m *Market) ReadListings() {
	all := &m.listings
	all.waiting = slices.DeleteFunc(all.waiting, m.readListing)
	m.canvassOn()
	for _, p := range all.waiting {
		m.out.WakeAt(m.now.Add(all.limit.Wait(m.now, p.Name, 1) + time.Millisecond))
	}
}

// readListing reads a peer's latest listing, and reports false if that must wait.
func (m *Market) readListing(p *Peer) bool {
	l := p.unread
	repeated := p.listing != nil && p.listing.Signature == l.Signature // We asked again.
	if !repeated && !m.listings.limit.Allow(m.now, p.Name, 1) {
		return false
	}
	p.unread = nil
	if repeated || m.adopt(p, l, "") {
		if !p.firstHand && p.Role == config.Connector {
			m.reprice(p) // As hearsay it may have been waiting to be routed by.
		}
		p.firstHand, p.pledge = p.watched, p.nextPledge
		p.forgetShown() // It may have dropped a charter that it now trusts.
	}
	return true
}

// adopt takes a listing if its lister signed it. It is from the wallet named, if it is hearsay.
func (m *Market) adopt(p *Peer, l *protocol.Listing, from string) bool {
	return m.adoptUnder(p, l, from, func(key protocol.Key) bool { return p.Firm.Current(protocol.Signing, key, m.now) })
}

// adoptUnder takes a listing if it is signed with one of its lister's keys that is good enough.
func (m *Market) adoptUnder(p *Peer, l *protocol.Listing, from string, good func(protocol.Key) bool) bool {
	signer, genuine := signerOf(p.Firm, l, good)
	if !genuine {
		return false
	}
	rerouted := p.listing == nil || !sameRoutes(p.listing, l)
	pressing := rerouted || signer != p.signer
	m.keeper.relisted(p, pressing)
	h := &protocol.Hearsay{Lister: p.Name, Listing: *l}
	h.Listing.Trust = m.listings.shared(l.Trust)
	p.listing, p.signer, p.club = &h.Listing, signer, route.ClubOf(l.Trust, m.listing.Trust.Notaries)
	if from != "" && !p.linked {
		m.setLimits(p, nil)
	}
	if m.peers[p.Name] != p {
		return true // It has left while this waited its turn.
	}
	if m.spreader.Tell(m.now, p.Name, h, from, pressing); !p.watched {
		m.setLost(p, false)
	}
	switch {
	case p.Role == config.Wallet:
		m.redrawSite(p.Ledger) // No edge rests on a wallet's word.
	case rerouted:
		m.edges = nil
	case from != "":
		m.repriceSoon(p)
	default:
		m.reprice(p)
	}
	return true
}

// sameRoutes reports whether a later listing differs in nothing that decides whether there is a route, or in which mode.
// A longer gap counts as a price does: a connector that sleeps is asked first, and then tells of that itself.
func sameRoutes(a, b *protocol.Listing) bool {
	same := func(x, y protocol.Pair) bool { return x.From == y.From && x.To == y.To && x.Gap <= y.Gap }
	return a.Trust.Equal(b.Trust) && slices.EqualFunc(a.Pairs, b.Pairs, same)
}

// signed keeps nothing of the key, since few of a large network's are used again soon.
func signed(key protocol.PublicKey, statement protocol.Hash, l *protocol.Listing) bool {
	return protocol.VerifyOnce([]protocol.Check{{Key: key, Hash: statement, Signature: l.Signature}})
}

func signerOf(firm *protocol.Entry, l *protocol.Listing, good func(protocol.Key) bool) (protocol.Key, bool) {
	statement := l.Statement()
	for _, g := range slices.Backward(firm.Grants) {
		if g.Use == protocol.Signing && good(g.Key) && signed(g.Key.Value, statement, l) {
			return g.Key, true
		}
	}
	return protocol.Key{}, false
}

// ListStanding has our listing say whether every account accepts automatically, and tells those who watch us whether none does.
func (m *Market) ListStanding(all, none bool) {
	l := &m.listings
	l.stale, l.standing = l.stale || all != l.standing, all
	if none == l.noStanding {
		return
	}
	l.noStanding = none
	for _, p := range m.wallets {
		if p.watching {
			m.out.SendLazily(p.Name, &protocol.Unattended{None: none})
		}
	}
}

// ListConfirms has our listing ask for a Confirm before each payment.
func (m *Market) ListConfirms() {
	m.listings.confirms = true
	m.list(m.listing.Trust)
}

// relistGap is how long changes in our delays wait for each other, since every wallet checks each listing.
const relistGap = 500 * time.Millisecond

// relist tells the other wallets when our round trips, or our customers' standing consent, have changed.
func (m *Market) relist() {
	m.listings.stale = m.meter.Changed() && !slices.Equal(m.meter.Delays(), m.listing.Delays) || m.listings.stale
	if !m.listings.stale {
		return
	}
	if m.now.Sub(m.listing.Issued).Abs() < relistGap {
		m.out.WakeAt(m.listing.Issued.Add(relistGap))
		return
	}
	m.list(m.listing.Trust)
	for _, p := range m.wallets {
		if p.watching {
			m.out.SendLazily(p.Name, m.listing)
		}
	}
}

// ListedAtHome takes a listing from a replica of our own ledger, and passes it on. Other wallets need no link to that ledger.
func (m *Market) ListedAtHome(replica string, l *protocol.Listing) {
	if !slices.Contains(m.home.Replicas, replica) || !wellFormed(l) {
		return
	}
	m.retime(m.home.ID, m.listings.home == nil)
	m.listings.home = &protocol.Hearsay{Lister: replica, Listing: *l}
	m.redrawSite(m.home.ID)
	m.spreader.Tell(m.now, m.home.ID, m.listings.home, "", false)
	for _, p := range m.wallets {
		if p.watching {
			m.relay(p)
		}
	}
}

// WatchedAtHome tells our ledger's leader whom we trust, so that it measures those notaries.
func (m *Market) WatchedAtHome(replica string) {
	if slices.Contains(m.home.Replicas, replica) {
		m.listings.leader = replica
		m.out.Send(replica, m.listing)
	}
}

func (m *Market) homeListing() *protocol.Listing {
	if m.listings.home == nil {
		return nil
	}
	return &m.listings.home.Listing
}

func (m *Market) relay(to *Peer) {
	if m.listings.home != nil && to.Role == config.Wallet && to.Name != m.config.Name {
		m.out.SendLazily(to.Name, m.listings.home)
	}
}
