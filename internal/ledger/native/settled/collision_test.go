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

// Whoever chooses both names can make their keys the same. Here the blocks are simply given the other name's key.
func TestAPageOfAnAccountWithAnothersKeyPauses(t *testing.T) {
	m := newModel(t, 1)
	for cursor := range uint64(5 * maxFruitless) {
		e := protocol.Escrow{Prepare: protocol.Prepare{Slot: protocol.SlotOf("1", fmt.Sprint(cursor)), Payee: "busy"}, State: protocol.Executed, Cursor: cursor + 1}
		e.ID = e.On("L")
		m.Add(&e)
		m.open.Keys = append(m.open.Keys, selection{account: "twin"}.key())
		m.save(0)
	}
	for backward, from := range map[bool]uint64{false: 0, true: protocol.Present} {
		pages := 0
		for more := true; more; pages++ {
			more = false
			for r := range m.History("twin", from, backward) {
				if from, more = r.Cursor, true; !r.Pause {
					t.Fatalf("it is shown %+v", r)
				}
			}
		}
		if pages != 5 {
			t.Errorf("backward %v, it takes %d pages", backward, pages)
		}
	}
}
