package config

import (
	"maps"
	"math"
	"slices"
	"testing"
)

func TestPricesRoundWhichMoneyCanBeMadeAreFound(t *testing.T) {
	pair := func(from, to string, ask, pay uint64) Pair {
		return Pair{From: from, To: to, Rate: [2]uint64{ask, pay}, Fee: 1000}
	}
	for name, c := range map[string]struct {
		pairs   []Pair
		doubted []int
	}{
		"a spread":          {[]Pair{pair("kenya", "japan", 88, 1), pair("japan", "kenya", 1, 86)}, nil},
		"no spread":         {[]Pair{pair("kenya", "japan", 88, 1), pair("japan", "kenya", 1, 88)}, nil},
		"one way":           {[]Pair{pair("japan", "kenya", 1, 86)}, nil},
		"one is inverted":   {[]Pair{pair("kenya", "japan", 1, 88), pair("japan", "kenya", 1, 86)}, []int{0, 1}},
		"both are":          {[]Pair{pair("kenya", "japan", 1, 88), pair("japan", "kenya", 86, 1)}, []int{0, 1}},
		"one is closed":     {[]Pair{pair("kenya", "japan", 1, 88), {From: "japan", To: "kenya", Rate: [2]uint64{1, 86}, Closed: true}}, nil},
		"the least loss":    {[]Pair{pair("a", "b", math.MaxUint64-1, math.MaxUint64), pair("b", "a", 1, 1)}, []int{0, 1}},
		"three, and a tail": {[]Pair{pair("c", "d", 1, 9), pair("b", "c", 3, 1), pair("c", "a", 1, 7), pair("a", "b", 2, 1)}, []int{1, 2, 3}},
		"two circles":       {[]Pair{pair("a", "b", 1, 2), pair("b", "a", 1, 1), pair("c", "d", 1, 2), pair("d", "c", 1, 1)}, []int{0, 1, 2, 3}},
	} {
		settings := ConnectorSettings{Pairs: c.pairs}
		if found := settings.DoubtedPrices(nil); !slices.Equal(slices.Sorted(maps.Keys(found)), c.doubted) {
			t.Errorf("%s: %v", name, found)
		}
	}
}
