package files

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestOpeningAStoreOnAFullDiskFails(t *testing.T) {
	disk := vfs.NewMem()
	open := func(disk vfs.FS) (*pebble.DB, error) {
		mute := &pebble.EventListener{BackgroundError: func(error) {}}
		return OpenPebble(disk, store, &pebble.Options{Logger: quiet{pebble.DefaultLogger}, EventListener: mute})
	}
	db, err := open(disk)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(db.Set([]byte("key"), nil, pebble.Sync), db.Close()); err != nil { // The next start must flush it.
		t.Fatal(err)
	}

	var room atomic.Bool
	defer room.Store(true) // So that Pebble does not spin beside other tests.
	defer time.AfterFunc(20*time.Second, func() { room.Store(true) }).Stop()
	_, err = open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !room.Load() && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	})))
	if !errors.Is(err, syscall.ENOSPC) || Damaged(err) {
		t.Errorf("it gives %v", err)
	}
}
