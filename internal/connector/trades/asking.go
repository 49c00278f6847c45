package trades

import (
	"context"
	"math/big"

	"example.com/relay/protocol"
)

// precision is how many times the most that rounding can do to a day's rate must fit into it.
const precision = 1000

// An asking is what one direction's trades of a day show of its rate. The amounts alone do not say how much of a payment was a fee.
// So a trade at just the present price counts at its rate, and any other at the rate in its trail.
type asking struct {
	listed           *protocol.Pair // Nil if the pair is gone.
	asListed, others big.Int        // What was paid out at just that price, and at any other.
	// The number of those others whose trails have a rate, what they paid out, and what their rates asked for it.
	noted, paid, asked big.Int
}

func product(a, b *big.Int) *big.Int { return new(big.Int).Mul(a, b) }

func increase(sum *big.Int, by protocol.Amount) { sum.Add(sum, big.NewInt(int64(by))) }

func (a *asking) isAsListed(in, out protocol.Amount) bool {
	if a.listed == nil {
		return false
	}
	price, ok := a.listed.Price(out)
	return ok && price == in
}

func (a *asking) add(in, out protocol.Amount) {
	if a.isAsListed(in, out) {
		increase(&a.asListed, out)
	} else {
		increase(&a.others, out)
	}
}

func (a *asking) note(in, out, asked protocol.Amount) {
	if a != nil && asked != 0 && !a.isAsListed(in, out) {
		increase(&a.noted, 1)
		increase(&a.paid, out)
		increase(&a.asked, asked)
	}
}

// rate returns a new number, or nil unless the trades that show one have at least half of the volume.
func (a *asking) rate() *big.Rat {
	if a == nil {
		return nil
	}
	worth, volume, unknown := new(big.Rat), new(big.Int).Set(&a.asListed), new(big.Int).Set(&a.others)
	if volume.Sign() > 0 {
		worth.SetFrac(product(volume, new(big.Int).SetUint64(a.listed.Num)), new(big.Int).SetUint64(a.listed.Den))
	}
	if a.asked.Cmp(product(&a.noted, big.NewInt(precision))) >= 0 {
		worth.Add(worth, new(big.Rat).SetInt(&a.asked))
		volume.Add(volume, &a.paid)
		unknown.Sub(unknown, &a.paid)
	}
	if volume.Sign() == 0 || volume.Cmp(unknown) < 0 {
		return nil
	}
	return worth.Quo(worth, new(big.Rat).SetInt(volume))
}

// Tally adds up the trades from one time until another, given the present prices.
func (r *Reader) Tally(ctx context.Context, from, until protocol.Instant, listed []protocol.Pair) (*Tally, error) {
	t := &Tally{Listed: listed}
	var last protocol.Instant
	if err := r.Read(ctx, from, until, func(m Movement) { t.Add(m); last = max(last, m.At) }); err != nil {
		return nil, err
	}
	read := map[string]bool{}
	for key, a := range t.asked {
		if a.others.Sign() > 0 && !read[key.To] {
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
