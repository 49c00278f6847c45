// Package orders turns what a customer asks for into the note from which attempts are made. Payments and quotes both begin here.
package orders

import (
	"cmp"
	"time"
	"unicode/utf8"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/accounts/payee"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/protocol"
)

const (
	maxKey = 128
	// LongestFirm is the most for which a quote holds its price.
	LongestFirm = time.Hour
)

// A Request is an order whose form has been checked. Whether it can be met is another matter.
type Request struct {
	notes.Order
	Slot    protocol.Slot // Its first.
	Refusal *client.Error // Unless this is nil, the rest means nothing.

	parties, name, pledged string
}

// Read checks an order for the wallet of a ledger. It needs nothing else, so a front end can do it beside the core.
func Read(ledger string, in *client.Order) (r Request) {
	if r.Refusal = r.parse(ledger, in); r.Refusal == nil {
		r.Slot = protocol.SlotOf(r.Sender, r.Key)
	}
	return r
}

// ReadAll reads a batch. mayUse may refuse an order for its sender.
func ReadAll(ledger string, batch []client.Order, mayUse func(sender string) *client.Error) []Request {
	all := make([]Request, len(batch))
	for i := range batch {
		if all[i].Refusal = mayUse(batch[i].Sender); all[i].Refusal == nil {
			all[i] = Read(ledger, &batch[i])
		}
	}
	return all
}

func (r *Request) parse(ledger string, in *client.Order) *client.Error {
	o := &r.Order
	*o = notes.Order{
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
	if o.Sender, refusal = customer.AccountOn(ledger, in.Sender); refusal != nil {
		return refusal
	}
	if !plain(in) {
		if refusal = r.parseOptions(in); refusal != nil {
			return refusal
		}
	}
	var err error
	switch o.Receiver, err = protocol.ParseAddress(in.Receiver); {
	case err != nil:
		return customer.Refuse(protocol.Malformed, "receiver: %v", err)
	case o.Receiver == protocol.Address{Ledger: ledger, Account: o.Sender}:
		return customer.Refuse(protocol.Malformed, "the sender and the receiver are the same account")
	case o.Key == "" || len(o.Key) > maxKey || !utf8.ValidString(o.Key):
		return customer.Refuse(protocol.Malformed, "key must be 1 to %d bytes of text", maxKey)
	case o.Key == "." || o.Key == ".." || o.Key == "/": // Nobody could ask what became of the payment.
		return customer.Refuse(protocol.Malformed, "key must not be %q, which cannot be part of a URL's path", o.Key)
	case len(o.Memo) > protocol.MaxMemo || !utf8.ValidString(o.Memo):
		return customer.Refuse(protocol.Malformed, "memo must be at most %d bytes of text", protocol.MaxMemo)
	case !o.Amount.Valid() || !o.MaxCost.Valid():
		return customer.Refuse(protocol.BadAmount, "amount and max_cost must be from 1 to %d", protocol.MaxAmount)
	case o.Mode != client.Auto && o.Mode != client.Atomic && o.Mode != client.Universal:
		return customer.Refuse(protocol.Malformed, "mode must be atomic, universal or auto")
	case in.MaxLockMS < 0 || in.MaxLockMS > config.LongestLock.Milliseconds():
		return customer.Refuse(protocol.Malformed, "max_lock_ms must be from 1 to %d", config.LongestLock.Milliseconds())
	case o.Urgency < 0 || o.Urgency > client.MaxUrgency:
		return customer.Refuse(protocol.Malformed, "urgency must be from 0 to %d", client.MaxUrgency)
	case !in.Deadline.IsZero() && o.Deadline <= 0:
		// Zero would pass for no deadline. The year 0 in some zones is one that JSON cannot say, and would spoil the provider's events.
		return customer.Refuse(protocol.Malformed, "the deadline must be after the start of 1970")
	}
	return nil
}

// plain reports whether an order lacks what few have: a fixed amount to send, a quote, an original, party data and the receiver's name.
func plain(in *client.Order) bool {
	return in.Send|in.MinAmount|in.FirmMS == 0 && len(in.Quote)+len(in.Returns)+len(in.ReceiverName)+len(in.Parties) == 0
}

// parseOptions completes an order whose other fields have been read.
func (r *Request) parseOptions(in *client.Order) *client.Error {
	o := &r.Order
	options := notes.Options{FixedSend: in.Send != 0 && in.Quote == "", Quote: notes.Bare(in.Quote)}
	parties, badParties := customer.TidyParties(string(in.Parties))
	q := ReadQuote(in.Quote)
	switch {
	case badParties != nil:
		return badParties
	case in.ReceiverName != "" && !payee.Valid(in.ReceiverName):
		return customer.BadName("receiver_name")
	case in.Returns != "" && (options.Returns.UnmarshalText([]byte(in.Returns)) != nil || options.Returns == protocol.PaymentID{}):
		return customer.Refuse(protocol.Malformed, "returns must be the id of a payment that the sender has received")
	case in.FirmMS < 0 || in.FirmMS > LongestFirm.Milliseconds():
		return customer.Refuse(protocol.Malformed, "firm_ms must be from 1 to %d", LongestFirm.Milliseconds())
	case in.Quote != "" && q == nil:
		return customer.Refuse(protocol.Malformed, "quote must be the id of one")
	case q != nil && !agrees(q, in):
		return customer.Refuse(protocol.Malformed, "the order's amounts or mode are not its quote's: leave them out")
	case q != nil:
		o.Amount, o.MaxCost, o.Mode = q.Amount(), q.Cost(), client.Mode(q.Mode.String())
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
	if r.parties, r.name = parties, in.ReceiverName; in.Quote != options.Quote {
		r.pledged = in.Quote
	}
	return nil
}

// ReadQuote returns nil unless an ID is well formed. Its seal and its time are checked only if the order turns out to be no repeat.
func ReadQuote(id string) *notes.Quote {
	q, _ := notes.ReadQuote(id)
	if q == nil || len(q.Hops) > config.MaxRoute || q.Mode == protocol.Plain {
		return nil
	}
	return q
}

// agrees reports whether an order that names a quote asks for nothing else.
func agrees(q *notes.Quote, in *client.Order) bool {
	amount, cost := int64(q.Amount()), int64(q.Cost())
	return cmp.Or(in.Amount, amount) == amount && cmp.Or(in.Send, cost) == cost && in.MinAmount <= amount && cmp.Or(in.MaxCost, cost) >= cost &&
		(in.Mode == "" || in.Mode == client.Auto || string(in.Mode) == q.Mode.String())
}
