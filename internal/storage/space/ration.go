package space

import "example.com/relay/internal/flow"

// A Ration is one caller's share of the payments that a committee at its floor still takes up. The notaries
// cannot tell whose those are, so the caller divides it among its own parties. The zero value has no limit.
type Ration struct {
	Used *flow.Room
	Size int
}

// Allows reports whether a party, named from the outside in, has yet to have its part.
func (r Ration) Allows(path []string) bool {
	if r.Used == nil {
		return true
	}
	r.Used.Size, r.Used.Reserve = r.Size/5*4, true // The reserve is a further quarter.
	return r.Used.Total() < r.Size && r.Used.Fits(path[0], 1, path[1:]...)
}

// Take counts one payment.
func (r Ration) Take(path []string) {
	if r.Used != nil {
		r.Used.Take(path[0], 1, path[1:]...)
	}
}
