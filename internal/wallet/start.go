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

// homeLead is the longest that links with other firms, and customers' answers, wait for the offers.
const homeLead = 400 * time.Millisecond

type start struct {
	began    protocol.Instant
	early    []func()         // See WhenOffersAreIn.
	recall   func()           // Reads the saved listings, whose signatures take as long to check as the offers do to come. Nil once it has.
	shown    bool             // The stream has begun, with the offers that are due first.
	over     bool             // Nothing more waits for that.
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

// WhenOffersAreIn is AfterReload, but waits a moment longer if the wallet has just started. An answer that was refused then might be repeated too late.
func (w *Wallet) WhenOffersAreIn(f func()) {
	if s := &w.start; s.over || s.shown && w.TakesAnswers() {
		w.AfterReload(f)
	} else {
		s.early = append(s.early, f)
	}
}

// goOnStarting lets go whatever need wait no longer for the offers.
func (w *Wallet) goOnStarting(now protocol.Instant) {
	s := &w.start
	if s.over {
		return
	}
	s.began = cmp.Or(s.began, now)
	if s.over = w.receiver.Relisted() && w.TakesAnswers() || now.Sub(s.began).Abs() >= homeLead; s.over {
		w.openMarket()
	} else {
		w.out.WakeAt(s.began.Add(homeLead))
	}
	early := s.early
	s.early = nil
	for _, f := range early {
		w.WhenOffersAreIn(f)
	}
}

func (w *Wallet) openMarket() {
	if recall := w.start.recall; recall != nil {
		w.start.recall = nil
		recall()
	}
	w.market.Open()
}
