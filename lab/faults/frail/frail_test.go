package frail

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/lab/testkit/slow"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(errs ...error) {
	for _, err := range errs {
		must(0, err)
	}
}

func TestACrashKeepsExactlyWhatWasSynced(t *testing.T) {
	data, notes := t.TempDir(), filepath.Join(t.TempDir(), "notes")
	disk := must(New(notes))
	at := func(name string) string { return filepath.Join(data, name) }
	write := func(name, text string) vfs.File {
		f := must(disk.Create(at(name), ""))
		t.Cleanup(func() { f.Close() })
		must(io.WriteString(f, text))
		check(f.Sync())
		return f
	}

	tail, scribbled := write("tail", "kept"), write("scribbled", "abcdef")
	write("removed", "back again")
	write("replaced", "old")
	write("recycled", "0123456789")
	must(io.WriteString(must(disk.Create(at("never synced"), "")), "lost"))
	folder := must(disk.OpenDir(data))
	check(folder.Sync(), folder.Close())

	must(io.WriteString(tail, " and lost"))
	must(scribbled.WriteAt([]byte("XY"), 1))
	must(scribbled.WriteAt([]byte("123456"), 2))
	write("nameless", "synced, but its folder was not")
	write("new", "new")
	check(disk.Remove(at("removed")), disk.Rename(at("new"), at("replaced")))
	reused := must(disk.ReuseForWrite(at("recycled"), at("reused"), ""))
	must(io.WriteString(reused, "ab"))
	check(reused.SyncData())
	must(io.WriteString(reused, "cd"))
	check(reused.Close(), os.Mkdir(at("other"), 0o700), os.WriteFile(at("other/file"), []byte("x"), 0o600))

	if escaped := must(Escaped(notes, data)); !slices.Equal(escaped, []string{"other"}) {
		t.Errorf("escaped: %q", escaped)
	}
	loss := must(Crash(notes, nil))
	got := map[string]string{}
	for _, entry := range must(os.ReadDir(data)) {
		if !entry.IsDir() {
			got[entry.Name()] = string(must(os.ReadFile(at(entry.Name()))))
		}
	}
	want := map[string]string{"tail": "kept", "scribbled": "abcdef", "removed": "back again",
		"replaced": "old", "recycled": "ab23456789", "never synced": ""}
	if !maps.Equal(got, want) || loss != (Damage{BytesLost: 23, NamesLost: 7}) {
		t.Errorf("after losing %+v the disk holds %q", loss, got)
	}
}

func TestATornWriteTakesEveryShapeAndSparesWhatWasSynced(t *testing.T) {
	slow.Medium(t)
	synced, unsynced := bytes.Repeat([]byte("s"), 700), bytes.Repeat([]byte("u"), 2000)
	seen := map[string]bool{}
	for seed := range uint64(100) {
		data, notes := t.TempDir(), filepath.Join(t.TempDir(), "notes")
		disk := must(New(notes))
		at := func(name string) string { return filepath.Join(data, name) }
		exists := func(name string) bool { _, err := os.Stat(at(name)); return err == nil }
		log, folder := must(disk.Create(at("log"), "")), must(disk.OpenDir(data))
		must(log.Write(synced))
		check(log.Sync(), must(disk.Create(at("from"), "")).Close(), folder.Sync(), folder.Close())
		must(log.Write(unsynced))
		check(log.Close(), must(disk.Create(at("first"), "")).Close(), disk.Rename(at("from"), at("to")))

		must(Crash(notes, rand.New(rand.NewPCG(seed, 0))))
		tail, ok := bytes.CutPrefix(must(os.ReadFile(at("log"))), synced)
		if !ok || exists("from") == exists("to") {
			t.Fatalf("seed %d lost what was synced, or split a rename", seed)
		}
		for shape, is := range map[string]bool{
			"nothing":                     len(tail) == 0,
			"everything":                  bytes.Equal(tail, unsynced),
			"a prefix":                    len(tail) > 0 && len(tail) < len(unsynced) && bytes.HasPrefix(unsynced, tail),
			"a sector after a hole":       bytes.Contains(tail, []byte("\x00\x00uu")),
			"garbage":                     bytes.ContainsAny(tail, "abc"),
			"the earlier of two names":    exists("first") && exists("from"),
			"only the later of two names": !exists("first") && exists("to"),
		} {
			seen[shape] = seen[shape] || is
		}
	}
	for shape, was := range seen {
		if !was {
			t.Errorf("no crash kept %s", shape)
		}
	}
}
