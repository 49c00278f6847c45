// Package holders tells an account's holder from those who had its name before.
//
// The ledger knows only the name. So an account that has changed hands has a row, with the cursor at which it last did.
package holders

import (
	"encoding/binary"
	"slices"
	"strings"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

const rows = "accounts/holder/"

// A Number names one holder of an account, and is zero for the first. Unlike a cursor, it is
// the same again when a change of holder that a restore has lost is repeated.
type Number uint64

// Named returns the holder who follows a closing with some key.
func Named(key string) Number {
	digest := protocol.Digest("holder's number", &key)
	return Number(binary.BigEndian.Uint64(digest[:])>>2) | firstKeyed
}

// firstKeyed is beyond any count or cursor, and leaves room for Next.
const firstKeyed Number = 1 << 62

// Keyed reports whether a key has named this holder, or one before it.
func (n Number) Keyed() bool { return n >= firstKeyed }

// Next returns the holder who follows one, if no key names it.
func (n Number) Next() Number { return n + 1 }

// A Tenure is the beginning of one holder's time with one account, or its end.
type Tenure struct {
	Account string
	Holder  Number
	Ended   bool
}

// A holder is what its row says: these numbers, in eight bytes each.
type holder struct {
	since  uint64
	number Number
	began  uint64 // See Began. Zero if all that it has made is marked.
}

func holderOf(v state.View, account string) holder {
	row, _ := v.Get(rows + account)
	value := row.Stated() // Until it is rebuilt: to ignore an honest row would show a holder the last one's history.
	field := func(i int) uint64 { return binary.BigEndian.Uint64(value[8*i:]) }
	switch len(value) {
	case 8: // With no number, its marks are made of its cursor.
		return holder{field(0), Number(field(0)), 0}
	case 16:
		return holder{field(0), Number(field(0)), field(1)}
	case 24:
		return holder{field(0), Number(field(1)), field(2)}
	}
	return holder{} // There is none, or a thief has spoilt it.
}

func (h holder) save(t *state.Tx, account string) {
	var value []byte
	for _, n := range [...]uint64{h.since, uint64(h.number), h.began} {
		value = binary.BigEndian.AppendUint64(value, n)
	}
	t.Vital()
	t.Set(state.Row{Key: rows + account, Value: value})
}

// Since returns the last cursor that may be of an earlier holder's. It is zero if the account has had only one.
func Since(v state.View, account string) uint64 { return holderOf(v, account).since }

// Of returns the number of an account's present holder.
func Of(v state.View, account string) Number { return holderOf(v, account).number }

// Begin gives an account to a holder, and says that all up to a cursor was an earlier one's.
func Begin(t *state.Tx, account string, cursor uint64, n Number) {
	holder{since: cursor, number: n}.save(t, account)
}

// Began is Begin for a holder who has had the account since some time, and whose payments and records so far do not show that.
func Began(t *state.Tx, account string, cursor uint64, n Number, at protocol.Instant) {
	holder{cursor, n, uint64(at)}.save(t, account)
}

// Forget says that an account has had only one holder.
func Forget(t *state.Tx, account string) { t.Delete(rows + account) }

// Changed lists the accounts that have had more.
func Changed(v state.View) (accounts []string) {
	for row := range v.Scan(rows, "", false) {
		accounts = append(accounts, strings.TrimPrefix(row.Key, rows))
	}
	return accounts
}

// Agrees reports whether an account's row says that a holder began between two cursors, and gives no other time for that.
func Agrees(v state.View, account string, n Number, from, through uint64, at protocol.Instant) bool {
	h := holderOf(v, account)
	return h.number == n && from <= h.since && h.since <= through && (h.began == 0 || h.began == uint64(at))
}

// OwnsUnmarked reports whether something that names no holder is the present one's, given the earliest time that it can be from.
func OwnsUnmarked(v state.View, account string, made protocol.Instant) bool {
	h := holderOf(v, account)
	return h.number == 0 || h.began != 0 && made > protocol.Instant(h.began)
}

// Earlier reports whether a change to an account was an earlier holder's.
func Earlier(v state.View, account string, cursor uint64) bool {
	return cursor != 0 && cursor <= Since(v, account)
}

// markAt is where a nonce's secret part ends. No more can be guessed, and each byte is kept in a note and in every stub.
const markAt, markSize = 16, 8

// Mark returns a payment's nonce with its sender's holder in it. A return quotes its original's nonce, and so shows
// whose payment that was, however old it is. A first holder's mark is zeros, which take no space.
func Mark(v state.View, account string, nonce protocol.Hash) protocol.Hash {
	clear(nonce[markAt:])
	if h := holderOf(v, account); h.number != 0 {
		number, secret := uint64(h.number), nonce
		mark := protocol.Digest("holder's mark", &number, &secret)
		copy(nonce[markAt:], mark[:markSize])
	}
	return nonce
}

// Marked reports whether an account has changed hands, and a nonce has its present holder's mark.
func Marked(v state.View, account string, nonce protocol.Hash) bool {
	return holderOf(v, account).number != 0 && nonce == Mark(v, account, nonce)
}

// HasMark reports whether a nonce names some holder but the first. The first releases filled the whole nonce with its secret.
func HasMark(nonce protocol.Hash) bool {
	return [markSize]byte(nonce[markAt:]) != [markSize]byte{} && [8]byte(nonce[markAt+markSize:]) == [8]byte{}
}

// Made reports whether an account's present holder made a payment.
func Made(v state.View, account string, p *protocol.Original) bool {
	nonce := p.Details.Nonce
	if !HasMark(nonce) {
		return OwnsUnmarked(v, account, p.Terms.Deadline.Add(-customer.MaxDeadline))
	}
	return nonce == Mark(v, account, nonce)
}

// PutBack reports whether an escrow is one that a restore had lost. Its cursor then says nothing of whose it was.
func PutBack(eras protocol.Lineage, e *protocol.Escrow) bool {
	return slices.ContainsFunc(eras, func(era protocol.Era) bool { return era.Lost(e.PreparedAt) && e.Cursor >= era.Cursor })
}

// MayHaveMade reports whether a payment that Made denies may be the present holder's all the same.
// If a restore has lost that holder's beginning, its repeat may be yet to come, or may have named another. A row that was rebuilt may have too.
func MayHaveMade(v state.View, eras protocol.Lineage, account string, p *protocol.Original) bool {
	lost := func(era protocol.Era) bool {
		return era.Restored() && era.Kept.Time <= p.Terms.Deadline && p.Terms.Deadline.Add(-customer.MaxDeadline) <= era.Began
	}
	h := holderOf(v, account)
	return HasMark(p.Details.Nonce) && (slices.ContainsFunc(eras, lost) || h.began != 0 && p.Terms.Deadline > protocol.Instant(h.began))
}
