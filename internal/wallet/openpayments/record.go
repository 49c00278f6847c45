package openpayments

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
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
	Holder   holder    `json:",omitzero"`
}

// A holder is whose room a perishable record takes: an account on a ledger, or with no ledger a stranger's source.
type holder struct{ Ledger, Name string }

func (s *Server) newHead(k kind, account, client string) head {
	now := s.now()
	return head{Kind: k, ID: recordID(account, now, rand.Text()), Client: client, Created: now}
}

func recordID(account string, at time.Time, secret string) string {
	return fmt.Sprintf("%s.%014x-%s", account, at.UnixMicro(), secret)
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

type record interface{ header() *head }

// put saves a record, and keeps the indexes true.
func (t *tx) put(r record) {
	h := r.header()
	key := h.Kind.key(h.ID)
	t.remove(key)
	t.set(key, r)
	t.set(madeBy(h.Client)+key, nil)
	if !h.Perishes.IsZero() {
		t.set(perishingAt(h.Perishes)+key, h.Holder)
		t.taken = append(t.taken, h.Holder)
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
		t.freed = append(t.freed, h.Holder)
	}
}

// add saves what a client has made, if there is room. A client with a wallet address in this network has a
// part of its wallet's. A stranger can have any number of keys, so it has a part of all strangers' by its source.
func (s *Server) add(r record, source string) error {
	h := r.header()
	h.Holder = holder{Name: source}
	if ledgers, account := s.listed(h.Client, "accounts"); s.isListedAccount(h.Client) {
		h.Holder = holder{strings.Join(ledgers, " "), account} // A wallet that lists another's URL must not share that one's part.
	}
	return s.store.do(func(t *tx) error {
		if !s.store.room.Fits(h.Holder.Ledger, 1, h.Holder.Name) {
			return wallet.Refuse(protocol.Busy, "too many of this client's grants, quotes and unpaid incoming payments are open")
		}
		t.put(r)
		return nil
	})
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

// sweep clears out what has perished, a few records at a time: a client can make thousands perish at once.
func (s *store) sweep(now time.Time) (err error) {
	due := perishingAt(now)
	for swept := maxScan; swept == maxScan && err == nil; {
		swept = 0
		err = s.do(func(t *tx) error {
			for key := range t.scan("perishes/", "", false) {
				if key >= due || swept == maxScan {
					break
				}
				t.remove(key[len(due):])
				if id, isBill := strings.CutPrefix(key[len(due):], incomingPayments.key("")); isBill {
					t.delete(completedPrefix + id)
				}
				swept++
			}
			return nil
		})
	}
	return err
}

// each visits the entries under a prefix. There may be very many, so it reads a few at a time, and visits them outside its turn.
func each[V any](s *store, prefix string, visit func(key string, value *V) error) error {
	return eachAfter(s, prefix, "", visit)
}

// eachAfter is each, for the keys after last.
func eachAfter[V any](s *store, prefix, last string, visit func(key string, value *V) error) error {
	for {
		var keys []string
		values := make([]V, maxScan)
		err := s.readPage(prefix, func(p *pageTurn) {
			for key := range p.scan(prefix, last, false) {
				p.get(key, &values[len(keys)])
				keys, last = append(keys, key), key
				if len(keys) == maxScan {
					break
				}
			}
		})
		for i := 0; err == nil && i < len(keys); i++ {
			err = visit(keys[i], &values[i])
		}
		if err != nil || len(keys) < maxScan {
			return err
		}
	}
}
