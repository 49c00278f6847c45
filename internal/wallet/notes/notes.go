// Package notes is what a wallet writes down about an order, for a ledger to keep: the note on the sender's
// own slot, and the stub that travels with the later hops. Three replicas of each hop keep every byte for good.
package notes

import (
	"time"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

// An Order is what a customer asked for. A repeat must ask for the very same.
type Order struct {
	Key      string
	Sender   string // An account on our ledger.
	Receiver protocol.Address
	Amount   protocol.Amount
	MaxCost  protocol.Amount
	MaxLock  time.Duration // How long after the deadline a universal escrow may expire. Zero if the customer left it to us.
	Mode     client.Mode
	Deadline protocol.Instant // Zero if the customer left it to us.
	Memo     string
	Urgency  int
	options  string
}

// A Note is all that a wallet needs to know of an attempt.
type Note struct {
	Order    Order
	Deal     *Deal // Nil unless the order has options or a fee.
	Mode     protocol.Mode
	Deadline protocol.Instant
	MaxLock  time.Duration
	Nonce    protocol.Hash // Zeros at its end take no space.
	Hops     []protocol.Hop
	Prices   []byte         // Each connector's protocol.TaggedPrice, if there are several.
	Early    uint8          // A bit for each hop whose payee is asked to lock early.
	Locked   bool           // A Lock has left, or may have, so the order cannot be called refused.
	Grant    protocol.Grant // Of the receiver's key, for the receipt. Its firm may drop it from the directory.
	Tidy     Mark           // Every refund up to here, of any payment, had its sequel.
	// A voided slot ends a payment. Its note says why, and names the last attempt.
	Failure struct {
		Refusal protocol.Refusal
		By      string
	}
	Last protocol.PaymentID
}

// A Mark is a cursor. A wallet also sees the notes of accounts that it only watches, so the Secret shows who made it.
type Mark struct{ Cursor, Secret uint64 }

// Details are those of the attempt, whose sender is on the ledger given.
func (n *Note) Details(ledger string) protocol.Details {
	o := &n.Order
	return protocol.Details{
		Sender: protocol.Address{Ledger: ledger, Account: o.Sender}, Receiver: o.Receiver, Amount: n.Amount(), Memo: o.Memo, Nonce: n.Nonce,
		Returns: o.Options().Returns,
	}
}
