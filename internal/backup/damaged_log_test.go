package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/ledger"
	"example.com/relay/lab/bugs"
)

func TestARestoreDoesNotGiveUpEntriesUnaskedForABadBitInTheirLog(t *testing.T) {
	bugs.Open(t, 2551, bugs.Always)
	l, old := newLone(t).start(), t.TempDir()
	l.pay(20)
	must(Take(l.Node, old))
	l.pay(6)
	check(l.replica.Close())
	var whole uint64
	for _, damaged := range []string{"", "log-0", "log-1"} {
		survivor := newLone(t)
		folder := filepath.Join(survivor.Data, currentDir)
		check(os.CopyFS(folder, os.DirFS(filepath.Join(l.Data, currentDir))))
		if damaged != "" {
			flipBit(filepath.Join(folder, damaged))
		}
		var own ledger.Source
		era, err := ledger.Restore(survivor.Node, vfs.Default, ledger.RestoreOptions{From: []string{old}, Now: l.now.Add(time.Hour), Looked: func(s ledger.Source) { own = s }})
		if damaged == "" {
			whole = must(era, err).Last
		} else if err == nil && era.Last < whole {
			t.Errorf("with a bad bit in %s, it keeps %d of %d changes; damage: %v, unusable: %v", damaged, era.Last, whole, own.Damage, own.Unusable)
		}
	}
}
