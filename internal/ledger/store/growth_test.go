package store

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/protocol"
)

func TestCacheGrowsWithHistory(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	s, err := Open(vfs.NewMem(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	const note = 2 << 10
	for cursor := range uint64(24 << 20 / note) {
		r := new(Record)
		r.Cursor, r.Note = cursor+1, make([]byte, note)
		s.Add(r)
	}
	cachedAt := func(cursor uint64) int64 {
		if err := s.Checkpoint(Mark{Cursor: cursor})(nil); err != nil {
			t.Fatal(err)
		}
		s.Saved(Mark{Cursor: cursor})
		// Now, or it would drop from the cache what is read next.
		if err := s.db.Compact(t.Context(), []byte{historyKeys}, []byte{slotKeys + 1}, false); err != nil {
			t.Fatal(err)
		}
		for range s.History("", 0, false) {
		}
		return s.cache.Size()
	}
	if n := cachedAt(1 << 20); n > cachePerThread+2<<20 {
		t.Errorf("a young ledger caches %d bytes", n)
	}
	if s.Saved(Mark{Cursor: 1 << 20}); s.cache.Size() > 1<<20 {
		t.Errorf("after a checkpoint it still caches %d bytes", s.cache.Size())
	}
	if n := cachedAt(1 << 40); n < 16<<20 {
		t.Errorf("an old ledger caches %d bytes", n)
	}
}

func TestACheckpointLeavesNothingInMemory(t *testing.T) {
	s, err := Open(vfs.Default, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	live := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // The first only ages what is in pools.
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	const records, note = 4096, 2 << 10
	before, cursor := live(), uint64(0)
	for range 4 {
		for range records {
			cursor++
			r := new(Record)
			r.Cursor, r.Note = cursor, make([]byte, note)
			s.Add(r)
		}
		if err := s.Checkpoint(Mark{Cursor: cursor})(nil); err != nil {
			t.Fatal(err)
		}
		s.Saved(Mark{Cursor: cursor})
		if kept := live() - before; kept > records*note/2 {
			t.Errorf("%d bytes are still in memory", kept)
		}
	}
}

// BenchmarkGrowth fills a store as a ledger would, and prints what a record costs
// as history grows. Meridian's hub settles 5 million in 30 minutes at 25 million an hour:
//
//	go test -bench Growth -benchtime 5000000x -cpu 1
func BenchmarkGrowth(b *testing.B) {
	b.Run("hub", func(b *testing.B) { grow(b, 100) })
	b.Run("retail", func(b *testing.B) { grow(b, 80_000) })
}

func grow(b *testing.B, accounts int) {
	const perCheckpoint, slices = 4000, 10
	s, err := Open(vfs.Default, b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var changes []Pair
	var finding time.Duration
	began, cursor := cpuTime(), uint64(0)
	for done := 1; done <= b.N; done++ {
		cursor += 2
		r := &Record{SealAt: 1, Path: make([]protocol.Hash, 6)}
		r.Cursor, r.Payer, r.Payee = cursor, strconv.Itoa(random.IntN(accounts)), strconv.Itoa(random.IntN(100))
		r.Acceptance = new(protocol.Proof)
		source.Read(r.ID[:])
		start := time.Now()
		if s.Find(r.ID) != nil {
			b.Fatal("a fresh slot is full")
		}
		finding += time.Since(start)
		s.Add(r)
		if done%perCheckpoint < accounts {
			changes = append(changes, Pair{[]byte(r.Payer), r.ID[:8]})
		}
		if done%perCheckpoint == 0 {
			mark := Mark{Cursor: cursor}
			if err := s.Checkpoint(mark)(changes); err != nil {
				b.Fatal(err)
			}
			// A real ledger has a second until the next, in which compactions end.
			for s.db.Metrics().Compact.NumInProgress > 0 {
				time.Sleep(5 * time.Millisecond)
			}
			s.Saved(mark)
			changes = nil
		}
		if each := b.N / slices; each >= perCheckpoint && done%each == 0 {
			m := s.db.Metrics()
			fmt.Printf("%9d records: %5d ns of CPU each; %5d ns to find a slot empty; %4d MB kept, %5d MB compacted\n", done,
				int(cpuTime()-began)/each, int(finding)/each, m.DiskSpaceUsage()>>20, m.Total().TableBytesCompacted>>20)
			began, finding = cpuTime(), 0
		}
	}
}

func cpuTime() time.Duration {
	var use syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &use)
	return time.Duration(use.Utime.Nano() + use.Stime.Nano())
}
