// Package records keeps Open Payments' state in the wallet's rows. These are all of them, under "op/". Values are JSON.
//
//	KIND/ID            a grant, an incoming payment, an outgoing payment or a quote
//	of/CLIENT/KIND/ID  an index of the payments that each client has made, by the digest of its name
//	charge/KIND/ID     whose room a record takes, for as long as it can perish
//	allowed/ID         an index of the grants that have a holder's consent
//	keys/ACCOUNT.      an account's public keys
//	tokens             a fingerprint of the tokens with which holders gave their consents and keys
//	pending/ID         an index of the outgoing payments that have not ended
//	paid/PAYMENT       the bill that has counted a payment, until that is shelved
//	unread/LIKENESS/ID a payment with no quote, until its maker has read it
//	repeat/STEM        the payment that a request was taken to repeat
//	restore            when the ledger was last restored, and whether all that it lost has been counted
//	place              how far bills have followed the ledger
//	place/backlog      the history, from before the first place, that may have payments which a restore put back
package records

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// A Kind of record has the name that the specification gives it.
type Kind string

// The kinds.
const (
	Grants   Kind = "grant"
	Bills    Kind = "incoming-payment"
	Payments Kind = "outgoing-payment"
	Quotes   Kind = "quote"
)

// PendingPrefix and an ID name the row which says that an outgoing payment has not ended.
const PendingPrefix = "op/pending/"

// AnyPending reports whether an account has such a payment.
func AnyPending(v state.View, account string) bool {
	for range v.Scan(PendingPrefix+account+".", "", false) {
		return true
	}
	return false
}

// Grace is how long a record that perishes can still be read after its last use.
const Grace = 24 * time.Hour

// Key names a record's row.
func (k Kind) Key(id string) string { return "op/" + string(k) + "/" + id }

// KeyAmong names a record's row in the index of what a client has made.
func (k Kind) KeyAmong(client, id string) string {
	return "op/of/" + Digest(client)[:32] + "/" + string(k) + "/" + id
}

// A Head starts every record.
type Head struct {
	Kind     Kind
	ID       string // ACCOUNT.TIME-SECRET, so that an account's records lie together in order.
	Client   string // Who made it: a wallet address, or a bare key.
	Created  time.Time
	Perishes time.Time `json:",omitzero"` // Its row lasts at least until then, or for good.
	Holder   Holder    `json:",omitzero"`
	Since    uint64    `json:",omitzero"` // Of a bill or a payment: when its account had last changed hands. It ends when that happens again.

	// Doubted says that the ledger has been restored since somebody last vouched for the record, so it may have ended unseen.
	Doubted bool `json:"-"`
	// Suspect says that a thief may have written it, so that it is in doubt even if it has ended.
	Suspect bool `json:"-"`
}

// NewHead starts a record.
func NewHead(k Kind, account, client string, now time.Time) Head {
	return Head{Kind: k, ID: ID(account, now, rand.Text()), Client: client, Created: now}
}

// ID makes a record's.
func ID(account string, at time.Time, secret string) string {
	return fmt.Sprintf("%s.%014x-%s", account, at.UnixMicro(), secret)
}

// Header makes a record of whatever starts with a head.
func (h *Head) Header() *Head { return h }

// Account is whose the record is.
func (h *Head) Account() string { return AccountIn(h.ID) }

func (h *Head) ofPresentHolder(v state.View) bool {
	return h.Since != 0 && h.Since == holders.Since(v, h.Account()) || holders.OwnsUnmarked(v, h.Account(), protocol.InstantOf(h.Created))
}

// AccountIn returns the account that an ID starts with.
func AccountIn(id string) string {
	account, _, _ := strings.Cut(id, ".")
	return account
}

// TimeIn returns the time that follows that.
func TimeIn(id string) time.Time {
	_, rest, _ := strings.Cut(id, ".")
	stamp, _, _ := strings.Cut(rest, "-")
	micros, _ := strconv.ParseInt(stamp, 16, 64)
	return time.UnixMicro(micros)
}

