package openpayments

import (
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/files"
	"example.com/relay/internal/flow"
)

// The store's keys. Values are JSON.
//
//	KIND/ID                a record
//	of/CLIENT/KIND/ID      an index of what each client has made
//	perishes/TIME/KIND/ID  an index of what is to be cleared out, with its holder
//	pending/ID             an index of outgoing payments that have not ended
//	keys/ACCOUNT           an account's public keys
//	cursor                 how far the ledger's history has been counted
//	horizon                a time that had surely passed at the last sweep
//	tokens                 a fingerprint of the tokens with which holders gave their consents and keys
//	format
const (
	storeFormat = 1

	// Anybody can make records that no account holder has consented to and no
	// money has touched. Those perish, and there are only so many at a time.
	// One client may have a quarter of them.
	maxPerishable = 200_000
	grace         = 24 * time.Hour // How long they can still be read after their last use.

	maxScan = 256 // Records in one turn, for which everybody else waits.
)

type store struct {
	mu   sync.Mutex // Held across the sync, so that nobody reads what a crash could take back.
	db   *pebble.DB
	room flow.Room // Of perishable records, by their holders.
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(format string, args ...any) { slog.Debug(fmt.Sprintf(format, args...)) }

// corruptMark is a file that we leave in a store once a read has found it corrupt.
const corruptMark = "CORRUPT"

var errCorrupt = errors.New("the store is corrupt")

// openStore takes a corrupt store for a lost one: all that guards money is on the ledger too.
func openStore(disk vfs.FS, dir string) (*store, error) {
	s, err := openSound(disk, dir)
	if !errors.Is(err, errCorrupt) && !pebble.IsCorruptionError(err) {
		return s, err
	}
	if err := files.SetAside(disk, dir, err); err != nil {
		return nil, err
	}
	return openSound(disk, dir)
}

func openSound(disk vfs.FS, dir string) (*store, error) {
	mark := disk.PathJoin(dir, corruptMark)
	if _, err := disk.Stat(mark); err == nil {
		return nil, errCorrupt
	}
	// By default Pebble would end the process, and with it the payments that need no store.
	var once sync.Once
	events := &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
		once.Do(func() {
			slog.Error("the Open Payments store is corrupt: restart the wallet to set it aside",
				"cause", errors.Join(info.Details, files.Replace(disk, mark, nil)))
		})
	}}
	db, err := files.OpenPebble(disk, dir, &pebble.Options{Logger: quiet{pebble.DefaultLogger}, EventListener: events})
	if files.Damaged(err) {
		return nil, fmt.Errorf("%w: %w", errCorrupt, err)
	} else if err != nil {
		return nil, err
	}
	s := &store{db: db, room: flow.Room{Size: maxPerishable, Reserve: true}}
	err = s.do(func(t *tx) error {
		for key := range t.scan("perishes/", "", false) {
			var h holder
			t.get(key, &h)
			t.taken = append(t.taken, h)
		}
		if format := 0; t.get("format", &format) && format != storeFormat {
			return fmt.Errorf("its format is %d, and this program reads only %d: run the release that wrote it", format, storeFormat)
		}
		t.set("format", storeFormat)
		return nil
	})
	if err != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

func (s *store) close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	db := s.db
	s.db = nil
	return db.Close()
}

// A tx is one turn at the store. A failure of the disk spoils the whole turn.
type tx struct {
	batch        *pebble.Batch
	taken, freed []holder // Of places in the room.
	err          error
}

// do runs f alone. Its changes are all synced when do returns nil, and all dropped if f fails.
func (s *store) do(f func(*tx) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.db == nil {
		return pebble.ErrClosed
	}
	t := &tx{batch: s.db.NewIndexedBatch()}
	defer t.batch.Close()
	switch err := f(t); {
	case t.err != nil:
		return t.err
	case err != nil || t.batch.Empty():
		return err
	}
	if err := t.batch.Commit(pebble.Sync); err != nil {
		return err
	}
	for _, h := range t.taken {
		s.room.Take(h.Ledger, 1, h.Name)
	}
	for _, h := range t.freed {
		s.room.Free(h.Ledger, 1, h.Name)
	}
	return nil
}

func (t *tx) note(err error) { t.err = errors.Join(t.err, err) }

func (t *tx) get(key string, into any) bool {
	data, closer, err := t.batch.Get([]byte(key))
	if err == nil {
		err = errors.Join(json.Unmarshal(data, into), closer.Close())
	}
	if !errors.Is(err, pebble.ErrNotFound) {
		t.note(err)
	}
	return err == nil
}

func (t *tx) set(key string, value any) {
	data, err := json.Marshal(value)
	t.note(errors.Join(err, t.batch.Set([]byte(key), data, nil)))
}

func (t *tx) delete(key string) { t.note(t.batch.Delete([]byte(key), nil)) }

// scan yields the keys that have a prefix, going on from beyond one of them unless that is empty.
func (t *tx) scan(prefix, beyond string, backward bool) iter.Seq[string] {
	return func(yield func(string) bool) {
		it, err := t.batch.NewIter(&pebble.IterOptions{LowerBound: []byte(prefix), UpperBound: []byte(prefix + "\xff")})
		t.note(err)
		if err != nil {
			return
		}
		defer func() { t.note(it.Close()) }()
		ok, step := it.SeekGE([]byte(beyond+"\x00")), it.Next
		if backward && beyond == "" {
			ok, step = it.Last(), it.Prev
		} else if backward {
			ok, step = it.SeekLT([]byte(beyond)), it.Prev
		}
		for ok && yield(string(it.Key())) {
			ok = step()
		}
	}
}
