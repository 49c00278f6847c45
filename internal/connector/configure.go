package connector

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/prices"
	"example.com/relay/internal/connector/trail"
	"example.com/relay/protocol"
)

// Configure adopts prices, limits, trust and a directory, and tells the wallets that are watching.
// Proposals that we have agreed to keep their price. On an error nothing changes.
func (c *Connector) Configure(now protocol.Instant, next *config.Node) error {
	settings := next.Connector
	listing, err := prices.ListingOf(next, now)
	if err != nil {
		return err
	}
	if err := settings.Limits.Check(); err != nil {
		return fmt.Errorf("%s: %w", next.Path, err)
	}
	if err := c.checkDropped(listing); err != nil {
		return fmt.Errorf("%s: %w", next.Path, err)
	}
	if err := c.prices.Check(next); err != nil {
		return err
	}
	c.now, c.config, c.settings = now, next, settings
	c.trails = trail.NewSealer(next.Key, next.Held())
	c.postbox.SetKeys(next.Key, next.Held())
	c.ledgers.SetDirectory(next.Network)
	c.reconciler.Reload(next)
	c.prices.Uncovered = c.uncovered
	news := c.prices.Adopt(now, next, listing, c.boundsOf)
	c.retrusted = false
	for _, m := range c.charters {
		c.retrusted = c.retrusted || !c.prices.Listing().Trust.Accepts(&m.Committee)
	}
	for _, ledger := range ledgersOf(listing) {
		a := c.open(ledger)
		a.pool.SetLimits(settings.Limits)
		a.position.floor, a.position.ceiling = settings.Floor[ledger], settings.Ceiling[ledger]
		a.news.due = now // Wallets that expect a yes must hear of tighter limits.
		if a.hasBalance {
			c.warn(a) // Its mark may have moved.
		}
		if !a.chosen {
			c.choose(a)
		}
	}
	c.timeLines()
	c.tellPartner()
	if c.restarted {
		c.watchTheRest() // A lost disk may have taken part of the directory with it.
	}
	if news {
		c.tellWatchers()
	}
	return nil
}

// boundsOf is what a ledger says now. One that we have yet to open has said nothing beyond its entry.
func (c *Connector) boundsOf(ledger string) protocol.Bounds {
	if a := c.accounts[ledger]; a != nil {
		return a.ledger.Bounds()
	}
	return c.config.Network.Ledger(ledger).Bounds()
}

// relist follows a change of a ledger's failover, or of where our partner watches.
func (c *Connector) relist() {
	if c.prices.FollowBounds(c.now, c.boundsOf) {
		c.tellWatchers()
	}
}

func (c *Connector) tellWatchers() {
	c.pledged, c.tagged = c.prices.Pledge(c.now), c.prices.Tags(c.now)
	for _, wallet := range slices.Sorted(maps.Keys(c.watchers)) {
		c.tellPrices(wallet)
	}
}

func (c *Connector) tellPrices(wallet string) {
	c.out.Send(wallet, c.limitsFor(wallet))
	if pledge := c.prices.Pledge(c.now); pledge != nil {
		c.out.Send(wallet, pledge)
	}
	if tags := c.prices.Tags(c.now); tags != nil {
		c.out.Send(wallet, tags)
	}
	c.out.Send(wallet, c.prices.Offered())
}

func (c *Connector) renewTags() {
	if len(c.watchers) == 0 {
		return
	}
	if tags := c.prices.Tags(c.now); tags != nil && tags != c.tagged {
		c.tagged = tags
		for _, wallet := range slices.Sorted(maps.Keys(c.watchers)) {
			c.out.Send(wallet, tags)
		}
	}
	c.out.WakeAt(c.prices.TagsDue())
}

func (c *Connector) renewPledge() {
	if pledge := c.prices.Pledge(c.now); pledge != nil && pledge != c.pledged {
		c.pledged = pledge
		for _, wallet := range slices.Sorted(maps.Keys(c.watchers)) {
			c.out.Send(wallet, pledge)
		}
	}
	c.out.WakeAt(c.prices.PledgeDue())
}

// choose takes up a ledger on which an earlier run may have traded.
func (c *Connector) choose(a *account) {
	a.ledger.KeepHeld(keptEscrows)
	if slices.Contains(c.venues.rest, &a.venue) { // We have passed over all that it holds, but for claims.
		a.rebuilt = false
		a.ledger.ShowHeldAgain()
	}
	for _, from := range c.traded {
		for _, id := range slices.SortedFunc(maps.Keys(from.traced), func(x, y protocol.EscrowID) int { return bytes.Compare(x[:], y[:]) }) {
			a.findOnward(&c.now, from.traced[id], func(out *protocol.Escrow) { from.owed.note(id, out) })
		}
	}
	c.inquireAll(&a.venue)
	c.trade(a)
	a.ledger.Measure()
}

// checkDropped keeps a pair in the configuration while payments use it. If we
// then lost our disk we would not look for them, and could miss a claim.
func (c *Connector) checkDropped(listing *protocol.Listing) error {
	busy := map[direction]bool{}
	for _, f := range c.forwards {
		if !c.stranded(f) {
			busy[f.direction()] = true
		}
	}
	for key, h := range c.proposals {
		busy[direction{key.ledger, h.out.Ledger}] = true
	}
	for _, p := range listing.Pairs {
		delete(busy, direction{p.From, p.To})
	}
	if len(busy) == 0 {
		return nil
	}
	for _, p := range c.prices.Listing().Pairs {
		if busy[direction{p.From, p.To}] {
			return fmt.Errorf("payments are under way from %s to %s: set closed = true on that pair, "+
				"and remove it when they have settled", p.From, p.To)
		}
	}
	return nil
}

type direction struct{ from, to string }

func (f *forward) direction() direction { return direction{f.from.id, f.leg.Out.Ledger} }
