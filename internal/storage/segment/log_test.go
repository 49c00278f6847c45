package segment

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

const dir = "/history"

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// In these tests a block's data is its keys.
func keysIn(data []byte) (keys []uint64, _ error) {
	for key := range slices.Chunk(data, 8) {
		keys = append(keys, order.Uint64(key))
	}
	return keys, nil
}

// A model is a log beside a list of its blocks.
type model struct {
	*Log
	blocks []Block
	random *rand.Rand
}

var common = []uint64{0, 7, 1 << 63, math.MaxUint64}

func newModel(disk vfs.FS, seed, size uint64) *model {
	m := &model{Log: must(Open(disk, dir, End{}, keysIn)), random: rand.New(rand.NewPCG(seed, 0))}
	m.SetLimits(Limits{Bytes: size, Span: time.Hour})
	return m
}

// reopen returns the log that a disk has as of an End, and no further.
func (m *model) reopen(disk vfs.FS, end End) *model {
	kept := slices.DeleteFunc(slices.Clone(m.blocks), func(b Block) bool { return b.Number > end.Last })
	again := &model{must(Open(disk, dir, end, keysIn)), kept, m.random}
	again.SetLimits(m.limits)
	check(again.Drop(end.Last))
	return again
}

func (m *model) add(blocks, keys int) {
	for range blocks {
		b := Block{Number: m.Last() + 1 + m.random.Uint64N(3), Keys: []uint64{common[m.random.IntN(len(common))], common[m.random.IntN(2)]}}
		b.Time = protocol.Instant(b.Number)
		for range m.random.IntN(keys) {
			b.Keys = append(b.Keys, m.random.Uint64())
		}
		for _, key := range b.Keys {
			b.Data = order.AppendUint64(b.Data, key)
		}
		if m.random.IntN(3) > 0 {
			b.Extra = fmt.Append(nil, "extra of ", b.Number)
		}
		m.Add(b)
		m.blocks = append(m.blocks, b)
	}
}

// compare reads everything in every way, and returns the first error. A wrong answer is fatal.
func (m *model) compare(t *testing.T) error {
	t.Helper()
	byKey, before := map[uint64][]uint64{}, uint64(0)
	for _, want := range m.blocks {
		var got Block
		if ok, err := m.Read(before+1, &got); err != nil {
			return err
		} else if !ok || got.Number != want.Number || got.Time != want.Time || !bytes.Equal(got.Data, want.Data) || !bytes.Equal(got.Extra, want.Extra) {
			t.Fatalf("block %d is read as %+v", want.Number, got)
		}
		if earlier, err := m.Locate(want.Number-1, true); err != nil {
			return err
		} else if earlier != before {
			t.Fatalf("block %d follows %d, and not %d", want.Number, before, earlier)
		}
		for _, key := range want.Keys {
			byKey[key] = slices.Compact(append(byKey[key], want.Number))
		}
		before = want.Number
	}
	if ok, _ := m.Read(before+1, new(Block)); ok || m.Last() != before {
		t.Fatalf("the log goes beyond block %d", before)
	}
	byKey[m.random.Uint64()] = nil
	for key, all := range byKey {
		for _, backward := range []bool{false, true} {
			for _, span := range [][2]uint64{{0, math.MaxUint64}, {before / 3, before / 2}}[:min(len(all)/2+1, 2)] {
				want := slices.DeleteFunc(slices.Clone(all), func(n uint64) bool { return n < span[0] || n > span[1] })
				if backward {
					slices.Reverse(want)
				}
				room := len(want) + 1 - min(int(span[0]), len(want)/2)
				if got, err := m.Lookup(key, span[0], span[1], backward, make([]uint64, 0, room)); err != nil {
					return err
				} else if !slices.Equal(got, want[:min(room, len(want))]) {
					t.Fatalf("key %x is in %v, and not in %v", key, want, got)
				}
			}
		}
	}
	return nil
}

