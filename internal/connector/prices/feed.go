package prices

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// A connector that starts offers a fed pair only once it is fed again, since no price is safer than an old one. It keeps its firm ones meanwhile.
// A node that waits is fed too, and so has its prices when it takes over.

const (
	// LongestFeed bounds how long a fed price may stand.
	LongestFeed = 10 * time.Minute
	// fedTogether is how many fed prices are remembered as one, at their lowest.
	fedTogether = time.Minute
)

type fedPrice struct {
	rate         [2]uint64
	fee, largest protocol.Amount
	from, until  protocol.Instant
}

// Feed sets the prices of some pairs that are fed, or changes nothing. The wallets must then be told.
func (d *Desk) Feed(now protocol.Instant, feed *client.Feed) error {
	if d.bequeathed {
		return ErrBequeathed
	}
	if feed.ForMS <= 0 || feed.ForMS > LongestFeed.Milliseconds() {
		return fmt.Errorf("say how long the prices stand, with a for_ms from 1 to %d", LongestFeed.Milliseconds())
	}
	if len(feed.Prices) == 0 {
		return errors.New("give at least one of the prices")
	}
	next, named := maps.Collect(maps.All(d.fed)), map[direction]bool{}
	for _, p := range feed.Prices {
		key, setting := direction{p.From, p.To}, d.settingOf(p.From, p.To)
		if err := cmp.Or(d.readPrice(&p), d.checkFed(&p, setting)); err != nil {
			return fmt.Errorf("the price from %q to %q: %w", p.From, p.To, err)
		}
		if named[key] {
			return fmt.Errorf("there are two prices from %s: keep one", setting.Direction())
		}
		fee := *cmp.Or(p.Fee, new(int64(setting.Fee)))
		until := now.Add(time.Duration(feed.ForMS) * time.Millisecond)
		next[key], named[key] = fedPrice{[2]uint64(p.Rate), protocol.Amount(fee), protocol.Amount(p.Largest), now, until}, true
	}
	if _, doubt := d.doubtedFed(next); doubt != nil {
		return doubt
	}
	d.Expire(now)
	d.fed = next
	d.reissue(now)
	return nil
}

// doubtedFed returns one of some fed prices at which somebody could pay in a circle at our expense, if there is one.
func (d *Desk) doubtedFed(fed map[direction]fedPrice) (direction, error) {
	together := *d.config.Connector
	together.Pairs = slices.Clone(together.Pairs)
	for i, p := range together.Pairs {
		if p.Fed {
			together.Pairs[i].Rate = fed[direction{p.From, p.To}].rate
		}
	}
	doubted := together.DoubtedPrices(nil)
	for i, p := range together.Pairs {
		if doubted[i] != nil && p.Fed {
			return direction{p.From, p.To}, doubted[i]
		}
	}
	return direction{}, nil
}

func (d *Desk) checkFed(p *client.Price, setting *config.Pair) error {
	switch {
	case setting == nil || !setting.Fed:
		return errors.New("the connector's file has no such pair with fed = true")
	case len(p.Rate) != 2 || p.Rate[0] == 0 || p.Rate[1] == 0:
		return errors.New("write the rate as two positive integers: [3, 2] asks 3 for every 2 that are paid out. Or give a price, such as '0.88 KES per JPY'")
	case p.Fee != nil && (*p.Fee < 0 || *p.Fee > int64(protocol.MaxAmount)), p.Largest < 0:
		return errors.New("the fee and the largest payment must be amounts, and not negative")
	case !p.Expires.IsZero():
		return errors.New("leave out expires, since for_ms says when it does")
	}
	return d.config.Connector.CheckBand(*setting, [2]uint64(p.Rate))
}

// Expire withdraws the fed prices whose time is up, and the pairs that have wound down. It returns when the next will be, or zero.
// A clock that has gone back ends fed prices too.
func (d *Desk) Expire(now protocol.Instant) (news bool, next protocol.Instant) {
	if len(d.fed)+len(d.winding) == 0 {
		return false, 0
	}
	for key, p := range d.fed {
		if p.until <= now || now.Add(time.Second) < p.from {
			if delete(d.fed, key); d.lapsed == nil {
				d.lapsed = map[direction]protocol.Instant{}
			}
			news, d.lapsed[key] = true, p.until
		}
	}
	for _, until := range d.winding {
		news = news || until < now
	}
	if news {
		d.reissue(now)
		d.lapsed = nil
	}
	for _, p := range d.fed {
		next = min(cmp.Or(next, p.until), p.until)
	}
	for _, until := range d.winding {
		next = min(cmp.Or(next, until+1), until+1)
	}
	return news, next
}

