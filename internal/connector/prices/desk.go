// Package prices keeps a connector's price list: what it is configured to trade, what it offers wallets, and what it has listed before.
// Every change of a price goes through Desk.Adopt or Desk.Feed.
package prices

import (
	"cmp"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"sort"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// maxLists is how many of its latest a desk remembers. Older prices have only their traces.
const maxLists = 256

// Bounds returns a ledger's, by what it says now.
type Bounds func(ledger string) protocol.Bounds

// A Desk has one connector's prices. The zero value has none.
type Desk struct {
	// Uncovered, if set, reports whether the firm's other node may not be watching a ledger. Call FollowBounds when that changes.
	Uncovered func(ledger string) bool

	config  *config.Node
	listing *protocol.Listing
	offered *protocol.Listing
	limits  *protocol.Limits // Of the offered pairs.
	issued  protocol.Instant // The latest date that we have put on one.
	lists   lists            // The latest, of every pair, in order.
	// last has the rates that we last offered, which the next must be near. They are saved, or a restart would let any through.
	last     config.Rates
	saved    saved
	pledging pledging
	tagging  tagging
	tracers  []*tracer

	promises   map[direction][]promise
	winding    map[direction]protocol.Instant // Until when. See windDown.
	fed        map[direction]fedPrice
	lapsed     map[direction]protocol.Instant // When the fed prices ended that Expire is withdrawing.
	frozen     map[string]bool                // By ledger.
	bequeathed bool
}

// Listing has every pair, open or not.
func (d *Desk) Listing() *protocol.Listing { return d.listing }

// Offered has the pairs that are open, or winding down. Wallets see this one.
func (d *Desk) Offered() *protocol.Listing { return d.offered }

// Limits goes with Offered.
func (d *Desk) Limits(now protocol.Instant) *protocol.Limits {
	if len(d.fed) == 0 {
		return d.limits
	}
	limits := &protocol.Limits{Hold: d.limits.Hold}
	for _, pair := range d.offered.Pairs {
		limit := d.limits.Of(&pair)
		if price, fed := d.fed[direction{pair.From, pair.To}]; fed {
			limit.Lasts = max(price.until.Sub(now), time.Microsecond)
		}
		if limit.Lasts != 0 || limit.Largest < protocol.MaxAmount {
			limits.Pairs = append(limits.Pairs, limit)
		}
	}
	return limits
}

// Pair returns one that is open, or nil. It does not change.
func (d *Desk) Pair(from, to string) *protocol.Pair {
	for i := range d.offered.Pairs {
		if p := &d.offered.Pairs[i]; p.From == from && p.To == to {
			return p
		}
	}
	return nil
}

// Worth is that of a payout on the ledger that pays for it, midway between our two rates. With no open pair to say, it is what was paid for it.
func (d *Desk) Worth(from, to string, in, out protocol.Amount) protocol.Amount {
	pair := d.Pair(from, to)
	if pair == nil {
		return in
	}
	worth, _ := out.ScaleUp(pair.Num, pair.Den)
	if back := d.Pair(to, from); back != nil {
		bid, _ := out.ScaleUp(back.Den, back.Num)
		worth = (worth + bid) / 2
	}
	return worth
}

// ListingOf returns the pairs of a configuration.
func ListingOf(c *config.Node, now protocol.Instant) (*protocol.Listing, error) {
	if c.Connector == nil {
		return nil, fmt.Errorf("%s: a connector needs a [connector] section", c.Path)
	}
	listing := &protocol.Listing{Issued: now, Trust: c.Trust.Keys()}
	for _, p := range c.Connector.Pairs {
		in, out := c.Network.Ledger(p.From), c.Network.Ledger(p.To)
		if in == nil || out == nil {
			continue // We may have heard of it, and lost the disk. It comes back with a later directory.
		}
		if in == out || p.Rate[0] == 0 || p.Rate[1] == 0 || p.Fee < 0 {
			return nil, fmt.Errorf("%s: the pair from %q to %q needs two different ledgers, "+
				"a positive rate and a fee of at least 0", c.Path, p.From, p.To)
		}
		listing.Pairs = append(listing.Pairs, protocol.Pair{
			From: p.From, To: p.To, Num: p.Rate[0], Den: p.Rate[1], Fee: p.Fee, Firm: p.Firm.Duration,
			Gap: c.Connector.Gap(in, out, in.Bounds(), out.Bounds()),
		})
	}
	return listing, nil
}

// Check refuses a change of the prices, unless they are then all in order.
// A start is never refused, since there may be claims to make: a doubtful pair is only not offered.
func (d *Desk) Check(next *config.Node) error {
	if d.config == nil || reflect.DeepEqual(d.config.Connector.Pairs, next.Connector.Pairs) {
		return nil // Other changes, such as a revocation, must not wait for a price to be mended.
	}
	return next.CheckPrices(d.last)
}

// Adopt takes a configuration and its listing, and reports whether the wallets must be told.
// A new directory makes every connector reload at once, and most have nothing to tell.
func (d *Desk) Adopt(now protocol.Instant, c *config.Node, listing *protocol.Listing, bounds Bounds) (news bool) {
	relisted := d.config != nil && !reflect.DeepEqual(d.config.Served, c.Served)
	d.config, d.listing, d.pledging.run = c, listing, cmp.Or(d.pledging.run, now)
	d.dropFed()
	d.setGaps(bounds)
	d.remember()
	was, limits := d.offered, d.limits
	d.issue(now, d.offer())
	return was == nil || relisted || !slices.Equal(was.Pairs, d.offered.Pairs) || !was.Trust.Equal(d.offered.Trust) || d.limits != limits
}

// FollowBounds reports whether a ledger's failover has changed, and our gaps with it.
func (d *Desk) FollowBounds(now protocol.Instant, bounds Bounds) (news bool) {
	if news = d.setGaps(bounds); news {
		d.issue(now, d.offer())
	}
	return news
}

func (d *Desk) setGaps(bounds Bounds) (changed bool) {
	for i, p := range d.listing.Pairs {
		safe := d.Gap(d.config.Network.Ledger(p.From), d.config.Network.Ledger(p.To), bounds(p.From), bounds(p.To))
		d.listing.Pairs[i].Gap, changed = safe, changed || safe != p.Gap
	}
	return changed
}

// Gap is the one that we need between two ledgers, while they have some bounds. Where we cannot count on a partner, it has room for our own restart.
func (d *Desk) Gap(from, to *config.Ledger, in, out protocol.Bounds) time.Duration {
	settings := d.config.Connector
	gap := settings.Gap(from, to, in, out)
	if d.Uncovered != nil && (d.Uncovered(from.ID) || d.Uncovered(to.ID)) {
		return max(gap, protocol.SafeGap(in, out, settings.Downtime.Duration))
	}
	return gap
}

// settingOf returns nil if the configuration has no such pair.
func (d *Desk) settingOf(from, to string) *config.Pair {
	for i := range d.config.Connector.Pairs {
		if p := &d.config.Connector.Pairs[i]; p.From == from && p.To == to {
			return p
		}
	}
	return nil
}

// setting returns a pair's, and why its price is too doubtful to be offered, if it is.
func (d *Desk) setting(pair protocol.Pair) (_ *config.Pair, doubt error) {
	settings := d.config.Connector
	i := slices.IndexFunc(settings.Pairs, func(p config.Pair) bool { return p.From == pair.From && p.To == pair.To })
	return &settings.Pairs[i], settings.DoubtedPrices(d.last)[i]
}

// offer returns the part of the listing that wallets are to see.
func (d *Desk) offer() *protocol.Listing {
	offered, settings := &protocol.Listing{Trust: d.listing.Trust}, d.config.Connector
	var open []*config.Pair
	for _, pair := range d.listing.Pairs {
		p, doubt := d.setting(pair)
		if doubt != nil {
			slog.Error("a pair is not offered until its price is corrected", "pair", p.Direction(), "cause", doubt)
		}
		if p.Closed || settings.Draining || doubt != nil || d.stopped(&pair) || !d.priced(&pair) {
			continue
		}
		if settings.AtomicOnly {
			pair.Gap = config.LongestLock // No universal route has the time for that.
		}
		offered.Pairs, open = append(offered.Pairs, pair), append(open, p)
	}
	if d.last == nil {
		d.last = config.Rates{}
	}
	for _, p := range open {
		if d.last[p.Direction()] != p.Rate {
			d.last[p.Direction()], d.saved.stale = p.Rate, true
		}
	}
	return offered
}

// issue dates a listing later than all before it, even if the clock was set back.
// Wallets that pass listings on have only that date to tell the latest by.
func (d *Desk) issue(now protocol.Instant, l *protocol.Listing) {
	d.promise(now, l)
	d.windDown(now, l)
	d.issued = max(now, d.issued+1)
	l.Issued = d.issued
	l.Signature = d.config.Signer(now).Sign(l.Statement())
	d.offered = l
	var limits []protocol.Limit
	for _, p := range l.Pairs {
		if largest := d.Largest(p.From, p.To); largest < protocol.MaxAmount {
			limits = append(limits, protocol.Limit{From: p.From, To: p.To, Largest: largest})
		}
	}
	if hold := d.config.Connector.MaxHold.Duration; d.limits == nil || d.limits.Hold != hold || !slices.Equal(limits, d.limits.Pairs) {
		d.limits = &protocol.Limits{Pairs: limits, Hold: hold}
	}
}

// remember keeps the listing, but for any price that is too doubtful to be offered.
func (d *Desk) remember() {
	var pairs []protocol.Pair
	for _, pair := range d.listing.Pairs {
		if _, doubt := d.setting(pair); doubt == nil && d.priced(&pair) {
			pairs = append(pairs, pair)
		}
	}
	if n := len(d.lists); n == 0 || !slices.Equal(pairs, d.lists[n-1].Pairs) {
		d.lists = append(d.lists[max(n+1-maxLists, 0):], list{d.listing.Issued, pairs})
		d.saved.relisted = true
		d.mergeFed()
	}
}

// Covered is how much of an outgoing amount an incoming one paid for, at the best price that was listed between two times.
func (d *Desk) Covered(in, out protocol.Hop, from, until protocol.Instant) (covered protocol.Amount) {
	for i, listing := range d.lists {
		if i > 0 && listing.Issued > until && i+1 < len(d.lists) {
			continue
		}
		for _, pair := range listing.Pairs {
			replaced := i+1 < len(d.lists) && d.lists[i+1].Issued.Add(pair.Firm) < from
			if pair.From == in.Ledger && pair.To == out.Ledger && !replaced {
				covered = max(covered, buys(&pair, in.Amount, out.Amount))
			}
		}
	}
	return covered
}

// buys is the most that a pair pays out for an amount, up to a limit.
func buys(pair *protocol.Pair, in, limit protocol.Amount) protocol.Amount {
	return protocol.Amount(sort.Search(int(limit), func(less int) bool {
		price, ok := pair.Price(protocol.Amount(less + 1))
		return !ok || price > in
	}))
}
