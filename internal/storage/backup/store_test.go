package backup

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/archive"
	"example.com/relay/internal/storage/objects"
	"example.com/relay/lab/testkit/slow"
)

func TestABackupThatOthersHaveOvertakenLeavesThemWhole(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	store := must(objects.Open(t.Context(), "file://"+t.TempDir(), config.Store{}, vfs.Default))
	l := newLone(t).start()
	l.pay(20)
	behind := *l.Node // Another replica's folder.
	behind.Data = t.TempDir()
	must(Take(l.Node, behind.Data))
	_, err := Send(&behind, store, func(archive.View) error {
		for range keptManifests + 1 {
			l.pay(5)
			must(Send(l.Node, store, func(archive.View) error { return nil }))
		}
		return nil
	})
	if err == nil {
		t.Error("the overtaken backup passes for the latest")
	}
	folder := filepath.Join(t.TempDir(), "fetched")
	check(Fetch(store, folder))
	must(Verify(folder))
	if got := transfersIn(t, must(Find(folder))); got != l.confirmed.Load() {
		t.Errorf("the latest backup has %d transfers", got)
	}
}

func TestAStrayObjectBlocksNoRestore(t *testing.T) {
	t.Parallel()
	store := must(objects.Open(t.Context(), "file://"+t.TempDir(), config.Store{}, vfs.Default))
	l := newLone(t).start()
	l.pay(3)
	must(Send(l.Node, store, func(archive.View) error { return nil }))
	for _, name := range []string{"README", manifestsDir + "/README"} {
		check(store.Put(name, strings.NewReader("notes"), 5))
		folder := filepath.Join(t.TempDir(), "fetched")
		if err := Fetch(store, folder); err != nil {
			t.Fatalf("beside %s: %v", name, err)
		}
		must(Verify(folder))
	}
}
