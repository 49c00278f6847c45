// Package halt is the row by which a provider lets money leave its accounts again after a restore of the ledger.
//
// A restore may have lost a freeze, a withdrawal or a closing, and nothing can say whose, or whether there was any.
// So money leaves only on the provider's word, and that counts only in the era in which it was given.
package halt

import (
	"bytes"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// The row has one byte, and then the Salt.
const rowKey = "accounts/freezes"

// Refusal is the answer to a new order or withdrawal meanwhile.
var Refusal = customer.Refuse(protocol.Unavailable, "the ledger has been restored, and no money leaves an account until the provider has confirmed its freezes")

// InForce reports whether the provider's word is lacking. It is while the rows are being read again, too.
func InForce(rows state.View) bool {
	if !rows.Restored() {
		return false
	}
	row, found := rows.Get(rowKey)
	return !found || rows.Now() == 0 || row.Doubted && !bytes.Equal(row.Value, word(rows)) // A theft of the wallet's key puts it in doubt too, and loses no freeze.
}

func word(rows state.View) []byte { return append([]byte{1}, rows.Loss()...) }

// Ended reports whether the provider's word was last given in some era.
func Ended(rows state.View, era protocol.EraID) bool {
	row, _ := rows.Get(rowKey)
	return bytes.Contains(row.Value, era[:])
}

// Lift is that word.
func Lift(t *state.Tx) error {
	if InForce(t.View) {
		t.Vital()
		t.Set(state.Row{Key: rowKey, Value: word(t.View)})
	}
	return nil
}

// Salt changes whenever a halt begins, and is empty before the first. What is derived from it ends with each loss of rows.
func Salt(rows state.View) []byte {
	if InForce(rows) || !rows.Restored() {
		return rows.Loss()
	}
	row, _ := rows.Get(rowKey)
	return row.Value[min(1, len(row.Value)):]
}
