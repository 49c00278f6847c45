package upgrade

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/relay/internal/local"
	"example.com/relay/internal/migrate"
	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
)

// The power is cut before each write of a migration, which then runs again.
func TestAPowerCutInAMigrationChangesNothing(t *testing.T) {
	slow.Medium(t)
	eachFixture(t, func(t *testing.T, archive string) {
		dir := t.TempDir()
		unpack(archive, dir)
		network := must(local.Open(dir))
		for _, n := range network.Nodes() {
			if n.Ledger != "" && n.Ledger != "europe" && !slow.Wanted() {
				continue
			}
			c, folder := must(network.Config(n.Name)), network.Path(n.Name, local.DataFolder)
			disk := load(folder)
			old := must(migrate.Check(disk, folder))
			var mu sync.Mutex
			var cuts []*memdisk.Disk
			random := rand.New(rand.NewPCG(1, 2))
			check(migrate.Folder(c, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					mu.Lock()
					defer mu.Unlock()
					cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 50, 100}[len(cuts)%3], RNG: random}))
				}
				return nil
			})), folder))
			if old && len(cuts) == 0 {
				t.Errorf("%s: the migration wrote nothing", n.Name)
			}
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{}))
			want := contents(disk, folder)
			for i, cut := range cuts {
				if err := migrate.Folder(c, cut, folder); err != nil {
					t.Fatalf("%s, cut before write %d of %d: %v", n.Name, i, len(cuts), err)
				}
				if is := contents(cut, folder); !maps.Equal(is, want) {
					t.Fatalf("%s, cut before write %d of %d, has\n%v\nand not\n%v", n.Name, i, len(cuts), is, want)
				}
			}
		}
	})
}

// load copies a folder to the same path on a disk in memory, durably.
func load(folder string) *memdisk.Disk {
	disk := memdisk.New()
	check(filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		check(err)
		if !entry.IsDir() {
			return files.Replace(disk, path, must(os.ReadFile(path)))
		}
		check(disk.MkdirAll(path, 0o700))
		for ; path != filepath.Dir(path); path = filepath.Dir(path) {
			check(files.SyncDir(disk, filepath.Dir(path)))
		}
		return nil
	}))
	return disk
}

// contents has a digest of each file in a folder, and of each store's keys and values.
func contents(disk vfs.FS, folder string) map[string]string {
	all, names := map[string]string{}, must(disk.List(folder))
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "MANIFEST-") }) {
		all[folder] = digestOfStore(disk, folder)
		return all
	}
	for _, name := range names {
		switch path := disk.PathJoin(folder, name); {
		case must(disk.Stat(path)).IsDir():
			maps.Copy(all, contents(disk, path))
		case !strings.HasSuffix(name, ".new"): // Nothing reads those.
			all[path] = fmt.Sprintf("%.4x", sha256.Sum256(must(files.Read(disk, path))))
		}
	}
	return all
}

func digestOfStore(disk vfs.FS, folder string) string {
	db := must(pebble.Open(folder, &pebble.Options{FS: disk, ReadOnly: true, Logger: quiet{pebble.DefaultLogger}}))
	defer db.Close()
	rows, digest := must(db.NewIter(nil)), sha256.New()
	for rows.First(); rows.Valid(); rows.Next() {
		fmt.Fprintf(digest, "%x %x\n", rows.Key(), rows.Value())
	}
	check(rows.Close())
	return fmt.Sprintf("%.4x", digest.Sum(nil))
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}
