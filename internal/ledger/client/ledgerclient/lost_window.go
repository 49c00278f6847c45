package ledgerclient

import (
	"time"

	"example.com/relay/protocol"
)

// One ledger's history is read back to find the payments that another may have lost since some time.
// Its own time may lag by any amount, but a deadline is by the sender's.

// furthestDeadline is how far beyond its own time a ledger takes one.
const furthestDeadline = 3 * time.Hour

// MayDateFrom reports whether a settled escrow may be of such a payment.
func MayDateFrom(e *protocol.Escrow, since protocol.Instant) bool {
	return max(e.SettledAt, e.Terms.Deadline) >= since
}

// EndsSearch reports whether neither that escrow may be, nor any that settled before it.
func EndsSearch(e *protocol.Escrow, since protocol.Instant) bool {
	return e.SettledAt.Add(furthestDeadline) < since && !MayDateFrom(e, since)
}
