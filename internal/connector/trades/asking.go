package trades

import (
	"context"
	"math/big"

	"example.com/relay/protocol"
)

// An asking is what one direction's trades of a day show of its rate. The amounts alone do not say how much of a payment was a fee.
// So a trade at just the present price counts at its rate, and any other at the rate in its trail. If that has none, it is estimated.
type asking struct {
	listed   *protocol.Pair // Nil if the pair is gone.
	asListed big.Int        // What was paid out at just that price.
	noted    sample         // The trades whose trails have a rate, with what that asked in place of what came in.
	unnoted  sample
}

func (a *asking) isAsListed(in, out protocol.Amount) bool {
	if a.listed == nil {
		return false
	}
	price, ok := a.listed.Price(out)
	return ok && price == in
}

func (a *asking) add(in, out protocol.Amount) {
	if a.isAsListed(in, out) {
		a.asListed.Add(&a.asListed, big.NewInt(int64(out)))
	} else {
		a.unnoted.add(1, in, out)
	}
}

// note takes the trail of a trade that has been added.
func (a *asking) note(in, out, asked protocol.Amount) {
	if a != nil && asked != 0 && !a.isAsListed(in, out) {
		a.unnoted.add(-1, in, out)
		a.noted.add(1, asked, out)
	}
}

// rate returns a new number, or nil unless the trades that show one have at least half of the volume.
func (a *asking) rate() *big.Rat {
	if a == nil {
		return nil
	}
	worth, volume, unknown := new(big.Rat), ratOf(&a.asListed), new(big.Rat)
	var fee protocol.Amount
	if a.listed != nil {
		worth.SetFrac(product(&a.asListed, new(big.Int).SetUint64(a.listed.Num)), new(big.Int).SetUint64(a.listed.Den))
		fee = a.listed.Fee
	}
	count := func(s *sample, rate *big.Rat) {
		if paid := ratOf(&s.x); rate == nil {
			unknown.Add(unknown, paid)
		} else {
			worth.Add(worth, rate.Mul(rate, paid))
			volume.Add(volume, paid)
		}
	}
	count(&a.noted, a.noted.mean(0))
	if a.estimated() {
		count(&a.unnoted, a.unnoted.estimate(fee))
	}
	if volume.Sign() == 0 || volume.Cmp(unknown) < 0 {
		return nil
	}
	return worth.Quo(worth, volume)
}

func (a *asking) estimated() bool { return a.unnoted.n.Sign() > 0 && a.unnoted.x.Sign() > 0 }

// Tally adds up the trades from one time until another, given the present prices.
func (r *Reader) Tally(ctx context.Context, from, until protocol.Instant, listed []protocol.Pair) (*Tally, error) {
	t := &Tally{Listed: listed}
	var last protocol.Instant
	if err := r.Read(ctx, from, until, func(m Movement) { t.Add(m); last = max(last, m.At) }); err != nil {
		return nil, err
	}
	read := map[string]bool{}
	for key, a := range t.asked {
		if a.estimated() && !read[key.To] {
			read[key.To] = true
			if err := r.readRates(ctx, key.To, from, last, t); err != nil {
				return nil, err
			}
		}
	}
	return t, nil
}

// readRates goes through a ledger's payouts again, since its history does not show their trails.
func (r *Reader) readRates(ctx context.Context, ledger string, from, last protocol.Instant, t *Tally) (err error) {
	for page := (&protocol.Hops{Next: protocol.Present, More: true}); page.More; {
		if page, err = ask[protocol.Hops](ctx, r, ledger, &protocol.ReadHops{Account: r.Account, From: page.Next, Since: from}); err != nil {
			return err
		}
		for i := range page.Hops {
			e := &page.Hops[i].Escrow
			if e.SettledAt < from {
				return nil
			}
			if before := r.Trails.Open(e); before != nil && e.State == protocol.Executed && e.SettledAt <= last {
				t.asked[dayOf(Pair{before.Ledger, ledger}, e.SettledAt)].note(before.Amount, e.Amount, before.Asked)
			}
		}
	}
	return nil
}
