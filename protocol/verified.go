package protocol

import "slices"

// verifiedSize is how many signatures a Verified remembers at least. It is some seconds of the busiest node's.
const verifiedSize = 1 << 14

// Verified remembers the signatures that were lately found genuine. One signature serves a whole batch,
// and so is shown many times. It saves work, and never changes an answer. The zero value is ready to use.
type Verified struct{ young, old map[Check]bool }

// Doubts are the distinct signatures among some checks that must still be verified.
type Doubts struct {
	Checks []Check
	places []int // Of each of the original checks in Checks, from 1. Zero if it is known to pass.
}

// Doubt is the first half of Each, for a caller that verifies beside its core.
func (v *Verified) Doubt(checks []Check) Doubts {
	d := Doubts{places: make([]int, len(checks))}
	var places map[Check]int
	for i, c := range checks {
		if v.young[c] || v.old[c] {
			continue
		}
		if places == nil {
			places = map[Check]int{}
		}
		if places[c] == 0 {
			d.Checks = append(d.Checks, c)
			places[c] = len(d.Checks)
		}
		d.places[i] = places[c]
	}
	return d
}

// Resolve takes VerifyEach of the doubts, and reports which of the original checks pass.
func (v *Verified) Resolve(d Doubts, valid []bool) []bool {
	for i, c := range d.Checks {
		if valid[i] {
			v.Add(c)
		}
	}
	passed := make([]bool, len(d.places))
	for i, place := range d.places {
		passed[i] = place == 0 || valid[place-1]
	}
	return passed
}

// Add remembers a signature that the caller knows to be genuine, such as its own.
func (v *Verified) Add(c Check) {
	if v.young == nil || len(v.young) >= verifiedSize {
		v.young, v.old = map[Check]bool{}, v.young
	}
	v.young[c] = true
}

// Each reports which checks pass.
func (v *Verified) Each(checks []Check) []bool {
	d := v.Doubt(checks)
	return v.Resolve(d, VerifyEach(d.Checks))
}

// All reports whether every check passes.
func (v *Verified) All(checks []Check) bool { return !slices.Contains(v.Each(checks), false) }
