package market

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// A handshake costs as much as several payments, and a wallet's first seconds of load need hundreds. So in a large network it
// links ahead to as many peers as it would in a small one, the nearest first, and keeps those. See journal/the-start.md.
const (
	// aheadAtOnce is how many links it waits for at a time.
	aheadAtOnce = 32
	// Within aheadLull of a payment it leaves aheadGap between them, since under load the links that are needed come first.
	aheadLull = time.Second
	aheadGap  = 100 * time.Millisecond
	// It greets so many peers in each greetGap, which takes a fifth of that.
	greetAtOnce = 16
	greetGap    = 10 * time.Millisecond
	// strangerHops is how much further a firm seems that does not trust all our notaries. Fewer of our payments can use it.
	strangerHops = 2
)

type linkingAhead struct {
	chosen    *config.Directory // In which the peers were chosen. Nil until they are.
	unasked   []*Peer
	asked     []*Peer
	ungreeted []*Peer
	greeted   protocol.Instant
	busy      protocol.Instant // When a payment last passed.
	woke      protocol.Instant
}

// linkAhead chooses the peers once it knows all that it soon will of the market, and wakes a few at a time.
func (m *Market) linkAhead() {
	a := &m.ahead
	if a.chosen != m.config.Network && (m.unheard == 0 || m.hearing.reviewed == m.now && !slices.ContainsFunc(m.listers, m.awaited)) {
		a.chosen, a.unasked = m.config.Network, m.chooseNear()
	}
	a.asked = slices.DeleteFunc(a.asked, func(p *Peer) bool { return p.linked || p.lost || !p.watched })
	for ; len(a.unasked) > 0 && len(a.asked) < aheadAtOnce; a.unasked = a.unasked[1:] {
		if m.lately(a.busy) && m.now.Sub(a.woke).Abs() < aheadGap {
			m.out.WakeAt(a.woke.Add(aheadGap))
			return
		}
		if p := a.unasked[0]; !p.watched {
			m.Wake(p)
			a.asked, a.woke = append(a.asked, p), m.now
		}
	}
}

// greetAhead does what a first payment would for each peer that is linked: it shows the charters, and both ends work out the key for letters.
// That is half a handshake's work. Once there are payments it leaves the rest to them.
func (m *Market) greetAhead() {
	a := &m.ahead
	switch {
	case len(a.ungreeted) == 0:
	case m.lately(a.busy):
		a.ungreeted = nil
	case !m.provided:
	case m.now.Sub(a.greeted).Abs() < greetGap:
		m.out.WakeAt(a.greeted.Add(greetGap))
	default:
		n := min(len(a.ungreeted), greetAtOnce)
		for _, p := range a.ungreeted[:n] {
			m.greet(p)
		}
		if a.ungreeted, a.greeted = a.ungreeted[n:], m.now; len(a.ungreeted) > 0 {
			m.out.WakeAt(m.now.Add(greetGap))
		}
	}
}

func (m *Market) greet(p *Peer) {
	if !p.linked || p.Name == m.config.Name {
		return
	}
	for _, c := range m.running() {
		if p.club.Join(c.members).Viable() {
			m.Show(p, c.id, c.charter)
		}
	}
	if m.Payee != nil {
		m.Payee(p)
	}
}

func (m *Market) lately(t protocol.Instant) bool { return m.now.Sub(t).Abs() < aheadLull }

// linking is how many peers a wallet with no payments has yet to hear from, of those that it links ahead to.
func (m *Market) linking() int {
	if m.lately(m.ahead.busy) {
		return 0
	}
	ungreeted := 0
	if m.provided {
		ungreeted = len(m.ahead.ungreeted)
	}
	return len(m.ahead.unasked) + len(m.ahead.asked) + ungreeted
}

// chooseNear marks the peers that payments are likeliest to need, and returns them, the nearest first.
func (m *Market) chooseNear() []*Peer {
	hops, room := m.hopsFromHome(), m.config.LinkAhead()
	far := map[*Peer]int{}
	var near []*Peer
	for _, p := range m.listers {
		if p.near = false; p.kept {
			room--
		} else if n, leads := leadsAway(p, hops); leads || m.small() {
			if !leads {
				n = protocol.MaxHops
			}
			if bits.OnesCount64(p.club.Notaries) < len(m.notaries) {
				n += strangerHops
			}
			far[p], near = n, append(near, p)
		}
	}
	slices.SortStableFunc(near, func(a, b *Peer) int { return cmp.Compare(far[a], far[b]) })
	near = near[:min(len(near), max(room, 0))]
	for _, p := range near {
		p.near = true
	}
	return near
}

// hopsFromHome has the fewest connectors between our ledger and each that a payment can reach.
func (m *Market) hopsFromHome() map[string]int {
	hops := map[string]int{m.home.ID: 0}
	for n, reached := 0, 0; n < protocol.MaxHops-1 && reached < len(hops); n++ {
		reached = len(hops)
		for _, p := range m.listers {
			for i := 0; p.listing != nil && i < len(p.listing.Pairs); i++ {
				pair := &p.listing.Pairs[i]
				if at, known := hops[pair.From]; known && at == n && m.joins(pair) {
					if _, known := hops[pair.To]; !known {
						hops[pair.To] = n + 1
					}
				}
			}
		}
	}
	return hops
}

// leadsAway reports whether a peer is on, or at the end of, some shortest way from our ledger, and how far along.
func leadsAway(p *Peer, hops map[string]int) (least int, leads bool) {
	if p.Role == config.Wallet {
		least, leads = hops[p.Ledger]
		return least, leads
	}
	for i := 0; p.listing != nil && i < len(p.listing.Pairs); i++ {
		from, reached := hops[p.listing.Pairs[i].From]
		if to := hops[p.listing.Pairs[i].To]; reached && to > from && (!leads || to < least) {
			least, leads = to, true
		}
	}
	return least, leads
}
