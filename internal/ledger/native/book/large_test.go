package book

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/protocol"
)

// BenchmarkLargeBook opens so many accounts, pays among them at random, and restarts:
//
//	go test -run - -bench LargeBook -benchtime 10000000x
func BenchmarkLargeBook(t *testing.B) {
	const perCheckpoint = 30_000
	dir, genesis, random := t.TempDir(), new(config.LedgerSettings), rand.New(rand.NewPCG(1, 0))
	var s *store.Store
	var b *Book
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	cpu := func() time.Duration {
		var use syscall.Rusage
		must(syscall.Getrusage(syscall.RUSAGE_SELF, &use))
		return time.Duration(use.Utime.Nano() + use.Stime.Nano())
	}
	timed := func(unit string, f func()) {
		began := time.Now()
		f()
		t.ReportMetric(float64(time.Since(began).Microseconds())/1000, unit)
	}
	start := func() {
		var err error
		s, err = store.Open(vfs.Default, dir)
		must(err)
		b, err = New("L", genesis, s)
		must(err)
	}
	save := func() {
		var changes func() []store.Pair
		timed("ms/checkpoint-in-core", func() { changes = b.Save() })
		must(s.Checkpoint(store.Mark{})(changes()))
	}
	name := func(i int) string { return fmt.Sprint(254_700_000_000 + i*7919%t.N) }
	start()
	b.NameWallet(protocol.PublicKey(protocol.KeyOf("wallet")))
	b.Revision = roster.Reads
	for i := range t.N {
		if b.open(&Command{Operator: true}, &protocol.Open{Account: name(i), Owner: protocol.PublicKey(protocol.KeyOf("wallet"))}); i%(10*perCheckpoint) == 0 {
			save()
		}
	}
	save()
	began, checkpoints := cpu(), t.N/perCheckpoint/4+1
	for range checkpoints {
		for range perCheckpoint {
			b.issued++
			b.adjust(name(random.IntN(t.N)), 1, 0)
		}
		save()
	}
	t.ReportMetric(float64(cpu()-began)/float64(checkpoints*perCheckpoint), "cpu-ns/change")
	timed("ms/totals", func() { b.Totals() })
	timed("ms/page", func() { b.Balances("", 16384) })
	runtime.GC()
	timed("ms/collection", runtime.GC)
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	t.ReportMetric(float64(memory.HeapAlloc)/float64(t.N), "B/account")
	runtime.KeepAlive(b)
	must(s.Close())
	b = nil
	runtime.GC()
	began = cpu()
	timed("ms/restart", start)
	t.ReportMetric(float64((cpu() - began).Milliseconds()), "cpu-ms/restart")
	must(s.Close())
}
