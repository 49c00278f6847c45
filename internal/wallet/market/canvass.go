package market

import (
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// Any sleeping connector may have lowered its price since we heard of it. So all are asked before an order is called too expensive.
const (
	maxCanvassed = 64          // At once, since each needs a link.
	canvassTime  = time.Second // For each, beyond its round trips.
	// canvassStands is how long the answers count. It outlasts an order's longest pause.
	canvassStands = 5 * time.Second
)

type canvass struct {
	unasked []*Peer
	asked   []canvassed
	ended   protocol.Instant
}

type canvassed struct {
	*Peer
	at protocol.Instant
}

// onHearsay reports whether a connector could tell us its prices, and has not.
func onHearsay(p *Peer) bool {
	return p.Role == config.Connector && p.listing != nil && !p.firstHand && p.Reachable()
}

// Canvassing reports whether Price is waiting for such answers.
func (m *Market) Canvassing() bool { return len(m.canvass.asked) > 0 }

// pricesInDoubt is Canvassing, but begins to ask if that is called for.
func (m *Market) pricesInDoubt() bool {
	if c := &m.canvass; !m.Canvassing() && m.now.Sub(c.ended).Abs() >= canvassStands {
		c.unasked = m.listers
	}
	m.canvassOn()
	return m.Canvassing()
}

func (m *Market) canvassOn() {
	c, began := &m.canvass, m.Canvassing()
	c.asked = slices.DeleteFunc(c.asked, func(q canvassed) bool {
		if onHearsay(q.Peer) && m.now.Sub(q.at).Abs() >= canvassTime+m.AnswerTime(q.Peer) {
			m.TimedOut(q.Peer)
		}
		return !onHearsay(q.Peer)
	})
	for ; len(c.unasked) > 0 && len(c.asked) < maxCanvassed; c.unasked = c.unasked[1:] {
		if p := c.unasked[0]; onHearsay(p) {
			m.wakeFor(p, checkEvery)
			c.asked = append(c.asked, canvassed{p, m.now})
		}
	}
	for _, q := range c.asked {
		m.out.WakeAt(q.at.Add(canvassTime + m.AnswerTime(q.Peer)))
	}
	if began && !m.Canvassing() {
		c.ended = m.now
	}
}
