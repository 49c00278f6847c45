package send

import (
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	traceTime = 2 * time.Second // After this, a ledger that has not answered is "unknown".
)

// find reads the latest slot under a key of an account's present holder.
func (s *Sender) find(sender, key string, done customer.Answer[client.Payment], use func(*protocol.Escrow, *note)) {
	s.findOfAnyHolder(sender, key, done, func(e *protocol.Escrow, n *note) {
		if s.inherited(e, n) {
			done(client.Payment{}, s.refuseInherited(e, n))
		} else {
			use(e, n)
		}
	})
}

func (s *Sender) findOfAnyHolder(sender, key string, done customer.Answer[client.Payment], use func(*protocol.Escrow, *note)) {
	ask := func(account string) wire.Value {
		find := protocol.SlotOf(account, key).Find()
		find.Sure = true
		return find
	}
	customer.Read(s.home, sender, ask, done, func(e *protocol.Escrow) {
		switch n := s.noteOf(e); {
		case n == nil && tooNew(e):
			done(client.Payment{}, customer.Refuse(protocol.Unsupported, "%v", wire.ErrTooNew))
		case n == nil:
			done(client.Payment{}, failure{Refusal: protocol.NotFound}.explain())
		case s.provable(e):
			use(e, n)
		case len(s.unproved) < maxUnproved:
			s.unproved = append(s.unproved, func() { s.findOfAnyHolder(sender, key, done, use) })
		default:
			done(client.Payment{}, failure{Refusal: protocol.Busy}.explain())
		}
	})
}

// Payment reads an outgoing payment, at once or when it is final.
func (s *Sender) Payment(sender, key string, final bool, done customer.Answer[client.Payment]) {
	s.PaymentFor(nil, sender, key, final, done)
}

// PaymentFor is Payment for a caller that may give up.
func (s *Sender) PaymentFor(gone customer.Gone, sender, key string, final bool, done customer.Answer[client.Payment]) {
	account, _ := s.home.Account(sender)
	under := paymentKey{account, protocol.KeyOf(key)}
	if p := s.payments[under]; p != nil && (final || p.saved == nil) {
		s.wait(p, waiter{final: final, gone: gone, done: done})
		return
	}
	s.find(sender, key, done, func(e *protocol.Escrow, n *note) {
		if e.State == protocol.Refunded && s.payments[under] == nil {
			s.sent(e, n) // The sweep has yet to reach it.
		}
		if view := s.outgoing(e, n); view.State.Final() || !final {
			done(view, nil)
		} else if p := s.payments[under]; p != nil {
			s.wait(p, waiter{final: true, gone: gone, done: done})
		} else {
			s.PaymentFor(gone, sender, key, final, done) // It ended, or began, while we were asking.
		}
	})
}

// A trace is a customer's question about a payment's hops, and the answers so far.
type trace struct {
	view       client.Payment
	unanswered int
	done       customer.Answer[client.Payment] // Nil once it has been called.
}

// Trace reads a payment, and asks each ledger of its latest attempt about its hop.
// Like Payment, it waits for an order that our ledger does not have yet.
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
		if p := s.payments[paymentKey{account, protocol.KeyOf(key)}]; p != nil && refusal.Code == string(protocol.NotFound) {
			s.wait(p, waiter{gone: gone, done: saved})
		} else {
			done(none, refusal)
		}
	}
	s.find(sender, key, failed, func(e *protocol.Escrow, n *note) {
		view := s.withTimeline(s.outgoing(e, n), n)
		if len(view.Hops) == 0 {
			done(view, nil)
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

// Parties reads an outgoing payment's party data.
func (s *Sender) Parties(sender, key string, done customer.Answer[*protocol.Parties]) {
	s.findOfAnyHolder(sender, key, func(_ client.Payment, refusal *client.Error) { done(nil, refusal) }, func(_ *protocol.Escrow, n *note) {
		done(s.partiesOf(n))
	})
}

func (s *Sender) partiesOf(n *note) (*protocol.Parties, *client.Error) {
	switch private, whole := s.scribe.Private(n); {
	case !whole:
		return nil, customer.PartiesLost
	case private.Parties == nil:
		return nil, customer.NoParties
	default:
		return private.Parties, nil
	}
}
