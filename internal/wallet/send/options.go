package send

import (
	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/wallet/accounts/fees"
	"example.com/relay/internal/wallet/accounts/payee"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/internal/wallet/policy"
	"example.com/relay/protocol"
)

// This file reads what few orders have: a fixed amount to send, a quote, an original, party data and the receiver's name.

func plain(in *client.Order) bool {
	return in.Send|in.MinAmount|in.FirmMS == 0 && len(in.Quote)+len(in.Returns)+len(in.ReceiverName)+len(in.Parties) == 0
}

// parseOptions completes an order whose other fields have been read, and tidies its party data in place.
func parseOptions(in *client.Order, o *order) *client.Error {
	options := notes.Options{FixedSend: in.Send != 0 && in.Quote == "", Quote: notes.Bare(in.Quote)}
	parties, badParties := customer.TidyParties(string(in.Parties))
	q := readQuote(in.Quote)
	switch {
	case badParties != nil:
		return badParties
	case in.ReceiverName != "" && !payee.Valid(in.ReceiverName):
		return customer.BadName("receiver_name")
	case in.Returns != "" && (options.Returns.UnmarshalText([]byte(in.Returns)) != nil || options.Returns == protocol.PaymentID{}):
		return customer.Refuse(protocol.Malformed, "returns must be the id of a payment that the sender has received")
	case in.FirmMS < 0 || in.FirmMS > longestFirm.Milliseconds():
		return customer.Refuse(protocol.Malformed, "firm_ms must be from 1 to %d", longestFirm.Milliseconds())
	case in.Quote != "" && q == nil:
		return customer.Refuse(protocol.Malformed, "quote must be the id of one")
	case q != nil && !q.agrees(in):
		return customer.Refuse(protocol.Malformed, "the order's amounts or mode are not its quote's: leave them out")
	case q != nil:
		o.Amount, o.MaxCost, o.Mode = q.amount(), q.cost(), client.Mode(q.Mode.String())
	case options.FixedSend && in.Amount|in.MaxCost != 0, !options.FixedSend && in.MinAmount != 0:
		return customer.Refuse(protocol.Malformed, "give amount and max_cost to fix what the receiver gets, or else send and min_amount to fix what the sender pays")
	case options.FixedSend:
		if o.Amount, o.MaxCost = protocol.Amount(in.MinAmount), protocol.Amount(in.Send); !o.Amount.Valid() || !o.MaxCost.Valid() {
			return customer.Refuse(protocol.BadAmount, "send, and min_amount for the least that the receiver may get, must each be from 1 to %d", protocol.MaxAmount)
		}
	}
	if sender, key, name := o.Sender, o.Key, in.ReceiverName; parties != "" || name != "" {
		options.Private = protocol.Digest("private part of an order", &sender, &key, &parties, &name)
	}
	o.SetOptions(options)
	in.Parties = client.Parties(parties)
	return nil
}

// deal settles the fee of an order that has been parsed, and seals its private part. It returns nil for a plain order with no fee.
func (s *Sender) deal(in *client.Order, o *order) *notes.Deal {
	tariff := s.tariff(o)
	if o.Plain() && tariff == (fees.Tariff{}) {
		return nil
	}
	deal := &notes.Deal{Tariff: tariff}
	if in.Quote != o.Options().Quote {
		deal.Pledged = in.Quote
	}
	if digest := o.Options().Private; digest != (protocol.Hash{}) {
		private := &notes.Private{Name: in.ReceiverName}
		if in.Parties != "" {
			private.Parties = &protocol.Parties{Salt: s.config.Key.Secret("salt of party data", &digest), Data: string(in.Parties)}
		}
		deal.Sealed, deal.Clear = s.scribe.SealPrivate(s.now, o, private), private
	}
	return deal
}

// readFees must come before an order is priced.
func (s *Sender) readFees() *client.Error {
	if err := s.fees.Follow(s.rows.Peek()); err != nil {
		return customer.Refuse(protocol.Unavailable, "the wallet cannot read its provider's fees: %v", err)
	}
	return nil
}

// tariff charges nothing for a return, or for the provider's own money.
func (s *Sender) tariff(o *order) fees.Tariff {
	options := o.Options()
	switch {
	case options.Quote != "":
		return fees.Tariff{Fixed: readQuote(options.Quote).Fee}
	case options.Returns != protocol.PaymentID{}, o.Sender == protocol.Fees, o.Sender == client.Float, o.Sender == banking.Pool && s.home.InPool(o.Sender):
		return fees.Tariff{}
	}
	return s.fees.To(o.Receiver.Ledger)
}

// narrow takes the fee off what a route may cost, and adds what the order's options ask of it.
func narrow(o *market.Order, n *note) {
	o.MaxCost, o.Exact = n.Deal.Tariff.Leaves(o.MaxCost), n.Order.Exact()
	if q := readQuote(n.Order.Options().Quote); q != nil {
		o.Quoted, o.FirmUntil = q.Hops, q.FirmUntil
	}
}

// asOrdered returns an order exactly as a repeat must give it.
func (s *Sender) asOrdered(n *note) *client.Order {
	o, options := &n.Order, n.Order.Options()
	private, _ := s.scribe.Private(n)
	in := &client.Order{
		Key: o.Key, Sender: s.home.Address(o.Sender).String(), Receiver: o.Receiver.String(), Amount: int64(o.Amount), MaxCost: int64(o.MaxCost),
		Mode: o.Mode, Deadline: timeOf(o.Deadline), Memo: o.Memo, MaxLockMS: o.MaxLock.Milliseconds(), Urgency: new(o.Urgency),
		Quote: options.Quote, Returns: customer.IDText(options.Returns), ReceiverName: private.Name,
	}
	if options.FixedSend {
		in.Send, in.MinAmount, in.MaxCost, in.Amount = in.MaxCost, in.Amount, 0, 0
	}
	in.Parties = client.Parties(policy.Ordered(&private))
	return in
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
