package send

import (
	"errors"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/migrate/oldnotes"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/internal/wallet/orders"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	defaultDeadline = orders.DefaultDeadline
	clockSlack      = orders.ClockSlack
)

type (
	order = notes.Order
	note  = notes.Note
)

// horizon is how far beyond our ledger's time the deadline may be. Our own clock set it, or judged it, and may have been wrong.
func (p *payment) horizon() time.Duration {
	if p.ordered == 0 { // An attempt before we started has passed that test.
		return customer.MaxDeadline + clockSlack
	}
	return max(p.Deadline.Sub(p.ordered), 0) + clockSlack
}

func limits(n *note) *market.Order { return new(orders.Limits(n)) }

// tooNew reports whether a later release wrote an escrow's note. Such a payment exists, though we cannot describe it.
func tooNew(e *protocol.Escrow) bool {
	_, err := oldnotes.Read(e.Note)
	return errors.Is(err, wire.ErrTooNew)
}

// noteOf returns nil unless the escrow is one of our attempts. We also see the
// notes of any account that we were made the watcher of, and those are a stranger's.
func (s *Sender) noteOf(e *protocol.Escrow) *note {
	if len(e.Note) == 0 {
		return nil
	}
	n, err := oldnotes.Read(e.Note)
	if err != nil || n.Order.Sender != e.Payer || len(n.Hops) > protocol.MaxHops {
		return nil
	}
	if e.State != protocol.Voided && (len(n.Hops) == 0 || e.State == protocol.Executed && e.Acceptance == nil) {
		return nil
	}
	return n
}

func (s *Sender) details(n *note) protocol.Details { return n.Details(s.home.Ledger.ID) }

// A failure is why a payment was not made, and who is to thank for that.
type failure orders.Failure

func (f failure) explain() *client.Error { return orders.Failure(f).Explain() }

// final is explain for a payment that has ended. Its key is used up, so nothing may suggest that a repeat would help.
func (f failure) final() *client.Error {
	e := f.explain()
	if passing(f.Refusal) || f.Refusal == protocol.DiskFull || f.Refusal == protocol.OverLimit || f.Refusal == protocol.NoLiquidity || f.Refusal == customer.Halted {
		e.Message += "; this payment has ended, and another try needs a new key"
	}
	return e
}
