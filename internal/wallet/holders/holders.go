// Package holders tells an account's holder from those who had its name before.
//
// The ledger knows only the name. So an account that has changed hands has a row, with the cursor at which it last did.
package holders

import (
	"encoding/binary"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

const rows = "accounts/holder/"

// Since returns the last cursor that may be of an earlier holder's. It is zero if the account has had only one.
func Since(v state.View, account string) uint64 {
	row, _ := v.Get(rows + account)
	if len(row.Value) < 8 { // There is none, or a thief has spoilt it.
		return 0
	}
	return binary.BigEndian.Uint64(row.Value)
}

// Begin says that all up to a cursor was an earlier holder's.
func Begin(t *state.Tx, account string, cursor uint64) {
	t.Vital()
	t.Set(state.Row{Key: rows + account, Value: binary.BigEndian.AppendUint64(nil, cursor)})
}

// Began is Begin for a holder who has had the account since some time, and whose payments and records so far do not show that.
func Began(t *state.Tx, account string, cursor uint64, at protocol.Instant) {
	t.Set(state.Row{Key: rows + account, Value: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, cursor), uint64(at))})
}

// OwnsUnmarked reports whether something that names no holder is the present one's, given the earliest time that it can be from.
func OwnsUnmarked(v state.View, account string, made protocol.Instant) bool {
	row, found := v.Get(rows + account)
	return !found || len(row.Value) == 16 && made > protocol.Instant(binary.BigEndian.Uint64(row.Value[8:]))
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
	if since := Since(v, account); since != 0 {
		cursor, secret := since, nonce
		mark := protocol.Digest("holder's mark", &cursor, &secret)
		copy(nonce[markAt:], mark[:markSize])
	}
	return nonce
}

// Made reports whether an account's present holder made a payment.
func Made(v state.View, account string, p *protocol.Original) bool {
	nonce := p.Details.Nonce
	// The first releases filled the whole nonce with its secret.
	if [markSize]byte(nonce[markAt:]) == [markSize]byte{} || [8]byte(nonce[markAt+markSize:]) != [8]byte{} {
		return OwnsUnmarked(v, account, p.Terms.Deadline.Add(-customer.MaxDeadline))
	}
	return nonce == Mark(v, account, nonce)
}
