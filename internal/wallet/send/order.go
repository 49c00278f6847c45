package send

import (
	"cmp"
	"errors"
	"slices"
	"time"
	"unicode/utf8"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/migrate/oldnotes"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	maxKey          = 128
	defaultDeadline = 30 * time.Second
	// clockSlack is far more than good clocks differ by, or than a starved ledger's time lags.
	clockSlack = time.Minute
)

type (
	order = notes.Order
	note  = notes.Note
)

// parse checks the form of an order. Whether it can be met is another matter.
func (s *Sender) parse(in *client.Order) (order, *client.Error) {
	o := order{
		Key: in.Key, Amount: protocol.Amount(in.Amount), MaxCost: protocol.Amount(in.MaxCost), Mode: in.Mode, Memo: in.Memo,
	}
	o.MaxLock = time.Duration(in.MaxLockMS) * time.Millisecond
	if o.Urgency = client.DefaultUrgency; in.Urgency != nil {
		o.Urgency = *in.Urgency
	}
	if o.Mode == "" {
		o.Mode = client.Auto
	}
	if !in.Deadline.IsZero() {
		o.Deadline = protocol.InstantOf(in.Deadline)
	}
	var refusal *client.Error
	if o.Sender, refusal = s.home.Account(in.Sender); refusal != nil {
		return o, refusal
	}
	if !plain(in) {
		if refusal = parseOptions(in, &o); refusal != nil {
			return o, refusal
		}
	}
	var err error
	switch o.Receiver, err = protocol.ParseAddress(in.Receiver); {
	case err != nil:
		return o, customer.Refuse(protocol.Malformed, "receiver: %v", err)
	case o.Receiver == s.home.Address(o.Sender):
		return o, customer.Refuse(protocol.Malformed, "the sender and the receiver are the same account")
	case o.Key == "" || len(o.Key) > maxKey || !utf8.ValidString(o.Key):
		return o, customer.Refuse(protocol.Malformed, "key must be 1 to %d bytes of text", maxKey)
	case o.Key == "." || o.Key == ".." || o.Key == "/": // Nobody could ask what became of the payment.
		return o, customer.Refuse(protocol.Malformed, "key must not be %q, which cannot be part of a URL's path", o.Key)
	case len(o.Memo) > protocol.MaxMemo || !utf8.ValidString(o.Memo):
		return o, customer.Refuse(protocol.Malformed, "memo must be at most %d bytes of text", protocol.MaxMemo)
	case !o.Amount.Valid() || !o.MaxCost.Valid():
		return o, customer.Refuse(protocol.BadAmount, "amount and max_cost must be from 1 to %d", protocol.MaxAmount)
	case o.Mode != client.Auto && o.Mode != client.Atomic && o.Mode != client.Universal:
		return o, customer.Refuse(protocol.Malformed, "mode must be atomic, universal or auto")
	case in.MaxLockMS < 0 || in.MaxLockMS > config.LongestLock.Milliseconds():
		return o, customer.Refuse(protocol.Malformed, "max_lock_ms must be from 1 to %d", config.LongestLock.Milliseconds())
	case o.Urgency < 0 || o.Urgency > client.MaxUrgency:
		return o, customer.Refuse(protocol.Malformed, "urgency must be from 0 to %d", client.MaxUrgency)
	case !in.Deadline.IsZero() && o.Deadline <= 0:
		// Zero would pass for no deadline. The year 0 in some zones is one that JSON cannot say, and would spoil the provider's events.
		return o, customer.Refuse(protocol.Malformed, "the deadline must be after the start of 1970")
	}
	return o, nil
}

// horizon is how far beyond our ledger's time the deadline may be. Our own clock set it, or judged it, and may have been wrong.
func (p *payment) horizon() time.Duration {
	if p.ordered == 0 { // An attempt before we started has passed that test.
		return customer.MaxDeadline + clockSlack
	}
	return max(p.Deadline.Sub(p.ordered), 0) + clockSlack
}

