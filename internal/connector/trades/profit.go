package trades

import (
	"cmp"
	"math/big"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

// A Pair is a direction of trade.
type Pair struct{ From, To string }

// Rates say what one unit on a pair's To is worth on its From.
type Rates map[Pair]*big.Rat

type pairDay struct {
	Pair
	day string
}

func dayOf(p Pair, at protocol.Instant) pairDay {
	return pairDay{p, at.Time().UTC().Format(time.DateOnly)}
}

// A Tally adds up trades by pair and day. The zero value has none.
type Tally struct {
	Listed []protocol.Pair // The present prices, of which the first for each pair counts.

	sums       map[pairDay]*client.Profit
	asked      map[pairDay]*asking
	overflowed bool
}

// Add passes over a movement that is not of a pair.
func (t *Tally) Add(m Movement) {
	if m.In.Ledger == "" || m.Out.Ledger == "" {
		return
	}
	key := dayOf(Pair{m.In.Ledger, m.Out.Ledger}, m.At)
	if t.sums == nil {
		t.sums, t.asked = map[pairDay]*client.Profit{}, map[pairDay]*asking{}
	}
	if t.sums[key] == nil {
		t.sums[key] = &client.Profit{Day: key.day, From: key.From, To: key.To}
		t.asked[key] = new(asking)
		if i := slices.IndexFunc(t.Listed, func(p protocol.Pair) bool { return key.Pair == Pair{p.From, p.To} }); i >= 0 {
			t.asked[key].listed = &t.Listed[i]
		}
	}
	t.asked[key].add(m.In.Amount, m.Out.Amount)
	p := t.sums[key]
	p.Trades++
	p.Paid += int64(m.Out.Amount)
	switch m.Kind {
	case Traded:
		p.Received += int64(m.In.Amount)
	case Owed:
		p.Owed += int64(m.In.Amount)
	}
	t.overflowed = t.overflowed || p.Paid < 0 || p.Received+p.Owed < 0
}

// Profit returns the sums in order, each valued at its given rate, or else midway between the day's two.
func (t *Tally) Profit(given Rates) ([]client.Profit, error) {
	all := []client.Profit{}
	for key, p := range t.sums {
		if rate, estimated := t.rate(key, given); rate != nil {
			p.Estimated = estimated
			gain := new(big.Rat).Sub(big.NewRat(p.Received+p.Owed, 1), rate.Mul(rate, big.NewRat(p.Paid, 1)))
			whole := new(big.Int).Div(gain.Num(), gain.Denom())
			p.Profit, t.overflowed = new(whole.Int64()), t.overflowed || !whole.IsInt64()
		}
		all = append(all, *p)
	}
	if t.overflowed {
		return nil, refusal(protocol.Overflow, "a day's sum is beyond 64 bits: add up its trades instead")
	}
	slices.SortFunc(all, func(a, b client.Profit) int {
		return cmp.Or(cmp.Compare(a.Day, b.Day), cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
	})
	return all, nil
}

// rate returns a new number, or nil.
func (t *Tally) rate(key pairDay, given Rates) (_ *big.Rat, estimated bool) {
	reverse := Pair{key.To, key.From}
	there, back := t.asked[key].rate(), t.asked[pairDay{reverse, key.day}].rate()
	switch {
	case given[key.Pair] != nil:
		return new(big.Rat).Set(given[key.Pair]), false
	case given[reverse] != nil:
		return new(big.Rat).Inv(given[reverse]), false
	case there == nil || back == nil:
		return nil, false
	}
	sum := there.Add(there, back.Inv(back))
	return sum.Quo(sum, big.NewRat(2, 1)), t.asked[key].estimated() || t.asked[pairDay{reverse, key.day}].estimated()
}
