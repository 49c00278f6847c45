package wallet

import (
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol/wire"
)

// A starting wallet reads its history back to two marks, which ride in orders' notes and in the records of incoming payments.
// One that only receives, or only sends, would never meet one of them. So both are also kept in a row.

const (
	marksKey = "sweeps"
	// marksEvery is in cursors, so an idle wallet writes nothing. The slower sweep reads that many in 8 s.
	marksEvery = 1 << 14
)

type marks struct {
	Sent     notes.Mark
	Received uint64
}

func init() { wire.Stored[marks]("wallet's marks for its sweeps", 1) }

func (m *marks) Code(c *wire.Coder) { c.Fields(&m.Sent.Cursor, &m.Sent.Secret, &m.Received) }

type marking struct {
	loads    int    // Of the rows, when the marks were read.
	sent     uint64 // Our cursor when the sender's was last taken. A refund may hold that mark back for long.
	received uint64
}

// keepMarks comes after the sender's and the receiver's rounds, which follow a new era. A write that fails only leaves more to read.
func (w *Wallet) keepMarks() {
	k := &w.marking
	if !w.rebuilt || !w.rows.Serving() {
		return
	}
	if k.loads != w.rows.Loads() {
		w.readMarks()
	}
	sent := w.sender.Sweep.Swept() && w.cursor >= k.sent+marksEvery
	if !sent && w.receiver.Tidy() < k.received+marksEvery {
		return
	}
	if k.received = max(k.received, w.receiver.Tidy()); w.sender.Sweep.Swept() {
		k.sent = w.cursor
	}
	row := state.Row{Key: marksKey, Value: wire.Encode(&marks{w.sender.Sweep.Tidy(w.cursor), k.received})}
	w.rows.Update(func(t *state.Tx) error { t.Set(row); return nil }, nil)
}

func (w *Wallet) readMarks() {
	var saved marks
	row, _ := w.rows.Peek().Get(marksKey)
	if wire.Decode(row.Value, &saved) != nil || max(saved.Sent.Cursor, saved.Received) > w.cursor {
		saved = marks{}
	}
	w.sender.Sweep.WasTidy(saved.Sent)
	w.receiver.WasTidy(saved.Received)
	w.marking = marking{w.rows.Loads(), saved.Sent.Cursor, saved.Received}
}
