// Package earnings adds up what a connector has made on each pair. Every trade passes through Book.PaidOut and Receivable.Close.
package earnings

import (
	"cmp"
	"slices"

	"example.com/relay/protocol"
)

// A Pair is one pair's trade, since the start or either ledger's new era. The two amounts are in different assets.
type Pair struct {
	From     string `json:"from"`
	To       string `json:"to"`
	Executed uint64 `json:"executed"`
	Refunded uint64 `json:"refunded"`
	Received Total  `json:"received"` // On From. A universal payment counts once it is claimed.
	Paid     Total  `json:"paid"`     // On To.
	// Margin is what was received beyond the worth of what was paid, on From. It
	// takes the true rate to be midway between our two, and without a reverse
	// pair it is only the fees. A claim that is refused counts against it.
	Margin Total `json:"margin"`
}

// A Book has the pairs that have been traded. The zero value has none.
type Book struct{ pairs []*Pair }

func (b *Book) of(from, to string) *Pair {
	for _, p := range b.pairs {
		if p.From == from && p.To == to {
			return p
		}
	}
	b.pairs = append(b.pairs, &Pair{From: from, To: to})
	return b.pairs[len(b.pairs)-1]
}

// Refunded counts a payout that has come back.
func (b *Book) Refunded(from, to string) { b.of(from, to).Refunded++ }

// PaidOut counts a payout that has executed, and returns what is owed for it. Its worth is on the incoming ledger.
func (b *Book) PaidOut(from, to string, in, out, worth protocol.Amount) Receivable {
	p := b.of(from, to)
	p.Executed++
	p.Paid.add(out)
	return Receivable{p, in, worth}
}

// Forget starts a ledger's pairs again, since its new era may lack payments that they count.
func (b *Book) Forget(ledger string) {
	b.pairs = slices.DeleteFunc(b.pairs, func(p *Pair) bool { return p.From == ledger || p.To == ledger })
}

// Pairs returns a copy of each, in order.
func (b *Book) Pairs() (pairs []Pair) {
	for _, p := range b.pairs {
		pairs = append(pairs, *p)
	}
	slices.SortFunc(pairs, func(x, y Pair) int { return cmp.Or(cmp.Compare(x.From, y.From), cmp.Compare(x.To, y.To)) })
	return pairs
}

// A Receivable is an incoming escrow that has been paid out for. It is earned once a verdict or a claim has made it ours.
type Receivable struct {
	pair          *Pair
	amount, worth protocol.Amount
}

// Close books the outcome. It does nothing for the zero value.
func (r Receivable) Close(received bool) {
	if r.pair == nil {
		return
	}
	r.pair.Margin.add(-r.worth)
	if received {
		r.pair.Received.add(r.amount)
		r.pair.Margin.add(r.amount)
	}
}
