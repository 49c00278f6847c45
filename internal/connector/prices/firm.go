package prices

import (
	"math/bits"
	"slices"

	"example.com/relay/protocol"
)

// A promise is a price that has been replaced, and is honoured until its firm time has passed.
type promise struct {
	protocol.Pair
	largest protocol.Amount
	until   protocol.Instant
}

type direction struct{ from, to string }

// promise comes before a listing replaces the one that is offered. A price is dropped once one as low will last as long,
// so a price that wanders leaves few, however often it changes.
func (d *Desk) promise(now protocol.Instant, next *protocol.Listing) {
	if d.offered == nil {
		return
	}
	for _, pair := range d.offered.Pairs {
		largest := d.limits.Largest(&pair)
		if pair.Firm == 0 || slices.Contains(next.Pairs, pair) && d.Largest(pair.From, pair.To) >= largest {
			continue
		}
		if d.promises == nil {
			d.promises = map[direction][]promise{}
		}
		key, last := direction{pair.From, pair.To}, promise{pair, largest, now.Add(pair.Firm)}
		needless := func(p promise) bool {
			return p.until < now || p.until <= last.until && p.largest <= largest && asLow(&pair, &p.Pair)
		}
		d.promises[key] = append(slices.DeleteFunc(d.promises[key], needless), last)
	}
}

// Promised reports whether one hop pays for the next at a price that is still firm.
func (d *Desk) Promised(now protocol.Instant, in, out protocol.Hop) bool {
	return slices.ContainsFunc(d.promises[direction{in.Ledger, out.Ledger}], func(p promise) bool {
		price, ok := p.Price(out.Amount)
		return ok && price <= in.Amount && out.Amount <= p.largest && now <= p.until
	})
}

// asLow reports whether one pair asks no more than another, for any amount.
func asLow(a, b *protocol.Pair) bool {
	aHigh, aLow := bits.Mul64(a.Num, b.Den)
	bHigh, bLow := bits.Mul64(b.Num, a.Den)
	return a.Fee <= b.Fee && (aHigh < bHigh || aHigh == bHigh && aLow <= bLow)
}
