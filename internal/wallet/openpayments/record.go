package openpayments

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"example.com/relay/internal/protocol"
	"example.com/relay/internal/wallet"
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

// add saves what a client has made. A stranger can have any number of keys, so a share for
// each would bound nothing. Together they get half the room, and the rest is for account holders.
func (s *Server) add(r record) error {
	stranger := !s.isListedAccount(r.header().Client)
	return s.store.do(func(t *tx) error {
		if t.put(r); stranger && t.perishable > s.store.room/2 {
			return wallet.Refuse(protocol.Busy, "the room that is left is for clients with a wallet address in this network")
		}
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
