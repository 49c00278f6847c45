package flow

// Places is a Room for what is nearly always far from full. It gives the same answers, but works out who holds what only
// once that could change one. Until then a place costs a line in a table, and no look-up.
type Places struct {
	Size    int
	Reserve bool

	total   int
	holders []holder // By place.
	vacant  []int32
	room    Room // Of the holders that are named.
	naming  bool // All are.
}

type holder struct {
	name, within string
	n            int
	named        bool
}

// A Place is one holding. The zero value is none.
type Place struct {
	of *Places
	at int32
}

// keptPlaces is how many an empty table keeps the memory for.
const keptPlaces = 1024

// Fits is Room.Fits. A name has at least half of what others leave, and one within it half of that.
func (p *Places) Fits(name string, n int, within string) bool {
	if p.total+n <= p.Size/4 {
		return true
	}
	if !p.naming {
		p.naming = true
		for i := range p.holders {
			p.name(&p.holders[i])
		}
	}
	if p.room.Size, p.room.Reserve = p.Size, p.Reserve; within == "" {
		return p.room.Fits(name, n)
	}
	return p.room.Fits(name, n, within)
}

func (p *Places) name(h *holder) {
	if !h.named && h.n > 0 {
		h.named = true
		p.room.Take(h.name, h.n, h.within)
	}
}

// Take gives a name n more, whether or not that fits.
func (p *Places) Take(name string, n int, within string) Place {
	at := int32(len(p.holders))
	if last := len(p.vacant) - 1; last >= 0 {
		at, p.vacant = p.vacant[last], p.vacant[:last]
	} else {
		p.holders = append(p.holders, holder{})
	}
	p.holders[at] = holder{name: name, within: within, n: n}
	if p.total += n; p.naming {
		p.name(&p.holders[at])
	}
	return Place{p, at}
}

// Total is what all names hold.
func (p *Places) Total() int { return p.total }

// Taken reports whether the place is held.
func (place *Place) Taken() bool { return place.of != nil }

// Free gives a place up, if it is held.
func (place *Place) Free() {
	p := place.of
	if p == nil {
		return
	}
	h := &p.holders[place.at]
	if h.named {
		p.room.Free(h.name, h.n, h.within)
	}
	p.total -= h.n
	*h, p.vacant, *place = holder{}, append(p.vacant, place.at), Place{}
	p.naming = p.naming && p.total > p.Size/8
	if len(p.vacant) == len(p.holders) && len(p.holders) > keptPlaces {
		p.holders, p.vacant = nil, nil
	}
}
