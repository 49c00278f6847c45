package customer

import (
	"example.com/relay/client"
	"example.com/relay/protocol"
)

// Arrears are the payments from before a restore that the ledger's history may lack, up to a cursor.
type Arrears struct {
	Cursor uint64
	// Anywhere says that some member may yet put back a hop of any account's. The rest is then empty.
	Anywhere bool
	// Unchecked says that another ledger's wallet may yet find a payment to any account that has not arrived.
	Unchecked bool
	// Accounts have an open break, or an offer that is still held.
	Accounts map[string]bool
	// Compensated accounts were paid from the suspense account, by a transfer that has no memo.
	Compensated map[string]bool
	// Dismissed orders have a proof that their receivers were paid. The operator has left their senders uncharged, so no history has them.
	Dismissed []client.Payment
	// Keys start with BillPrefix, and are those of the orders under way, old or new.
	Keys map[string][]string // By account.
}

// Posted reports whether an order is refused only because a bank's core has it as paid.
func Posted(r protocol.Refusal) bool { return r == AlreadyDebited || r == AlreadyPosted }
