package trades

import (
	"math/big"

	"example.com/relay/protocol"
)

const (
	// precision is how many times the most that rounding can do to a day's rate must fit into it.
	precision = 1000
	// Trades differ enough in size if their mean is at most so many standard deviations.
	alike = 4
)

// An asking is what one direction's trades of a day show of its rate. No ledger records how much of a payment was a fee.
// So a trade at just the present price counts at its rate, and the others at the slope of the line that fits them best, which no fixed fee moves.
type asking struct {
	listed   *protocol.Pair // Nil if the pair is gone.
	asListed big.Int        // What was paid out at just that price.
	// The number of the others, and sums over them, where x was paid out and y came in.
	n, x, y, xx, xy big.Int
}

func product(a, b *big.Int) *big.Int { return new(big.Int).Mul(a, b) }

func (a *asking) add(in, out protocol.Amount) {
	x, y := big.NewInt(int64(out)), big.NewInt(int64(in))
	if a.listed != nil {
		if price, ok := a.listed.Price(out); ok && price == in {
			a.asListed.Add(&a.asListed, x)
			return
		}
	}
	a.n.Add(&a.n, big.NewInt(1))
	a.x.Add(&a.x, x)
	a.y.Add(&a.y, y)
	a.xx.Add(&a.xx, product(x, x))
	a.xy.Add(&a.xy, product(x, y))
}

// slope is nil if the other trades are too small, or too alike in size, to tell a rate from a fee.
func (a *asking) slope() *big.Rat {
	variance := new(big.Int).Sub(product(&a.n, &a.xx), product(&a.x, &a.x)) // Both are times n squared.
	covariance := new(big.Int).Sub(product(&a.n, &a.xy), product(&a.x, &a.y))
	if covariance.Sign() <= 0 || product(variance, big.NewInt(alike*alike)).Cmp(product(&a.x, &a.x)) < 0 {
		return nil
	}
	// Rounding moves the slope by at most a half, over the sizes' standard deviation.
	least := product(&a.n, big.NewInt(precision/2))
	if product(covariance, covariance).Cmp(product(variance, product(least, least))) < 0 {
		return nil
	}
	return new(big.Rat).SetFrac(covariance, variance)
}

// rate returns a new number, or nil unless the trades that show one have at least half of the volume.
func (a *asking) rate() *big.Rat {
	if a == nil {
		return nil
	}
	worth, volume := new(big.Rat), new(big.Rat).SetInt(&a.asListed)
	if volume.Sign() > 0 {
		worth.SetFrac(product(&a.asListed, new(big.Int).SetUint64(a.listed.Num)), new(big.Int).SetUint64(a.listed.Den))
	}
	others := new(big.Rat).SetInt(&a.x)
	if slope := a.slope(); slope != nil {
		worth.Add(worth, slope.Mul(slope, others))
		volume.Add(volume, others)
	}
	if volume.Sign() == 0 || volume.Cmp(others) < 0 {
		return nil
	}
	return worth.Quo(worth, volume)
}
