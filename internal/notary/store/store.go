// Package store is a notary's disk: one ordered table, shared by its seats and their logs.
package store

import (
	"encoding/binary"

	"example.com/relay/protocol"
)

// A Store survives a crash as it was after some Write, no earlier than the last Sync.
//
// Its first failure is final: from then on it reads nothing, writes nothing, and
// Err and Sync report the failure. Check one of them before acting on what was read.
type Store interface {
	Get(key []byte) []byte // Nil if there is none.
	// Try is Get for a row that can be done without. One that is damaged is nil too, and no failure.
	Try(key []byte) []byte
	Damaged() bool // Try has met such a row.
	Scan(prefix []byte, visit func(value []byte))
	Any(prefix []byte) bool  // Some key begins so.
	Write(changes ...Change) // All or none.
	// Walk visits the rows from one key up to another, in order, until told to stop. The visitor may neither keep them nor use the store.
	Walk(from, to []byte, visit func(key, value []byte) (more bool))
	Drop(from, to []byte) // A Write that deletes all of those.
	// Upgrade lets this process write rows that the release before format 4.4 cannot read. A notary may go back to that until a ledger has left it.
	Upgrade()
	Upgraded() bool
	Sync() error
	Err() error
}

// A Change sets a key, or deletes it if Value is nil.
type Change struct{ Key, Value []byte }

// A Table is the first byte of a key.
type Table byte

const (
	Seats        Table = 's' // The charter of each committee.
	Foundings    Table = 'f' // The wallet for which it signed each founding.
	Beginnings   Table = 'g' // Present if it signed the founding while no other member had the seat.
	Observations Table = 'o' // This member's own, until the log has decided.
	Held         Table = 'h' // Acceptances that came in time while it could not observe.
	Pages        Table = 'p' // Verdicts, by page number.
	Mended       Table = 'm' // Other members' copies of pages that are damaged here.
	Seals        Table = 'e' // Assembled seals, by page number.
	Index        Table = 'i' // The page of each payment that is in no run.
	Runs         Table = 'x' // The payments of each page, by span of deadlines.
	Bundles      Table = 'a' // Observations again, a round's in one row.
	Checkpoints  Table = 'c' // The state of the count, by height.
	Blocks       Table = 'b' // The log's recent blocks, by height.
	Ends         Table = 'n' // The heights of the first and last of those.
	Journal      Table = 'j' // The engine's round, lock and votes as of its last vote.
	LastSigned   Table = 'l' // What it last signed.
	Frozen       Table = 'z' // Present once its operator has wound the committee up.
	Rulings      Table = 'r' // The verdicts that it has signed since.
	Parts        Table = 'y' // What it has said towards agreeing on those.
	Deserted     Table = 'd' // Present once more than f others have said that they are frozen.
	Unfilled     Table = 'u' // Present from when it takes a seat on a chartered committee until it has caught up.
	Vetted       Table = 'v' // Present once it has caught up under a release that votes to abort only on a saved refusal.
	Retired      Table = 't' // The charter of each committee that has retired, which has no other row.
	Register     Table = 'w' // What it keeps for each ledger, by the ledger's name.
)

// OfASeat are the tables that a committee leaves when it retires. Seats is last, so while that has its row some may be left.
var OfASeat = []Table{
	Foundings, Beginnings, Observations, Held, Pages, Mended, Seals, Index, Runs, Bundles,
	Checkpoints, Blocks, Ends, Journal, LastSigned, Frozen, Rulings, Parts, Deserted, Unfilled, Vetted, Seats,
}

// Key names a committee's row. Rows sort by their numbers.
func (t Table) Key(committee protocol.CommitteeID, numbers ...uint64) []byte {
	key := append(append(make([]byte, 0, 80), byte(t)), committee[:]...)
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

// PaymentKey names a payment's row. It puts the deadline first. Payments then arrive
// nearly in the store's order, which spares it most of the work of keeping them sorted.
func (t Table) PaymentKey(committee protocol.CommitteeID, id protocol.PaymentID, deadline protocol.Instant) []byte {
	return append(t.Key(committee, uint64(deadline)), id[:]...)
}
