// Package slots reads a customer's outgoing payments from the slots of the wallet's ledger, and describes them as the customer sees them.
// It remembers no payment.
package slots

import (
	"errors"

	"example.com/relay/client"
	"example.com/relay/internal/migrate/oldnotes"
	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/internal/wallet/orders"
	"example.com/relay/internal/wallet/receipt"
	"example.com/relay/internal/wallet/send/letters"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A Key names an order: all its slots have the same.
type Key struct {
	Sender string
	Digest protocol.Hash
}

// KeyOf returns a slot's.
func KeyOf(s *protocol.Slot) Key { return Key{s.Payer, s.Key} }

// Note returns nil unless the escrow is one of our attempts. We also see the
// notes of any account that we were made the watcher of, and those are a stranger's.
func Note(e *protocol.Escrow) *notes.Note {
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

// A Reader reads for one wallet.
type Reader struct {
	home       *customer.Home
	market     *market.Market
	rows       *state.Store
	scribe     *letters.Scribe
	committees receipt.Committees
	// A receipt names its committee, which only our ledger's stream shows, and a reply can overtake that stream.
	// So a read that finds a payment whose committee we lack is made again when the stream has moved.
	unproved []func()
}

// maxUnproved bounds the customers' reads that wait so. A payment under way has one at most.
const maxUnproved = 4096

// New returns one.
func New(home *customer.Home, m *market.Market, rows *state.Store, scribe *letters.Scribe) *Reader {
	return &Reader{home: home, market: m, rows: rows, scribe: scribe}
}

// Provable is false while an escrow's receipt would lack its committee.
func (r *Reader) Provable(e *protocol.Escrow) bool {
	return e.State != protocol.Executed || e.Terms.Mode != protocol.Atomic || r.market.Recorded(e.Terms.Committee) != nil
}

// Followed says that the stream has moved.
func (r *Reader) Followed() {
	waiting := r.unproved
	r.unproved = nil
	for _, again := range waiting {
		again()
	}
}

// Latest asks our ledger for the latest slot under a key. Any escrow in the reply is provable.
func (r *Reader) Latest(find *protocol.Find, done func(*protocol.Reply)) {
	r.home.Request(find, func(reply *protocol.Reply) {
		if e, ok := reply.Body.(*protocol.Escrow); ok && !r.Provable(e) {
			r.unproved = append(r.unproved, func() { r.Latest(find, done) })
		} else {
			done(reply)
		}
	})
}

// Sure asks for the latest slot under a key, and for a refusal if the ledger cannot be sure that there is none.
func Sure(slot protocol.Slot) *protocol.Find {
	find := slot.Find()
	find.Sure = true
	return find
}

// Find reads the latest slot under a key of an account's present holder. It calls one of its two functions.
func (r *Reader) Find(sender, key string, failed customer.Answer[client.Payment], use func(*protocol.Escrow, *notes.Note)) {
	r.findOfAnyHolder(sender, key, failed, func(e *protocol.Escrow, n *notes.Note) {
		if refusal := r.Inherited(e, n); refusal != nil {
			failed(client.Payment{}, refusal)
		} else {
			use(e, n)
		}
	})
}

func (r *Reader) findOfAnyHolder(sender, key string, failed customer.Answer[client.Payment], use func(*protocol.Escrow, *notes.Note)) {
	ask := func(account string) wire.Value { return Sure(protocol.SlotOf(account, key)) }
	customer.Read(r.home, sender, ask, failed, func(e *protocol.Escrow) {
		switch n := Note(e); {
		case n == nil && tooNew(e):
			failed(client.Payment{}, customer.Refuse(protocol.Unsupported, "%v", wire.ErrTooNew))
		case n == nil:
			failed(client.Payment{}, customer.Explain(protocol.NotFound, ""))
		case r.Provable(e):
			use(e, n)
		case len(r.unproved) < maxUnproved:
			r.unproved = append(r.unproved, func() { r.findOfAnyHolder(sender, key, failed, use) })
		default:
			failed(client.Payment{}, customer.Explain(protocol.Busy, ""))
		}
	})
}

// tooNew reports whether a later release wrote an escrow's note. Such a payment exists, though we cannot describe it.
func tooNew(e *protocol.Escrow) bool {
	_, err := oldnotes.Read(e.Note)
	return errors.Is(err, wire.ErrTooNew)
}

var (
	errInherited = customer.Refuse(protocol.KeyReused, "this key was used by an earlier holder of the account")
	errWhose     = customer.Refuse(customer.AlreadyDebited,
		"the account was debited for a payment with this key, and a restore of the ledger has lost which holder made it: ask the bank before you pay again")
)

// Inherited is nil unless a slot was filled for an earlier holder of its account. Its key stays used, so that a late repeat pays nothing.
// The present holder's payment may have been put back after a restore, before its reopening was repeated.
// A pooled account's lost closing may have been repeated under another key, so such a payment may be that holder's though it has another mark.
func (r *Reader) Inherited(e *protocol.Escrow, n *notes.Note) *client.Error {
	switch rows := r.rows.Peek(); {
	case !holders.Earlier(rows, e.Payer, e.Cursor) || holders.Marked(rows, e.Payer, n.Nonce):
		return nil
	case e.State == protocol.Executed && r.home.InPool(e.Payer) && holders.HasMark(n.Nonce) && holders.PutBack(r.home.Eras(), e):
		return errWhose
	}
	return errInherited
}

// Payment describes the attempt in a slot, with its receipt.
func (r *Reader) Payment(e *protocol.Escrow, n *notes.Note) client.Payment {
	return r.Event(e, n, e.Terms.ID()).Whole()
}

// View returns the payment whose attempt an escrow is, if it is one of ours.
func (r *Reader) View(e *protocol.Escrow) (_ client.Payment, ours bool) {
	if n := Note(e); n != nil {
		return r.Payment(e, n), true
	}
	return client.Payment{}, false
}

// Event describes the attempt in a slot.
func (r *Reader) Event(e *protocol.Escrow, n *notes.Note, id protocol.PaymentID) *customer.Event {
	pending := r.Ordered(n)
	pending.ID, pending.Attempt, pending.Amount, pending.Hops = id.String(), e.Attempt, int64(n.Amount()), customer.HopViews(n.Hops)
	if pending.Cost, pending.Fee = int64(e.Total()), int64(e.Added().Fee); n.Mode != protocol.Plain {
		pending.Mode = client.Mode(n.Mode.String())
	}
	return r.Conclude(&pending, e, n)
}

// Ordered describes an order that has had no attempt.
func (r *Reader) Ordered(n *notes.Note) client.Payment {
	o := &n.Order
	return client.Payment{
		State: client.Pending, Key: o.Key, Sender: r.home.Address(o.Sender).String(), Receiver: o.Receiver.String(),
		Amount: int64(o.Amount), Memo: o.Memo, Deadline: n.Deadline.Time(), Returns: customer.IDText(o.Options().Returns),
	}
}

// Conclude adds what has become of it to the description of a pending attempt.
func (r *Reader) Conclude(pending *client.Payment, e *protocol.Escrow, n *notes.Note) *customer.Event {
	news := &customer.Event{Event: client.Event{Payment: *pending}}
	p := &news.Payment
	switch p.Updated, p.Prepared = customer.Updated(e), int64(e.PreparedAt); {
	case e.State == protocol.Executed:
		p.State, news.Receipt = client.Paid, &receipt.Draft{
			Terms: e.Terms, Details: n.Details(r.home.Ledger.ID), Acceptance: e.Acceptance, Grant: n.Grant,
			Committee: r.committees.Of(r.market.Recorded(e.Terms.Committee)), Certificate: e.Certificate,
		}
	case e.State == protocol.Voided && e.Attempt == 0:
		p.State, p.Failure, p.ID, p.Hops = client.Refused, orders.Failure(n.Failure).Final(), "", nil
		if n.Locked {
			p.State = client.Refunded
		}
	case e.State == protocol.Voided:
		p.State, p.Failure, p.ID, p.Attempt = client.Refunded, orders.Failure(n.Failure).Final(), n.Last.String(), e.Attempt-1
	}
	return news
}

// Details returns those of the payment whose attempt an escrow is, if it is one of ours.
func (r *Reader) Details(e *protocol.Escrow) (_ protocol.Details, ours bool) {
	if n := Note(e); n != nil {
		return n.Details(r.home.Ledger.ID), true
	}
	return protocol.Details{}, false
}

// Parties reads an outgoing payment's party data.
func (r *Reader) Parties(sender, key string, done customer.Answer[*protocol.Parties]) {
	r.findOfAnyHolder(sender, key, func(_ client.Payment, refusal *client.Error) { done(nil, refusal) }, func(_ *protocol.Escrow, n *notes.Note) {
		done(r.PartiesOf(n))
	})
}

// PartiesOf returns the party data in a note, which may be nil.
func (r *Reader) PartiesOf(n *notes.Note) (*protocol.Parties, *client.Error) {
	if n == nil {
		return nil, customer.NoParties
	}
	switch private, whole := r.scribe.Private(n); {
	case !whole:
		return nil, customer.PartiesLost
	case private.Parties == nil:
		return nil, customer.NoParties
	default:
		return private.Parties, nil
	}
}