func TestALogAnswersAsAListWould(t *testing.T) {
	t.Parallel()
	for seed, shape := range []struct{ size, keys, rounds int }{{200, 3, 80}, {10_000, 200, 16}, {100_000, 1, 6}} {
		disk := vfs.NewMem()
		m := newModel(disk, uint64(seed), uint64(shape.size))
		for round := range shape.rounds {
			m.add(m.random.IntN(shape.size/(8*shape.keys+50)+8), shape.keys)
			job, done := m.Flush(), make(chan End)
			go func() { done <- must(job()) }()
			if m.add(m.random.IntN(3), shape.keys); round%16 == 0 {
				check(m.compare(t))
			}
			if end := <-done; m.random.IntN(5) == 0 {
				m.Close()
				m = m.reopen(disk, end)
			}
		}
		check(m.compare(t))
		m.Close()
	}
}

// That takes in every step of closing a segment, of merging indexes, and of shedding.
func TestThePowerIsCutBeforeEachWrite(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	type cut struct {
		disk *vfs.MemFS
		end  End
	}
	var cuts []cut
	var stored End
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	m := newModel(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		for _, kept := range []int{0, 50, 100} {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				cuts = append(cuts, cut{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random}), stored})
			}
		}
		return nil
	})), 1, 250)
	for len(m.afters) < fanIn+3 {
		m.add(3, 4)
		check(m.Shed(protocol.Instant(m.Last() / 2)))
		stored = must(m.Flush()())
	}
	if m.runs[0].count != fanIn || m.removed == 0 {
		t.Fatal("nothing was merged or shed, so this tests too little")
	}
	for _, c := range cuts {
		after := m.reopen(c.disk, c.end)
		for i := range after.blocks {
			if after.blocks[i].Number <= after.after(c.end.Shed) {
				after.blocks[i].Extra = nil
			}
		}
		check(after.compare(t))
		after.add(6, 2) // Not the blocks that were lost.
		end := must(after.Flush()())
		check(after.reopen(c.disk.CrashClone(vfs.CrashCloneCfg{}), end).compare(t))
	}
}

func TestNoDamagePassesForAnAnswer(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	m := newModel(disk, 2, 200)
	for len(m.parts) < fanIn+2 || m.open().Extra == 0 {
		m.add(1, 3)
	}
	end := must(m.Flush()())
	m.Close()
	try := func() error {
		l, err := Open(disk, dir, end, keysIn)
		if err != nil {
			return err
		}
		defer l.Close()
		return (&model{l, m.blocks, m.random}).compare(t)
	}
	for _, name := range must(disk.List(dir)) {
		path, closed := dir+"/"+name, !strings.HasPrefix(name, end.name(""))
		sound := must(files.Read(disk, path))
		harms := [][]byte{nil, bytes.Clone(sound[:len(sound)-1]), make([]byte, len(sound)), must(files.Read(disk, dir+"/"+m.name(uint64(name[7]&1^1), closedSuffix)))}
		sure := len(harms) + 1 // A merged index stands in for parts of the segments.
		for at := 0; at < len(sound); at += 1 + at/4 {
			flipped := bytes.Clone(sound)
			flipped[at] ^= 4
			harms = append(harms, flipped)
		}
		for i, harmed := range harms {
			check(files.Replace(disk, path, harmed))
			if err := try(); err == nil && i < sure || err != nil && !(errors.Is(err, ErrDamaged) && strings.Contains(err.Error(), name)) {
				t.Fatalf("harm %d to %s gives %v", i, name, err)
			}
			if _, err := Verify(disk, dir, keysIn, nil); closed && (err == nil || !strings.Contains(err.Error(), name)) {
				t.Fatalf("after harm %d to %s, Verify gives %v", i, name, err)
			}
		}
		check(disk.Remove(path))
		if err := try(); errors.Is(err, ErrDamaged) == strings.HasSuffix(name, indexSuffix) {
			t.Fatalf("without %s: %v", name, err)
		}
		if r, err := Verify(disk, dir, keysIn, nil); closed && (err == nil && r.Shed == 0) != strings.HasSuffix(name, indexSuffix) {
			t.Fatalf("without %s, Verify gives %v", name, err)
		}
		check(files.Replace(disk, path, sound))
	}
	if r, err := Verify(disk, dir, keysIn, nil); err != nil || r.Digest != end.Previous || r.Last != end.After {
		t.Errorf("of a sound log, Verify gives %+v and %v", r, err)
	}
}

