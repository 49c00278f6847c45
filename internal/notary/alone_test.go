package notary_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/notary"
	"example.com/relay/internal/notary/store"
	"example.com/relay/internal/storage/files"
)

// Nobody else has its verdicts, and some ledger may still lack one.
func TestACommitteeOfOneKeepsItsCorruptStoreAndDoesNotStart(t *testing.T) {
	wantNoStartAlone(t, "MANIFEST", func([]byte) []byte { return []byte("not a manifest") })
}

func TestACommitteeOfOneDoesNotStartWithoutTheEndOfItsLog(t *testing.T) {
	wantNoStartAlone(t, ".log", func(data []byte) []byte {
		if len(data) > 0 {
			data[len(data)/2] ^= 1
		}
		return data
	})
}

func TestACommitteeOfOneDoesNotStartWithItsLogCutShortOrEmpty(t *testing.T) {
	wantNoStartAlone(t, ".log", func(data []byte) []byte { return data[:len(data)/2] })
	wantNoStartAlone(t, ".log", func([]byte) []byte { return nil })
}

// wantNoStartAlone damages the files of the store whose names begin or end in some way.
func wantNoStartAlone(t *testing.T, kind string, damage func([]byte) []byte) {
	c := newCluster(t, 1)
	c.start(0)
	c.found()
	c.pay()
	c.kill(0)
	disk := c.disks[0]
	names, _ := disk.List("/data/store")
	for _, name := range names {
		if strings.HasPrefix(name, kind) || strings.HasSuffix(name, kind) {
			data, err := files.Read(disk, "/data/store/"+name)
			if err := errors.Join(err, files.Replace(disk, "/data/store/"+name, damage(data))); err != nil {
				t.Fatal(err)
			}
		}
	}

	w, settings := node.Real(), c.config(c.names[0])
	w.Disk, settings.Data = disk, c.dirs[0]
	for range 2 { // The first try must not make it look sound.
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		err := notary.Run(ctx, settings, w)
		cancel()
		if !errors.Is(err, store.ErrCorrupt) {
			t.Fatalf("starting it gives %v", err)
		}
	}
	names, _ = disk.List("/data")
	if slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, "corrupt") }) {
		t.Errorf("its store was set aside: %v", names)
	}
}
