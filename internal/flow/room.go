package flow

import "fmt"

// A Room is a bounded space that names share. A name may hold no more than it
// leaves free: one alone gets half, and n together leave a part in n+1. So heavy
// users are refused while there is still room for a light one. These are the
// dynamic thresholds with which network switches share their buffers (Choudhury and Hahne).
//
// A name's part is shared in the same way among any names within it, such as a
// wallet's accounts. Give those last, and give the same ones to Take and to Free.
type Room struct {
	Size int
	// Reserve is for a room whose parts are held for long. Names that come one after another each take half of
	// what is left, so twenty would leave nothing. With it, a name may always hold a 1,024th
	// of what it shares, out of a reserve of a further quarter, which takes 256 names to use up.
	Reserve bool

	total int
	parts map[string]*Room // Their sizes are not kept, since they depend on all the others.
}

// Fits reports whether a name may take n more.
func (r *Room) Fits(name string, n int, within ...string) bool {
	size, part := r.limit(r.Size, name, r.Reserve)
	for _, name := range within {
		size, part = part.limit(size, name, r.Reserve)
	}
	return part.Total()+n <= size
}

// Left is how much more a name may take.
func (r *Room) Left(name string) int {
	most, part := r.limit(r.Size, name, r.Reserve)
	return max(most-part.Total(), 0)
}

// limit returns the most that a name may hold, which as a rule is half of what the others leave, and its part.
func (r *Room) limit(size int, name string, reserve bool) (most int, part *Room) {
	if r != nil {
		part = r.parts[name]
	}
	left := size - r.Total() + part.Total()
	if reserve {
		return max(left/2, min(size/1024, left+size/4)), part
	}
	return left / 2, part
}

// Take gives a name n more, whether or not that fits.
func (r *Room) Take(name string, n int, within ...string) {
	if n == 0 {
		return
	}
	part := r.parts[name]
	if part == nil {
		if r.parts == nil {
			r.parts = map[string]*Room{}
		}
		part = new(Room)
		r.parts[name] = part
	}
	r.total += n
	if len(within) > 0 {
		part.Take(within[0], n, within[1:]...)
	} else {
		part.total += n
	}
}

// Free takes back n that a name holds.
func (r *Room) Free(name string, n int, within ...string) {
	switch held := r.Held(name); {
	case n > held:
		panic(fmt.Sprintf("flow: %q holds %d, and frees %d", name, held, n))
	case n == held:
		delete(r.parts, name)
	case len(within) > 0:
		r.parts[name].Free(within[0], n, within[1:]...)
	default:
		r.parts[name].total -= n
	}
	r.total -= n
}

// Held is what a name holds.
func (r *Room) Held(name string) int { return r.parts[name].Total() }

// Total is what all names hold.
func (r *Room) Total() int {
	if r == nil {
		return 0
	}
	return r.total
}
