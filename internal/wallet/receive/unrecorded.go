package receive

import (
	"slices"

	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Unrecorded are the parts of the ledger's history in which the wallet told of payments and kept no records. It did so even
// if a thief could have sealed their letters. What our customers were told must stand, and nothing else may be believed so.
type Unrecorded struct{ Stretches []Stretch }

// A Stretch is the cursors beyond one, up to another.
type Stretch struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
}

const unrecordedKey = "unrecorded"

func init() { wire.Stored[Unrecorded]("wallet's unrecorded history", 1) }

func (u *Unrecorded) Code(c *wire.Coder) { c.Fields(wire.List(&u.Stretches)) }
func (s *Stretch) Code(c *wire.Coder)    { c.Fields(&s.After, &s.Through) }

// Save replaces those that the rows have.
func (u *Unrecorded) Save(t *state.Tx) { t.Put(unrecordedKey, wire.Encode(u)) }

// UnrecordedIn returns those that the rows have.
func UnrecordedIn(v state.View) (u Unrecorded) {
	if row, _ := v.Get(unrecordedKey); wire.Decode(row.Value, &u) != nil {
		return Unrecorded{}
	}
	return u
}

// EndAt cuts off whatever is beyond a cursor, and reports whether there was any.
func (u *Unrecorded) EndAt(cursor uint64) (cut bool) {
	for i, s := range u.Stretches {
		u.Stretches[i].Through, cut = min(s.Through, cursor), cut || s.Through > cursor
	}
	u.Stretches = slices.DeleteFunc(u.Stretches, func(s Stretch) bool { return s.After >= s.Through })
	return cut
}

// IsRecord reports whether an escrow is the record of an incoming payment.
func IsRecord(e *protocol.Escrow) bool { return recordIn(e) != nil }

func (r *Receiver) wasUnrecorded(e *protocol.Escrow, use func(bool)) {
	r.withRows(func() {
		use(slices.ContainsFunc(UnrecordedIn(r.rows.Peek()).Stretches, func(s Stretch) bool { return s.After < e.Cursor && e.Cursor <= s.Through }))
	})
}
