package wallet

import (
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/wallet/route"
	"example.com/relay/protocol"
)

// The market is what a wallet knows of the other firms.
type market struct {
	peers    map[string]*peer
	listers  []*peer // Connectors and wallets, in the directory's order.
	notaries []*peer // Those we trust, in the order of our trust. Nil if not in the directory.
	unheard  int
	surveyed bool // It has heard from everyone, whoever has gone since.

	inquiries  flow.Limit // By the wallet that asks.
	listings   listings
	graph      *route.Graph[*peer] // Nil when a price list has changed.
	founding   map[protocol.CommitteeID]*founding
	provided   bool             // It needs no committee founded ahead.
	notaryNews protocol.Instant // When a link to one was last made or lost.
	inquired   protocol.Instant // When we last looked for connectors to ask about. Zero if none is unknown.
}

// A peer is a connector, a wallet or a notary.
type peer struct {
	*config.Member
	linked   bool // It has answered our watch, and the link has held since.
	silent   bool // It let a proposal time out, and has said nothing since.
	willing  bool // A notary would take another seat.
	draining bool // A notary is leaving.
	behind   bool // A notary owes many verdicts.

	listing   *protocol.Listing // Kept while the peer is down.
	unread    *protocol.Listing // A later one, which waits its turn.
	firstHand bool              // The listing is not hearsay.
	club      route.Club
	sought    int                                       // How often we have asked other wallets for its listing.
	shown     map[protocol.CommitteeID]protocol.Instant // The charters sent on this link.

	rooms map[lane]room
	// Use it only if there is no other way: for everybody's payments, or for those of the last sender whom it let down.
	penalty, witnessPenalty penalty
	witness                 string
	conduct

	forged protocol.Instant // When it last sent a forged charter.
}

// A lane is a connector's account on a ledger or, with a destination, the part
// of it that our newcomers share when they pay there with much the same deadline.
type lane struct {
	ledger, destination string
	patience            int
}

// A room is a connector's latest word on how much it can pay out in a lane.
type room struct {
	amount protocol.Amount
	until  protocol.Instant
}

const (
	roomTime = 2 * time.Second

	firstPenalty = 4 * time.Second
	maxPenalty   = 10 * time.Minute
	forgiveness  = 10 * time.Minute // Without offence, after which strikes start again.
)

// survey meets the directory's members, and keeps what it knows of those that it has met.
func (w *Wallet) survey() {
	m, network, known := &w.market, w.config.Network, w.market.peers
	m.peers, m.founding = map[string]*peer{}, map[protocol.CommitteeID]*founding{}
	m.listers, m.graph, m.unheard, m.inquired = nil, nil, 0, w.now
	meet := func(member *config.Member) *peer {
		p := known[member.Name]
		if p == nil {
			p = &peer{Member: member, shown: map[protocol.CommitteeID]protocol.Instant{}, rooms: map[lane]room{}}
			w.watch(p)
		}
		m.peers[p.Name], p.Member = p, member
		if !p.linked {
			m.unheard++
		}
		return p
	}
	for i := range network.Members {
		if member := &network.Members[i]; member.Role == config.Connector || member.Role == config.Wallet {
			m.listers = append(m.listers, meet(member))
		}
	}
	m.notaries = make([]*peer, len(w.listing.Trust.Notaries))
	for i, key := range w.listing.Trust.Notaries {
		if member := network.Holder(key); member != nil && member.Role == config.Notary {
			m.notaries[i] = meet(member)
		}
	}
}

func (w *Wallet) watch(p *peer) {
	if p.Role == config.Notary {
		w.out.Send(p.Name, &protocol.WatchCharters{})
	} else {
		w.out.Send(p.Name, &protocol.WatchListing{})
	}
}

func (m *market) setLinked(p *peer, linked bool) {
	if linked && !p.linked {
		m.unheard--
		m.surveyed = m.surveyed || m.unheard == 0
	} else if p.linked && !linked {
		m.unheard++
	}
	p.linked = linked
}

