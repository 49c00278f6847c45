package records

import (
	"time"

	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/state"
)

const restoreKey = "op/restore"

// A Restore is the latest loss of rows. The zero value stands for none.
type Restore struct {
	Seen time.Time // When we first read the rows after it, by the clock that dates our records.
	Open bool      // Some lost payment may be yet to be counted.
}

// LastRestore also reports whether it is the latest, or another has yet to be noted.
func LastRestore(v state.View) (r Restore, noted bool) {
	_, found := Get(v, restoreKey, &r)
	return r, !v.Restored() || found
}

// Save writes it.
func (r Restore) Save(t *state.Tx) error {
	t.Vital()
	t.Set(state.Row{Key: restoreKey, Value: call.Encode(r)})
	return nil
}

// Undated stands for an ID that every restore follows.
const Undated = ""

// Follows reports whether an ID was made before the restore.
func (r Restore) Follows(id string) bool { return TimeIn(id).Before(r.Seen) }
