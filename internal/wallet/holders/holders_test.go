package holders

import (
	"encoding/binary"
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
