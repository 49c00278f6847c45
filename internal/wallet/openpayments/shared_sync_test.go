package openpayments

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/files"
	"example.com/relay/lab/memdisk"
)

// Each writer cuts the power of a copy as soon as it has its answer.
func TestATurnThatSharesASyncIsOnTheDiskWhenItReturns(t *testing.T) {
	disk := memdisk.New()
	s, err := openStore(disk, "store")
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	if err := files.SyncDir(disk, "/"); err != nil {
		t.Fatal(err)
	}
	var writers sync.WaitGroup
	for i := range 32 {
		writers.Go(func() {
			id := fmt.Sprint(i)
			if err := s.add(&quote{head: head{Kind: quotes, ID: id}}); err != nil {
				t.Error(err)
			}
			after, err := openStore(disk.CrashClone(vfs.CrashCloneCfg{}), "store")
			if err == nil {
				defer after.close()
				_, err = load[quote](after, quotes, id)
			}
			if err != nil {
				t.Errorf("quote %s: %v", id, err)
			}
		})
	}
	writers.Wait()
}