func TestWholeSegmentsBeyondTheEndAreKeptUntilTheyAreDropped(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	m := newModel(disk, 3, 200)
	m.add(60, 3)
	must(m.Flush()())
	m.Close()
	m.Log = must(Open(disk, dir, End{}, keysIn))
	ends := m.Ends(0)
	if len(ends) < 2*fanIn || m.Last() != ends[len(ends)-1] {
		t.Fatalf("it kept %v, and goes to %d", ends, m.Last())
	}
	check(m.Drop(ends[fanIn+2])) // That is within a merged index.
	m.blocks = slices.DeleteFunc(m.blocks, func(b Block) bool { return b.Number > ends[fanIn+2] })
	m.SetLimits(Limits{Bytes: 200, Span: time.Hour})
	m.add(30, 3)
	check(m.reopen(disk, must(m.Flush()())).compare(t))
}

func TestASegmentIsClosedByItsAge(t *testing.T) {
	t.Parallel()
	m := newModel(vfs.NewMem(), 0, 1<<20)
	for i, minutes := range []time.Duration{600, 659, 660, 661, 500} {
		m.Add(Block{Number: uint64(i + 1), Time: protocol.Instant(0).Add(minutes * time.Minute)})
	}
	if ends := m.Ends(0); !slices.Equal(ends, []uint64{2, 4}) {
		t.Errorf("segments end at %v", ends)
	}
}

func TestNeitherAStartNorAMissReadsMoreAsTheHistoryGrows(t *testing.T) {
	disk, reads := vfs.NewMem(), 0
	m := newModel(disk, 4, 1)
	var end End
	for range 200 {
		m.add(10, 10)
		end = must(m.Flush()())
	}
	m = m.reopen(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads++
		}
		return nil
	})), end)
	if reads > 0 || len(m.afters) != 2000 || len(m.runs) > 4*fanIn {
		t.Fatalf("a start made %d reads of %d segments, in %d runs", reads, len(m.afters), len(m.runs))
	}
	room := make([]uint64, 0, 1)
	miss := func() { must(m.Lookup(m.random.Uint64(), 0, math.MaxUint64, true, room)) }
	testing.AllocsPerRun(1000, miss)
	reads = 0
	if allocations := testing.AllocsPerRun(10_000, miss); allocations > 0 || reads > 100 {
		t.Errorf("10,000 misses made %d reads, and %v allocations each", reads, allocations)
	}
}

// BenchmarkMiss times a look-up of a key that no block has. A count of segments that is all sevens in octal is the worst.
func BenchmarkMiss(b *testing.B) {
	for _, segments := range []int{0o7, 0o77, 0o777, 0o7777} {
		b.Run(fmt.Sprint(segments), func(b *testing.B) {
			m := &model{Log: must(Open(vfs.NewMem(), dir, End{}, keysIn)), random: rand.New(rand.NewPCG(1, 0))}
			defer m.Close()
			m.SetLimits(Limits{Bytes: 1, Span: time.Hour})
			for range segments {
				m.add(1, 8000)
				must(m.Flush()())
				m.blocks = nil
			}
			room := make([]uint64, 0, 1)
			for b.Loop() {
				must(m.Lookup(m.random.Uint64(), 0, math.MaxUint64, true, room))
			}
			b.ReportMetric(float64(len(m.runs)), "runs")
		})
	}
}

func TestNoWriteThatFailsIsOverlooked(t *testing.T) {
	t.Parallel()
	for failing, failed := 1, true; failed; failing++ {
		disk, left := vfs.NewMem(), -1
		m := newModel(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				if left--; left == 0 {
					return syscall.ENOSPC
				}
			}
			return nil
		})), 1, 250)
		var stored End
		for left, failed = failing, false; !failed && len(m.afters) < fanIn+1; {
			m.add(3, 4)
			end, err := m.Flush()()
			if failed = left <= 0; failed != errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrDamaged) {
				t.Fatalf("write %d gives %v", failing, err)
			} else if !failed {
				stored = end
			}
		}
		m.Close()
		again := m.reopen(disk, stored)
		again.add(6, 2)
		check(again.reopen(disk, must(again.Flush()())).compare(t))
	}
}
