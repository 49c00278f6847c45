package comet

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol/wire"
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

func TestABlockThatAMemberLockedOnIsSavedOnce(t *testing.T) {
	c := newCommittee(t)
	for _, l := range c.logs {
		l.Store.Upgrade()
	}
	c.commit("a long entry")
	copies := 0
	for i, l := range c.logs {
		c.stops[i]()
		for _, table := range []store.Table{store.Blocks, store.Journal} {
			l.Store.Scan(table.Key(l.id), func(row []byte) { copies += bytes.Count(row, []byte("a long entry")) })
		}
	}
	if copies < len(c.logs) || copies >= len(c.logs)+3 { // A quorum has locked on it.
		t.Errorf("%d members have %d copies", len(c.logs), copies)
	}
}

func TestAMemberThatMayGoBackToTheLastReleaseSavesWholeBlocks(t *testing.T) {
	disk, err := store.Open(vfs.NewMem(), "store", func(err error) { t.Error(err) })
	must(err)
	defer disk.Close()
	c, d := &chain{disk: disk, ends: ends{first: 1}}, decided{bytes.Repeat([]byte("a block"), 10_000), []byte("its commit")}
	disk.Write(c.lock(1, d.block)...)
	c.save(1, d)
	if !bytes.Equal(disk.Get(store.Journal.Key(c.id, lockedBlockRow)), d.block) || !bytes.Equal(disk.Get(store.Blocks.Key(c.id, 1)), wire.Encode(&d)) {
		t.Error("its rows are not as that release wrote them")
	}
}
