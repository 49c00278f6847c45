package trades

import (
	"math/big"

	"example.com/relay/protocol"
)

// precision is how many times the doubt in a day's rate must fit into it.
const precision = 1000

// An asking is what one direction's trades of a day show of its rate. A small trade is mostly fee and rounding, and shows little.
type asking struct {
	listed   *protocol.Pair  // Nil if the pair is gone.
	asListed protocol.Amount // What was paid out at just that price.
	// The rest: what they brought without the fee, what they paid out, and how much of the first may be rounding or another fee.
	net, paid, doubt protocol.Amount
}

func (a *asking) add(in, out protocol.Amount) {
	var fee protocol.Amount
	if a.listed != nil {
		if price, ok := a.listed.Price(out); ok && price == in {
			a.asListed += out
			return
		}
		fee = min(a.listed.Fee, in)
	}
	a.net, a.paid, a.doubt = a.net+in-fee, a.paid+out, a.doubt+fee+1
}

// rate returns a new number, or nil if the trades do not show one.
func (a *asking) rate() *big.Rat {
	if a == nil || a.asListed+a.paid <= 0 {
		return nil
	}
	net := big.NewRat(int64(a.net), 1)
	if a.asListed > 0 {
		listed := new(big.Rat).SetFrac(new(big.Int).SetUint64(a.listed.Num), new(big.Int).SetUint64(a.listed.Den))
		net.Add(net, listed.Mul(listed, big.NewRat(int64(a.asListed), 1)))
	}
	doubt := big.NewRat(int64(a.doubt), 1)
	if net.Sign() <= 0 || doubt.Mul(doubt, big.NewRat(precision, 1)).Cmp(net) > 0 {
		return nil
	}
	return net.Quo(net, big.NewRat(int64(a.asListed+a.paid), 1))
}
