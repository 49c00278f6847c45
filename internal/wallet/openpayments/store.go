package openpayments

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/protocol"
	"example.com/relay/internal/wallet"
)

// The store's keys. Values are JSON.
//
//	KIND/ID                a record
//	of/CLIENT/KIND/ID      an index of what each client has made
//	perishes/TIME/KIND/ID  an index of what is to be cleared out
//	pending/ID             an index of outgoing payments that have not ended
//	keys/ACCOUNT           an account's public keys
//	cursor                 how far the ledger's history has been counted
//	format
const (
	storeFormat = 1

	// Anybody can make records that no account holder has consented to and no
	// money has touched. Those perish, and there are only so many at a time.
	maxPerishable = 100_000
	grace         = 24 * time.Hour // How long they can still be read after their last use.
)

type kind string

const (
	grants           kind = "grant"
	incomingPayments kind = "incoming-payment"
	outgoingPayments kind = "outgoing-payment"
	quotes           kind = "quote"
)

func (k kind) key(id string) string { return string(k) + "/" + id }

// A head starts every record.
type head struct {
	Kind     kind
	ID       string // ACCOUNT.TIME-SECRET, so that an account's records lie together in order.
	Client   string // Who made it: see party.name.
	Created  time.Time
	Perishes time.Time `json:",omitzero"`
}

func (s *Server) newHead(k kind, account, client string) head {
	now := s.now()
	return head{Kind: k, ID: fmt.Sprintf("%s.%014x-%s", account, now.UnixMicro(), rand.Text()), Client: client, Created: now}
}

func (h *head) header() *head   { return h }
func (h *head) account() string { return accountIn(h.ID) }

func accountIn(id string) string {
	account, _, _ := strings.Cut(id, ".")
	return account
}

func madeBy(client string) string     { return "of/" + digest(client) + "/" }
func perishingAt(at time.Time) string { return fmt.Sprintf("perishes/%016x/", at.Unix()) }

func digest(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:])
}

type store struct {
	mu         sync.Mutex // Held across the sync, so that nobody reads what a crash could take back.
	db         *pebble.DB
	perishable int
	room       int
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(format string, args ...any) { slog.Debug(fmt.Sprintf(format, args...)) }

func openStore(disk vfs.FS, dir string) (*store, error) {
	db, err := pebble.Open(dir, &pebble.Options{FS: disk, Logger: quiet{pebble.DefaultLogger}})
	if err != nil {
		return nil, err
	}
	s := &store{db: db, room: maxPerishable}
	err = s.do(func(t *tx) error {
		for range t.scan("perishes/", "", false) {
			t.perishable++
		}
		if format := 0; t.get("format", &format) && format != storeFormat {
			return fmt.Errorf("its format is %d, and this program reads only %d", format, storeFormat)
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
	batch      *pebble.Batch
	perishable int
	err        error
}

// do runs f alone. Its changes are all synced when do returns nil, and all dropped if f fails.
func (s *store) do(f func(*tx) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.db == nil {
		return pebble.ErrClosed
	}
	t := &tx{batch: s.db.NewIndexedBatch(), perishable: s.perishable}
	defer t.batch.Close()
	switch err := f(t); {
	case t.err != nil:
		return t.err
	case err != nil || t.batch.Empty():
		return err
	case t.perishable > max(s.room, s.perishable):
		return wallet.Refuse(protocol.Busy, "too many grants, quotes and unpaid incoming payments are open")
	}
	s.perishable = t.perishable
	return t.batch.Commit(pebble.Sync)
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

type record interface{ header() *head }

// put saves a record, and keeps the indexes true.
func (t *tx) put(r record) {
	h := r.header()
	key := h.Kind.key(h.ID)
	t.remove(key)
	t.set(key, r)
	t.set(madeBy(h.Client)+key, nil)
	if !h.Perishes.IsZero() {
		t.set(perishingAt(h.Perishes)+key, nil)
		t.perishable++
	}
}

func (t *tx) remove(key string) {
	var h head
	if !t.get(key, &h) {
		return
	}
	t.delete(key)
	t.delete(madeBy(h.Client) + key)
	if !h.Perishes.IsZero() {
		t.delete(perishingAt(h.Perishes) + key)
		t.perishable--
	}
}

func (s *store) add(r record) error {
	return s.do(func(t *tx) error { t.put(r); return nil })
}

func load[R any](s *store, k kind, id string) (*R, error) { return edit[R](s, k, id, nil) }

// edit returns a record, after saving what change does to it.
func edit[R any](s *store, k kind, id string, change func(*tx, *R) error) (*R, error) {
	r := new(R)
	return r, s.do(func(t *tx) error {
		if !t.get(k.key(id), r) {
			return notFound(k)
		}
		if change == nil {
			return nil
		}
		err := change(t, r)
		t.put(any(r).(record))
		return err
	})
}

func (s *store) sweep(now time.Time) error {
	return s.do(func(t *tx) error {
		due := perishingAt(now)
		for key := range t.scan("perishes/", "", false) {
			if key >= due {
				break
			}
			t.remove(key[len(due):])
		}
		return nil
	})
}
