package settled

import (
	"fmt"
	"testing"

	"example.com/relay/protocol"
)

func TestANameThatWasChosenToCollideDoesNotReadAnothersHistory(t *testing.T) {
	const busy, chosen = "merchant", "pNp9M1qLalDiFOsh" // They have one XXH64, which took a second to find.
	m := newModel(t, 1)
	for cursor := range uint64(4 * blockRecords) {
		e := protocol.Escrow{Prepare: protocol.Prepare{Slot: protocol.SlotOf("1", fmt.Sprint(cursor)), Payee: busy}, State: protocol.Executed, Cursor: cursor + 1}
		e.ID = e.On("L")
		m.Add(&e)
	}
	m.save(0)
	for r := range m.History(chosen, 0, false) {
		t.Fatalf("it is shown %+v", r)
	}
	if m.Loaded() > 0 {
		t.Errorf("an empty page read %d bytes, with no chance to stop", m.Loaded())
	}
}
