package market

import (
	"cmp"
	"slices"
	"time"

	"example.com/relay/protocol"
)

// A machine that loses power closes no link, and a universal escrow for its connector stays locked until it expires.
// So a connector that has shown no life for a while is asked before such an escrow is locked for it. One that is in use shows life by carrying payments.

const (
	// freshFor leaves a commit's time of the second after which nothing is to be locked for a silent connector.
	freshFor = 800 * time.Millisecond
	// To ask a distant connector first would cost a payment a round trip. So it is sent an echo every soundEvery, until soundFor after its last use.
	distant    = 50 * time.Millisecond
	soundEvery = 400 * time.Millisecond
	soundFor   = 20 * time.Second
)

// A pulse is what we know of whether a connector is alive.
type pulse struct {
	alive   protocol.Instant // When it last surely was.
	sounded protocol.Instant // When we sent it an echo that it has yet to answer, or zero.
	tried   protocol.Instant // When we first sent it a payment since it last showed life, or zero.
	until   protocol.Instant // The end of its sounding, or zero.
}

func (p *pulse) hear(now protocol.Instant) { p.alive, p.sounded, p.tried = now, 0, 0 }

func (p *pulse) try(now protocol.Instant) { p.tried = cmp.Or(p.tried, now) }

// Lively reports whether money may be locked for a connector unasked, as far as its silence goes. An atomic escrow can be withdrawn
// without the connector, so that is then given the benefit of the doubt, until a payment has gone quiet or a distant one leaves an echo unanswered.
func (m *Market) Lively(c *Peer, mode protocol.Mode) bool {
	lag := m.meter.Strain.Lag()
	if m.now.Sub(c.alive).Abs() < freshFor+lag {
		return true
	}
	switch trip := m.RoundTrip(c); {
	case mode != protocol.Atomic:
		return false
	case trip < distant:
		return c.tried == 0 || m.now.Sub(c.tried).Abs() < freshFor+lag
	default:
		return c.sounded == 0 || m.now.Sub(c.sounded) < trip+soundEvery+lag
	}
}

// Sound follows the choice of a plan.
func (m *Market) Sound(plan *Plan, mode protocol.Mode) {
	for _, e := range plan.Edges {
		c := e.Connector
		if m.now.Sub(c.alive) < soundEvery || m.RoundTrip(c) < distant {
			continue
		}
		if m.sound(c); mode == protocol.Universal {
			if c.pulse.until == 0 {
				m.sounding = append(m.sounding, c)
			}
			c.pulse.until = m.now.Add(soundFor)
		}
	}
}

func (m *Market) sound(c *Peer) {
	if c.sounded == 0 && c.linked {
		c.sounded = m.now
		m.out.Send(c.Name, &protocol.Echo{})
	}
}

// keepSounding sends all its echoes in one round.
func (m *Market) keepSounding() {
	if len(m.sounding) == 0 {
		return
	}
	if m.now.Sub(m.soundedAll).Abs() >= soundEvery {
		m.soundedAll = m.now
		m.sounding = slices.DeleteFunc(m.sounding, func(c *Peer) bool {
			if left := c.pulse.until.Sub(m.now); left <= 0 || left > soundFor {
				c.pulse.until = 0
				return true
			}
			m.sound(c)
			return false
		})
	}
	m.out.WakeAt(m.soundedAll.Add(soundEvery))
}
