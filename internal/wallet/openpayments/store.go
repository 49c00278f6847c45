package openpayments

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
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
//	key-changes/ACCOUNT/H  how often the key whose ID has that digest has changed
//	key-times/ACCOUNT/H    when it last did
//	completed/ID           an index of the bills that were completed by hand, with their expiries
//	shared/GRANT/ID        an index of the payments that count against a grant, though another made them
//	ended/GRANT            the grants that ended when the provider changed its token
//	serial                 goes up when tokens without consent have ended
//	series/ACCOUNT/FIRST   how long a series on the ledger was when we last looked, by its first name
//	cursor                 how far the ledger's history has been counted
//	landmark               the same, with the time of the last escrow read
//	paid/ID                an index of the payments that bills have counted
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
	mu      sync.Mutex // Held for a turn, but not for its sync.
	db      *pebble.DB
	room    flow.Room     // Of perishable records, by their holders.
	written atomic.Uint64 // How many turns have changed anything.

	syncing sync.Mutex // Taken after mu, if both are.
	synced  uint64     // How many of those turns are on the disk.

	paging    fairLock     // Held while a page is read from its snapshot, and never with mu.
	snapshots sync.RWMutex // Read-locked for each that is open. Taken under mu.

	fuse *fuse
}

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
	s := &store{room: flow.Room{Size: maxPerishable, Reserve: true}, fuse: newFuse()}
	// By default Pebble would end the process, and with it the payments that need no store.
	var once sync.Once
	events := &pebble.EventListener{BackgroundError: s.fuse.backgroundError, DataCorruption: func(info pebble.DataCorruptionInfo) {
		once.Do(func() {
			slog.Error("the Open Payments store is corrupt: restart the wallet to set it aside",
				"cause", errors.Join(info.Details, files.Replace(disk, mark, nil)))
		})
	}}
	err := s.fuse.guard(func() (err error) {
		s.db, err = files.OpenPebble(disk, dir, &pebble.Options{Logger: s.fuse, EventListener: events})
		return err
	})
	if !s.fuse.isBlown() && files.Damaged(err) { // A write that failed says nothing against what is there.
		return nil, fmt.Errorf("%w: %w", errCorrupt, err)
	} else if err != nil {
		return nil, err
	}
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
	if !s.fuse.isBlown() {
		s.snapshots.Lock()
		defer s.snapshots.Unlock()
	}
	s.syncing.Lock()
	defer s.syncing.Unlock()
	if s.fuse.isBlown() {
		return nil
	}
	db := s.db
	s.db = nil
	return s.fuse.guard(db.Close)
}

// cannotWrite reports whether an error is that of a full disk, or of another failed write.
func cannotWrite(err error) bool {
	causes := []error{errWrite, errNoStore, syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EROFS, syscall.EIO}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// noStore refuses every turn.
func noStore(cause error) *store {
	s := &store{fuse: newFuse()}
	s.fuse.blow(cause)
	return s
}

// A tx is one turn at the store. A failure of the disk spoils the whole turn.
type tx struct {
	batch        *pebble.Batch
	from         pebble.Reader // The batch, or the snapshot of a page.
	taken, freed []holder      // Of places in the room.
	err          error
}

// do runs f alone. Its changes are all synced when do returns nil, and all dropped if f fails.
// So is whatever it has read, even if it fails: nobody may act on what a crash could take back.
func (s *store) do(f func(*tx) error) error {
	if s.fuse.isBlown() {
		return errNoStore
	}
	s.mu.Lock()
	err := s.turn(f)
	seen := s.written.Load()
	s.mu.Unlock()
	return cmp.Or(s.sync(seen), err)
}

// sync returns once so many turns are on the disk. One sync serves all who are
// waiting, so a flood of writes costs anybody else two syncs at most.
func (s *store) sync(turns uint64) error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	switch {
	case s.fuse.isBlown():
		return errWrite
	case s.synced >= turns:
		return nil
	case s.db == nil:
		return pebble.ErrClosed
	}
	written := s.written.Load()
	if err := s.fuse.guard(func() error { return s.db.LogData(nil, pebble.Sync) }); err != nil {
		return err
	}
	s.synced = written
	return nil
}

func (s *store) turn(f func(*tx) error) error {
	if s.fuse.isBlown() {
		return errNoStore
	} else if s.db == nil {
		return pebble.ErrClosed
	}
	batch := s.db.NewIndexedBatch()
	t := &tx{batch: batch, from: batch}
	if err := f(t); t.err != nil || err != nil || t.batch.Empty() {
		return cmp.Or(t.err, err, t.batch.Close())
	}
	if err := s.fuse.guard(func() error { return cmp.Or(t.batch.Commit(pebble.NoSync), t.batch.Close()) }); err != nil {
		return err
	}
	s.written.Add(1)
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
	data, closer, err := t.from.Get([]byte(key))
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
		it, err := t.from.NewIter(&pebble.IterOptions{LowerBound: []byte(prefix), UpperBound: []byte(prefix + "\xff")})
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
