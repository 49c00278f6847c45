package ledger

import (
	"encoding/binary"

	"example.com/relay/internal/ledger/book"
	"example.com/relay/internal/ledger/era"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// draw makes an era's ID, and the name of a reign, from a seed that no other process has.
func draw(seed protocol.Hash, term uint64) (id protocol.EraID, reign uint64) {
	random := protocol.Digest("era and reign", &seed, &term)
	return protocol.EraID(random[:len(id)]), binary.BigEndian.Uint64(random[len(id):]) | 1
}

// inEra reports whether the ledger has an era that it may serve in. If it has had none, it begins the first.
// That goes through the log like any change, so it is the same on every replica. Only a replica that raft has made leader may ask.
func (r *Replica) inEra() bool {
	history := r.book.History()
	if term := r.group.Term(); !history.Begun() && r.founding != term {
		r.founding = term
		id, reign := draw(r.seed, term)
		r.group.Propose(wire.Encode(&book.Entry{Reign: reign, Era: &era.Beginning{Era: protocol.Era{ID: id, Cursor: r.book.Cursor()}}}))
	}
	return history.Begun() && history.Halted() == nil
}
