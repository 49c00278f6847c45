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

	all    part
	spares spares[part]
}

// A part is what a name holds. Its size is not kept, since that depends on all the others.
type part struct {
	total int
	parts names[part]
}

// Fits reports whether a name may take n more.
func (r *Room) Fits(name string, n int, within ...string) bool {
	size, part := r.all.limit(r.Size, name, r.Reserve)
	for _, name := range within {
		size, part = part.limit(size, name, r.Reserve)
	}
	return part.held()+n <= size
}

// Left is how much more a name may take.
func (r *Room) Left(name string) int {
	most, part := r.all.limit(r.Size, name, r.Reserve)
	return max(most-part.held(), 0)
}

// limit returns the most that a name may hold, which as a rule is half of what the others leave, and its part.
func (p *part) limit(size int, name string, reserve bool) (most int, own *part) {
	if p != nil {
		own = p.parts.get(name)
	}
	left := size - p.held() + own.held()
	if reserve {
		return max(left/2, min(size/1024, left+size/4)), own
	}
	return left / 2, own
}

// Take gives a name n more, whether or not that fits.
func (r *Room) Take(name string, n int, within ...string) {
	if n == 0 {
		return
	}
	r.all.total += n
	p := r.take(&r.all, name, n)
	for _, name := range within {
		p = r.take(p, name, n)
	}
}

func (r *Room) take(whole *part, name string, n int) *part {
	p := whole.parts.get(name)
	if p == nil {
		p = r.spares.get()
		whole.parts.add(name, p)
	}
	p.total += n
	return p
}

// Free takes back n that a name holds.
func (r *Room) Free(name string, n int, within ...string) {
	if n == 0 {
		return
	}
	r.free(&r.all, name, n, within)
	r.all.total -= n
}

func (r *Room) free(whole *part, name string, n int, within []string) {
	p := whole.parts.get(name)
	if n > p.held() {
		panic(fmt.Sprintf("flow: %q holds %d, and frees %d", name, p.held(), n))
	}
	// A name may free all that it holds without saying who had what.
	if len(within) > 0 && (n < p.total || p.parts.get(within[0]).held() == n) {
		r.free(p, within[0], n, within[1:])
	}
	if p.total -= n; p.total == 0 {
		whole.parts.remove(name)
		clear(p.parts.few)
		p.parts = names[part]{few: p.parts.few[:0]}
		r.spares.put(p)
	}
}

// Held is what a name holds.
func (r *Room) Held(name string) int { return r.all.parts.get(name).held() }

// Total is what all names hold.
func (r *Room) Total() int {
	if r == nil {
		return 0
	}
	return r.all.total
}

func (p *part) held() int {
	if p == nil {
		return 0
	}
	return p.total
}
