package send

import (
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/protocol"
)

// This file tells a trace where the time went that no ledger saw. A payment that is never held up leaves nothing here.

const (
	delaying      = 1<<approving | 1<<pausing | 1<<waiting
	maxTimelines  = 1 << 12
	maxShownWaits = 16 // The first ones and the latest.
)

type timeline struct {
	ordered protocol.Instant
	waits   []wait
}

type wait struct {
	what        string
	why         failure
	from, until protocol.Instant
}

// noteWait comes before a payment enters or leaves a stage in which it is held up.
func (s *Sender) noteWait(p *payment, next stage) {
	if t := s.timelines.Get(p.key()); t != nil && t.waits[len(t.waits)-1].until == 0 {
		t.waits[len(t.waits)-1].until = s.now
	}
	switch {
	case next == waiting:
		s.beginWait(p, wait{what: "its turn at a connector whose money is in other payments"})
	case next == approving && p.check == checkCore && s.home.Vets(p.Order.Sender):
		s.beginWait(p, wait{what: "the approval of the sender's provider", why: failure{By: customer.CoreOf(s.home.Ledger.ID)}})
	}
}

// beginWait joins a wait to the last, if that was for the same thing.
func (s *Sender) beginWait(p *payment, next wait) {
	t := s.timelines.Get(p.key())
	if t == nil || t.ordered != p.ordered {
		t = &timeline{ordered: p.ordered}
		s.timelines.Size = maxTimelines
		s.timelines.Put(p.key(), t)
	}
	if n := len(t.waits); n > 0 && t.waits[n-1].what == next.what && t.waits[n-1].why == next.why {
		t.waits[n-1].until = 0
		return
	}
	next.from = s.now
	t.waits = append(t.waits[:min(len(t.waits), maxShownWaits-1)], next)
}

// withTimeline completes a trace. The note may be nil, if the ledger has no attempt.
func (s *Sender) withTimeline(view client.Payment, n *note) client.Payment {
	account, _ := s.home.Account(view.Sender)
	key := slots.Key{Sender: account, Digest: protocol.KeyOf(view.Key)}
	view.Timeline = new(client.Timeline)
	ordered, p, t := protocol.SlotOf(account, view.Key).Time, s.payments[key], s.timelines.Get(key)
	switch {
	case n != nil && n.Order.Deadline == 0:
		ordered = n.Deadline.Add(-defaultDeadline)
	case t != nil && t.ordered != 0:
		ordered = t.ordered
	case p != nil && p.ordered != 0:
		ordered = p.ordered
	case view.Deadline.Sub(ordered.Time()) > customer.MaxDeadline: // Its key was made long before it was used.
		ordered = 0
	}
	if ordered.Time().After(view.Updated) && view.State.Final() { // That was a repeat.
		ordered, t = 0, nil
	}
	view.Timeline.Ordered = customer.TimeOf(ordered)
	for i := 0; t != nil && i < len(t.waits); i++ {
		w := &t.waits[i]
		shown := client.Wait{For: w.what, By: w.why.By, From: w.from.Time(), Until: customer.TimeOf(w.until)}
		if w.why.Refusal != protocol.OK {
			cause := w.why.explain()
			shown.For, shown.By = "this to pass: "+cause.Message, cause.By
		}
		view.Timeline.Waits = append(view.Timeline.Waits, shown)
	}
	view.Timeline.Waits = slices.DeleteFunc(view.Timeline.Waits, func(w client.Wait) bool {
		return view.State.Final() && w.From.After(view.Updated.Add(time.Second)) || !w.Until.IsZero() && w.Until.Sub(w.From) < time.Millisecond
	})
	if p != nil && p.stage == queued && !view.State.Final() {
		view.Timeline.Waits = append(view.Timeline.Waits, client.Wait{For: "its turn among the wallet's other payments", By: s.config.Name, From: p.ordered.Time()})
	}
	return view
}
