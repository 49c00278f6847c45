package customer

import (
	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/protocol"
)

// An Approval is notified for each payment of an account that its provider vets: before an outgoing one locks anything,
// and before an incoming one is shown or accepted. The payment waits until Decide is called, once, in the core's turn.
type Approval struct {
	// Order is that of an outgoing payment, exactly as a repeat must give it.
	Order *client.Order
	// Offer is an incoming payment, and Escrow is its last hop.
	Offer   *client.Payment
	Escrow  protocol.EscrowID
	Cursor  uint64 // The escrow's.
	Parties string // With whatever the provider has attached.

	// These are for an outgoing payment. One whose route has changed is only screened, since its money has been reserved already.
	Originator string // The provider's own data about the sender. A reservation holds only for that.
	Route      *banking.Route
	OnlyScreen bool
	// Explain, unless nil, is given the core's reason for a no, and its data about the sender, before Decide is called.
	Explain func(reason, originator string)

	Decide func(protocol.Refusal)
}

// An Inquest is notified on a restored ledger, before an order with a pooled end is attempted or called unpaid.
// It asks whether the core has posted what the ledger has lost. Done is called once, in the core's turn: with OK,
// AlreadyDebited, AlreadyPosted, AlreadyEnded, or Unavailable if the core is silent.
type Inquest struct {
	Sender, Receiver, Key string
	// Returns is the payment that the order sends back, if another return of it may be lost in one of some eras' windows.
	Returns string
	Eras    protocol.Lineage
	// Alike asks, in place of that, whether those windows have a payment of the sender's with the key's likeness.
	Alike bool

	Done func(protocol.Refusal)
}

// A Posting is notified for a payment between two of our accounts, one of them pooled, that a restore has frozen.
// Done is called once, in the core's turn: with AlreadyPosted if the core has posted that very attempt, Unavailable if it is silent, or else OK.
type Posting struct {
	Offer *client.Payment
	Done  func(protocol.Refusal)
}

// InPool reports whether an account's balance is kept in its bank's own core.
func (h *Home) InPool(account string) bool { return h.Pooled != nil && h.Pooled(account) }

// Vets reports whether an account's payments need an Approval.
func (h *Home) Vets(account string) bool { return h.Screens || h.InPool(account) }

// A Lookup is notified when another wallet asks about an account that only the core can speak for. Done is called once, in the core's turn.
type Lookup struct {
	Account string
	Sender  string          // The address for which it asks.
	Offer   *client.Payment // If not nil, an order that is to be screened too. It has no ID yet.
	Parties string
	Done    func(_ protocol.Refusal, name string)
}

// CoreOf is how a refusal names that core.
func CoreOf(ledger string) string { return ledger + "/core" }

// NotApproved is a core's refusal for a reason of its own.
const NotApproved protocol.Refusal = "not_approved"

// PoolShort is why a pooled account's payment fails when its core has agreed, and the ledger finds too little in the pool.
const PoolShort protocol.Refusal = "pool_short"

// AlreadyDebited is why an order is refused whose key the core has committed, though the ledger has no such payment.
const AlreadyDebited protocol.Refusal = "already_debited"

// AlreadyPosted is the same for a credit under the order's key, and for another return of its original.
const AlreadyPosted protocol.Refusal = "already_posted"

// AlreadyEnded is why an order fails whose key the core has released, though the ledger has no such failure.
const AlreadyEnded protocol.Refusal = "already_ended"

// PossibleRepeat is why an order ends that may have been declined as AlreadyPosted, if the reason did not reach us.
const PossibleRepeat protocol.Refusal = "possible_repeat"