// Digest stands for a secret or a long name.
func Digest(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:])
}

// A Record starts with a Head.
type Record interface{ Header() *Head }

// Get reads a row's value, if there is such a row and it is not withheld.
func Get[T any](v state.View, key string, into *T) (state.Row, bool) {
	if row, found := v.Get(key); found && !row.Withheld && read(row, into) {
		return row, true
	}
	return state.Row{}, false
}

// GetStated reads a withheld one too. Its caller must show it as such, or check it against the ledger.
func GetStated[T any](v state.View, key string, into *T) (state.Row, bool) {
	if row, found := v.Get(key); found && read(row, into) {
		return row, true
	}
	return state.Row{}, false
}

var warnings = rate.Sometimes{Interval: time.Minute}

// read reports false for a row that we never wrote. Rows are sealed, so it is not damaged: a thief of the wallet's key has left it.
func read[T any](row state.Row, into *T) bool {
	var value T
	if err := json.Unmarshal(row.Stated(), &value); err != nil {
		warnings.Do(func() { slog.Warn("Open Payments ignores a row that this wallet did not write", "error", err.Error()) })
		return false
	}
	*into = value
	return true
}

// Load reads a record, or refuses.
func Load[R any, P interface {
	*R
	Record
}](v state.View, k Kind, id string) (P, error) {
	r := P(new(R))
	row, found := GetStated[R](v, k.Key(id), r)
	if h := r.Header(); !found || h.Kind != k || h.ID != id || row.Withheld && (k == Quotes || !encodes(r)) ||
		(k == Bills || k == Payments) && !h.ofPresentHolder(v) {
		return nil, call.NotFound(k)
	}
	r.Header().Doubted, r.Header().Suspect = row.Withheld, row.Withheld && v.Robbed() && !row.Vouched
	return r, nil
}

// Save writes a record, and keeps its indexes true. It returns how much room the record takes if it can perish.
func Save(t *state.Tx, r Record) (cost int) {
	h, value := r.Header(), call.Encode(r)
	t.Set(state.Row{Key: h.Kind.Key(h.ID), Value: value, Expires: h.expires(), Doubted: h.Doubted})
	if h.Kind == Bills || h.Kind == Payments {
		h.Index(t, h.Kind.KeyAmong(h.Client, h.ID), true, nil)
	}
	cost = 1 + len(value)/bytesPerUnit
	h.Index(t, h.chargeKey(), !h.Perishes.IsZero(), charge{h.Holder, cost})
	return cost
}

// Shelve takes a bill or a payment to the shelf, with its index.
func (h *Head) Shelve(t *state.Tx) {
	t.Shelve(h.Kind.Key(h.ID))
	t.Shelve(h.Kind.KeyAmong(h.Client, h.ID))
}

// encodes is false if a thief has given a record a time that JSON can read, and cannot write.
func encodes(r Record) bool {
	_, err := json.Marshal(r)
	return err == nil
}

// Index adds or removes a row that must last just as long as a record. It writes only what has changed.
func (h *Head) Index(t *state.Tx, key string, wanted bool, value any) {
	switch row, found := t.Get(key); {
	case wanted && (!found || row.Expires != h.expires()):
		t.Set(state.Row{Key: key, Value: call.Encode(value), Expires: h.expires()})
	case !wanted && found:
		t.Delete(key)
	}
}

func (h *Head) expires() protocol.Instant {
	if h.Perishes.IsZero() {
		return 0
	}
	return protocol.InstantOf(h.Perishes)
}

// perTurn of the longest records fit in a turn.
const perTurn = 16

// Each does something for each of many items, in turns that share their commits. After an error, some may have been done.
func Each[T any](ctx context.Context, rows *state.Store, items []T, f func(*state.Tx, T)) error {
	var turns errgroup.Group
	for some := range slices.Chunk(items, perTurn) {
		turns.Go(func() error {
			return rows.Do(ctx, func(t *state.Tx) error {
				for _, item := range some {
					f(t, item)
				}
				return nil
			})
		})
	}
	return turns.Wait()
}
