package prices

import (
	"crypto/subtle"
	"slices"

	"example.com/relay/protocol"
)

// A trace is lost if the ledger that paid us is restored too. The origin of a longer route therefore keeps our tag of its price in the stub.

// tagging is what the wallets have.
type tagging struct {
	latest         *protocol.PriceTags
	issued, period protocol.Instant // The date of its listing, and of the time that it is for.
}

// Tags goes with Offered. It is nil if the network has no route with a second connector.
func (d *Desk) Tags(now protocol.Instant) *protocol.PriceTags {
	t, period := &d.tagging, d.seriesAt(now, "").period
	if len(d.config.Network.Ledgers) < 3 {
		*t = tagging{}
		return nil
	} else if t.issued == d.issued && t.period == period {
		return t.latest
	}
	*t = tagging{new(protocol.PriceTags), d.issued, period}
	add := func(p protocol.Pair) {
		p.Gap, p.Firm = 0, 0
		t.latest.Prices = append(t.latest.Prices, protocol.TaggedPrice{Pair: p, Tag: tagOf(&p, period, d.config.Signer(now))})
	}
	for _, pair := range d.offered.Pairs {
		add(pair)
	}
	for _, pair := range d.listing.Pairs {
		for _, p := range d.promises[direction{pair.From, pair.To}] {
			if now <= p.until && len(t.latest.Prices) < protocol.MaxTaggedPrices {
				add(p.Pair)
			}
		}
	}
	return t.latest
}

// TagsDue is when the wallets need others, or zero.
func (d *Desk) TagsDue() protocol.Instant {
	if d.tagging.latest == nil {
		return 0
	}
	return d.tagging.period.Add(tracePeriod)
}

func tagOf(p *protocol.Pair, period protocol.Instant, key protocol.PrivateKey) protocol.PriceTag {
	tag := key.Secret("tag of a price", &p.From, &p.To, &p.Num, &p.Den, &p.Fee, &period)
	return protocol.PriceTag(tag[:protocol.PriceTagSize])
}

// Remembers reports whether our own lists go back to some time. They are then more exact than any tag.
func (d *Desk) Remembers(t protocol.Instant) bool {
	return len(d.lists) > 0 && d.inForceBy(d.lists[0]) <= t
}

// Tagged is Covered by those of some prices that we tagged between two times. A thief can date a tag as it likes, so none counts under a revoked key.
func (d *Desk) Tagged(prices []protocol.TaggedPrice, in, out protocol.Hop, from, until protocol.Instant) (covered protocol.Amount) {
	for _, p := range prices[:min(len(prices), protocol.MaxHops)] {
		for _, s := range d.SeriesBetween(out.Ledger, from, until) {
			ours := func(key protocol.PrivateKey) bool {
				tag := tagOf(&p.Pair, s.period, key)
				return subtle.ConstantTimeCompare(tag[:], p.Tag[:]) == 1 && !d.config.Self().Firm.Revoked(key.Public().Key())
			}
			if p.Pair.From == in.Ledger && p.Pair.To == out.Ledger && slices.ContainsFunc(d.config.Held(), ours) {
				covered = max(covered, buys(&p.Pair, in.Amount, out.Amount))
			}
		}
	}
	return covered
}
