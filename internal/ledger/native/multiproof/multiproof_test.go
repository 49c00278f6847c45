package multiproof

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/relay/protocol"
)

type list []protocol.Hash

func (l list) Leaf(i int) protocol.Hash { return l[i] }

// some returns k of the leaves of a tree of n, in any order.
func some(random *rand.Rand, k, n int) (leaves list, paths [][]protocol.Hash) {
	all := make([]protocol.Hash, n)
	for i := range all {
		all[i] = protocol.KeyOf(fmt.Sprint(random.Uint64()))
	}
	tree := protocol.TreeOf(all)
	for _, i := range random.Perm(n)[:k] {
		leaves, paths = append(leaves, all[i]), append(paths, tree.Path(i))
	}
	return leaves, paths
}

func roundTrip(t *testing.T, c *Coder, leaves list, paths [][]protocol.Hash) (size int) {
	t.Helper()
	data, got := c.Append([]byte("before"), leaves, paths)[len("before"):], make([][]protocol.Hash, len(paths))
	if rest, ok := c.Read(append(data, "after"...), leaves, got, new([]protocol.Hash)); !ok || string(rest) != "after" || !slices.EqualFunc(got, paths, slices.Equal) {
		t.Fatalf("%v come back as %v", paths, got)
	}
	return len(data)
}

func TestOnlyTheHashesThatCannotBeComputedAreStored(t *testing.T) {
	random, c := rand.New(rand.NewPCG(1, 0)), new(Coder)
	for n := 1; n <= 40; n++ {
		for k := range n + 1 {
			leaves, paths := some(random, k, n)
			if size := roundTrip(t, c, leaves, paths); size > 2*k+33*(n-k) {
				t.Fatalf("%d leaves of %d take %d bytes", k, n, size)
			}
		}
	}
}

func TestPathsThatMakeNoTreeComeBackToo(t *testing.T) {
	random, c := rand.New(rand.NewPCG(2, 0)), new(Coder)
	for range 5000 {
		n := 2 + random.IntN(12)
		leaves, paths := some(random, 1+random.IntN(n), n)
		switch i := random.IntN(len(paths)); random.IntN(6) {
		case 0:
			leaves[i][0]++
		case 1:
			paths[i][random.IntN(len(paths[i]))][31]++
		case 2:
			paths[i] = paths[i][1:]
		case 3:
			paths[i] = paths[i][:len(paths[i])-1]
		case 4:
			leaves, paths = append(leaves, leaves[i]), append(paths, paths[i])
		case 5:
			more, others := some(random, 2, 5)
			leaves, paths = append(leaves, more...), append(paths, others...)
		}
		roundTrip(t, c, leaves, paths)
	}
}

func TestNoDataMakesAReaderPanic(t *testing.T) {
	random, c := rand.New(rand.NewPCG(3, 0)), new(Coder)
	for range 5000 {
		leaves, paths := some(random, 5+random.IntN(3), 7)
		data := c.Append(nil, leaves, paths)
		if _, ok := c.Read(data[:random.IntN(len(data))], leaves, paths, new([]protocol.Hash)); ok {
			t.Fatal("a tree that is cut short passes")
		}
		data[random.IntN(len(data))] = byte(random.IntN(12))
		c.Read(data, leaves, paths, new([]protocol.Hash))
	}
}
