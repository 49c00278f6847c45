package book

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/ledger/native/era"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/protocol"
)

func TestAKeyDoesNotPayAgainOnABadCopyFromBeforeAnUpgrade(t *testing.T) {
	t.Parallel()
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	open := func() *store.Store {
		s, err := store.Open(vfs.NewMem(), "")
		check(err)
		t.Cleanup(func() { s.Close() })
		return s
	}
	rent := &protocol.Transfer{Slot: protocol.SlotOf("1", "rent"), Payee: "2", Amount: 1}
	for _, whole := range []bool{true, false} {
		unrevised, err := New("L", newRuin(t).genesis, open())
		check(err)
		r, copied := &ruin{T: t, Book: unrevised}, open()
		r.enter(&Entry{Now: start, Era: &era.Beginning{Era: protocol.Era{ID: protocol.EraID{1}}}})
		r.want(protocol.OK, walletKey, rent)
		paid, chunk := r.Cursor(), r.store.Snapshot(copied.Reach()).Next(1<<20)
		if !whole {
			chunk.History, chunk.Through, chunk.Keys, chunk.LastKey = nil, 0, nil, 0
		}
		receive, err := copied.Receive(&chunk)
		check(err)
		check(errors.Join(receive(), copied.Install(chunk.Mark)()))
		copied.Saved(chunk.Mark)
		if r.Book, err = New("L", r.genesis, copied); !whole && errors.Is(err, store.ErrCorrupt) {
			continue
		}
		check(err)
		r.Revise(roster.Reads)
		if r.want(protocol.OK, walletKey, rent); r.Cursor() != paid {
			t.Errorf("on a copy that is whole (%v), the key pays again", whole)
		}
	}
}
