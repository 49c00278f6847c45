package ledger

import (
	"slices"

	"example.com/relay/internal/directory"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/protocol"
)

// The keeper's expulsion of a connector ends no doubt on a restored ledger. Only its report or the operator's waiver does.

// maxExpulsionsQueued bounds those that a leader logs at a time. A stolen keeper's key can leave thousands.
const maxExpulsionsQueued = 64

// expulsions are the connectors that one register has expelled.
type expulsions struct {
	of  *directory.Register
	all []book.Expelled
}

func (r *Replica) expelled() []book.Expelled {
	if register := r.directory.Signed; r.expulsions.of != register {
		r.expulsions = expulsions{of: register}
		for _, a := range register.Expulsions(protocol.ConnectorRole) {
			r.expulsions.all = append(r.expulsions.all, book.Expelled{Connector: a.Name, Serial: a.Serial})
		}
	}
	return r.expulsions.all
}

// reporters are the connectors whose word a restored ledger needs: those in the directory, and any that has left it with keys that it may hide.
func (r *Replica) reporters() []string {
	names, w := slices.Clip(r.connectors()), r.book.Window()
	if !w.Restored() || w.Ended() || r.keysFound() {
		return names
	}
	for _, m := range r.expelled() {
		if (w.Awaits(m.Connector) || w.Silent(m.Connector)) && !r.book.PrecedesLoss(&m) {
			names = append(names, m.Connector)
		}
	}
	return names
}

func (l *leader) logExpulsions() {
	queued := 0
	for _, m := range l.expelled() {
		if queued < maxExpulsionsQueued && l.book.Lacks(&m) {
			queued++
			l.intake.Own(new(m), book.Size(&m), "!expulsion")
		}
	}
}
