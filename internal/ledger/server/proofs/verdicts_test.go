package proofs

import (
	"math/rand/v2"
	"testing"

	"example.com/relay/protocol"
)

func TestAFolderAgreesWithFoldAndHashesEachNodeOnce(t *testing.T) {
	leaves := make([]protocol.Hash, 100)
	for i := range leaves {
		leaves[i] = protocol.Hash{byte(i)}
	}
	tree, f := protocol.TreeOf(leaves), new(Folder)
	if root, _ := f.Fold(protocol.Hash{}, make([]protocol.Hash, 1)); root == (protocol.Hash{}) {
		t.Error("a new folder takes zeros for a node that it has made")
	}
	before := protocol.DigestsTaken()
	for i := range leaves {
		if root, _ := f.Fold(leaves[i], tree.Path(i)); root != tree.Root() {
			t.Fatalf("leaf %d leads elsewhere", i)
		}
	}
	if n := protocol.DigestsTaken() - before; n != 99 {
		t.Errorf("it took %d digests", n)
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range 5000 {
		i := random.IntN(8)
		leaf, path := leaves[i+random.IntN(2)], tree.Path(i)
		path[random.IntN(len(path))][0] ^= byte(random.IntN(2))
		path = path[random.IntN(2):]
		got, _ := f.Fold(leaf, path)
		if want, _ := protocol.Fold(leaf, path); got != want {
			t.Fatalf("a changed path leads to %v, and not %v", got, want)
		}
	}
}
