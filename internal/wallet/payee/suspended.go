package payee

import (
	"bytes"

	"example.com/relay/internal/wallet/state"
)

// A thief of the wallet's key may have given its own account a shop's name. So no sender is told that a name from before
// the revocation matches, until the provider has confirmed them all.

// confirmedKey holds the theft after which it did. No thief can guess that, and a restore does not put it in doubt.
const confirmedKey = "confirmed names"

func awaitsConfirming(v state.View) bool {
	if !v.Robbed() {
		return false
	}
	row, _ := v.Get(confirmedKey)
	theft := v.Theft()
	return !bytes.Equal(row.Value, theft[:])
}

// Vouched is Name, but is empty if a thief may have written that.
func Vouched(v state.View, account string) string {
	if awaitsConfirming(v) && v.Suspect(rows+account) {
		return ""
	}
	return Name(v, account)
}

// Suspended reports whether Confirm would change anything. It may read every name.
func Suspended(v state.View) bool {
	if awaitsConfirming(v) {
		for row := range v.Scan(rows, "", false) {
			if row.Doubted {
				return true
			}
		}
	}
	return false
}

// Confirm is the provider's word that no name is a thief's.
func Confirm(t *state.Tx) {
	if theft := t.Theft(); t.Robbed() {
		t.Vital()
		t.Set(state.Row{Key: confirmedKey, Value: theft[:]})
	}
}
