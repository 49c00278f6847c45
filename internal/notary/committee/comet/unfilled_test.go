package comet

import (
	"testing"

	"example.com/relay/internal/notary/store"
	"example.com/relay/lab/testkit/memstore"
)

// Two liars of seven helped to charter the committee, and fall silent. Two honest members came late.
func TestUnfilledMembersNeedOnlyOneMoreThanFThatHaveTheLog(t *testing.T) {
	c := newGeneration(t, 7, 0)
	c.commit("first")
	c.commit("second") // The first is now synced.
	id := c.logs[0].id
	c.cut(0, 1, 2, 3, 4, 5, 6)
	for i := range 2 {
		c.disks[i] = memstore.New()
		c.disks[i].Write(store.Change{Key: store.Unfilled.Key(id), Value: []byte{1}})
	}
	for i := range 5 {
		c.start(i)
	}
	c.commit("third")
}
