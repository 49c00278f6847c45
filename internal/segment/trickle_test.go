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
