package raftlog

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
)

// tear returns a file that has any of a write's sectors, and any length between its old and its new one.
func tear(random *rand.Rand, before, after []byte) []byte {
	const sector = 512
	torn, rarity := slices.Concat(before, make([]byte, len(after)-len(before))), 1<<random.IntN(8)
	for at := 0; at < len(after); at += sector {
		if random.IntN(rarity) > 0 {
			copy(torn[at:], after[at:min(at+sector, len(after))])
		}
	}
	return torn[:len(torn)-random.IntN(2)*random.IntN(len(after)-len(before)+1)]
}

func TestARecordOfAnySizeMayLoseAnyOfItsSectors(t *testing.T) {
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		disk, first := written(t)
		want := slices.Clone(first.After(0, math.MaxInt))
		disk, synced := disk.CrashClone(vfs.CrashCloneCfg{}), len(want)
		for range 20 {
			l, err := Open(disk, dir, Position{})
			must(t, err)
			got := l.After(0, math.MaxInt)
			if want = want[:min(len(got), len(want))]; len(got) < synced || !slices.EqualFunc(got, want, func(a, b Entry) bool { return bytes.Equal(a.Data, b.Data) }) {
				t.Fatalf("seed %d: the log has %d of %d entries, or has changed one", seed, len(got), synced)
			}
			var crashed *vfs.MemFS
			for range 1 + random.IntN(3) {
				must(t, l.witness.file.Sync())
				crashed, synced = disk.CrashClone(vfs.CrashCloneCfg{}), len(want)
				want = append(want, Entry{Term: 1, Data: bytes.Repeat([]byte{byte(random.IntN(3))}, random.IntN(pageSize/8<<random.IntN(8)))})
				l.Append(Raft(l.End().Index, want[synced:]))
				must(t, l.Sync()())
				l.Done()
			}
			path := dir + "/" + fileName(l.generation)
			before, err := files.Read(crashed, path)
			must(t, err)
			after, err := files.Read(disk, path)
			must(t, err)
			must(t, l.Close())
			disk = crashed
			must(t, files.Replace(disk, path, tear(random, before, after)))
		}
	}
}
