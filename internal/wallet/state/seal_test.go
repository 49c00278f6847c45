package state

import (
	"bytes"
	"testing"

	"example.com/relay/protocol"
)

// The ledger's operator may have the wallet store guesses, in rows of its own, and may move what is sealed from row to row.
func TestTheLedgerCanNeitherMatchAValueNorMoveItToAnotherRow(t *testing.T) {
	s, secret := &sealer{box: newBox(protocol.Hash{1})}, bytes.Repeat([]byte("patient 17 "), 10)
	shops, guess := s.seal(Row{Key: "bill/2", Value: secret}), s.seal(Row{Key: "bill/7", Value: secret})
	for i := range len(shops.Value) - 8 {
		if bytes.Contains(guess.Value, shops.Value[i:i+8]) {
			t.Fatalf("a right guess is sealed to the same text, at byte %d", i)
		}
	}
	if row, err := s.unseal(shops); err != nil || !bytes.Equal(row.Value, secret) {
		t.Fatalf("set-up: the row opens as %v: %v", row, err)
	}
	if row, err := s.unseal(protocol.Row{Key: guess.Key, Value: shops.Value}); err == nil {
		t.Errorf("a stranger's row opens as %q", row.Value)
	}
}
