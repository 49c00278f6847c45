package wallet

import (
	"cmp"
	"time"

	"example.com/relay/protocol"
)

// No offer can be answered without the rows, which take several round trips. Each would wait behind
// megabytes of held escrows if the stream had begun, so the rows go first.

// rowsLead bounds that, since the rows may be locked or refused, and payments must end all the same.
const rowsLead = 250 * time.Millisecond

type start struct {
	greeted  protocol.Instant // When we first heard from our ledger's leader.
	watching bool
	fenced   bool // The stream began in our own term.
}

func (w *Wallet) watchWhenDue(now protocol.Instant) {
	s := &w.start
	if s.watching || w.home.Leader() == "" {
		return
	}
	s.greeted, s.fenced = cmp.Or(s.greeted, now), w.rows.Peek().Now() != 0
	if !s.fenced && now.Sub(s.greeted).Abs() < rowsLead {
		w.out.WakeAt(s.greeted.Add(rowsLead))
		return
	}
	if s.watching = true; s.fenced {
		w.receiver.Fenced()
	}
	w.home.Watch(protocol.Watch{After: protocol.Present, Held: true, Proofs: true, Places: protocol.MaxPlaces}, w.changed)
}
