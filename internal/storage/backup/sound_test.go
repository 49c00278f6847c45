package backup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/ledger"
	"example.com/relay/lab/testkit/slow"
)

// flipBit leaves the file's time as it was.
func flipBit(path string) {
	data, changed := must(os.ReadFile(path)), must(os.Stat(path)).ModTime()
	data[min(len(data)/2, 60)] ^= 1
	check(os.WriteFile(path, data, 0o600))
	check(os.Chtimes(path, changed, changed))
}

func newBackedUp(t *testing.T, folders ...string) *lone {
	l := newLone(t).start()
	l.pay(20)
	check(l.replica.Close())
	for _, folder := range folders {
		must(Take(l.Node, folder))
	}
	return l
}

func TestVerifyNamesAnyFileOfABackupThatIsChangedOrMissing(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	newBackedUp(t, folder)
	check(filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || must(entry.Info()).Size() == 0 {
			return err
		}
		named := func(harm string) {
			if _, err := Verify(folder); err == nil || !strings.Contains(err.Error(), path) {
				t.Errorf("with %s %s, it gives %v", path, harm, err)
			}
		}
		sound := must(os.ReadFile(path))
		flipBit(path)
		named("changed")
		if check(os.Remove(path)); entry.Name() != headFile {
			named("missing")
		}
		return os.WriteFile(path, sound, 0o600)
	}))
	must(Verify(folder))
}

func TestVerifyOpensACopyThatHasNoChecksums(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	l := newBackedUp(t)
	for _, pattern := range []string{"state/*.sst", "state/MANIFEST-*", historyDir + "/*.seg"} {
		paths := must(filepath.Glob(filepath.Join(l.Data, currentDir, pattern)))
		for _, damaged := range []bool{true, false} {
			for _, path := range paths {
				flipBit(path)
			}
			if _, err := Verify(l.Data); damaged != (err != nil) {
				t.Errorf("%s, damaged %v: %v", pattern, damaged, err)
			}
		}
	}
}

func TestARestorePassesOverCopiesThatAreDamagedOrEmpty(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	damaged, marked, sound := t.TempDir(), t.TempDir(), t.TempDir()
	newBackedUp(t, damaged, marked, sound)
	flipBit(must(filepath.Glob(filepath.Join(damaged, currentDir, historyDir, "*.seg")))[0])
	check(os.WriteFile(filepath.Join(marked, currentDir, "corrupt"), nil, 0o600))
	empty := t.TempDir()
	check(os.MkdirAll(filepath.Join(empty, stateDir), 0o700))
	for _, unusable := range []string{damaged, marked, empty} {
		l, chosen := newLone(t), ""
		o := ledger.RestoreOptions{From: []string{unusable}, FromNothing: true, Now: l.now.Add(time.Hour), Looked: func(s ledger.Source) {
			if s.Chosen {
				chosen = filepath.Dir(s.Folder)
			}
		}}
		if _, err := ledger.Restore(newLone(t).Node, vfs.Default, o); err == nil {
			t.Errorf("%s alone is restored", unusable)
		}
		o.From = append(o.From, sound)
		for _, o.AcceptDamage = range []bool{false, true} {
			if _, err := ledger.Restore(newLone(t).Node, vfs.Default, o); err != nil || chosen != sound {
				t.Errorf("beside %s it takes %q: %v", unusable, chosen, err)
			}
		}
		o.From = o.From[:1]
		if _, err := ledger.Restore(l.Node, vfs.Default, o); (err != nil) != (unusable == empty) {
			t.Errorf("%s, with its damage accepted, gives %v", unusable, err)
		}
	}
}

func TestARestoredLedgerDoesNotReplaceAnotherLedgersBackup(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	own, others := t.TempDir(), t.TempDir()
	other := newLone(t)
	other.now, other.Ledger.Customers = other.now.Add(time.Hour), 3
	other.start().pay(3)
	check(other.replica.Close())
	must(Take(other.Node, others))

	l := newBackedUp(t, own)
	must(ledger.Restore(l.Node, vfs.Default, ledger.RestoreOptions{From: []string{own}, Now: l.now.Add(2 * time.Hour), Seed: [32]byte{1}}))
	if _, err := Take(l.Node, others); err == nil || !strings.Contains(err.Error(), "another ledger") {
		t.Errorf("a backup into the other's folder gives %v", err)
	}
	must(Take(l.Node, own))
}

func TestABackupThatHasLostItsHeadIsReplacedOnlyByABetterOne(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	l, folder, old := newLone(t).start(), t.TempDir(), t.TempDir()
	l.pay(5)
	must(Take(l.Node, old))
	l.pay(15)
	check(l.replica.Close())
	behind := *l.Node
	behind.Data = old
	must(Take(l.Node, folder))
	for _, harm := range []func(string){func(path string) { check(os.Remove(path)) }, flipBit} {
		harm(filepath.Join(folder, currentDir, headFile))
		if _, err := Take(&behind, folder); !errors.Is(err, ledger.ErrBehindBackup) {
			t.Errorf("a replica that has gone back gives %v", err)
		}
		must(Take(l.Node, folder))
		must(Verify(folder))
	}
}

