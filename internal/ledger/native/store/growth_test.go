package store

import (
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestACheckpointLeavesNothingInMemory(t *testing.T) {
	slow.Medium(t)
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
			r := new(protocol.Escrow)
			r.Cursor, r.Note = cursor, make([]byte, note)
			cryptorand.Read(r.Note)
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
		r := &protocol.Escrow{Cursor: cursor, Acceptance: new(protocol.Proof), Certificate: &protocol.Certificate{Path: make([]protocol.Hash, 6)}}
		r.Payer, r.Payee = strconv.Itoa(random.IntN(accounts)), strconv.Itoa(random.IntN(100))
		source.Read(r.Key[:])
		r.ID = r.On("")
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
			fmt.Printf("%9d records: %5d ns of CPU each; %5d ns to find a slot empty; %5d MB compacted\n", done,
				int(cpuTime()-began)/each, int(finding)/each, m.Total().TableBytesCompacted>>20)
			began, finding = cpuTime(), 0
		}
	}
}

func cpuTime() time.Duration {
	var use syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &use)
	return time.Duration(use.Utime.Nano() + use.Stime.Nano())
}
