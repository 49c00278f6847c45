// Package market is what a wallet knows of the other firms: their listings, their conduct
// and the committees. It finds the routes that payments take.
package market

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/link/delay"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/market/gossip"
	"example.com/relay/internal/wallet/market/route"
	"example.com/relay/protocol"
)

// A Market is what a wallet knows of the other firms.
type Market struct {
	// Payee and Payer, if set, prepare for letters to a peer, and from one. See ahead.go.
	Payee func(*Peer)
	Payer func(writer, reader protocol.PublicKey)
	// Machine is how crowded ours is.
	Machine node.Crowding

	lists counterparties

	config  *config.Node
	home    *config.Ledger
	out     *node.Outbox
	now     protocol.Instant
	started protocol.Instant
	listing *protocol.Listing // Our own.

	peers    map[string]*Peer
	listers  []*Peer // Connectors and then wallets, in the directory's order.
	wallets  []*Peer // The end of that. In a large network they are a tenth of it.
	notaries []*Peer // Those we trust, in the order of our trust. Nil if not in the directory.
	shut     bool    // See Open.
	unheard  int
	surveyed bool // It has heard from everyone, whoever has gone since.

	onset, loadedAt protocol.Instant // When the longest beat began, and when it last held.

	listings listings
	hearing  hearing
	canvass  canvass
	ahead    linkingAhead
	spreader *gossip.Spreader
	meter    *delay.Meter
	atlas    atlas
	drawing  uint64 // Counts changes to the atlas.
	missed   missed
	timings  timings
	archive  archive
	keeper   keeper
	edges    *route.Graph[*Peer] // Nil when the routes have changed.
	lacking  lacking
	committees

	sounding   []*Peer // See pulse.go.
	soundedAll protocol.Instant
}

// New starts watching the peers that it keeps.
func New(c *config.Node, out *node.Outbox, now protocol.Instant) *Market {
	m := &Market{config: c, home: c.Network.Ledger(c.Self().Ledger), out: out, now: now, started: now, shut: true, listings: newListings()}
	m.endings = map[string][]protocol.CommitteeID{}
	m.charters, m.records = protocol.Chartered{}, map[protocol.CommitteeID]*protocol.Charter{}
	m.meter = delay.NewMeter(c.Key.Secret("echoes", &now), out)
	m.spreader, m.hearing.checked, m.hearing.random = gossip.New(out), now, rand.New(rand.NewChaCha8(c.Key.Secret("visits", &now)))
	m.founding = map[string]*founding{}
	m.timings.parties, m.demands.Size = map[party]*timing{}, 64
	m.list(c.Trust.Keys())
	m.survey()
	return m
}

func (m *Market) list(trust protocol.Trust) {
	m.listing = &protocol.Listing{Issued: m.now, Trust: trust, Standing: m.listings.standing, Invite: m.listings.confirms, Delays: m.meter.Delays()}
	m.listings.stale = false
	m.redrawSite(m.home.ID)
	m.listing.Signature = m.config.Signer(m.now).Sign(m.listing.Statement())
}

// SetTime begins a step or a round.
func (m *Market) SetTime(now protocol.Instant) { m.now = now }

// Step takes any input from a peer, and acts on those that are for the market.
func (m *Market) Step(p *Peer, input any) {
	p.silent = false
	p.hear(m.now) // After a Down it is asked anyway, until it has told its room again.
	switch msg := input.(type) {
	case node.Down:
		p.forgetShown()
		p.forgetRooms()
		m.unwatched(p)
		m.watch(p)
	case *protocol.Room:
		m.roomed(p, msg)
	case *protocol.Crowded:
		if !m.Settling() || node.Crowding(msg.Percent) >= node.Robbed {
			p.machine, p.machineUntil = node.Crowding(msg.Percent), m.now.Add(protocol.CrowdedFor)
		}
	case *protocol.Limits:
		m.limited(p, msg)
	case *protocol.Pledge:
		p.pledged(msg)
	case *protocol.PriceTags:
		p.tagged(msg)
	case *protocol.Listing:
		m.listed(p, msg)
	case *protocol.Echo:
		m.meter.Hear(m.now, p.Name, msg)
	case *protocol.WatchMarket:
		if p.Role == config.Wallet {
			m.spreader.Add(m.now, p.Name)
		}
	case *protocol.Informed:
		m.informedBy(p)
	case *protocol.Unwatch:
		m.unwatched(p)
	case *protocol.Hearsay:
		m.overheard(p, msg)
	case *protocol.Charters:
		m.chartered(p, msg)
	case *protocol.WatchListing:
		p.watching = p.Role == config.Wallet
		m.out.Send(p.Name, m.listing)
		m.relay(p)
		if m.listings.noStanding {
			m.out.Send(p.Name, &protocol.Unattended{None: true})
		}
	case *protocol.Unattended:
		p.noStanding = msg.None
	case *protocol.Charter:
		if m.shown(p, *msg); m.Payer != nil && p.Role == config.Wallet {
			m.Payer(p.Reader(m.now), m.config.Self().Reader(m.now))
		}
	}
}

// Strain says how long the process has lately had to wait for a CPU.
func (m *Market) Strain(s node.Strain) { m.meter.Strain = s }

// Beat says how long the network gathers its work.
func (m *Market) Beat(every time.Duration) {
	if every >= protocol.LongestLedgerBeat && m.meter.Beat < protocol.LongestLedgerBeat && m.now.Sub(m.loadedAt).Abs() > node.Settling {
		m.onset = m.now
	}
	if m.meter.Beat = every; every >= protocol.LongestLedgerBeat {
		m.loadedAt = m.now
	}
}

