package wallet

import (
	"cmp"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	maxKey          = 128
	defaultDeadline = 30 * time.Second
	maxDeadline     = time.Hour
)

// An order is what a customer asked for. A repeat must ask for the very same.
type order struct {
	Key      string
	Sender   string // An account on our ledger.
	Receiver protocol.Address
	Amount   protocol.Amount
	MaxCost  protocol.Amount
	MaxLock  time.Duration // How long after the deadline a universal escrow may expire. Zero if the customer left it to us.
	Mode     client.Mode
	Deadline protocol.Instant // Zero if the customer left it to us.
	Memo     string
}

func (o *order) Code(c *wire.Coder) {
	c.Fields(&o.Key, &o.Sender, &o.Receiver, &o.Amount, &o.MaxCost, &o.Deadline, &o.Memo)
	wire.String(c, &o.Mode)
}

// parse checks the form of an order. Whether it can be met is another matter.
func (w *Wallet) parse(in client.Order) (order, *client.Error) {
	o := order{
		Key: in.Key, Amount: protocol.Amount(in.Amount), MaxCost: protocol.Amount(in.MaxCost), Mode: in.Mode, Memo: in.Memo,
	}
	o.MaxLock = time.Duration(in.MaxLockMS) * time.Millisecond
	if o.Mode == "" {
		o.Mode = client.Auto
	}
	if !in.Deadline.IsZero() {
		o.Deadline = protocol.InstantOf(in.Deadline)
	}
	var refusal *client.Error
	if o.Sender, refusal = w.account(in.Sender); refusal != nil {
		return o, refusal
	}
	var err error
	switch o.Receiver, err = protocol.ParseAddress(in.Receiver); {
	case err != nil:
		return o, Refuse(protocol.Malformed, "receiver: %v", err)
	case o.Receiver == w.address(o.Sender):
		return o, Refuse(protocol.Malformed, "the sender and the receiver are the same account")
	case o.Key == "" || len(o.Key) > maxKey || !utf8.ValidString(o.Key):
		return o, Refuse(protocol.Malformed, "key must be 1 to %d bytes of text", maxKey)
	case o.Key == "." || o.Key == ".." || o.Key == "/": // Nobody could ask what became of the payment.
		return o, Refuse(protocol.Malformed, "key must not be %q, which cannot be part of a URL's path", o.Key)
	case len(o.Memo) > protocol.MaxMemo || !utf8.ValidString(o.Memo):
		return o, Refuse(protocol.Malformed, "memo must be at most %d bytes of text", protocol.MaxMemo)
	case !o.Amount.Valid() || !o.MaxCost.Valid():
		return o, Refuse(protocol.BadAmount, "amount and max_cost must be from 1 to %d", protocol.MaxAmount)
	case o.Mode != client.Auto && o.Mode != client.Atomic && o.Mode != client.Universal:
		return o, Refuse(protocol.Malformed, "mode must be atomic, universal or auto")
	case in.MaxLockMS < 0 || in.MaxLockMS > config.LongestLock.Milliseconds():
		return o, Refuse(protocol.Malformed, "max_lock_ms must be from 1 to %d", config.LongestLock.Milliseconds())
	case o.Deadline < 0: // The year 0 in some zones is one that JSON cannot say, and would spoil the provider's events.
		return o, Refuse(protocol.Malformed, "the deadline is before 1970")
	case o.Deadline.Sub(w.now) > maxDeadline:
		return o, Refuse(protocol.TooMuchTime, "the deadline must be within %v", maxDeadline)
	}
	return o, nil
}

// account reads the address of an account on our ledger.
func (w *Wallet) account(address string) (string, *client.Error) {
	a, err := protocol.ParseAddress(address)
	if err != nil {
		return "", Refuse(protocol.Malformed, "%v", err)
	}
	if a.Ledger != w.home.Ledger.ID {
		return "", Refuse(protocol.UnknownAccount, "this wallet serves %s, not %s", w.home.Ledger.ID, a.Ledger)
	}
	return a.Account, nil
}

func (o *order) deadline(now protocol.Instant) protocol.Instant {
	if o.Deadline == 0 {
		return now.Add(defaultDeadline)
	}
	return o.Deadline
}

// newNote settles what an order has left to us.
func (w *Wallet) newNote(o order) note {
	return note{Order: o, Deadline: o.deadline(w.now), MaxLock: cmp.Or(o.MaxLock, w.config.Wallet.MaxLock.Duration, config.DefaultMaxLock)}
}

// limits is the order with the limit on its lock filled in. That is in the note, so that a
// later attempt keeps to it even after a restart with another default.
func (n *note) limits() *order {
	o := n.Order
	o.MaxLock = cmp.Or(n.MaxLock, config.DefaultMaxLock)
	return &o
}

