package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/ledger"
	"example.com/relay/internal/ledger/raftlog"
)

func TestARestoreDoesNotGiveUpEntriesUnaskedForABadBitInTheirLog(t *testing.T) {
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
