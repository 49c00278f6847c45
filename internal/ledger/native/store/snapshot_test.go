package store

import (
	"fmt"
	"reflect"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/protocol"
)

func opened(t *testing.T, disk vfs.FS) *Store {
	t.Helper()
	s, err := Open(disk, "/state")
	if err != nil {
		t.Fatal(err)
	}
	s.SetLedger("L")
	return s
}

// filledDisk has a checkpoint with history, keys, live state and a row.
func filledDisk(t *testing.T) vfs.FS {
	disk := vfs.NewMem()
	s := opened(t, disk)
	for i := range uint64(10) {
		e := protocol.Escrow{Prepare: protocol.Prepare{Slot: protocol.SlotOf("1", fmt.Sprint(i)), Payee: "2", Amount: 1}, State: protocol.Executed, Cursor: i + 1}
		e.ID = e.On("L")
		s.Add(&e)
	}
	s.SetRow([]byte("row"), []byte("1"))
	if err := s.Checkpoint(Mark{Index: 1, Cursor: 10})([]Pair{{[]byte("live"), []byte("1")}}); err != nil || s.Close() != nil {
		t.Fatal(err)
	}
	return disk
}

func TestASnapshotIsWholeOrNeverEndsWhicheverReadFails(t *testing.T) {
	disk := filledDisk(t)
	var whole Chunk
	for failing := int64(0); ; failing++ {
		var left atomic.Int64
		s := opened(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && left.Add(-1) == 0 {
				return syscall.EIO
			}
			return nil
		})))
		// A new checkpoint's table is in no cache.
		if err := s.Checkpoint(s.Mark())(nil); err != nil {
			t.Fatal(err)
		}
		left.Store(failing)
		chunk := s.Snapshot(settled.Reach{}).Next(1 << 20)
		unused, failure := left.Swap(0), s.Err()
		_ = s.Close()
		switch {
		case failing == 0:
			whole = chunk
		case unused > 0:
			return
		case (chunk.Last || failure == nil) && !reflect.DeepEqual(chunk, whole):
			t.Errorf("with read %d failing, a snapshot has the mark %v, %d blocks of history and %d of keys", failing, chunk.Mark.Index, len(chunk.History), len(chunk.Keys))
		}
	}
}

func TestASnapshotWithoutItsKeysIsRefused(t *testing.T) {
	source, reader := opened(t, filledDisk(t)), opened(t, vfs.NewMem())
	defer source.Close()
	defer reader.Close()
	chunk := source.Snapshot(reader.Reach()).Next(1 << 20)
	chunk.Keys = nil
	if _, err := reader.Receive(&chunk); err == nil {
		t.Error("it was taken")
	}
}
