package connector

import (
	"slices"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A receiver's wallet that hears nothing from a payment's origin sends its signature to the connectors that may be on the route.
// A receiver can sign and yet decline, so we claim with one only at the last, and only if we cannot learn how our outgoing hop has ended.

const (
	// maxSpares is how many of one wallet's may wait to be matched with our forwards, which is done once in matchEvery. As many may wait to be used.
	maxSpares  = 1 << 14
	matchEvery = 250 * time.Millisecond
)

type spares struct {
	unmatched map[string]map[protocol.PaymentID]protocol.Signature // By wallet.
	matched   protocol.Instant
	due       node.Timers[spare]
	waiting   map[string]int // How many of those each wallet has sent.
}

type spare struct {
	f         *forward
	wallet    string
	signature protocol.Signature
}

func (s *spares) take(wallet string, m *protocol.Signed) {
	if s.unmatched == nil {
		s.unmatched, s.waiting = map[string]map[protocol.PaymentID]protocol.Signature{}, map[string]int{}
	}
	if s.unmatched[wallet] == nil {
		s.unmatched[wallet] = map[protocol.PaymentID]protocol.Signature{}
	}
	for _, p := range m.Payments[:min(len(m.Payments), maxSpares-len(s.unmatched[wallet]))] {
		s.unmatched[wallet][p.Payment] = p.Signature
	}
}

// useSpares ends a round.
func (c *Connector) useSpares() {
	s := &c.spares
	if len(s.unmatched) > 0 && c.now.Sub(s.matched).Abs() >= matchEvery {
		c.matchSpares()
	} else if len(s.unmatched) > 0 {
		c.out.WakeAt(s.matched.Add(matchEvery))
	}
	checks := 0
	for spare := range s.due.Due(c.now) {
		f := spare.f
		s.waiting[spare.wallet]--
		inDoubt := f.stage != ended || f.to.restoredSince(f.in.PreparedAt)
		if !inDoubt || !f.from.claims.Holds(f.in.ID) {
			continue
		}
		if f.in.Terms.Accepted(&protocol.Proof{Signature: spare.signature}) {
			f.from.claims.Hear(&f.to.venue, protocol.Claim{Escrow: f.in.ID, Signature: spare.signature, Payment: &f.payment}, f.in.Expiry)
		}
		if checks++; checks == checksPerRound {
			break
		}
	}
	c.out.WakeAt(s.due.Next())
}

// matchSpares gives a forward one at most, from its receiver's wallet. It is used when half of the forward's gap is left.
func (c *Connector) matchSpares() {
	var found []spare
	for _, f := range c.forwards {
		if f.in.Terms.Mode != protocol.Universal || f.hasSpare {
			continue
		}
		if destination := c.config.Network.Ledger(f.leg.Destination); destination != nil {
			if signature, ok := c.spares.unmatched[destination.Wallet][f.payment]; ok {
				f.hasSpare, found = true, append(found, spare{f, destination.Wallet, signature})
			}
		}
	}
	slices.SortFunc(found, func(a, b spare) int { return a.f.key.Compare(b.f.key) })
	for _, s := range found {
		if c.spares.waiting[s.wallet] < maxSpares {
			c.spares.waiting[s.wallet]++
			c.spares.due.Add(s.f.in.Expiry.Add(-s.f.in.Expiry.Sub(s.f.leg.Out.Expiry)/2), s)
		}
	}
	clear(c.spares.unmatched)
	c.spares.matched = c.now
}
