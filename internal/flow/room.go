package flow

import "fmt"

// A Room is a bounded space that names share. A name may hold no more than it
// leaves free: one alone gets half, and n together leave a part in n+1. So heavy
// users are refused while there is still room for a light one. These are the
// dynamic thresholds with which network switches share their buffers (Choudhury and Hahne).
type Room struct {
	Size int

	held  map[string]int
	total int
}

// Fits reports whether a name may take n more.
func (r *Room) Fits(name string, n int) bool { return r.held[name]+n <= r.Size-r.total-n }

// Take gives a name n more, whether or not that fits.
func (r *Room) Take(name string, n int) {
	if r.held == nil {
		r.held = map[string]int{}
	}
	r.held[name] += n
	r.total += n
}

// Free takes back n that a name holds.
func (r *Room) Free(name string, n int) {
	switch held := r.held[name]; {
	case n > held:
		panic(fmt.Sprintf("flow: %q holds %d, and frees %d", name, held, n))
	case n == held:
		delete(r.held, name)
	default:
		r.held[name] -= n
	}
	r.total -= n
}

// Held is what a name holds.
func (r *Room) Held(name string) int { return r.held[name] }

// Total is what all names hold.
func (r *Room) Total() int { return r.total }
