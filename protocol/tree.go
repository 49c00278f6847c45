package protocol

import "example.com/relay/protocol/wire"

// MaxPath bounds the hashes in a Merkle path.
const MaxPath = 32

// A Tree is a Merkle tree, level by level from the leaves. An odd node out moves up unchanged.
type Tree [][]Hash

// TreeOf builds the tree of one leaf or more. Each must be a Digest.
func TreeOf(leaves []Hash) Tree {
	nodes, levels := 0, 1
	for n := len(leaves); n > 1; levels++ {
		n = (n + 1) / 2
		nodes += n
	}
	tree, room := append(make(Tree, 0, levels), leaves), make([]Hash, nodes)
	for level := leaves; len(level) > 1; {
		n := (len(level) + 1) / 2
		next := room[:n:n]
		for i := range next {
			next[i] = level[2*i]
			if 2*i+1 < len(level) {
				next[i] = parent(level[2*i], level[2*i+1])
			}
		}
		tree, level, room = append(tree, next), next, room[n:]
	}
	return tree
}

// Root is what is signed of a tree.
func (t Tree) Root() Hash { return t[len(t)-1][0] }

// Path returns the siblings from the i-th leaf up to the root.
func (t Tree) Path(i int) []Hash { return t.appendPath(make([]Hash, 0, len(t)-1), i) }

func (t Tree) appendPath(path []Hash, i int) []Hash {
	for _, level := range t {
		if i^1 < len(level) {
			path = append(path, level[i^1])
		}
		i /= 2
	}
	return path
}

// Fold returns the root to which a path leads from a leaf, unless the path is too long.
func Fold(leaf Hash, path []Hash) (root Hash, ok bool) {
	if len(path) > MaxPath {
		return Hash{}, false
	}
	for _, sibling := range path {
		leaf = parent(leaf, sibling)
	}
	return leaf, true
}

// parent sorts its children, so a path needs no directions. Its first byte, 0,
// starts no Digest, so a node cannot pass for a leaf.
func parent(a, b Hash) Hash {
	if a.Compare(b) > 0 {
		a, b = b, a
	}
	var buf [65]byte
	copy(buf[1:], a[:])
	copy(buf[33:], b[:])
	return sum(buf[:])
}

// A Proof shows that a key signed a leaf, as one of a batch.
type Proof struct {
	Path      []Hash    `json:"path,omitempty"`
	Signature Signature `json:"signature"`
}

func (p *Proof) Code(c *wire.Coder) { c.Fields(wire.List(&p.Path), &p.Signature) }

// SignAll signs one leaf or more under a tag, with a single signature, and returns the proof of each.
func (k PrivateKey) SignAll(tag string, leaves []Hash) []Proof {
	tree := TreeOf(leaves)
	root := tree.Root()
	signature, proofs := k.Sign(Digest(tag, &root)), make([]Proof, len(leaves))
	for i := range proofs {
		proofs[i] = Proof{tree.Path(i), signature}
	}
	return proofs
}

// Check returns what must be verified to know that a key signed a leaf under a tag, unless
// the path is too long. All the proofs of one batch give the same, so it need be verified only once.
func (p *Proof) Check(key PublicKey, tag string, leaf Hash) (check Check, ok bool) {
	root, ok := Fold(leaf, p.Path)
	return Check{key, Digest(tag, &root), p.Signature}, ok
}
