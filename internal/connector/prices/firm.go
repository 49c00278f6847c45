package prices

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// quotable is the firm time beyond which wallets give firm quotes. A shorter one serves only payments that are on their way.
const quotable = 3 * time.Second

// A promise is a price that has been replaced, and is honoured until its firm time has passed.
type promise struct {
	protocol.Pair
	largest protocol.Amount
	until   protocol.Instant
}

// within reports whether to keep another promise is to keep this one.
func (p promise) within(other promise) bool {
	return p.until <= other.until && p.largest <= other.largest && asLow(&other.Pair, &p.Pair)
}

type direction struct{ from, to string }

// promise comes before a listing replaces the one that is offered. A price is dropped once one as low will last as long,
// so a price that wanders leaves few, however often it changes.
func (d *Desk) promise(now protocol.Instant, next *protocol.Listing) {
	if clear(d.winding); d.offered == nil {
		return
	}
	for _, pair := range d.offered.Pairs {
		largest := d.limits.Largest(&pair)
		if pair.Firm == 0 || slices.Contains(next.Pairs, pair) && d.Largest(pair.From, pair.To) >= largest {
			continue
		}
		// A fed price is firm from its end, however late a node that was paused notices that.
		d.keep(now, promise{pair, largest, min(now, cmp.Or(d.lapsed[direction{pair.From, pair.To}], now)).Add(pair.Firm)})
	}
}

func (d *Desk) keep(now protocol.Instant, last promise) {
	if d.promises == nil {
		d.promises = map[direction][]promise{}
	}
	key := direction{last.From, last.To}
	needless := func(p promise) bool { return p.until < now || p.within(last) }
	d.promises[key] = append(slices.DeleteFunc(d.promises[key], needless), last)
}

// windDown adds to a listing each pair that we no longer offer, but on which a quote may still be firm, since a wallet uses no other.
// Its largest payment is zero, so it gets no new quote. To drain, or to take the pair out of the file, ends that.
func (d *Desk) windDown(now protocol.Instant, l *protocol.Listing) {
	for _, pair := range d.listing.Pairs {
		key, last := direction{pair.From, pair.To}, promise{}
		for _, p := range d.promises[key] {
			if p.Firm > quotable && p.until > last.until {
				last = p
			}
		}
		offered := slices.ContainsFunc(l.Pairs, func(p protocol.Pair) bool { return key == direction{p.From, p.To} })
		if offered || last.until < now || d.config.Connector.Draining || d.stopped(&pair) {
			continue
		}
		if last.Gap, last.Firm = pair.Gap, 0; d.config.Connector.AtomicOnly {
			last.Gap = config.LongestLock
		}
		if d.winding == nil {
			d.winding = map[direction]protocol.Instant{}
		}
		l.Pairs, d.winding[key] = append(l.Pairs, last.Pair), last.until
	}
}

// owing returns the promises that a run which starts after this one must keep, if this one ends before it renews them.
func (d *Desk) owing(now protocol.Instant) (owed []protocol.FirmPrice) {
	for _, pair := range d.listing.Pairs {
		for _, p := range d.promises[direction{pair.From, pair.To}] {
			owed = p.addTo(owed, now)
		}
	}
	return append(owed, d.owingOffered(now)...)
}

// owingOffered is the part of those that we still list.
func (d *Desk) owingOffered(now protocol.Instant) (owed []protocol.FirmPrice) {
	end := now.Add(2 * d.renewEvery())
	for _, pair := range d.offered.Pairs {
		replaced := min(end, cmp.Or(d.fed[direction{pair.From, pair.To}].until, end))
		owed = promise{pair, d.limits.Largest(&pair), replaced.Add(pair.Firm)}.addTo(owed, now)
	}
	return owed
}

// addTo leaves out one on which no quote can be firm.
func (p promise) addTo(owed []protocol.FirmPrice, now protocol.Instant) []protocol.FirmPrice {
	if p.until < now || p.Firm <= quotable {
		return owed
	}
	return append(owed, protocol.FirmPrice{Pair: p.Pair, Largest: p.largest, Until: p.until})
}

// Promised reports whether one hop pays for the next at a price that is still firm.
func (d *Desk) Promised(now protocol.Instant, in, out protocol.Hop) bool {
	return slices.ContainsFunc(d.promises[direction{in.Ledger, out.Ledger}], func(p promise) bool {
		price, ok := p.Price(out.Amount)
		return ok && price <= in.Amount && out.Amount <= p.largest && now <= p.until
	})
}

// Asked is what a payout costs without its fee, at the highest of our listed and firm prices that has been paid for it. It is zero if there is none.
func (d *Desk) Asked(now protocol.Instant, in, out protocol.Hop) (asked protocol.Amount) {
	var highest protocol.Amount
	consider := func(p *protocol.Pair) {
		if price, ok := p.Price(out.Amount); ok && highest < price && price <= in.Amount {
			highest, asked = price, price-p.Fee
		}
	}
	if p := d.Pair(in.Ledger, out.Ledger); p != nil {
		consider(p)
	}
	for _, p := range d.promises[direction{in.Ledger, out.Ledger}] {
		if highest < in.Amount && now <= p.until {
			consider(&p.Pair)
		}
	}
	return asked
}

// asLow reports whether one pair asks no more than another, for any amount.
func asLow(a, b *protocol.Pair) bool {
	aHigh, aLow := bits.Mul64(a.Num, b.Den)
	bHigh, bLow := bits.Mul64(b.Num, a.Den)
	return a.Fee <= b.Fee && (aHigh < bHigh || aHigh == bHigh && aLow <= bLow)
}
