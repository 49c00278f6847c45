package comet

import (
	"slices"
	"testing"
)

func TestALogThatIsNotRunReadsTheBlocksInItsStore(t *testing.T) {
	c := newCommittee(t)
	c.commit("yes")
	c.stops[0]()
	log := New(c.logs[0].Config)
	for height, last := log.Kept(); height <= last; height++ {
		if slices.ContainsFunc(log.Entries(height), func(entry []byte) bool { return string(entry) == "yes" }) {
			return
		}
	}
	t.Error("it lacks the entry")
}