// A note is all that we need to know of an attempt. The ledger keeps it for us.
type note struct {
	Order    order
	Mode     protocol.Mode
	Deadline protocol.Instant
	MaxLock  time.Duration
	Nonce    protocol.Hash
	Hops     []protocol.Hop
	Tidy     mark // Every refund up to here, of any payment, had its sequel.
	// A voided slot ends a payment. Its note says why, and names the last attempt.
	Failure failure
	Last    protocol.PaymentID
}

// noteFormat starts every note.
const noteFormat = 3

func (n *note) Code(c *wire.Coder) {
	format := uint8(noteFormat)
	wire.Enum(c, &format, noteFormat)
	c.Fields(&n.Order, &n.Mode, &n.Deadline, &n.Nonce, wire.List(&n.Hops), &n.Failure.Refusal)
	if n.Failure.Refusal != protocol.OK {
		c.Fields(&n.Failure.By, &n.Last)
	}
	if format > 1 {
		c.Fields(&n.Tidy)
	}
	if format > 2 {
		c.Fields(&n.Order.MaxLock, &n.MaxLock)
	}
}

// noteOf returns nil unless the escrow is one of our attempts. We also see the
// notes of any account that we were made the watcher of, and those are a stranger's.
func (w *Wallet) noteOf(e *protocol.Escrow) *note {
	n := new(note)
	if len(e.Note) == 0 || wire.Decode(e.Note, n) != nil || n.Order.Sender != e.Payer {
		return nil
	}
	if e.State != protocol.Voided && (len(n.Hops) == 0 || e.State == protocol.Executed && e.Signature == nil) {
		return nil
	}
	return n
}

func (w *Wallet) details(n *note) protocol.Details {
	o := &n.Order
	return protocol.Details{Sender: w.address(o.Sender), Receiver: o.Receiver, Amount: o.Amount, Memo: o.Memo, Nonce: n.Nonce}
}

// A failure is why a payment was not made, and who is to thank for that.
type failure struct {
	Refusal protocol.Refusal
	By      string
}

// Refuse makes a named error.
func Refuse(code protocol.Refusal, format string, args ...any) *client.Error {
	return &client.Error{Code: string(code), Message: fmt.Sprintf(format, args...)}
}

// RefusalOf returns the name of an error, or protocol.OK if it is not a refusal.
func RefusalOf(err error) protocol.Refusal {
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return protocol.Refusal(refusal.Code)
	}
	return protocol.OK
}

// explain puts a failure in plain words.
func (f failure) explain() *client.Error {
	words := explanations[f.Refusal]
	if words == "" {
		words = "refused"
	}
	if f.By != "" {
		words = f.By + ": " + words
	}
	return &client.Error{Code: string(f.Refusal), Message: words, By: f.By}
}

var explanations = map[protocol.Refusal]string{
	protocol.UnknownLedger:      "no wallet serves the receiver's ledger",
	protocol.UnknownAccount:     "there is no such account",
	protocol.NotAuthorized:      "the account is not this wallet's to use",
	protocol.NotFound:           "there is no such payment",
	protocol.KeyReused:          "this key was already used for a different order",
	protocol.InsufficientFunds:  "the sender's balance is too low",
	protocol.NoRoute:            "no chain of connectors joins the two ledgers",
	protocol.NoCommittee:        "no route's parties trust enough of the same notaries",
	protocol.TooExpensive:       "every route costs more than max_cost",
	protocol.LockTooLong:        "every route within max_cost could lock the money for longer than max_lock_ms after the deadline",
	protocol.NoSuchPair:         "does not trade between those ledgers",
	protocol.PriceTooLow:        "asks more than was offered",
	protocol.NoLiquidity:        "has too little money free on the next ledger",
	protocol.OverLimit:          "will not tie up more money for this sender, receiver or corridor just now",
	protocol.UntrustedCommittee: "does not trust the committee",
	protocol.NoCharter:          "no committee's charter covers the deadline",
	protocol.TooLittleTime:      "too little time is left",
	protocol.TooMuchTime:        "the deadline is too far away",
	protocol.LedgerSlow:         "a ledger on the route is slow or out of reach",
	protocol.Unavailable:        "a party that the payment needs cannot be reached",
	protocol.Busy:               "too many payments are under way; try again shortly",
	protocol.Declined:           "the receiver declined",
	protocol.Withdrawn:          "the payment was stuck on its way, and was called off",
	protocol.Stalled:            "took its escrow and did not pass the payment on as agreed",
	protocol.DeadlinePassed:     "the deadline passed without the receiver's signature",
	protocol.Expired:            "the deadline passed before any money was locked",
}
