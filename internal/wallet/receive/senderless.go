package receive

import (
	"slices"
	"strconv"

	"example.com/relay/internal/wallet/receive/letter"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// A restore can lose a payment's record, and by then we may trust other keys. So trust decides only whether a payment has
// a sender, and never its ID: a transfer's is another, under which the money would be announced and credited again.

// unknownWriter is in the record of a payment whose letter we cannot read or believe. No letter opens with it.
var unknownWriter protocol.PublicKey

const oldTransfersKey = "old transfers"

// KeepTransfers says that up to a cursor, an earlier release told of such a payment as a transfer. That must stand.
func KeepTransfers(t *state.Tx, through uint64) {
	t.Put(oldTransfersKey, strconv.AppendUint(nil, through, 10))
}

// keepsID says whether a settled escrow is a payment, though it has no record and we do not believe its letter.
func (r *Receiver) keepsID(e *protocol.Escrow, now letter.Finding, use func(bool)) {
	if e.State != protocol.Executed {
		use(false)
		return
	}
	switch revoked := r.letters.SpoiltByRevocation(e, now); {
	case r.letters.FromExpelled(e):
		use(r.mayHaveLostRecord(e, protocol.Present))
	case now != letter.Doubted && !revoked:
		use(false)
	default:
		r.withRows(func() {
			row, _ := r.rows.Peek().Get(oldTransfersKey)
			upgrade, _ := strconv.ParseUint(string(row.Value), 10, 64) // Without one, no earlier release has run.
			use(e.Cursor > upgrade || revoked && r.mayHaveLostRecord(e, upgrade))
		})
	}
}

// mayHaveLostRecord reports whether a restore, from a backup that went no further than a cursor, may have taken a settled escrow's.
func (r *Receiver) mayHaveLostRecord(e *protocol.Escrow, cursor uint64) bool {
	return slices.ContainsFunc(r.home.Eras(), func(era protocol.Era) bool {
		return era.Restored() && era.Last <= cursor && e.PreparedAt <= era.Began && era.Kept.Time <= max(e.SettledAt, e.Terms.Deadline)
	})
}
