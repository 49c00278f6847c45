package receive

import (
	"fmt"
	"slices"
	"strconv"

	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/receive/letter"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// A wallet leaves each of its keys in the keyring of its rows, sealed under that key's RowKey. A node that replaces it
// is given those by the firm's identity, and so can read the letters of earlier payments. See journal/lost-letter-keys.md.

// lostKeys has what waits for the keyring to be read.
type lostKeys struct {
	waiting []func()
	tried   int // How many keepsakes there were when we last looked.
	dated   int // The load of the rows in which we saw to revokedKey.
}

// withLostKeys calls f once we have all the keys that we can get. That is at once, unless we have replaced another node.
func (r *Receiver) withLostKeys(f func()) {
	if len(r.config.Inherited) == 0 {
		f()
		return
	}
	r.lostKeys.waiting = append(r.lostKeys.waiting, f)
	r.recoverKeys()
}

func (r *Receiver) recoverKeys() {
	found, read := r.rows.Keepsakes()
	if !read {
		return
	}
	if len(found) != r.lostKeys.tried {
		r.lostKeys.tried = len(found)
		var keys []protocol.PrivateKey
		for _, rowKey := range r.config.Inherited {
			// Whoever has the lost file could have left another in its place.
			if key := protocol.KeyFromSeed(found[rowKey]); config.RowKey(key, r.config.Self().Identity()) == rowKey {
				keys = append(keys, key)
			}
		}
		r.letters.Recover(keys)
	}
	waiting := r.lostKeys.waiting
	r.lostKeys.waiting = nil
	for _, f := range waiting {
		f()
	}
}

// unknownWriter is in the record of a payment whose letter we cannot read or believe. No letter opens with it.
var unknownWriter protocol.PublicKey

// mayHaveLostRecord reports whether a restore may have taken the record of a settled escrow.
func (r *Receiver) mayHaveLostRecord(e *protocol.Escrow) bool {
	return slices.ContainsFunc(r.home.Eras(), func(era protocol.Era) bool {
		return era.Restored() && e.PreparedAt <= era.Began && era.Kept.Time <= max(e.SettledAt, e.Terms.Deadline)
	})
}

// mayHaveTold says whether an escrow whose letter we do not believe may have been announced as a payment before a restore.
// It must then stay one, or it would be announced and credited again under a transfer's ID.
func (r *Receiver) mayHaveTold(e *protocol.Escrow, now letter.Finding, use func(bool)) {
	switch {
	case e.State != protocol.Executed || !r.mayHaveLostRecord(e):
		use(false)
	case r.letters.FromExpelled(e):
		use(true)
	case !r.letters.SpoiltByRevocation(e, now):
		use(false)
	default: // What came after we knew of the revocation was a transfer then, and must stay one too.
		r.withRows(func() {
			row, _ := r.rows.Peek().Get(r.revokedKey())
			known, err := strconv.ParseInt(string(row.Value), 10, 64)
			use(err != nil || e.PreparedAt <= protocol.Instant(known))
		})
	}
}

// revokedKey names the row that has the ledger's time when the rows first knew of our latest revocation.
func (r *Receiver) revokedKey() string { return fmt.Sprintf("revoked/%x", r.rows.Theft()) }

// dateRevocation writes that row. If it fails, the next load of the rows will do.
func (r *Receiver) dateRevocation() {
	if !r.rows.Serving() || r.lostKeys.dated == r.rows.Loads() {
		return
	}
	r.lostKeys.dated = r.rows.Loads()
	key, rows := r.revokedKey(), r.rows.Peek()
	if _, found := rows.Get(key); !found && rows.Robbed() {
		known := max(rows.Now(), r.home.Eras().Current().Began)
		r.rows.Update(func(t *state.Tx) error {
			t.Vital()
			t.Put(key, strconv.AppendInt(nil, int64(known), 10))
			return nil
		}, nil)
	}
}
