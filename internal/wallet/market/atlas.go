package market

import (
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/link/delay"
	"example.com/relay/protocol"
)

// No connector's or notary's word about delay counts. Each delay is listed by
// the ledger or the wallet that waits for it, and the atlas puts those together.

// An atlas has a site for each ledger that a plan has needed. It is dropped when a listing changes.
type atlas map[string]*site

// A site is a ledger and its wallet. Its delays are one way.
type site struct {
	commit         time.Duration
	ledger, wallet delays
	toWallet       time.Duration // From the ledger to its own.
	walletName     string
}

// delays are those of one listing.
type delays struct {
	peers    map[string]time.Duration
	bound    time.Duration   // Its ledger's published one.
	rest     time.Duration   // For a peer that it does not name.
	notaries []time.Duration // In the order of our trust.
	missing  uint64          // A bit for each of those whose votes are often missing,
	guessed  uint64          // and for each that it does not name.
}

// longestDelay keeps sums of a stranger's figures from overflowing.
const longestDelay = time.Minute

func plausible(d time.Duration) time.Duration { return min(max(d, 0), longestDelay) }

func (d *delays) to(peer string) time.Duration {
	if listed, ok := d.peers[peer]; ok {
		return listed
	}
	return d.rest
}

func (m *Market) readDelays(l *protocol.Listing, bound time.Duration) delays {
	d := delays{peers: map[string]time.Duration{}, bound: plausible(bound), notaries: make([]time.Duration, len(m.notaries))}
	missing := map[string]bool{}
	if l != nil {
		for _, seen := range l.Delays {
			d.peers[seen.Peer], missing[seen.Peer] = plausible(seen.RoundTrip)/2, seen.Missing >= delay.OftenMissing
		}
	}
	rest, whole := d.peers[delay.Everyone]
	if d.rest = d.bound; whole {
		d.rest = rest
	}
	for i, p := range m.notaries {
		if p == nil {
			continue
		}
		d.notaries[i] = d.to(p.Name)
		if _, named := d.peers[p.Name]; !named && !whole {
			d.guessed |= 1 << i
		}
		if missing[p.Name] {
			d.missing |= 1 << i
		}
	}
	return d
}

// site returns what is known of a ledger in the directory. What it has not listed is taken at its published bounds.
func (m *Market) site(ledger string) *site {
	if s := m.atlas[ledger]; s != nil {
		return s
	}
	l := m.config.Network.Ledger(ledger)
	bounds := l.Bounds()
	var ledgers, wallets *protocol.Listing
	if p := m.peers[l.Wallet]; ledger == m.home.ID {
		ledgers, wallets = m.homeListing(), m.listing
	} else if p != nil {
		ledgers, wallets = p.ledgers, p.listing
	}
	s := &site{commit: plausible(bounds.Commit), ledger: m.readDelays(ledgers, bounds.Message), wallet: m.readDelays(wallets, bounds.Message), walletName: l.Wallet}
	if ledgers != nil {
		s.commit = plausible(ledgers.Commit)
	}
	s.toWallet, s.wallet.peers[l.Wallet] = s.ledger.to(l.Wallet), 0
	m.atlas[ledger] = s
	return s
}

// redraw drops what was made from listings.
func (m *Market) redraw() { m.edges, m.atlas, m.drawing = nil, atlas{}, m.drawing+1 }

// redrawSite drops what was made from one ledger's listings.
func (m *Market) redrawSite(ledger string) {
	delete(m.atlas, ledger)
	m.drawing++
}

// reach is the delay from a site's wallet to another's ledger. If it does not measure that one's wallet, the way by a notary that both measure is no shorter.
func (s *site) reach(other *site) time.Duration {
	if d, measured := s.wallet.peers[other.walletName]; measured {
		return d + other.toWallet
	}
	d := s.wallet.bound + other.toWallet
	for i := 0; i < len(s.wallet.notaries) && d > 0; i++ {
		d = min(d, s.wallet.notaries[i]+other.ledger.notaries[i])
	}
	if len(s.wallet.notaries) == 0 {
		return min(d, s.wallet.rest+other.toWallet)
	}
	return d
}

// between is the delay from a site's wallet to a connector, by way of whichever of its ledgers is quicker. For every
// wallet to measure every connector would cost more than the payments do, and a good connector is beside a ledger.
func (m *Market) between(s *site, connector string, pair *protocol.Pair) time.Duration {
	via := func(ledger string) time.Duration {
		l := m.site(ledger)
		return s.reach(l) + l.ledger.to(connector)
	}
	return min(via(pair.From), via(pair.To))
}

// crossing is the time from an edge's incoming escrow to its outgoing one, if it waits for that.
func (m *Market) crossing(connector string, pair *protocol.Pair) time.Duration {
	out := m.site(pair.To)
	return m.site(pair.From).ledger.to(connector) + out.ledger.to(connector) + out.commit
}

// Distance is the delay one way that a ledger lists for a connector, if any, as far as its published bound allows.
func (m *Market) Distance(ledger, connector string) time.Duration {
	d := &m.site(ledger).ledger
	return min(d.peers[connector], d.bound)
}

// RoundTrip is the least that an answer from a peer should take.
func (m *Market) RoundTrip(p *Peer) time.Duration {
	if p.Role != config.Connector { // Those are never measured.
		if d, ok := m.meter.RoundTrip(p.Name); ok {
			return plausible(d)
		}
	}
	if t := &p.trip; t.drawing != m.drawing || t.listing != p.listing {
		*t = trip{m.drawing, p.listing, m.listedRoundTrip(p)}
	}
	return p.trip.takes
}

// A trip is a peer's round trip by some drawing of the atlas, and some listing of its own.
type trip struct {
	drawing uint64
	listing *protocol.Listing
	takes   time.Duration
}

func (m *Market) listedRoundTrip(p *Peer) time.Duration {
	if p.Role == config.Wallet && !p.kept {
		return 2 * m.site(m.home.ID).reach(m.site(p.Ledger))
	}
	d := m.home.Bounds().Message
	if p.Role == config.Connector && p.listing != nil {
		for i := range p.listing.Pairs {
			if pair := &p.listing.Pairs[i]; m.joins(pair) {
				return 2 * m.between(m.site(m.home.ID), p.Name, pair)
			}
		}
	}
	return 2 * d
}

// AnswerTime is RoundTrip, and the two that it takes to make a link if there is none yet.
func (m *Market) AnswerTime(p *Peer) time.Duration {
	if !p.linked {
		return 3 * m.RoundTrip(p)
	}
	return m.RoundTrip(p)
}

// joins reports whether a pair is between two ledgers of the directory.
func (m *Market) joins(pair *protocol.Pair) bool {
	return m.config.Network.Ledger(pair.From) != nil && m.config.Network.Ledger(pair.To) != nil
}
