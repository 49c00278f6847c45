package roster

import (
	"slices"

	"example.com/relay/protocol/wire"
)

// A Descent tells apart two courses of one history. A lone member asks nobody, so an old image of its machine may serve
// after the ledger has grown, and use terms and indexes again. So each term of a lone member, and each growth from one, adds a random mark.
type Descent struct {
	Count uint64
	Marks []uint64 // The latest.
}

const keptMarks = 64

func (d *Descent) Code(c *wire.Coder) { c.Fields(&d.Count, &d.Marks) }

// With returns it with one more mark.
func (d Descent) With(mark uint64) Descent {
	return Descent{d.Count + 1, append(slices.Clone(d.Marks[max(len(d.Marks)+1-keptMarks, 0):]), mark)}
}

// Parts reports whether neither leads to the other. It is false if they are too far apart to tell.
func (d Descent) Parts(other Descent) bool {
	if d.Count < other.Count {
		d, other = other, d
	}
	ahead := d.Count - other.Count
	return len(other.Marks) > 0 && ahead < uint64(len(d.Marks)) && d.Marks[len(d.Marks)-1-int(ahead)] != other.Marks[len(other.Marks)-1]
}

// Descent is that of the last record that is committed. A lone member's own is, as soon as it is written.
func (v *View) Descent() Descent {
	if len(v.Settled.Roster.Members) == 1 && len(v.Latest().Roster.Members) == 1 {
		return v.Latest().Roster.Descent
	}
	return v.Settled.Roster.Descent
}
