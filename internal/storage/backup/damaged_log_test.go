package backup

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/ledger"
	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/lab/testkit/slow"
)

func TestARestoreDoesNotGiveUpEntriesUnaskedForABadBitInTheirLog(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	l, old := newLone(t).start(), t.TempDir()
	l.pay(20)
	must(Take(l.Node, old))
	l.pay(6)
	check(l.replica.Close())
	restore := func(harm func(folder string), accept bool) (last uint64, own ledger.Source, err error) {
		survivor := newLone(t)
		folder := filepath.Join(survivor.Data, currentDir)
		check(os.CopyFS(folder, os.DirFS(filepath.Join(l.Data, currentDir))))
		harm(folder)
		o := ledger.RestoreOptions{From: []string{old}, AcceptDamage: accept, Now: l.now.Add(time.Hour), Looked: func(s ledger.Source) { own = s }}
		era, err := ledger.Restore(survivor.Node, vfs.Default, o)
		return era.Last, own, err
	}
	whole, _, err := restore(func(string) {}, false)
	check(err)
	inUse, _, err := raftlog.InUse(vfs.Default, filepath.Join(l.Data, currentDir))
	check(err)
	for how, spoil := range map[string]func(string){"a bad bit in": flipBit, "no": func(path string) { check(os.Remove(path)) }} {
		for _, name := range []string{"log-0", "log-1"} {
			harm := func(folder string) { spoil(filepath.Join(folder, name)) }
			if last, _, err := restore(harm, false); name == inUse && !errors.Is(err, ledger.ErrCutShort) || name != inUse && last != whole {
				t.Errorf("with %s %s, it keeps %d of %d changes: %v", how, name, last, whole, err)
			}
			if last, own, err := restore(harm, true); err != nil || last < 20 || (own.Cut != nil) != (name == inUse) {
				t.Errorf("with %s %s accepted, it keeps %d changes of %+v: %v", how, name, last, own, err)
			}
		}
	}
}

// newAheadOfBackup returns a stopped replica, and a backup that lacks its last changes.
func newAheadOfBackup(t *testing.T, payments int) (l *lone, o ledger.RestoreOptions) {
	l, old := newLone(t).start(), t.TempDir()
	l.pay(payments)
	must(Take(l.Node, old))
	l.pay(1)
	check(l.replica.Close())
	return l, ledger.RestoreOptions{From: []string{old}, Now: l.now.Add(time.Hour), Looked: func(s ledger.Source) {
		if s.Chosen && filepath.Dir(s.Folder) == old {
			t.Errorf("after %d payments, the older backup is chosen unasked", payments)
		}
	}}
}

func TestARestoreDoesNotPassOverItsOwnLogForWantOfAStore(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for _, payments := range []int{1, 200} {
		l, o := newAheadOfBackup(t, payments)
		check(os.RemoveAll(filepath.Join(l.Data, currentDir, stateDir)))
		other := newLone(t)
		other.Data, other.Ledger.Customers = l.Data, 3
		if _, err := ledger.Restore(other.Node, vfs.Default, ledger.RestoreOptions{Now: o.Now}); err == nil {
			t.Errorf("after %d payments, the log is replayed under other settings", payments)
		}
		whole := must(raftlog.Read(vfs.Default, filepath.Join(l.Data, currentDir))).Base().Index == 0
		if _, err := ledger.Restore(l.Node, vfs.Default, o); whole != (err == nil) {
			t.Errorf("after %d payments, it gives %v", payments, err)
		}
	}
}

func TestARestoreDoesNotPassOverALongerLogThatWasSetAside(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for _, cut := range []bool{false, true} {
		l, o := newAheadOfBackup(t, 20)
		aside := filepath.Join(l.Data, "replica.corrupt")
		check(os.Rename(filepath.Join(l.Data, currentDir), aside))
		inUse, _, err := raftlog.InUse(vfs.Default, aside)
		if check(err); cut {
			flipBit(filepath.Join(aside, inUse))
		}
		if _, err := ledger.Restore(l.Node, vfs.Default, o); cut != (err != nil) {
			t.Errorf("cut short %v: %v", cut, err)
		}
	}
}

func TestALogThatHasLostItsWitnessDoesNotPassForWhole(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	l, o := newAheadOfBackup(t, 20)
	folder := filepath.Join(l.Data, currentDir)
	inUse, records, err := raftlog.InUse(vfs.Default, folder)
	check(errors.Join(err, os.Truncate(filepath.Join(folder, inUse), int64(len(records)-1)), os.Remove(filepath.Join(folder, "synced"))))
	if _, err := Verify(l.Data); err == nil {
		t.Error("it is called sound")
	}
	if _, err := ledger.Restore(l.Node, vfs.Default, o); !errors.Is(err, ledger.ErrCutShort) {
		t.Errorf("a restore gives %v", err)
	}
	must(ledger.Restore(l.Node, vfs.Default, ledger.RestoreOptions{AcceptDamage: true, Now: o.Now}))
}

func TestACopyThatDoesNotOpenIsNotCalledCutShort(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	l, o := newAheadOfBackup(t, 20)
	check(errors.Join(os.Remove(filepath.Join(l.Data, currentDir, "log-0")), os.Remove(filepath.Join(l.Data, currentDir, "log-1"))))
	var own ledger.Source
	o.Looked = func(s ledger.Source) { own = s }
	if _, err := ledger.Restore(l.Node, vfs.Default, o); err == nil || own.Cut != nil || !strings.Contains(err.Error(), "has lost its first record") {
		t.Errorf("it finds %+v, and gives %v", own, err)
	}
}
