package slots

import (
	"testing"

	"example.com/relay/internal/wallet/notes"
	"example.com/relay/protocol"
)

func TestANoteThatIsTooNewIsNotTakenForAStrangers(t *testing.T) {
	e := &protocol.Escrow{Prepare: protocol.Prepare{Note: new(notes.Writer).Note(&notes.Note{})}}
	if tooNew(e) {
		t.Error("our own is too new")
	}
	e.Note[0]++
	if !tooNew(e) {
		t.Error("the next version is not")
	}
}