func (w *Wallet) lost(p *peer) {
	if p.linked {
		w.market.setLinked(p, false)
		w.unanswered(p)
		if p.Role == config.Notary {
			w.market.notaryNews = w.now
		}
	}
	clear(p.shown)
	w.watch(p)
}

func (w *Wallet) chartered(p *peer, m *protocol.Charters) {
	if p.Role != config.Notary {
		return
	}
	if !p.linked {
		w.market.notaryNews = w.now
	}
	p.willing, p.draining, p.behind = m.Willing, m.Draining, m.Behind
	w.market.setLinked(p, true)
	for _, charter := range m.Charters {
		w.shown(p, charter)
	}
}

// shown takes a charter from a peer, unless that has just wasted our time with a forgery.
func (w *Wallet) shown(p *peer, c protocol.Charter) {
	if w.now.Sub(p.forged).Abs() > time.Second && w.charters.Add(c, w.listing.Trust) {
		p.forged = w.now
	}
}

func (w *Wallet) graph() *route.Graph[*peer] {
	m, network := &w.market, w.config.Network
	if m.graph != nil {
		return m.graph
	}
	m.graph = new(route.Graph[*peer])
	for _, p := range m.listers {
		// A connector's accounts have its name, so it must have one that an account can.
		if p.Role != config.Connector || p.listing == nil || !protocol.ValidName(p.Name) || p.Name == protocol.Mint {
			continue
		}
		for _, pair := range p.listing.Pairs {
			if network.Ledger(pair.From) != nil && network.Ledger(pair.To) != nil && 0 <= pair.Gap && pair.Gap <= config.LongestLock {
				m.graph.Add(route.Edge[*peer]{Connector: p, Pair: pair, Club: p.club})
			}
		}
	}
	return m.graph
}

func (p *peer) reachable() bool { return p.linked && !p.silent }

// avoided reports whether a sender should use the connector only if there is no other way.
func (p *peer) avoided(now protocol.Instant, sender string) bool {
	return now < max(p.penalty.until, p.resting) || now < p.witnessPenalty.until && sender == p.witness
}

// promising reports whether the connector has room, as far as we know.
func (p *peer) promising(now protocol.Instant, l lane, out protocol.Amount) bool {
	fits := func(r room) bool { return now >= r.until || out <= r.amount }
	return fits(p.rooms[lane{ledger: l.ledger}]) && fits(p.rooms[l])
}

// heed notes how much room a connector has. A refusal of one customer steers
// no other, since neither number depends on who asked.
func (p *peer) heed(now protocol.Instant, l lane, m *protocol.Answer) {
	p.rooms[lane{ledger: l.ledger}] = room{m.Room, now.Add(roomTime)}
	if m.Share < m.Room {
		p.rooms[l] = room{m.Share, now.Add(roomTime)}
	} else {
		delete(p.rooms, l)
	}
}

// penalize avoids a connector that took an escrow and did not do its part. One sender's word
// steers only its own payments: a connector may rightly serve a flood last, or turn it away.
func (p *peer) penalize(now protocol.Instant, sender string) {
	if sender != p.witness {
		if now.Sub(p.witnessPenalty.until) <= forgiveness {
			p.penalty.strike(now)
		}
		p.witness, p.witnessPenalty = sender, penalty{}
	}
	p.witnessPenalty.strike(now)
}

// A penalty lasts twice as long at each offence.
type penalty struct {
	until   protocol.Instant
	strikes int
}

// strike counts the payments that were already on their way as one offence.
func (s *penalty) strike(now protocol.Instant) {
	if now < s.until {
		return
	}
	if now.Sub(s.until) > forgiveness {
		s.strikes = 0
	}
	s.until = now.Add(min(firstPenalty<<s.strikes, maxPenalty))
	s.strikes = min(s.strikes+1, 10)
}
