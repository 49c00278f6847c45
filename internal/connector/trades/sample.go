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

// A sample is the number of some trades, and sums over them, where x was paid out and y came in.
type sample struct{ n, x, y, xx, xy, yy, xxx, xxxx big.Int }

func product(a, b *big.Int) *big.Int { return new(big.Int).Mul(a, b) }
func ratOf(a *big.Int) *big.Rat      { return new(big.Rat).SetInt(a) }

// cross is ab - cd.
func cross(a, b, c, d *big.Int) *big.Int { return new(big.Int).Sub(product(a, b), product(c, d)) }

func (s *sample) add(times int64, in, out protocol.Amount) {
	n, x, y := big.NewInt(times), big.NewInt(int64(out)), big.NewInt(int64(in))
	nx, ny := product(n, x), product(n, y)
	s.n.Add(&s.n, n)
	s.x.Add(&s.x, nx)
	s.y.Add(&s.y, ny)
	s.xx.Add(&s.xx, product(nx, x))
	s.xy.Add(&s.xy, product(nx, y))
	s.yy.Add(&s.yy, product(ny, y))
	cube := product(nx, product(x, x))
	s.xxx.Add(&s.xxx, cube)
	s.xxxx.Add(&s.xxxx, product(cube, x))
}

// mean is the rate if each trade paid some fee. It is nil if they are too small to show one.
func (s *sample) mean(fee protocol.Amount) *big.Rat {
	net := new(big.Int).Sub(&s.y, product(&s.n, big.NewInt(int64(fee))))
	if s.x.Sign() <= 0 || net.Cmp(product(&s.n, big.NewInt(precision))) < 0 {
		return nil
	}
	return new(big.Rat).SetFrac(net, &s.x)
}

// slope is the rate of the one price that explains every trade. It is nil if none does, or they are too small or alike to tell its rate from its fee.
func (s *sample) slope() *big.Rat {
	// Each is times n squared.
	variance, covariance, ofIn := cross(&s.n, &s.xx, &s.x, &s.x), cross(&s.n, &s.xy, &s.x, &s.y), cross(&s.n, &s.yy, &s.y, &s.y)
	if covariance.Sign() <= 0 || product(variance, big.NewInt(alike*alike)).Cmp(product(&s.x, &s.x)) < 0 {
		return nil
	}
	// Rounding moves the slope by at most a half over the sizes' standard deviation, and leaves each trade within 1 of the line.
	least := product(&s.n, big.NewInt(precision/2))
	vague := product(covariance, covariance).Cmp(product(variance, product(least, least))) < 0
	scattered := cross(variance, ofIn, covariance, covariance).Cmp(product(variance, product(&s.n, &s.n))) > 0
	if feeIsNegative := cross(&s.y, variance, &s.x, covariance).Sign() < 0; vague || scattered || feeIsNegative {
		return nil
	}
	return new(big.Rat).SetFrac(covariance, variance)
}

// estimate is for trades that recorded no rate. Unless their sizes show their fee, it takes that to be the present one, if they are not tiny.
func (s *sample) estimate(fee protocol.Amount) *big.Rat {
	switch rate := s.slope(); {
	case rate != nil && !s.hasThreeSizes() && !agree(rate, s.mean(fee)):
		return nil // Any two sizes lie on a line, though each may have had a price of its own.
	case rate != nil || s.x.Cmp(big.NewInt(precision)) < 0:
		return rate
	}
	return s.mean(fee)
}

// hasThreeSizes goes by the sizes' squares, which are a linear function of them unless there are that many.
func (s *sample) hasThreeSizes() bool {
	covariance := cross(&s.n, &s.xxx, &s.x, &s.xx)
	return cross(cross(&s.n, &s.xx, &s.x, &s.x), cross(&s.n, &s.xxxx, &s.xx, &s.xx), covariance, covariance).Sign() > 0
}

// agree reports whether another rate, which may be nil, is the same but for rounding.
func agree(rate, other *big.Rat) bool {
	if other == nil {
		return false
	}
	gap := new(big.Rat).Sub(rate, other)
	return gap.Mul(gap.Abs(gap), big.NewRat(precision, 1)).Cmp(rate) <= 0
}
