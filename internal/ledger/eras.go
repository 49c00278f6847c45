package ledger

import (
	"encoding/binary"

	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/native/era"
	"example.com/relay/internal/ledger/native/settled"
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

// datesEra reports whether a restored ledger's log has a time from after its restore. If not, it proposes one.
//
// A restore has only one machine's clock. If that is slow, lost payments fall after the lost window, and pass for new ones.
// So before the ledger first serves, the window is prolonged to the time that most of its replicas have reached, unless it ends
// within the slack that every rule allows it. That must happen only once, or disks that go back would declare a loss by themselves.
func (r *Replica) datesEra() bool {
	w, term := r.book.Window(), r.group.Term()
	if r.leader != nil && r.leader.term == term || !w.Shut() || r.book.Now() > w.Began || r.book.Earlier() {
		return true
	}
	now := r.lagTime(r.group.Time(r.clock))
	if r.dating != term && now > w.Began {
		r.dating = term
		_, reign := draw(r.seed, term)
		entry := book.Entry{Reign: reign, Committed: r.book.History().Head().Index, Now: now}
		if e := r.book.Eras().Current(); now > e.Began.Add(settled.KeyLead) {
			e.Began = now - 1
			entry.Era = &era.Beginning{Era: e}
		}
		r.group.Propose(wire.Encode(&entry))
	}
	return r.dating != term
}
