package segment

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestNoSyncOfALargeFlushIsLarge(t *testing.T) {
	const size, blocks = 64 << 10, 100
	unsynced, most, writes := map[string]int{}, 0, 0
	m := newModel(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpFileWriteAt:
			unsynced[op.Path] += size
			most, writes = max(most, unsynced[op.Path]), writes+1
		case errorfs.OpFileSyncData:
			unsynced[op.Path] = 0
		}
		return nil
	})), 1, 0)
	for number := range uint64(blocks) {
		m.Add(Block{Number: number + 1, Data: make([]byte, size), Extra: make([]byte, size)})
	}
	must(m.Flush()())
	if writes != 2*blocks || most > trickleBytes+size {
		t.Errorf("in %d writes, as many as %d bytes of a file waited for one sync", writes, most)
	}
}

func TestASpillLeavesAFlushLessToWriteAndCountsOnlyAfterThat(t *testing.T) {
	disk := vfs.NewCrashableMem()
	m, spills := newModel(disk, 3, 900), 0
	for stored := (End{}); m.closed() < 4; stored = must(m.Flush()()) {
		for range 2 {
			m.add(2, 4)
			if spill := m.Spill(); spill != nil {
				check(spill())
				if left, _ := m.Unflushed(); left != 0 {
					t.Fatalf("a spill leaves %d bytes", left)
				}
				spills++
			}
			check(m.compare(t))
			cut := disk.CrashClone(vfs.CrashCloneCfg{})
			after := m.reopen(cut, stored)
			for _, blocks := range []int{1, 20} { // Fewer than were lost, and then enough to close their segment.
				after.add(blocks, 2)
				after = after.reopen(cut, must(after.Flush()()))
				check(after.compare(t))
			}
			must(Verify(cut, dir, keysIn, nil))
		}
	}
	if spills < 10 {
		t.Errorf("only %d spills were tested", spills)
	}
}
