package localcopy

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func everything([]byte) bool { return true }

func TestANotebooksRecordOutlivesAPowerCutOnceItIsAdded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		n := NewNotebook(disk, "/notes", 1<<10, "")
		n.Add([]byte("first"))
		n.Add([]byte("second"))
		found, err := NewNotebook(disk.CrashClone(vfs.CrashCloneCfg{}), "/notes", 1<<10, "").Read(t.Context(), everything)
		if err != nil || len(found) != 2 || string(found[1]) != "second" {
			t.Errorf("it has %q: %v", found, err)
		}
	})
}

type hungDisk struct {
	vfs.FS
	back chan struct{}
}

func (d hungDisk) OpenReadWrite(name string, c vfs.DiskWriteCategory, o ...vfs.OpenOption) (vfs.File, error) {
	<-d.back
	return d.FS.OpenReadWrite(name, c, o...)
}

func TestANotebookOnAHungDiskSoonStopsWaitingAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := hungDisk{vfs.NewMem(), make(chan struct{})}
		n, began := NewNotebook(disk, "/notes", 1<<20, ""), time.Now()
		for range 100 {
			n.Add([]byte("note"))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := n.Read(ctx, everything); err == nil || time.Since(began) > 3*time.Second {
			t.Errorf("after %v a reading gives %v", time.Since(began), err)
		}
		close(disk.back)
		synctest.Wait()
		if found, _ := n.Read(t.Context(), everything); len(found) != 100 {
			t.Errorf("it has %d", len(found))
		}
	})
}