// newNote settles what an order has left to us.
func (s *Sender) newNote(in *client.Order, o order) note {
	return note{
		Order: o, Deal: s.deal(in, &o),
		Deadline: cmp.Or(o.Deadline, s.now.Add(defaultDeadline)), MaxLock: cmp.Or(o.MaxLock, s.config.Wallet.MaxLock.Duration, config.DefaultMaxLock),
	}
}

// limits is the order with the limit on its lock filled in. That is in the note, so that a
// later attempt keeps to it even after a restart with another default.
func limits(n *note) *market.Order {
	o := limitsOf(n)
	return &o
}

func limitsOf(n *note) market.Order {
	o := &n.Order
	limited := market.Order{
		Sender: o.Sender, Receiver: o.Receiver, Amount: o.Amount, MaxCost: o.MaxCost, Mode: o.Mode, Urgency: o.Urgency,
		MaxLock: cmp.Or(n.MaxLock, config.DefaultMaxLock),
	}
	if n.Deal != nil {
		narrow(&limited, n)
	}
	return limited
}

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
type failure struct {
	Refusal protocol.Refusal
	By      string
}

func (f failure) explain() *client.Error { return customer.Explain(f.Refusal, f.By) }

// final is explain for a payment that has ended. Its key is used up, so nothing may suggest that a repeat would help.
func (f failure) final() *client.Error {
	e := f.explain()
	if passing(f.Refusal) || f.Refusal == protocol.DiskFull || f.Refusal == protocol.OverLimit || f.Refusal == protocol.NoLiquidity || f.Refusal == customer.Halted {
		e.Message += "; this payment has ended, and another try needs a new key"
	}
	return e
}

// attribute names the party in a failure that has none, or the notaries where a receiver's wallet only spoke of their silence.
func (s *Sender) attribute(n *note, why failure) failure {
	receiver := s.market.WalletOf(n.Order.Receiver.Ledger)
	backlogged := why.Refusal == protocol.Busy && receiver != nil && why.By == receiver.Name && n.Mode == protocol.Atomic
	switch {
	case why == failure{Refusal: protocol.Busy}:
		why.By = s.config.Name
	case why == failure{protocol.InsufficientFunds, s.home.Ledger.ID} && s.home.InPool(n.Order.Sender):
		why.Refusal = customer.PoolShort
	case why.Refusal == protocol.TooExpensive && n.Order.Options().FixedSend:
		why.Refusal = customer.TooLittle
	case why.Refusal == protocol.TooExpensive && n.Order.Exact():
		why.Refusal = customer.PriceMoved
	case why == failure{protocol.TooMuchTime, s.home.Ledger.ID} && protocol.SlotOf(n.Order.Sender, n.Order.Key).Time > s.now.Add(clockSlack):
		why.Refusal = customer.KeyAhead
	case why.Refusal == protocol.KeyReused && why.By != s.home.Ledger.ID && (s.config.Network.Ledger(why.By) != nil || s.config.Network.Is(why.By, config.Connector)):
		why.Refusal = protocol.Withdrawn // It speaks of a connector's slot, which has the refund of an attempt that a restore of our ledger has lost.
	case why == failure{protocol.NotFound, s.home.Ledger.ID}:
		why.Refusal = customer.NoOriginal
	case backlogged, why == failure{Refusal: protocol.Unavailable}, why == failure{Refusal: protocol.NoCharter}:
		if missing := s.market.Missing(limits(n), n.Mode, n.Deadline); missing != nil {
			slices.Sort(missing)
			return failure{protocol.Unavailable, customer.Several(missing)}
		}
	}
	return why
}

// again is explain for an order that was not taken, and whose key is still free.
func (f failure) again() *client.Error {
	e := f.explain()
	e.Message += "; send the same order again shortly"
	e.RetryAfterMS = customer.RetryAfter.Milliseconds()
	return e
}
