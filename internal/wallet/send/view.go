package send

import (
	"bytes"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/receipt"
	"example.com/relay/protocol"
)

// This file turns what a ledger holds into what a customer sees.

func (s *Sender) outgoing(e *protocol.Escrow, n *note) client.Payment {
	return s.event(e, n, e.Terms.ID()).Whole()
}

// event describes the attempt in a slot.
func (s *Sender) event(e *protocol.Escrow, n *note, id protocol.PaymentID) *customer.Event {
	o, news := &n.Order, new(customer.Event)
	news.Payment = client.Payment{
		ID: id.String(), State: client.Pending, Key: o.Key, Attempt: e.Attempt,
		Sender: s.home.Address(o.Sender).String(), Receiver: o.Receiver.String(), Amount: int64(n.Amount()), Memo: o.Memo,
		Cost: int64(e.Total()), Fee: int64(e.Added().Fee), Returns: customer.IDText(o.Options().Returns), Hops: customer.HopViews(n.Hops), Deadline: n.Deadline.Time(),
	}
	if n.Mode != protocol.Plain {
		news.Payment.Mode = client.Mode(n.Mode.String())
	}
	return s.conclude(news, e, n)
}

// conclude adds what has become of it to the description of a pending attempt.
func (s *Sender) conclude(news *customer.Event, e *protocol.Escrow, n *note) *customer.Event {
	p := &news.Payment
	switch p.Updated, p.Prepared = customer.Updated(e), int64(e.PreparedAt); {
	case e.State == protocol.Executed:
		p.State, news.Receipt = client.Paid, &receipt.Draft{
			Terms: e.Terms, Details: s.details(n), Acceptance: e.Acceptance, Grant: n.Grant,
			Committee: s.committees.Of(s.market.Recorded(e.Terms.Committee)), Certificate: e.Certificate,
		}
	case e.State == protocol.Voided && e.Attempt == 0:
		p.State, p.Failure, p.ID, p.Hops = client.Refused, failure(n.Failure).final(), "", nil
		if n.Locked {
			p.State = client.Refunded
		}
	case e.State == protocol.Voided:
		p.State, p.Failure, p.ID, p.Attempt = client.Refunded, failure(n.Failure).final(), n.Last.String(), e.Attempt-1
	}
	return news
}

// Made reports whether an escrow is an attempt at one of our payments.
func (s *Sender) Made(e *protocol.Escrow) bool {
	return len(e.Note) > 0 && bytes.Equal(e.Note, s.recognized.note) && e.ID == s.recognized.escrow || s.noteOf(e) != nil
}

// Details returns those of the payment whose attempt an escrow is, if it is one of ours.
func (s *Sender) Details(e *protocol.Escrow) (protocol.Details, bool) {
	n := s.noteOf(e)
	if n == nil {
		return protocol.Details{}, false
	}
	return s.details(n), true
}

// View returns the payment whose attempt an escrow is, if it is one of ours.
func (s *Sender) View(e *protocol.Escrow) (client.Payment, bool) {
	n := s.noteOf(e)
	if n == nil {
		return client.Payment{}, false
	}
	return s.outgoing(e, n), true
}

// waiting describes an order that is kept in a row, and has had no attempt.
func (s *Sender) waiting(p *payment) client.Payment {
	o := &p.Order
	return client.Payment{
		State: client.Pending, Key: o.Key, Sender: s.home.Address(o.Sender).String(), Receiver: o.Receiver.String(),
		Amount: int64(o.Amount), Memo: o.Memo, Deadline: p.Deadline.Time(), Updated: customer.TimeOf(p.ordered), Returns: customer.IDText(o.Options().Returns),
	}
}
