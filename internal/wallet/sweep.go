package wallet

import (
	"example.com/relay/internal/protocol"
)

// A refunded attempt is not an ending: the wallet has yet to make another, or to
// void the next slot. One that was refunded while we were down, or just before,
// would stay pending until its sender asked. So a starting wallet reads its
// history backwards, to well before the last attempt that it made.
type sweep struct {
	from    uint64
	pages   int
	lastAct protocol.Instant    // The latest that we are seen to have filled a slot.
	later   map[paymentKey]bool // Keys whose latest slot has been passed.
}

const (
	sweepMargin = 3 * (withdrawTime + waitTime) // More than any refund waits for its sequel.
	// maxSweep is in pages, for a wallet that only receives. Beyond it, a payment ends when it is read.
	maxSweep = 500
)

func (w *Wallet) sweep(s *sweep) {
	w.home.Do(w.now, &protocol.History{From: s.from, Backward: true, Limit: pageSize}, func(r *protocol.Reply) {
		page, ok := r.Body.(*protocol.Page)
		if !ok {
			return
		}
		for i := range page.Escrows {
			e := &page.Escrows[i]
			if e.SettledAt < s.lastAct.Add(-sweepMargin) {
				return
			}
			if key := (paymentKey{e.Payer, e.Key}); w.noteOf(e) != nil && !s.later[key] {
				s.later[key], s.lastAct = true, max(s.lastAct, e.PreparedAt)
				if e.State == protocol.Refunded && w.payments[key] == nil {
					w.inSlot(&protocol.Reply{Body: e}) // Which looks for a slot filled since we started.
				}
			}
		}
		s.from, s.pages = page.Next, s.pages+1
		if page.More && s.pages < maxSweep {
			w.sweep(s)
		}
	})
}
