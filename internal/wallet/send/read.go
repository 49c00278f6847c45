package send

import (
	"cmp"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/orders"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/protocol"
)

const traceTime = 2 * time.Second // After this, a ledger that has not answered is "unknown".

// PaymentFor reads an outgoing payment, at once or when it is final.
func (s *Sender) PaymentFor(gone customer.Gone, sender, key string, final bool, done customer.Answer[client.Payment]) {
	account, _ := s.home.Account(sender)
	under := slots.Key{Sender: account, Digest: protocol.KeyOf(key)}
	if p := s.payments[under]; p != nil && (final || p.saved == nil) {
		s.wait(p, waiter{final: final, gone: gone, done: done})
		return
	}
	s.Slots.Find(sender, key, done, func(e *protocol.Escrow, n *note) {
		if e.State == protocol.Refunded && s.payments[under] == nil {
			s.sent(e, n) // The sweep has yet to reach it.
		}
		if view := s.Slots.Payment(e, n); view.State.Final() || !final {
			done(s.ifKnown(view))
		} else if p := s.payments[under]; p != nil {
			s.wait(p, waiter{final: true, gone: gone, done: done})
		} else {
			s.PaymentFor(gone, sender, key, final, done) // It ended, or began, while we were asking.
		}
	})
}

// ifKnown refuses to call an attempt pending if its sender may have been told how it ended, in a time that a restore has lost.
func (s *Sender) ifKnown(view client.Payment) (client.Payment, *client.Error) {
	if s.Restores.Forgotten(&view) {
		return client.Payment{}, customer.Refuse(protocol.Unavailable, customer.KeyInDoubt)
	}
	return view, nil
}

// A trace is a customer's question about a payment's hops, and the answers so far.
type trace struct {
	view       client.Payment
	unanswered int
	done       customer.Answer[client.Payment] // Nil once it has been called.
}

// Trace reads a payment, and asks each ledger of its latest attempt about its hop.
// Like PaymentFor, it waits for an order that our ledger does not have yet.
func (s *Sender) Trace(gone customer.Gone, sender, key string, done customer.Answer[client.Payment]) {
	saved := func(none client.Payment, refusal *client.Error) {
		if refusal != nil {
			done(none, refusal)
		} else if none.ID == "" && none.State == client.Pending {
			done(s.withTimeline(none, nil), nil) // An order that is only kept has no hops to ask about.
		} else {
			s.Trace(gone, sender, key, done)
		}
	}
	failed := func(none client.Payment, refusal *client.Error) {
		account, _ := s.home.Account(sender)
		if p := s.payments[slots.Key{Sender: account, Digest: protocol.KeyOf(key)}]; p != nil && refusal.Code == string(protocol.NotFound) {
			s.wait(p, waiter{gone: gone, done: saved})
		} else {
			done(none, refusal)
		}
	}
	s.Slots.Find(sender, key, failed, func(e *protocol.Escrow, n *note) {
		view, unknown := s.ifKnown(s.withTimeline(s.Slots.Payment(e, n), n))
		if len(view.Hops) == 0 {
			done(view, unknown)
			return
		}
		p := &payment{note: *n, slot: e.Slot, terms: e.Terms, id: e.Terms.ID()}
		p.slot.Attempt = view.Attempt
		if e.State == protocol.Voided {
			// The slots depend only on the details, and on whether there are any consents.
			details := s.details(n)
			p.id, p.terms = n.Last, protocol.Terms{Details: details.Digest(), Consents: protocol.Hash{n.Early}}
		}
		t := &trace{view, len(view.Hops), done}
		s.traces.Add(s.now.Add(traceTime), t)
		for i, id := range p.escrows() {
			view.Hops[i].State = "unknown"
			s.probe(e.Payer, p.Hops[i].Ledger, &protocol.Probe{Escrow: id, Payment: p.id, Deadline: p.Deadline}, func(r *protocol.Reply) { t.hear(i, r) })
		}
	})
}

func (t *trace) hear(i int, r *protocol.Reply) {
	seen, ok := r.Body.(*protocol.Sighting)
	if !ok || t.done == nil {
		return
	}
	if hop := &t.view.Hops[i]; seen.Found {
		hop.State, hop.PreparedAt, hop.SettledAt = seen.State.String(), customer.TimeOf(seen.PreparedAt), customer.TimeOf(seen.SettledAt)
	} else {
		hop.State = "absent"
	}
	t.unanswered--
	if t.unanswered == 0 {
		t.finish()
	}
}

func (t *trace) finish() {
	if done := t.done; done != nil {
		t.done = nil
		done(t.view, nil)
	}
}

// Repeat reads the payment that an order's key already has, if that is the same order. It never starts one.
func (s *Sender) Repeat(gone customer.Gone, in client.Order, done customer.Answer[client.Payment]) {
	account, _ := s.home.Account(in.Sender)
	s.PaymentFor(gone, in.Sender, in.Key, false, func(view client.Payment, refusal *client.Error) {
		judge := func(view client.Payment, first *note) {
			if s.repeats(in, first) {
				done(view, nil)
			} else {
				done(client.Payment{}, failure{Refusal: protocol.KeyReused}.explain())
			}
		}
		switch p := s.payments[slots.Key{Sender: account, Digest: protocol.KeyOf(in.Key)}]; {
		case refusal != nil:
			done(view, refusal)
		case p != nil && p.shown():
			judge(view, &p.note)
		default:
			s.Slots.Find(in.Sender, in.Key, done, func(e *protocol.Escrow, n *note) { judge(s.Slots.Payment(e, n), n) })
		}
	})
}

// repeats reports whether an order is the first again, once it has the first's value for each limit that it leaves out.
func (s *Sender) repeats(in client.Order, first *note) bool {
	was := s.orders.AsOrdered(first)
	in.MaxCost, in.MinAmount, in.MaxLockMS = cmp.Or(in.MaxCost, was.MaxCost), cmp.Or(in.MinAmount, was.MinAmount), cmp.Or(in.MaxLockMS, was.MaxLockMS)
	in.Mode, in.Urgency = cmp.Or(in.Mode, was.Mode), cmp.Or(in.Urgency, was.Urgency)
	if in.Deadline.IsZero() {
		in.Deadline = was.Deadline
	}
	again := orders.Read(s.home.Ledger.ID, &in)
	return again.Refusal == nil && again.Order == first.Order
}
