package settled

import (
	"encoding/binary"
	"slices"

	"example.com/relay/internal/ledger/native/flat"
	"example.com/relay/internal/ledger/native/multiproof"
	"example.com/relay/protocol"
)

// The paths of a block's acceptances follow its records. A receiver signs a batch, whose payments settle one
// after another, so most of their hashes can be computed from each other's terms.

// MaxBatchBytes bounds the notes and routes of a Batch.
const MaxBatchBytes = blockBytes

// A Batch is some executed escrows whose paths are not read, and may be left out.
type Batch = flat.Batch

// A group is some records in a row whose acceptances have one signature.
type group struct {
	first, end int
	tree       []byte // Nil once its paths are in memory.
	closed     bool   // It is a Batch.
}

type paths struct {
	groups []group
	of     [][]protocol.Hash // By entry.
	hashes []protocol.Hash
	coder  multiproof.Coder
	first  int // Of the group that the coder has.
}

func (p *paths) reset() {
	clear(p.groups)
	p.groups, p.of, p.hashes = p.groups[:0], p.of[:0], p.hashes[:0]
}

// keepPath takes that of the record that was last added.
func (b *builder) keepPath(payment protocol.PaymentID, batch *Batch, e *protocol.Escrow) {
	p, i := &b.paths, len(b.entries)-1
	p.of, b.payments = append(p.of, nil), append(b.payments[:i], payment)
	if batch != nil {
		p.groups = append(p.groups, group{i, i + batch.Len, batch.Tree, true})
	}
	if e.Acceptance == nil || b.inBatch(i) {
		return
	}
	if len(e.Acceptance.Path) > 0 && payment == (protocol.PaymentID{}) {
		b.payments[i] = e.Terms.ID()
	}
	p.of[i] = multiproof.Carve(&p.hashes, len(e.Acceptance.Path))
	copy(p.of[i], e.Acceptance.Path)
	if n := len(p.groups) - 1; n < 0 || p.groups[n].end != i || p.groups[n].closed || i-p.groups[n].first == flat.MaxBatch || b.signature != e.Acceptance.Signature {
		p.groups, b.signature = append(p.groups, group{first: i}), e.Acceptance.Signature
	}
	p.groups[len(p.groups)-1].end = i + 1
}

// inBatch reports whether a record is in the last Batch, given that it is not before that.
func (b *builder) inBatch(i int) bool {
	groups := b.paths.groups
	return len(groups) > 0 && groups[len(groups)-1].closed && i < groups[len(groups)-1].end
}

// writeGroups writes how many records each has, and then its tree after a length.
func (b *builder) writeGroups() {
	p := &b.paths
	for _, g := range p.groups {
		b.Data = append(binary.AppendUvarint(b.Data, uint64(g.end-g.first)), make([]byte, sizeBytes)...)
		start := len(b.Data)
		if p.first = g.first; g.tree != nil {
			b.Data = append(b.Data, g.tree...)
		} else {
			b.Data = p.coder.Append(b.Data, b, p.of[g.first:g.end])
		}
		b.setSize(start)
	}
	p.reset()
}

func leafOf(payment protocol.PaymentID) protocol.Hash {
	return protocol.Verdict{Payment: payment, Execute: true}.Leaf()
}

// Leaf implements multiproof.Leaves.
func (b *builder) Leaf(i int) protocol.Hash { return leafOf(b.payments[b.paths.first+i]) }

// Leaf implements multiproof.Leaves.
func (b *block) Leaf(i int) protocol.Hash {
	var e protocol.Escrow
	b.decodeHead(b.paths.first+i, &e)
	return leafOf(e.Terms.ID())
}

// findGroups is for a block that has its entries. Each group begins at the next that is accepted.
func (b *block) findGroups(r *reader) {
	p := &b.paths
	p.reset()
	p.of = append(p.of, make([][]protocol.Hash, len(b.entries))...)
	for i := 0; i < len(b.entries) && !r.bad; {
		if !b.entries[i].flags.any(accepted) {
			i++
		} else if n := r.uint(); r.require(0 < n && n <= uint64(len(b.entries)-i)) {
			p.groups = append(p.groups, group{first: i, end: i + int(n), tree: r.take(uint64(r.size()))})
			i += int(n)
		}
	}
	r.require(r.at == len(r.data))
}

// pathOf returns a copy of the path of an entry's acceptance.
func (r *reader) pathOf(i int) []protocol.Hash {
	p := &r.block.paths
	at, _ := slices.BinarySearchFunc(p.groups, i, func(g group, i int) int { return g.end - 1 - i })
	if !r.require(at < len(p.groups)) {
		return nil
	}
	if g := &p.groups[at]; g.tree != nil {
		p.first = g.first
		if rest, ok := p.coder.Read(g.tree, r.block, p.of[g.first:g.end], &p.hashes); !r.require(ok && len(rest) == 0) {
			return nil
		}
		g.tree = nil
	}
	return slices.Clone(p.of[i])
}
