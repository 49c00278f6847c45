package protocol

import (
	"cmp"
	"encoding/binary"

	"example.com/relay/protocol/wire"
)

// Before a committee forgets some deadlines it seals a closing: all the payments with those deadlines that it has
// executed, in order, and the gaps between them. A payment that lies in a gap is aborted, whether or not it was ever heard of.

// A Rank is a payment's place in a closing.
type Rank struct {
	Deadline Instant
	Payment  PaymentID
}

func (r *Rank) Code(c *wire.Coder) { c.Fields(&r.Deadline, &r.Payment) }

// Compare orders by deadline, and then by ID.
func (r Rank) Compare(other Rank) int {
	if order := cmp.Compare(r.Deadline, other.Deadline); order != 0 {
		return order
	}
	return r.Payment.Compare(other.Payment)
}

// A Gap says that no payment strictly between two ranks is executed, or ever will be.
type Gap struct{ Low, High Rank }

// Leaf is the gap's place in a Merkle tree.
func (g Gap) Leaf() Hash { return Digest("gap", &g.Low, &g.High) }

// Covers reports whether the gap shows that a payment is aborted.
func (g Gap) Covers(r Rank) bool { return g.Low.Compare(r) < 0 && r.Compare(g.High) < 0 }

// gapMark begins a path that carries a gap. Nobody can find a digest that begins so.
const gapMark = "relay/3 gap\x00\x00\x00\x00\x00"

// Carry puts the gap, as three words, ahead of its leaf's path. That is the path of an abort for each payment
// that it covers, so whatever only stores or forwards certificates needs to know nothing of gaps.
func (g Gap) Carry(path []Hash) []Hash {
	head := binary.BigEndian.AppendUint64([]byte(gapMark), uint64(g.Low.Deadline))
	head = binary.BigEndian.AppendUint64(head, uint64(g.High.Deadline))
	return append([]Hash{Hash(head), Hash(g.Low.Payment), Hash(g.High.Payment)}, path...)
}

// GapIn undoes Carry, if a path has a gap.
func GapIn(path []Hash) (g Gap, rest []Hash, ok bool) {
	if len(path) < 3 || len(path) > MaxPath || string(path[0][:len(gapMark)]) != gapMark {
		return g, path, false
	}
	deadlines := path[0][len(gapMark):]
	g.Low = Rank{Instant(binary.BigEndian.Uint64(deadlines)), PaymentID(path[1])}
	g.High = Rank{Instant(binary.BigEndian.Uint64(deadlines[8:])), PaymentID(path[2])}
	return g, path[3:], true
}

// Root returns where a path leads from the verdict on a payment with some deadline, unless it cannot prove that verdict.
func (v Verdict) Root(deadline Instant, path []Hash) (root Hash, ok bool) {
	gap, path, carried := GapIn(path)
	switch {
	case !carried:
		return Fold(v.Leaf(), path)
	case v.Execute || !gap.Covers(Rank{deadline, v.Payment}):
		return root, false
	}
	return Fold(gap.Leaf(), path)
}
