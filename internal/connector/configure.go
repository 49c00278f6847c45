package connector

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// Configure adopts prices, limits, trust and a directory, and tells the wallets that are watching.
// Proposals that we have agreed to keep their price. On an error nothing changes.
func (c *Connector) Configure(now protocol.Instant, next *config.Node) error {
	settings := next.Connector
	listing, err := newListing(next, now)
	if err != nil {
		return err
	}
	if err := settings.Limits.Check(); err != nil {
		return fmt.Errorf("%s: %w", next.Path, err)
	}
	if err := c.checkDropped(listing); err != nil {
		return fmt.Errorf("%s: %w", next.Path, err)
	}
	if err := c.checkPrices(next); err != nil {
		return err
	}
	c.now, c.config, c.settings, c.listing = now, next, settings, listing
	c.postbox.SetKeys(next.Key, next.Held())
	c.ledgers.SetDirectory(next.Network)
	c.reconciler.Reload(next)
	c.setGaps(listing.Pairs)
	c.notePrices(settings, listing)
	offered := c.offer(settings, listing)
	// A new directory makes every connector reload at once, and most have nothing to tell.
	news := c.offered == nil || !slices.Equal(offered.Pairs, c.offered.Pairs) || !offered.Trust.Equal(c.offered.Trust)
	c.issue(offered)
	for _, ledger := range ledgersOf(listing) {
		a := c.open(ledger)
		a.pool.SetLimits(settings.Limits)
		a.news.due = now // Wallets that expect a yes must hear of tighter limits.
		if !a.chosen {
			c.choose(a)
		}
	}
	c.timeLines()
	if c.restarted {
		c.watchTheRest() // A lost disk may have taken part of the directory with it.
	}
	for _, wallet := range slices.Sorted(maps.Keys(c.watchers)) {
		if news {
			c.out.Send(wallet, offered)
		}
	}
	return nil
}

// choose takes up a ledger on which an earlier run may have traded.
func (c *Connector) choose(a *account) {
	a.ledger.KeepHeld(keptEscrows)
	if slices.Contains(c.venues.rest, &a.venue) { // We have passed over all that it holds, but for claims.
		a.rebuilt = false
		a.ledger.ShowHeldAgain()
	}
	for _, v := range c.venues.all {
		from := c.accounts[v.ledger.Ledger.ID]
		for _, id := range slices.SortedFunc(maps.Keys(from.traced), func(x, y protocol.EscrowID) int { return bytes.Compare(x[:], y[:]) }) {
			a.findOnward(&c.now, from.traced[id], func(out *protocol.Escrow) { from.owed.note(id, out) })
		}
	}
	c.inquireAll(&a.venue)
	c.venues.add(&a.venue)
	a.ledger.Measure()
}

// issue dates a listing later than all before it, even if the clock was set back.
// Wallets that pass listings on have only that date to tell the latest by.
func (c *Connector) issue(l *protocol.Listing) {
	c.issued = max(c.now, c.issued+1)
	l.Issued = c.issued
	l.Signature = c.config.Signer(c.now).Sign(l.Statement())
	c.offered = l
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
	for _, p := range c.listing.Pairs {
		if busy[direction{p.From, p.To}] {
			return fmt.Errorf("payments are under way from %s to %s: set closed = true on that pair, "+
				"and remove it when they have settled", p.From, p.To)
		}
	}
	return nil
}

type direction struct{ from, to string }

func (f *forward) direction() direction { return direction{f.from.ledger.Ledger.ID, f.leg.Out.Ledger} }
