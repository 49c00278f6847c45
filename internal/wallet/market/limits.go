package market

import (
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// A connector's Limits come just before each of its listings, and are kept and saved for as long as that is. Hearsay has none.

// heardLimits are the Limits of a listing, and when we heard them. The times that they give run from then.
type heardLimits struct {
	protocol.Limits
	At protocol.Instant
}

func (m *Market) limited(p *Peer, msg *protocol.Limits) {
	overlong := func(l protocol.Limit) bool { return max(len(l.From), len(l.To)) > protocol.MaxName }
	if p.Role == config.Connector && p.watched && len(msg.Pairs) <= protocol.MaxPairs && !slices.ContainsFunc(msg.Pairs, overlong) {
		p.nextLimits = &heardLimits{*msg, m.now}
	}
}

// takeLimits follows a listing that a peer has sent itself.
func (m *Market) takeLimits(p *Peer) {
	// A feed changes its pairs' limits as often as their prices, and those can wait to be saved.
	same := func(a, b protocol.Limit) bool { return a == b || a.Lasts != 0 && b.Lasts != 0 }
	if was, next := p.limits, p.nextLimits; next != nil && (was == nil || was.Hold != next.Hold || !slices.EqualFunc(was.Pairs, next.Pairs, same)) {
		// In a large network each payment may wake a connector, and one write has the listings of thousands.
		m.keeper.relisted(p, was != nil || p.kept)
	}
	m.setLimits(p, p.nextLimits)
	p.nextLimits = nil
}

// binding returns the limits to go by, or nil. Those of a connector that sleeps may have risen, and a quote that they refused would not wake it.
func (p *Peer) binding() *protocol.Limits {
	if p.limits == nil || !p.linked && p.Reachable() {
		return nil
	}
	return &p.limits.Limits
}

// Unknowable is true of an edge whose connector cannot be asked, and has never told us the limits of its listing.
func Unknowable(e *Edge) bool {
	c := e.Connector
	return c.limits == nil && !c.firstHand && !c.Reachable()
}

// Offered is false of a pair that is listed only for the quotes that are still firm, or whose price has ended. A connector that has hung cannot withdraw that.
func (m *Market) Offered(e *Edge, _ protocol.Amount) bool {
	limit := e.Connector.binding().Of(&e.Pair)
	return limit.Largest > 0 && (limit.Lasts == 0 || m.now.Sub(e.Connector.limits.At).Abs() < limit.Lasts)
}
