package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAStoreWhoseDiskFillsDuringALargeCheckpointCanBeClosed(t *testing.T) {
	var full atomic.Bool
	defer full.Store(false) // So that Pebble does not spin beside other tests.
	s, err := Open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	})), "state")
	if err != nil {
		t.Fatal(err)
	}
	full.Store(true)
	if err := s.Checkpoint(Mark{Index: 1})([]Pair{{Key: []byte("k"), Value: make([]byte, 4<<20)}}); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("the checkpoint gives %v", err)
	}
	closed := make(chan error, 1)
	go func() { closed <- s.Close() }()
	select {
	case <-closed:
	case <-time.After(20 * time.Second):
		t.Error("it has not closed after 20 s")
	}
}