func TestABackupIsFoundThoughTheNextWasKilledAtTheSwap(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	folder := t.TempDir()
	newBackedUp(t, folder)
	check(os.Rename(filepath.Join(folder, currentDir), filepath.Join(folder, previousDir)))
	if _, err := Verify(folder); err != nil {
		t.Fatal(err)
	}
	if got := transfersIn(t, must(Find(folder))); got != 20 {
		t.Errorf("it has %d transfers", got)
	}
}

func TestABackupThatCannotBeLookedAtIsKept(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	check(os.WriteFile(filepath.Join(folder, lockFile), nil, 0o600))
	check(os.Symlink("loop", filepath.Join(folder, "loop")))
	check(os.Symlink("loop", filepath.Join(folder, previousDir)))
	if _, err := Take(newBackedUp(t).Node, folder); !errors.Is(err, syscall.ELOOP) {
		t.Errorf("the backup gives %v", err)
	}
}

func TestARestoreDoesNotGiveUpALongerLogForItsDamage(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	l, old := newLone(t).start(), t.TempDir()
	l.pay(20)
	kept := must(Take(l.Node, old)).Head
	l.pay(20)
	check(l.replica.Close())
	damaged := slices.Max(must(filepath.Glob(filepath.Join(l.Data, currentDir, historyDir, "*.seg")))) // The backup lacks it.
	flipBit(damaged)
	o := ledger.RestoreOptions{FromNothing: true, Now: l.now.Add(time.Hour)}
	for _, o.From = range [][]string{nil, {old}} {
		if _, err := ledger.Restore(l.Node, vfs.Default, o); err == nil || !strings.Contains(err.Error(), "--accept-damage") || !strings.Contains(err.Error(), damaged) {
			t.Fatalf("with the backups %v, it gives %v", o.From, err)
		}
	}
	o.AcceptDamage = true
	if era := must(ledger.Restore(l.Node, vfs.Default, o)); era.Last <= kept.Cursor {
		t.Errorf("it goes to %d, and the backup to %d", era.Last, kept.Cursor)
	}
}

func TestARestoredFolderAndItsBackupsAreSound(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	first, second := t.TempDir(), t.TempDir()
	l := newBackedUp(t, first)
	check(os.RemoveAll(filepath.Join(l.Data, currentDir)))
	must(ledger.Restore(l.Node, vfs.Default, ledger.RestoreOptions{From: []string{first}, Now: l.now.Add(time.Hour)}))
	must(Take(l.Node, second))
	for _, folder := range []string{first, l.Data, second} {
		if _, err := Verify(folder); err != nil {
			t.Error(err)
		}
	}
}

func TestARestoreMendsTheLongestLogFromAnOlderBackup(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	l, old := newLone(t).start(), t.TempDir()
	l.pay(20)
	kept := must(Take(l.Node, old)).Head
	l.pay(5)
	check(l.replica.Close())
	flipBit(must(filepath.Glob(filepath.Join(l.Data, currentDir, historyDir, "*.seg")))[0])
	era, err := ledger.Restore(l.Node, vfs.Default, ledger.RestoreOptions{From: []string{old}, Now: l.now.Add(time.Hour)})
	if err != nil || era.Last <= kept.Cursor {
		t.Fatalf("it goes to %d, and the backup to %d: %v", era.Last, kept.Cursor, err)
	}
	must(Verify(l.Data))
	must(Verify(old))
}

func TestARestoreDoesNotGiveUpALongerLogThatDoesNotOpen(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for _, pattern := range []string{historyDir + "/*.seg", stateDir + "/*.sst"} {
		l, old := newLone(t).start(), t.TempDir()
		l.pay(20)
		kept := must(Take(l.Node, old)).Head
		l.pay(5)
		check(l.replica.Close())
		for _, path := range must(filepath.Glob(filepath.Join(l.Data, currentDir, pattern))) {
			check(os.Truncate(path, must(os.Stat(path)).Size()-1))
		}
		o := ledger.RestoreOptions{From: []string{old}, Now: l.now.Add(time.Hour)}
		if era, err := ledger.Restore(l.Node, vfs.Default, o); err == nil && era.Last <= kept.Cursor {
			t.Errorf("with %s cut short, it takes the older backup unasked", pattern)
		} else if err != nil && strings.Contains(err.Error(), "/restoring/") {
			t.Errorf("it names a file that is gone: %v", err)
		}
		check(os.Rename(filepath.Join(l.Data, currentDir), filepath.Join(t.TempDir(), currentDir)))
		must(ledger.Restore(l.Node, vfs.Default, o))
	}
}
