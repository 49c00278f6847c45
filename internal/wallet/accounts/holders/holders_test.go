package holders

import (
	"encoding/binary"
	"encoding/hex"
	"testing"

	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/protocol"
)

func rowsAfter(t *testing.T, change func(*state.Tx)) state.View {
	store := statetest.New(t).Open()
	if err := store.Do(t.Context(), func(tx *state.Tx) error { change(tx); return nil }); err != nil {
		t.Fatal(err)
	}
	return store.Peek()
}

func TestAReopeningCountsAHolderThoughTheReleaseBeforeClosedTheAccount(t *testing.T) {
	var nonce protocol.Hash
	v := rowsAfter(t, func(tx *state.Tx) {
		Begin(tx, "shop", 10, Of(tx.View, "shop").Next())
		nonce = Mark(tx.View, "shop", protocol.Hash{1})
		Begin(tx, "shop", 20, Of(tx.View, "shop").Next()) // That release's closing has not touched the row.
	})
	if Marked(v, "shop", nonce) {
		t.Error("the second holder's payment counts as the third's")
	}
}

func TestAHoldersRowWithOnlyACursorIsRead(t *testing.T) {
	v := rowsAfter(t, func(tx *state.Tx) { tx.Put(rows+"shop", binary.BigEndian.AppendUint64(nil, 10)) })
	if !Earlier(v, "shop", 5) {
		t.Error("an earlier holder's payment counts as the present one's")
	}
}

// Release f2ee2c13 wrote this row for an account's third holder, and gave this mark.
func TestAHolderThatWasCountedKeepsItsMark(t *testing.T) {
	row, _ := hex.DecodeString("000000000000001400000000000000020000000000000000")
	v := rowsAfter(t, func(tx *state.Tx) { tx.Put(rows+"shop", row) })
	if mark := Mark(v, "shop", protocol.Hash{1}).String(); mark != "010000000000000000000000000000000d3e8b949ab9778d0000000000000000" || Since(v, "shop") != 20 {
		t.Errorf("its mark is %s, from the cursor %d", mark, Since(v, "shop"))
	}
}