func (d *Desk) reissue(now protocol.Instant) {
	d.listing.Issued = now
	d.remember()
	d.issue(now, d.offer())
}

// dropFed forgets the fed prices that a new configuration would have refused.
func (d *Desk) dropFed() {
	drop := func(key direction, cause error) {
		slog.Warn("a fed price is withdrawn, since it does not suit the new settings", "from", key.from, "to", key.to, "cause", cause)
		delete(d.fed, key)
	}
	for key, p := range d.fed {
		if err := d.checkFed(&client.Price{Rate: p.rate[:]}, d.settingOf(key.from, key.to)); err != nil {
			drop(key, err)
		}
	}
	for len(d.fed) > 0 {
		key, doubt := d.doubtedFed(d.fed)
		if doubt == nil {
			return
		}
		drop(key, doubt)
	}
}

// priced gives a pair that is fed its price, and reports false if it has none.
func (d *Desk) priced(pair *protocol.Pair) bool {
	if !d.settingOf(pair.From, pair.To).Fed {
		return true
	}
	p, fed := d.fed[direction{pair.From, pair.To}]
	pair.Num, pair.Den, pair.Fee = p.rate[0], p.rate[1], p.fee
	return fed
}

// mergeFed folds the latest remembered list into the one before if that is recent, and they differ only in fed prices.
// Otherwise a feed would push out, within a minute, the prices that a restore must be judged by.
func (d *Desk) mergeFed() {
	n := len(d.lists)
	if n < 3 || d.lists[n-2].Issued.Sub(d.lists[n-3].Issued) >= fedTogether {
		return
	}
	fixed := func(l *list) []protocol.Pair {
		return slices.DeleteFunc(slices.Clone(l.Pairs), func(p protocol.Pair) bool {
			setting := d.settingOf(p.From, p.To)
			return setting != nil && setting.Fed
		})
	}
	into, replaced := &d.lists[n-3], &d.lists[n-2]
	if !slices.Equal(fixed(into), fixed(replaced)) {
		return
	}
	into.Pairs = slices.Clone(into.Pairs)
	for _, p := range replaced.Pairs {
		same := func(q protocol.Pair) bool { return q.From == p.From && q.To == p.To }
		if !slices.ContainsFunc(into.Pairs, func(q protocol.Pair) bool { return same(q) && asLow(&q, &p) }) && len(into.Pairs) < 4*protocol.MaxPairs {
			into.Pairs = append(slices.DeleteFunc(into.Pairs, func(q protocol.Pair) bool { return same(q) && asLow(&p, &q) }), p)
		}
	}
	d.lists = slices.Delete(d.lists, n-2, n-1)
}

// Largest is the most that one payment on a pair may pay out.
func (d *Desk) Largest(from, to string) protocol.Amount {
	setting := d.settingOf(from, to)
	if setting == nil {
		return protocol.MaxAmount
	}
	if d.winding[direction{from, to}] != 0 {
		return 0
	}
	largest := cmp.Or(setting.Largest, protocol.MaxAmount)
	if setting.Fed {
		largest = min(largest, cmp.Or(d.fed[direction{from, to}].largest, largest))
	}
	return largest
}

// Allows reports whether a payment is within the largest of its pair, or of a price that is still firm. The limit in the file binds at once.
func (d *Desk) Allows(now protocol.Instant, in, out protocol.Hop) bool {
	return out.Amount <= d.Largest(in.Ledger, out.Ledger) ||
		d.Promised(now, in, out) && out.Amount <= cmp.Or(d.settingOf(in.Ledger, out.Ledger).Largest, protocol.MaxAmount)
}

// Shown returns the prices that are offered, for the connector's own staff.
func (d *Desk) Shown() []client.Price {
	shown := []client.Price{}
	for _, pair := range d.offered.Pairs {
		if d.winding[direction{pair.From, pair.To}] != 0 {
			continue
		}
		p := client.Price{From: pair.From, To: pair.To, Rate: []uint64{pair.Num, pair.Den}, Fee: new(int64(pair.Fee))}
		if from, to := d.config.Network.Ledger(pair.From), d.config.Network.Ledger(pair.To); from != nil && to != nil {
			p.Price = config.FormatPrice([2]uint64(p.Rate), from, to)
		}
		if largest := d.Largest(pair.From, pair.To); largest < protocol.MaxAmount {
			p.Largest = int64(largest)
		}
		if fed, ok := d.fed[direction{pair.From, pair.To}]; ok {
			p.Expires = fed.until.Time()
		}
		shown = append(shown, p)
	}
	return shown
}
