package send

import (
	"cmp"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/orders"
	"example.com/relay/protocol"
)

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
		switch p := s.payments[paymentKey{account, protocol.KeyOf(in.Key)}]; {
		case refusal != nil:
			done(view, refusal)
		case p != nil && p.shown():
			judge(view, &p.note)
		default:
			s.find(in.Sender, in.Key, done, func(e *protocol.Escrow, n *note) { judge(s.outgoing(e, n), n) })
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
