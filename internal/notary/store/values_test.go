package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

var committee = protocol.CommitteeID{1}

func pageOf(n uint64) []byte {
	page := make([]byte, 1+n%5*leastBulk/2+n%7/6*valuesBytes/16)
	_, _ = rand.NewChaCha8([32]byte{byte(n), byte(n >> 8)}).Read(page[1:]) // It never fails.
	return page
}

func opened(t *testing.T, disk vfs.FS) *Pebble {
	t.Helper()
	if err := files.MakeDir(disk, "/store"); err != nil {
		t.Fatal(err)
	}
	s, err := Open(disk, "/store", func(error) {})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	s.Upgrade()
	return s
}

func stored(disk vfs.FS, ending string) (size int, paths []string) {
	names, _ := files.List(disk, "/store")
	for _, name := range names {
		if info, err := disk.Stat("/store/" + name); err == nil && strings.HasSuffix(name, ending) {
			size, paths = size+int(info.Size()), append(paths, "/store/"+name)
		}
	}
	return size, paths
}

func TestLargeRowsAreWrittenOnceAndTheirFilesGoWithThem(t *testing.T) {
	slow.Medium(t)
	disk, total := vfs.NewMem(), 0
	s := opened(t, disk)
	for n := range uint64(300) {
		s.Write(Change{Pages.Key(committee, n), pageOf(n)})
		total += len(pageOf(n))
	}
	if err := s.db.Flush(); err != nil {
		t.Fatal(err)
	}
	logs, _ := stored(disk, ".log")
	if tables, _ := stored(disk, ".sst"); logs+tables > total/10 {
		t.Errorf("Pebble has %d bytes of %d", logs+tables, total)
	}
	for _, floor := range []uint64{1, 200, 300} {
		s.Drop(Pages.Key(committee), Pages.Key(committee, floor))
		if err := errors.Join(s.values.collect(s.db), s.values.collect(s.db)); err != nil {
			t.Fatal(err)
		}
		n, left := floor, 0
		s.Scan(Pages.Key(committee), func(page []byte) {
			if !bytes.Equal(page, pageOf(n)) {
				t.Fatalf("page %d has changed", n)
			}
			n, left = n+1, left+len(page)
		})
		if size, _ := stored(disk, valuesSuffix); n != 300 || s.Err() != nil || size > left+min(left, valuesBytes+valuesBytes/8) {
			t.Fatalf("the pages from %d to %d have %d bytes, and their files %d (%v)", floor, n, left, size, s.Err())
		}
	}
}

func TestNoPowerCutLeavesARowWithoutItsValue(t *testing.T) {
	slow.Medium(t)
	random, disk := rand.New(rand.NewPCG(1, 0)), memdisk.New()
	var floor, synced uint64
	for range 15 {
		s := opened(t, disk)
		var next uint64
		s.Walk(Pages.Key(committee), Pages.Key(committee, 1<<32), func(key, page []byte) bool {
			n := order.Uint64(key[seatPrefix:])
			if !bytes.Equal(page, pageOf(n)) || next == 0 && n > floor || next != 0 && n != next {
				t.Fatalf("page %d has changed, or those before it are missing", n)
			}
			next = n + 1
			return true
		})
		if s.Err() != nil || next < synced {
			t.Fatalf("%d pages were synced, and %d are left (%v)", synced, next, s.Err())
		}
		for range random.IntN(40) {
			s.Write(Change{Pages.Key(committee, next), pageOf(next)}, Change{Bundles.Key(committee), make([]byte, 40<<10)})
			switch next++; random.IntN(10) {
			case 0:
				if synced = next; s.Sync() != nil {
					t.Fatal(s.Err())
				}
			case 1:
				floor = max(synced, 5) - 5
				s.Drop(Pages.Key(committee), Pages.Key(committee, floor))
			}
		}
		// The worst cut keeps all of Pebble's log, and no value that was not synced.
		whole := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		s.Close()
		_, logs := stored(disk, ".log")
		for _, path := range logs {
			data, err := files.Read(whole, path)
			if size, _ := disk.Stat(path); err == nil && int64(len(data)) > size.Size() {
				if err := files.Replace(disk, path, data); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
}

func TestADamagedValueIsMissingToTryAndCorruptToGet(t *testing.T) {
	for what, harm := range map[string]func([]byte) []byte{
		"a bit is wrong": func(data []byte) []byte { return slices.Concat(data[:9], []byte{data[9] ^ 1}, data[10:]) },
		"it is cut":      func(data []byte) []byte { return data[:9] },
		"it is gone":     func([]byte) []byte { return nil },
	} {
		disk := vfs.NewMem()
		s := opened(t, disk)
		s.Write(Change{Pages.Key(committee, 4), pageOf(4)})
		_ = s.Sync() // The reads below would fail.
		s.Close()
		_, paths := stored(disk, valuesSuffix)
		data, err := files.Read(disk, paths[0])
		if err = errors.Join(err, disk.Remove(paths[0])); harm(data) != nil {
			err = errors.Join(err, files.Replace(disk, paths[0], harm(data)))
		}
		if err != nil {
			t.Fatal(err)
		}
		s = opened(t, disk)
		s.Write(Change{Pages.Key(committee, 9), pageOf(9)})
		if s.Try(Pages.Key(committee, 4)) != nil || !s.Damaged() || !bytes.Equal(s.Get(Pages.Key(committee, 9)), pageOf(9)) {
			t.Errorf("%s, and the store does not do without it: %v", what, s.Err())
		}
		if s.Get(Pages.Key(committee, 4)) != nil || !errors.Is(s.Err(), ErrCorrupt) {
			t.Errorf("%s, and a read gives %v", what, s.Err())
		}
	}
}

func TestAStoreThatMayGoBackToTheLastReleaseSetsNothingApart(t *testing.T) {
	disk := vfs.NewMem()
	s := opened(t, disk)
	s.upgraded.Store(false)
	s.Write(Change{Pages.Key(committee, 4), pageOf(4)})
	if _, paths := stored(disk, valuesSuffix); len(paths) > 0 || !bytes.Equal(s.Get(Pages.Key(committee, 4)), pageOf(4)) {
		t.Errorf("it has %v (%v)", paths, s.Err())
	}
}
