package generate

import (
	"crypto/sha512"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sort"

	"gonum.org/v1/gonum/mathext/prng"
)

// dice draws the numbers that Python's random.Random draws. Published figures name their seeds,
// and those were first used by a generator in Python, so a seed must go on giving the same workload.
type dice struct{ *prng.MT19937 }

func newDice(seed string) dice {
	digest := sha512.Sum512([]byte(seed))
	number := append([]byte(seed), digest[:]...)
	slices.Reverse(number)
	var words []uint32
	for word := range slices.Chunk(number, 4) {
		words = append(words, binary.LittleEndian.Uint32(append(word, 0, 0, 0)))
	}
	d := dice{prng.NewMT19937()}
	d.SeedFromKeys(words)
	return d
}

// fraction is uniform in [0, 1).
func (d dice) fraction() float64 {
	high, low := uint64(d.Uint32()>>5), uint64(d.Uint32()>>6)
	return float64(high<<26|low) / (1 << 53)
}

// below is uniform in [0, n).
func (d dice) below(n int) int {
	assert(0 < n && n <= math.MaxUint32, "a draw below %d", n)
	for {
		if drawn := int(d.Uint32() >> (32 - bits.Len(uint(n)))); drawn < n {
			return drawn
		}
	}
}

// between is uniform from first to last, and may be either.
func between[T ~int | ~int64](d dice, first, last T) T { return first + T(d.below(int(last-first+1))) }

func pick[T any](d dice, choices []T) T { return choices[d.below(len(choices))] }

// weighted draws an index, given the running totals of the weights.
func (d dice) weighted(totals []float64) int {
	drawn := d.fraction() * totals[len(totals)-1]
	return sort.Search(len(totals)-1, func(i int) bool { return totals[i] > drawn })
}

// logNormal has a median of e to the power mu, and a sigma of 1. It is Kinderman and Monahan's ratio of uniforms.
func (d dice) logNormal(mu float64) float64 {
	const ratio = 1.7155277699214135 // 4 / sqrt(2e).
	for {
		u, v := d.fraction(), 1-d.fraction()
		if z := ratio * (u - 0.5) / v; z*z/4 <= -math.Log(v) {
			return math.Exp(mu + z)
		}
	}
}
