package openpayments

import (
	"context"
	"strings"
	"sync"
)

// This file keeps an offer whose answer may wait for the ledger from holding up the others. It is put aside,
// and answered just as a holder's own acceptance is: beside the rest, with its room taken in one turn of the store.

// aside has a lane for each receiver, since all of one account's offers may wait for the pass over its grants.
type aside struct {
	mu      sync.Mutex
	lanes   map[string]*lane // Only those that have workers.
	workers sync.WaitGroup
}

type lane struct {
	offers  offers
	workers int // At most maxLookups.
}

// add has answer called with an offer in its sender's turn, unless it is removed first.
func (a *aside) add(o *offer, answer func(*offer)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.lanes == nil {
		a.lanes = map[string]*lane{}
	}
	receiver := o.Receiver
	if a.lanes[receiver] == nil {
		a.lanes[receiver] = new(lane)
	}
	l := a.lanes[receiver]
	l.offers.add(o)
	if l.workers == maxLookups {
		return
	}
	l.workers++
	a.workers.Go(func() {
		for o := a.next(receiver); o != nil; o = a.next(receiver) {
			answer(o)
		}
	})
}

// next returns nil if a lane is empty, and the worker that asked must then end.
func (a *aside) next(receiver string) *offer {
	a.mu.Lock()
	defer a.mu.Unlock()
	l := a.lanes[receiver]
	o := l.offers.next()
	if o == nil {
		l.workers--
	}
	if l.workers == 0 {
		delete(a.lanes, receiver)
	}
	return o
}

func (a *aside) remove(receiver, id string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if l := a.lanes[receiver]; l != nil {
		l.offers.remove(id)
	}
}

// mayNeedLedger reports whether recallFor could read the ledger for an offer.
// It only chooses where the offer waits, so a wrong guess costs time and nothing else.
func (s *Server) mayNeedLedger(o *offer) bool {
	var in *incoming
	if err := s.store.do(func(t *tx) error { in = s.paidBy(t, &o.Payment); return nil }); err != nil {
		return false // Its answer will meet the error too.
	}
	switch {
	case in == nil:
		return o.Receiver == s.address(accountIn(strings.TrimPrefix(o.Memo, memoPrefix)))
	case s.inherited(in): // As is any that came from the ledger.
		return true
	case o.willing:
		return false
	}
	_, keysRecalled := s.keysRecalled.Load(in.account())
	return in.Key != "" && !keysRecalled || in.Grant != "" && !s.recalled(in.account())
}

func (s *Server) putAside(ctx context.Context, o *offer) {
	s.aside.add(o, func(o *offer) {
		if ctx.Err() == nil {
			failed(ctx, s.answerOrRetry(ctx, o))
		}
	})
}
