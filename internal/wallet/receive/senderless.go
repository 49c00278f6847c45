package receive

import (
	"fmt"
	"log/slog"
	"slices"
	"strconv"

	"example.com/relay/internal/wallet/receive/letter"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// A restore can lose a payment's record, and by then we may trust other keys. So trust decides only whether a payment has
// a sender, and never its ID: a transfer's is another, under which the money would be announced and credited again.

// These are in the record of a payment whose letter we cannot read or believe. No letter opens with either.
var (
	unknownWriter protocol.PublicKey
	// twoIDs also says that an earlier release may have told of it as a transfer, and that a restore has lost whether it did.
	twoIDs = protocol.PublicKey{1}
)

const oldTransfersKey = "old transfers"

// KeepTransfers says that up to a cursor, an earlier release told of such a payment as a transfer. That must stand.
// If the ledger was restored from a backup of that release's, restored is the end of the lost window, and otherwise zero.
func KeepTransfers(t *state.Tx, through uint64, restored protocol.Instant) {
	value := strconv.AppendUint(nil, through, 10)
	if restored != 0 {
		value = fmt.Appendf(value, " %d", restored)
	}
	t.Put(oldTransfersKey, value)
}

// keepsID says whether a settled escrow is a payment, though it has no record and we do not believe its letter, and what its record's writer is.
func (r *Receiver) keepsID(e *protocol.Escrow, now letter.Finding, use func(bool, protocol.PublicKey)) {
	if e.State != protocol.Executed {
		use(false, unknownWriter)
		return
	}
	switch revoked := r.letters.SpoiltByRevocation(e, now); {
	case r.letters.FromExpelled(e):
		use(r.mayHaveLostRecord(e, protocol.Present), unknownWriter)
	case now != letter.Doubted && !revoked:
		use(false, unknownWriter)
	default:
		r.withRows(func() {
			var upgrade uint64
			var restored int64
			row, _ := r.rows.Peek().Get(oldTransfersKey)
			_, _ = fmt.Sscan(string(row.Value), &upgrade, &restored) // Without one, no earlier release has run.
			earlier := func(era protocol.Era) bool { return era.Began <= protocol.Instant(restored) && mayHaveLost(&era, e) }
			if revoked && slices.ContainsFunc(r.home.Eras(), earlier) {
				slog.Warn("an earlier release may have told of this payment as a transfer before the restore, so it has that ID too",
					"payment", e.Terms.ID(), "earlier_id", e.ID, "account", e.Payee, "amount", e.Amount)
				use(true, twoIDs)
				return
			}
			use(e.Cursor > upgrade || revoked && r.mayHaveLostRecord(e, upgrade), unknownWriter)
		})
	}
}

// mayHaveLostRecord reports whether a restore, from a backup that went no further than a cursor, may have taken a settled escrow's.
func (r *Receiver) mayHaveLostRecord(e *protocol.Escrow, cursor uint64) bool {
	return slices.ContainsFunc(r.home.Eras(), func(era protocol.Era) bool { return era.Last <= cursor && mayHaveLost(&era, e) })
}

func mayHaveLost(era *protocol.Era, e *protocol.Escrow) bool {
	return era.Restored() && e.PreparedAt <= era.Began && era.Kept.Time <= max(e.SettledAt, e.Terms.Deadline)
}
