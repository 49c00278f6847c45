package connector

import (
	"maps"
	"slices"
	"time"

	"example.com/relay/protocol"
)

// setGaps gives each pair the gap that is safe by what its ledgers say now, and reports whether that changed any.
// A ledger that we have yet to open has said nothing beyond its entry.
func (c *Connector) setGaps(pairs []protocol.Pair) (changed bool) {
	bounds := func(ledger string) protocol.Bounds {
		if a := c.accounts[ledger]; a != nil {
			return a.ledger.Bounds()
		}
		return c.config.Network.Ledger(ledger).Bounds()
	}
	for i, p := range pairs {
		safe := protocol.SafeGap(bounds(p.From), bounds(p.To), c.settings.Downtime.Duration)
		pairs[i].Gap, changed = safe, changed || safe != p.Gap
	}
	return changed
}

// leastGap is the shortest that we take. A payment that was under way when a ledger's failover grew is no fault of its sender's.
func (c *Connector) leastGap(from, to *account) time.Duration {
	return protocol.SafeGap(from.ledger.BoundsInForce(c.now), to.ledger.BoundsInForce(c.now), c.settings.Downtime.Duration)
}

// relist tells the wallets that a ledger's failover has changed, and our gaps with it.
func (c *Connector) relist() {
	if !c.setGaps(c.listing.Pairs) {
		return
	}
	c.issue(c.offer(c.settings, c.listing))
	for _, wallet := range slices.Sorted(maps.Keys(c.watchers)) {
		c.out.Send(wallet, c.offered)
	}
}
