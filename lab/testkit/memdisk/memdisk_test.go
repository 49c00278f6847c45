package memdisk

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// It fails by hanging.
func TestThePowerCanBeCutAtAnyMoment(t *testing.T) {
	disk := New()
	var done atomic.Bool
	defer done.Store(true)
	go func() {
		for !done.Load() {
			disk.CrashClone(vfs.CrashCloneCfg{})
		}
	}()
	for range 20_000 {
		lock, err := disk.Lock("a")
		if err != nil {
			t.Fatal(err)
		}
		linked := disk.Link("a", "b")
		file, err := disk.ReuseForWrite("b", "c", vfs.WriteCategoryUnspecified)
		if err = errors.Join(linked, err); err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(file.Close(), lock.Close()); err != nil {
			t.Fatal(err)
		}
	}
}
