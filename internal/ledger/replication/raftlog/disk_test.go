package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
)

const dir = "/replica"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func add(l *Log) func() error {
	l.Append(Raft(l.End().Index, []Entry{{Term: 1, Data: []byte("a transfer")}}))
	return l.Sync()
}

// written returns a log of six entries, over two generations, whose witness has been synced.
func written(t *testing.T) (*vfs.MemFS, *Log) {
	disk := vfs.NewCrashableMem()
	must(t, errors.Join(disk.MkdirAll(dir, 0o700), files.SyncDir(disk, "/")))
	l, err := Open(disk, dir, Position{})
	must(t, err)
	t.Cleanup(func() { must(t, l.Close()) })
	for i := range 6 {
		if i == 3 {
			l.Checkpointed(Position{})
		}
		must(t, add(l)())
		l.Done()
	}
	must(t, l.SyncWitness()())
	return disk, l
}

func TestAnyDamageToWhatWasSyncedIsFoundEvenAfterAPowerCut(t *testing.T) {
	disk, l := written(t)
	path := dir + "/" + fileName(l.generation)
	sound, err := files.Read(disk, path)
	must(t, err)
	harms := map[string][]byte{"the file is all zeros": make([]byte, len(sound))}
	for i := range int(l.offset) {
		flipped := bytes.Clone(sound)
		flipped[i] ^= 1 << (i % 8)
		harms[fmt.Sprintf("byte %d is wrong", i)] = flipped
		harms[fmt.Sprintf("only %d bytes are left", i)] = sound[:i]
	}
	for what, data := range harms {
		harmed := disk.CrashClone(vfs.CrashCloneCfg{})
		must(t, files.Replace(harmed, path, bytes.Clone(data)))
		for range 2 { // The first try must not write over the evidence.
			if _, err := Open(harmed, dir, Position{}); !errors.Is(err, ErrDamaged) {
				t.Fatalf("%s, and opening the log gives %v", what, err)
			}
		}
	}
	harmed := disk.CrashClone(vfs.CrashCloneCfg{})
	must(t, harmed.Remove(path))
	if _, err := Open(harmed, dir, Position{}); !errors.Is(err, ErrDamaged) {
		t.Errorf("the file is missing, and opening the log gives %v", err)
	}
}

func TestATornWriteIsNotDamage(t *testing.T) {
	disk, l := written(t)
	path, before := dir+"/"+fileName(l.generation), disk.CrashClone(vfs.CrashCloneCfg{})
	start := l.offset
	must(t, add(l)())
	whole, err := files.Read(disk, path)
	must(t, err)
	for end := start; end < l.offset; end++ {
		torn := before.CrashClone(vfs.CrashCloneCfg{})
		must(t, files.Replace(torn, path, bytes.Clone(whole[:end])))
		if end%2 == 0 {
			must(t, files.Replace(torn, dir+"/"+witnessFile, []byte("the witness is torn.")))
		}
		reopened, err := Open(torn, dir, Position{})
		must(t, err)
		if must(t, reopened.Close()); reopened.End().Index != 6 {
			t.Fatalf("with %d bytes of the seventh entry, the log ends at %v", end-start, reopened.End())
		}
	}
}

// On Linux these writes bypass the cache, and so must be of whole sectors.
func TestRecordsOfAnySizeComeBackFromARealDisk(t *testing.T) {
	folder, random := t.TempDir(), rand.NewChaCha8([32]byte{})
	var want []Entry
	for _, sizes := range [][]int{{0, 1, 480, 511, 512, 513, 4096, 100_000, 7}, {2 * maxBuffer, 3, 3}, {1}} {
		l, err := Open(vfs.Default, folder, Position{})
		must(t, err)
		for _, size := range sizes {
			e := Entry{Term: 1, Data: make([]byte, size)}
			_, _ = random.Read(e.Data) // It never fails.
			want = append(want, e)
			l.Append(Raft(l.End().Index, []Entry{e}))
			must(t, l.Sync()())
			l.Done()
			read, err := Read(vfs.Default, folder)
			same := func(a, b Entry) bool { return bytes.Equal(a.Data, b.Data) }
			if must(t, err); !slices.EqualFunc(read.After(0, math.MaxInt), want, same) {
				t.Fatalf("after an entry of %d bytes, the log has %d of %d, or has changed one", size, read.End().Index, len(want))
			}
		}
		must(t, l.Close())
	}
}
