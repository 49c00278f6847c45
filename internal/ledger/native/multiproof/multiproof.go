// Package multiproof stores the Merkle paths of several leaves as the part of the tree that they span.
// A sibling that is above one of the other leaves is left out, and computed again by the reader. See journal/bytes.md.
//
// It loses nothing, whatever it is given. Paths that do not make one tree are stored as a tree each.
package multiproof

import (
	"encoding/binary"

	"example.com/relay/protocol"
)

// A tree is written from its root down. Each node begins with a number.
const (
	half = iota // One child's hash follows, and then the other child.
	fork        // Both children follow.
	leaf        // The rest of the number says which.
)

// Leaves gives the hash of each. It is asked only for those that share a tree.
type Leaves interface{ Leaf(i int) protocol.Hash }

// A Coder has space that it uses again. The zero value is ready.
type Coder struct {
	leaves Leaves
	paths  [][]protocol.Hash
	order  []int
	data   []byte
	bad    bool
}

// Append appends the paths of some leaves.
func (c *Coder) Append(to []byte, leaves Leaves, paths [][]protocol.Hash) []byte {
	*c = Coder{leaves: leaves, paths: paths, order: c.order[:0], data: to}
	for i := range paths {
		c.order = append(c.order, i)
	}
	if len(paths) > 0 {
		c.write(c.order, 0, false)
	}
	if c.bad {
		c.data = to
		for i := range paths {
			c.order[0] = i
			c.write(c.order[:1], 0, false)
		}
	}
	return c.data
}

// AppendProven is Append for paths that are known to lead from distinct leaves to one root. They then make one tree, so it hashes nothing.
func (c *Coder) AppendProven(to []byte, paths [][]protocol.Hash) []byte {
	return c.Append(to, nil, paths)
}

// sibling is the one on a leaf's path at some depth from the root, or nil if the leaf is itself at that depth.
func (c *Coder) sibling(i, depth int) *protocol.Hash {
	if path := c.paths[i]; depth < len(path) {
		return &path[len(path)-1-depth]
	}
	return nil
}

// write writes the node that is above some leaves, and returns its hash if that is wanted.
func (c *Coder) write(under []int, depth int, wanted bool) (hash protocol.Hash) {
	first := c.sibling(under[0], depth)
	if first == nil {
		c.data, c.bad = binary.AppendUvarint(c.data, uint64(leaf+under[0])), c.bad || len(under) > 1
		return c.leaf(under[0], wanted)
	}
	var second *protocol.Hash
	left := 1 // Those that have the first sibling are moved to the front.
	for i := 1; i < len(under); i++ {
		switch s := c.sibling(under[i], depth); {
		case s != nil && *s == *first:
			under[left], under[i], left = under[i], under[left], left+1
		case s != nil && (second == nil || *s == *second):
			second = s
		default:
			c.bad = true
			return hash
		}
	}
	if second == nil {
		c.data = append(append(c.data, half), first[:]...)
		return parent(c.write(under, depth+1, wanted), *first, wanted)
	}
	c.data = append(c.data, fork)
	check := c.leaves != nil
	if one, other := c.write(under[:left], depth+1, check), c.write(under[left:], depth+1, check); check && (one != *second || other != *first) {
		c.bad = true
	}
	return parent(*first, *second, wanted)
}

func (c *Coder) leaf(i int, wanted bool) (hash protocol.Hash) {
	if wanted {
		hash = c.leaves.Leaf(i)
	}
	return hash
}

func parent(a, b protocol.Hash, wanted bool) (hash protocol.Hash) {
	if wanted {
		hash, _ = protocol.Fold(a, []protocol.Hash{b})
	}
	return hash
}

// Read fills in the paths that Append was given, in space from the end of a slab. It returns the rest of the data.
func (c *Coder) Read(data []byte, leaves Leaves, paths [][]protocol.Hash, slab *[]protocol.Hash) (rest []byte, ok bool) {
	*c = Coder{leaves: leaves, paths: paths, order: c.order[:0], data: data}
	for clear(paths); len(c.order) < len(paths) && !c.bad; {
		c.read(0, false, slab)
	}
	return c.data, !c.bad
}

// read is write's twin. It lists the leaves as it meets them.
func (c *Coder) read(depth int, wanted bool, slab *[]protocol.Hash) (hash protocol.Hash) {
	kind, size := binary.Uvarint(c.data)
	if c.bad = c.bad || size <= 0 || kind >= uint64(leaf+len(c.paths)) || kind == half && len(c.data) < size+len(hash); c.bad {
		return hash
	}
	c.data = c.data[size:]
	if kind >= leaf {
		i := int(kind - leaf)
		if c.bad = c.paths[i] != nil; !c.bad {
			c.order, c.paths[i] = append(c.order, i), Carve(slab, depth)
		}
		return c.leaf(i, wanted)
	}
	var one, other protocol.Hash
	if kind == half {
		other, c.data = protocol.Hash(c.data), c.data[len(hash):]
	}
	from := len(c.order)
	one = c.read(depth+1, wanted || kind == fork, slab)
	middle := len(c.order)
	if kind == fork {
		other = c.read(depth+1, true, slab)
	}
	for _, i := range c.order[from:middle] {
		*c.sibling(i, depth) = other
	}
	for _, i := range c.order[middle:] {
		*c.sibling(i, depth) = one
	}
	return parent(one, other, wanted)
}

// Carve returns n more items of a slab. Those that it has returned before stay where they are.
func Carve[T any](slab *[]T, n int) []T {
	if n == 0 {
		return nil
	}
	if len(*slab)+n > cap(*slab) {
		*slab = make([]T, 0, 2*cap(*slab)+n)
	}
	from := len(*slab)
	*slab = (*slab)[:from+n]
	return (*slab)[from : from+n : from+n]
}
