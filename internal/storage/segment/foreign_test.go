package segment

import (
	"errors"
	"math"
	"path"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
)

const perSegment = 6

// A twin has the keys from 1 on, as every replica of a ledger has the same records. Its segments end where the others' do, and its blocks do not.
type twin struct {
	*Log
	perBlock uint64
	end      End
}

func newTwin(perBlock uint64, segments int) *twin {
	w := &twin{Log: must(Open(vfs.NewMem(), dir, End{}, keysIn)), perBlock: perBlock}
	w.grow(segments)
	return w
}

func (w *twin) grow(segments int) {
	for range segments {
		for range perSegment / w.perBlock {
			b := Block{Number: w.Last() + w.perBlock}
			for key := w.Last() + 1; key <= b.Number; key++ {
				b.Keys, b.Data = append(b.Keys, key), order.AppendUint64(b.Data, key)
			}
			w.Add(b)
		}
		w.Seal()
	}
	w.end = must(w.Flush()())
}

func (w *twin) restart() {
	w.Close()
	w.Log = must(Open(w.disk, dir, w.end, keysIn))
}

func (w *twin) file(name string) []byte { return must(files.Read(w.disk, w.path(name))) }

// findsAllOrRefuses asks for each key as a ledger asks whether a slot is filled.
func (w *twin) findsAllOrRefuses(t *testing.T) {
	t.Helper()
	for key := uint64(1); key <= w.Last(); key++ {
		var b Block
		numbers, err := w.Lookup(key, 0, math.MaxUint64, true, make([]uint64, 0, 1))
		if err == nil && len(numbers) > 0 {
			_, err = w.Read(numbers[0], &b)
		}
		if !errors.Is(err, ErrDamaged) && !slices.Contains(must(keysIn(b.Data)), key) {
			t.Fatalf("key %d is not found, and the error is %v", key, err)
		}
	}
}

func TestAnotherReplicasFilesHideNoKey(t *testing.T) {
	t.Parallel()
	const segments = fanIn*fanIn + fanIn + 2
	peer := newTwin(3, segments)
	for _, pattern := range []string{"*-64.index", "*-8.index", "00000002-*.seg", "0000000[0-4]-*.seg", "00000065-*.seg", "00000073-*.seg"} {
		t.Run(pattern, func(t *testing.T) {
			own := newTwin(2, segments)
			for _, name := range must(peer.disk.List(dir)) {
				if must(path.Match(pattern, name)) {
					check(files.Replace(own.disk, own.path(name), peer.file(name)))
				}
			}
			own.restart()
			own.findsAllOrRefuses(t)
		})
	}
}

func TestAnIndexThatIsWrittenOverWhileOpenHidesNoKey(t *testing.T) {
	t.Parallel()
	own, peer := newTwin(2, fanIn), newTwin(3, fanIn)
	own.findsAllOrRefuses(t)
	name := own.runs[0].name
	must(must(own.disk.OpenReadWrite(own.path(name), vfs.WriteCategoryUnspecified)).WriteAt(peer.file(name), 0))
	own.findsAllOrRefuses(t)
}

// A merge opens its inputs afresh, and its index would outlast the mistake.
func TestASegmentThatIsOutOfPlaceDuringAMergeHidesNoKey(t *testing.T) {
	t.Parallel()
	for _, index := range []uint64{0, 3} {
		own := newTwin(2, fanIn-1)
		name := own.name(index, closedSuffix)
		sound := own.file(name)
		check(files.Replace(own.disk, own.path(name), own.file(own.name(index+1, closedSuffix))))
		own.grow(1)
		check(files.Replace(own.disk, own.path(name), sound))
		own.restart()
		own.findsAllOrRefuses(t)
	}
}

func TestAnIndexOfFewerSegmentsHidesNoKey(t *testing.T) {
	t.Parallel()
	own := newTwin(2, fanIn)
	check(files.Replace(own.disk, own.path(own.runs[0].name), own.file(own.name(fanIn-1, closedSuffix))))
	own.restart()
	own.findsAllOrRefuses(t)
	if _, err := Verify(own.disk, dir, keysIn, nil); !errors.Is(err, ErrDamaged) {
		t.Errorf("Verify gives %v", err)
	}
}
