package protocol

import (
	"encoding/hex"
	"slices"

	"example.com/relay/protocol/wire"
)

// This file is how a ledger names its history. Within an era that history only grows: the
// ledger comes back whole, or it does not serve, or its operator begins a new era.

func init() {
	wire.Register[Head](130)
	wire.Register[SignedHead](131)
	wire.Register[Witness](132)
	wire.Register[Lacking](133)
	wire.Register[GetEras](134)
	wire.Register[Eras](135)
}

// An EraID is random. A counter would repeat if one backup were restored twice.
type EraID [16]byte

func (id *EraID) Code(c *wire.Coder)              { c.Array(id[:]) }
func (id EraID) String() string                   { return hex.EncodeToString(id[:]) }
func (id EraID) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, id[:]), nil }
func (id *EraID) UnmarshalText(text []byte) error { return unhex(id[:], text) }

// An Era is a stretch of a ledger's history in which nothing that was committed is lost. To begin one
// declares the loss of all that the ledger may have done after Kept. A first era that follows no loss has only its ID and Cursor.
type Era struct {
	ID EraID
	// Kept is the last point that this era surely shares with all that anybody was told before it.
	Kept Head
	// Last is the last cursor that this era inherits. A lost change may also have had one beyond Kept.Cursor.
	Last uint64
	// Began ends the lost window, which starts at Kept.Time.
	Began Instant
	// Cursor is where this era's cursors start. Those between Last and this belong to lost changes, or to none.
	Cursor uint64
}

func (e *Era) Code(c *wire.Coder) { c.Fields(&e.ID, &e.Kept, &e.Last, &e.Began, &e.Cursor) }

// Restored reports whether the era declares a loss.
func (e *Era) Restored() bool { return e.Began != 0 }

// Lost reports whether a time in the log is in the era's lost window. The time of entries may stand still, so both ends count.
func (e *Era) Lost(t Instant) bool { return e.Restored() && e.Kept.Time <= t && t <= e.Began }

// A Lineage has a ledger's present era last, and each one's parent before it.
type Lineage []Era

// Current is the present era, or zero if there is none.
func (l Lineage) Current() Era {
	if len(l) == 0 {
		return Era{}
	}
	return l[len(l)-1]
}

// Lost reports whether a time in the log is in any lost window.
func (l Lineage) Lost(t Instant) bool {
	return slices.ContainsFunc(l, func(e Era) bool { return e.Lost(t) })
}

// Resume says where a reader that had come to a cursor must go on from, so as to miss nothing.
// That is the cursor itself, unless a lost change may have had it.
func (l Lineage) Resume(cursor uint64) uint64 {
	for _, e := range slices.Backward(l) {
		if e.Restored() && e.Kept.Cursor < cursor && cursor < e.Cursor {
			cursor = e.Kept.Cursor
		}
	}
	return cursor
}

// A Head is a committed point in a ledger's history. A leader sends its latest
// ahead of each round's replies and changes, so it covers all that the caller has been told.
type Head struct {
	Era   EraID
	Index uint64 // Of an entry in the log.
	// Reign is a random number that the entry's leader chose for its term, and Sum a running hash of
	// that term's entries. Together they name the log up to Index. Only the ledger can check them.
	Reign, Sum uint64
	Cursor     uint64
	Time       Instant // In the log.
}

func (h *Head) Code(c *wire.Coder) { c.Fields(&h.Era, &h.Index, &h.Reign, &h.Sum, &h.Cursor, &h.Time) }

// MaxSignedEras is how many of the latest eras a SignedHead has.
const MaxSignedEras = 8

// A SignedHead proves that a ledger once had a Head. One comes before each reply or change, and to a watcher at least once a second while the head moves.
type SignedHead struct {
	Head
	Key       PublicKey // The link key of the replica that led.
	Signature Signature
	Eras      []Era // The latest that declared a loss. They show up a backup that has what one of them gave up.
}

func (m *SignedHead) Code(c *wire.Coder) { c.Fields(&m.Head, &m.Key, &m.Signature, wire.List(&m.Eras)) }

// Statement is what the replica signs.
func (m *SignedHead) Statement(ledger string) Hash {
	return Digest("head", &ledger, &m.Head, wire.List(&m.Eras))
}

// A Witness is a caller's first message to each new leader: the furthest that it has seen the ledger go.
// Requests may follow at once. A leader that lacks Seen serves none of them, and one that lacks Signed stops the ledger.
type Witness struct {
	Seen   Head // Zero if the caller remembers none.
	Signed *SignedHead
	Listed *Entry // One of the ledger's that lists the key of Signed, if its present one does not.
}

func (m *Witness) Code(c *wire.Coder) {
	c.Fields(&m.Seen, wire.Optional(&m.Signed), wire.Optional(&m.Listed))
}

// Lacking answers a Witness whose head is neither in the ledger's history nor in a loss that it has declared.
type Lacking struct{ Seen, Have Head }

func (m *Lacking) Code(c *wire.Coder) { c.Fields(&m.Seen, &m.Have) }

// GetEras reads a ledger's Eras.
type GetEras struct{}

func (*GetEras) Code(*wire.Coder) {}

// Eras answers GetEras, ahead of the answer to anything that was sent after that.
type Eras struct{ Eras []Era }

func (m *Eras) Code(c *wire.Coder) { c.Fields(wire.List(&m.Eras)) }