// Settling reports whether the network has only lately come under the longest beat. Everybody seems slow then.
func (m *Market) Settling() bool {
	return m.meter.Beat >= protocol.LongestLedgerBeat && m.now.Sub(m.onset).Abs() < node.Settling
}

// Busy says that payments are passing through our ledger.
func (m *Market) Busy() {
	m.meter.Busy()
	m.ahead.busy = m.now
}

// Unlink notes that the link to a peer is down, and reports whether that is news.
func (m *Market) Unlink(p *Peer) bool {
	if p.lost || !p.watched {
		return false
	}
	m.setLinked(p, false)
	if p.Role == config.Notary {
		m.notaryNews = m.now
	}
	return true
}

// Ready ends a round.
func (m *Market) Ready() {
	m.foundAhead()
	m.foundSuccessors()
	m.keepSounding()
	m.review()
	m.linkAhead()
	m.greetAhead()
	m.drawAhead()
	m.meter.Ready(m.now)
	m.relist()
	m.spreader.Ready(m.now)
	m.endSuccession()
	if !m.Acquainted() && m.hearing.informed != 0 {
		m.out.WakeAt(m.hearing.informed.Add(linkTime))
	}
	m.save()
	m.keepListings()
}

// trustGrace is how long after a change of trust we still take an escrow under
// the old one: we may have agreed to it a moment before.
const trustGrace = 5 * time.Second

// Reload adopts a new directory and trust, and returns the peers that have left.
func (m *Market) Reload(c *config.Node) (gone []*Peer) {
	rekeyed := c.Signer(m.now).Public() != m.config.Signer(m.now).Public()
	m.config, m.home = c, c.Network.Ledger(m.home.ID)
	trust, old := c.Trust.Keys(), m.listing.Trust
	changed := !trust.Equal(old)
	if changed {
		m.formerTrust, m.formerUntil = old, m.now.Add(trustGrace)
	}
	if changed || rekeyed {
		m.list(trust)
		m.WatchedAtHome(m.listings.leader)
	}
	known := m.peers
	m.survey()
	for _, p := range m.listers {
		if p.listing != nil {
			p.club = route.ClubOf(p.listing.Trust, trust.Notaries)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(known)) {
		switch p := known[name]; {
		case m.peers[name] == nil:
			p.linked, p.lost, p.watched, gone = false, true, false, append(gone, p)
			m.unwatched(p)
			m.meter.Forget(name)
		case changed && p.watching:
			m.out.Send(name, m.listing)
		case changed && p.Role == config.Notary:
			m.watch(p) // For the charters that we would not keep before.
		}
	}
	return gone
}

// Peer returns a connector, a wallet or a trusted notary, or nil.
func (m *Market) Peer(name string) *Peer { return m.peers[name] }

// Unheard is the number of peers that we have tried in vain to reach, or of which we know nothing, or to which we are linking ahead.
func (m *Market) Unheard() int { return m.unheard + m.linking() }

// surveyTime is how long a starting wallet waits for price lists before it
// routes with those that it has.
const surveyTime = 2 * time.Second

// linkTime is how long it waits for the peers that it keeps, once a source has given it every listing.
const linkTime = 100 * time.Millisecond

// Surveyed reports whether we know enough to route.
func (m *Market) Surveyed() bool { return m.hearing.hurried || m.Acquainted() }

// Acquainted reports whether our peers have spoken, or have had their whole time to.
func (m *Market) Acquainted() bool {
	return m.surveyed || m.now.Sub(m.started).Abs() > surveyTime || m.hearing.informed != 0 && m.now.Sub(m.hearing.informed).Abs() >= linkTime
}

// Troubles names the peers that are out of reach, those that sleep, and those that some sender avoids.
func (m *Market) Troubles(now protocol.Instant) (unheard, asleep, avoiding []string) {
	unheard, avoiding = []string{}, []string{}
	for _, name := range slices.Sorted(maps.Keys(m.peers)) {
		p := m.peers[name]
		if !p.watched {
			asleep = append(asleep, name)
		}
		if !p.Reachable() {
			unheard = append(unheard, p.Name)
		} else if p.Shunned(now) {
			avoiding = append(avoiding, p.Name)
		}
	}
	return unheard, asleep, avoiding
}

// survey meets the directory's members, and keeps what it knows of those that it has met.
func (m *Market) survey() {
	network, known := m.config.Network, m.peers
	m.peers = map[string]*Peer{}
	m.listers, m.ordered, m.hearing.reviewed = nil, nil, cmp.Or(m.hearing.reviewed, m.now)
	m.redraw()
	m.unheard = 0
	meet := func(member *config.Member) *Peer {
		p := known[member.Name]
		if p == nil {
			p = &Peer{Member: member, lost: true, shown: map[protocol.CommitteeID]protocol.Instant{}, rooms: map[Lane]room{}}
		}
		m.peers[p.Name], p.Member = p, member
		if p.lost {
			m.unheard++
		}
		return p
	}
	for _, name := range slices.Concat(network.Names(config.Connector), network.Names(config.Wallet)) {
		m.listers = append(m.listers, meet(network.Member(name)))
	}
	m.wallets = m.listers[len(network.Names(config.Connector)):]
	m.notaries = make([]*Peer, len(m.listing.Trust.Notaries))
	for i, key := range m.listing.Trust.Notaries {
		if member := network.Identified(key); member != nil && member.Role == config.Notary {
			m.notaries[i] = meet(member)
		}
	}
	m.hearing.allow(len(m.listers) + len(network.Ledgers))
	kept := m.keep()
	for _, p := range slices.Concat(m.listers, m.notaries) {
		if p != nil {
			if p.kept = kept[p] || p.Role == config.Notary; p.kept && !p.watched {
				m.beginWatch(p)
			}
		}
	}
}
