package closing

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/objects"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/testkit/weed"
	"example.com/relay/protocol"
)

// A bucket is a store in memory, which is safe or down as it is told.
type bucket struct {
	objects.Store
	unsafe, down error
	broken       string // It fails each read of a key that ends so.
}

func (b *bucket) ReadAt(key string, into []byte, at int64) error {
	if b.broken != "" && strings.HasSuffix(key, b.broken) {
		return errors.New("an internal error")
	}
	return b.Store.ReadAt(key, into, at)
}

func (b *bucket) Safe() error { return errors.Join(b.unsafe, b.down) }

func (b *bucket) List(folder string) ([]objects.Entry, error) {
	if b.down != nil {
		return nil, b.down
	}
	return b.Store.List(folder)
}

func TestClosingsLeaveOnlyForAStoreThatHasThemAndAreMissedThere(t *testing.T) {
	disk, id, spans := vfs.NewMem(), charter().Committee.ID(), []Span{{0, 100}, {100, 200}, {200, 300}}
	b := &bucket{Store: must(objects.Open(t.Context(), "file:///store", config.Store{}, disk)), unsafe: errors.New("it keeps no versions")}
	local := Shelf{Disk: disk, Hand: "/hand", Archive: "/archive"}
	shelf := func() Shelf { return local.WithStore(b) }
	archive := func(spans ...Span) {
		for _, span := range spans {
			must(0, local.Put(id, span, bytes.NewReader(sealed(span, nil))))
		}
		must(0, local.Move(protocol.Never))
	}
	ship := func(deletes bool, problem string, left int, held ...Span) {
		t.Helper()
		_, err := shelf().Ship(deletes, 1, 64)
		if (err == nil) != (problem == "") || err != nil && !strings.Contains(err.Error(), problem) {
			t.Errorf("got %v, want %q", err, problem)
		}
		if here, stored := must(local.Spans(id, 0)), must(shelf().Stored(id)); len(here) != left || !slices.Equal(stored, held) {
			t.Errorf("it has %v, and the store %v", here, stored)
		}
	}
	must(0, disk.MkdirAll("/store", 0o700))
	archive(spans...)
	ship(false, "", 3, Span{0, 300})
	ship(true, "no versions", 3, Span{0, 300})
	b.unsafe, b.broken = nil, spans[0].name()
	ship(true, "internal error", 1, Span{0, 300})
	b.broken = ""
	ship(true, "", 0, Span{0, 300})

	next, found, err := shelf().Next(id, 150)
	if next != spans[1] || !found || err != nil || shelf().Use(id, next, func(f io.ReaderAt, size int64) error { return Check(f, size, id, next) }) != nil {
		t.Errorf("it finds %v: %v", next, err)
	}
	b.down = errors.New("it is down")
	ship(true, "down", 0, Span{0, 300})
	if _, found, err := shelf().Next(id, 150); found || err == nil {
		t.Error("a closing that is out of reach is taken for absent")
	}
	if _, _, err := shelf().Next(id, 300); err != nil {
		t.Errorf("a question about a recent deadline gets %v", err)
	}
	b.down = nil

	lost, rotten := local.path("/store", id, spans[0]), local.path("/store", id, spans[2])
	must(0, errors.Join(disk.Remove(lost), files.Replace(disk, rotten, []byte("rot"))))
	ship(true, "lost or damaged", 0, spans[1])
	archive(spans[0], spans[2]) // From other members.
	ship(true, "keeps its own", 1, Span{0, 200})
	must(0, disk.Remove(rotten))
	ship(true, "", 0, Span{0, 300})

	// A closing with other verdicts cannot stand in, though a committee that lies has sealed it too.
	other := draw(spans[1], protocol.Hash{2}, nil)
	must(0, local.Put(id, spans[1], bytes.NewReader(signed(other, other.Statement))))
	archive()
	ship(true, "keeps its own", 1, Span{0, 300})

	must(0, errors.Join(disk.RemoveAll("/hand"), disk.RemoveAll("/archive")))
	ship(true, "", 0, Span{0, 300})
}

func TestAClosingIsStoredThoughItsKeyIsBroken(t *testing.T) {
	slow.Test(t)
	server, disk, id, span := weed.New(t), vfs.NewMem(), charter().Committee.ID(), Span{0, 100}
	store := must(objects.Open(t.Context(), weed.URL("N0"), server.Settings(), disk))
	local := Shelf{Disk: disk, Hand: "/hand", Archive: "/archive"}
	must(0, errors.Join(server.Break(local.path("N0", id, span)), local.Put(id, span, bytes.NewReader(sealed(span, nil))), local.Move(protocol.Never)))
	must(local.WithStore(store).Ship(true, 1, 64))
	if left := must(local.Spans(id, 0)); len(left) > 0 {
		t.Errorf("it still has %v", left)
	}
	must(local.WithStore(store).Sound(id, span))
}
