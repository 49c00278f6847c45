package roster

import (
	"fmt"

	"example.com/relay/protocol/wire"
)

// Replicas copy each other's logs and checkpoints, so none may write what another cannot read. A release that changes
// either adds a revision here, and writes the new form only once the roster has that. A leader raises the roster's revision
// when every listed replica reads it, and nothing lowers it.

// ShortAccounts is the revision from which the row of an account that is the wallet's alone leaves out its holders.
const ShortAccounts = 1

// StrictBook is the revision from which a checkpoint says how far its history goes, and the book has the rules that it marks as strict.
const StrictBook = 2

// ByProof is the revision from which only proof moves money after a restore, and all else is listed for the operator.
const ByProof = 3

// KeptLog is the revision from which the history may refer to the log.
const KeptLog = 4

// Reads is the latest revision that this program reads.
const Reads = KeptLog

// Format names a revision, for people.
func Format(revision uint64) string { return fmt.Sprint("4.", revision) }

// Readable refuses a ledger that has switched to a later revision than this program's.
func (r Roster) Readable() error {
	if r.Revision > Reads {
		return fmt.Errorf("the ledger has switched to format %s, and this program reads only up to format %s: %w", Format(r.Revision), Format(Reads), wire.ErrTooNew)
	}
	return nil
}
