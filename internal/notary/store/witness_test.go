package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/memdisk"
)

func rowKey(i int) []byte { return fmt.Appendf(nil, "zrow%04d", i) }

func openSole(t *testing.T, disk vfs.FS) *Pebble {
	t.Helper()
	s, err := Open(disk, "/store", func(error) {})
	if err != nil {
		t.Fatal(err)
	}
	s.SoleCopy()
	return s
}

func syncRows(t *testing.T, s *Pebble, from, to int) {
	t.Helper()
	for i := from; i < to; i++ {
		s.Write(Change{Key: rowKey(i), Value: make([]byte, 100)})
		if err := s.Sync(); err != nil {
			t.Fatal(err)
		}
	}
}

// Pebble itself misses damage anywhere in a store's first log, and in the last 32 KB of a later one.
func TestASoleCopyDoesNotOpenWithoutWhatItSynced(t *testing.T) {
	for _, damaged := range []int{5, 490, 499} {
		for lives := 1; lives <= 2; lives++ {
			disk := vfs.NewMem()
			if lives > 1 {
				openSole(t, disk).Close()
			}
			s := openSole(t, disk)
			syncRows(t, s, 0, 500)
			s.Close()
			names, _ := disk.List("/store")
			for _, name := range names {
				data, _ := files.Read(disk, "/store/"+name)
				if at := bytes.Index(data, rowKey(damaged)); at >= 0 && strings.HasSuffix(name, ".log") {
					data[at] ^= 1
					if err := files.Replace(disk, "/store/"+name, data); err != nil {
						t.Fatal(err)
					}
				}
			}
			for try := range 2 { // The first must not make it look sound.
				if s, err := Open(disk, "/store", func(error) {}); !errors.Is(err, ErrCorrupt) {
					t.Errorf("with row %d damaged in life %d, try %d gives %v", damaged, lives, try, err)
					if err == nil {
						s.Close()
					}
				}
			}
		}
	}
}

func TestNoPowerCutMakesASoleCopyLookDamaged(t *testing.T) {
	disk, random := memdisk.New(), rand.New(rand.NewPCG(1, 2))
	if err := files.MakeDir(disk, "/store"); err != nil {
		t.Fatal(err)
	}
	for life := range 30 {
		s := openSole(t, disk)
		if life > 0 && s.Get(rowKey(5*life-1)) == nil {
			t.Errorf("life %d lacks the last row that was synced", life)
		}
		syncRows(t, s, 5*life, 5*life+5)
		s.Write(Change{Key: []byte("zunsynced"), Value: make([]byte, 100<<10)})
		disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (life % 3), RNG: random})
		s.Close()
	}
}
