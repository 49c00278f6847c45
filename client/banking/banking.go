// Package banking is the contract between a wallet and its bank's own core, which stays the book of record
// for the customers' money. A core that is written in Go implements Core, and serves it with Handler.
// docs/guides/bank.md describes the same for any language, and "relay bank check" tests a core against it.
package banking

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"example.com/relay/client"
)

const (
	// MaxCalls is the most calls in one request, and the most reservations in one answer.
	MaxCalls = 1000
	// MaxTicket bounds the bytes of a ticket.
	MaxTicket = 16384
	// Pool is the bank's account on its ledger. In a call it stands for the bank's own money there.
	Pool = "pool"
	// Unpayable is more than any account has. After a restore of its ledger, a wallet reserves it only to learn an ID's state.
	Unpayable = 1<<53 - 1
)

// A Core keeps the customers' accounts. After an error, any of the calls may or may not have taken effect.
type Core interface {
	// Do carries out calls in order, and answers each, once no crash or failover could undo them.
	Do(ctx context.Context, calls []Call) ([]Answer, error)
	// Reservations lists some of the open ones whose IDs come after one, in the order of their bytes. It lists none only at the end.
	Reservations(ctx context.Context, after string) ([]Reservation, error)
}

// A Verb says what a call asks for.
type Verb string

const (
	LookUp  Verb = "look_up" // Read an account.
	Reserve Verb = "reserve" // Agree to a payment, and set its amount aside if it is outgoing.
	Screen  Verb = "screen"  // Say whether a payment may happen, and change nothing.
	Commit  Verb = "commit"  // Post its amount, and free what was set aside. It cannot be refused, and overrides a release.
	Release Verb = "release" // Free what was set aside, and reserve nothing under this ID again. It cannot be refused.
)

// A Call may come any number of times, and in any order with others. A look-up of a customer has only Do and Account, and a screening has no ID or Ticket.
type Call struct {
	Do       Verb   `json:"do"`
	Account  string `json:"account"`      // Without its ledger.
	ID       string `json:"id,omitempty"` // The same in all calls about one end of one payment.
	Incoming bool   `json:"incoming,omitempty"`
	// Amount is in the ledger's smallest unit. An outgoing payment reserves the most that it may cost, and commits what it did.
	Amount       int64  `json:"amount,omitempty"`
	Counterparty string `json:"counterparty,omitempty"` // An address, such as "japan:2".
	Memo         string `json:"memo,omitempty"`
	Key          string `json:"key,omitempty"`     // The sender's, for an outgoing payment.
	Payment      string `json:"payment,omitempty"` // The ID in its receipt, once it has one.
	Ticket       string `json:"ticket,omitempty"`  // The wallet's own, for the core to keep while the reservation is open.

	Fee     int64          `json:"fee,omitempty"`     // The part of a commit's amount that went to the bank's own fees.
	Returns string         `json:"returns,omitempty"` // The payment that this one sends back.
	Parties client.Parties `json:"parties,omitempty"` // In a reserve or a screening.
	// Route is the way that an outgoing payment is to take, if the wallet has screen = true. It is screened again before it takes another.
	Route *Route `json:"route,omitempty"`
	// Cash marks the screening of a deposit, which is incoming, or of a withdrawal. Its counterparty is the provider's float.
	Cash bool `json:"cash,omitempty"`

	// Cursor is a commit's place in the ledger's history, if the wallet knows it. A payment that a restore loses and gets back
	// is committed again with a greater one. So a core that keeps each ID's greatest can list those that are lost for good.
	// In a look-up of Pool, it says that the core has been told of every payment that ended up to there.
	Cursor uint64 `json:"cursor,omitempty"`
}

// A Route has the sender's ledger first and the receiver's last, and the connector between each two.
type Route struct {
	Ledgers    []string `json:"ledgers"`
	Connectors []string `json:"connectors"`
}

// Equal reports whether two are the same.
func (r *Route) Equal(other *Route) bool {
	return slices.Equal(r.Ledgers, other.Ledgers) && slices.Equal(r.Connectors, other.Connectors)
}

// Check says what is wrong with a call that no wallet would send.
func (c *Call) Check() error {
	switch {
	case c.Do != LookUp && c.Do != Screen && c.Do != Reserve && c.Do != Commit && c.Do != Release:
		return fmt.Errorf("there is no call %q", c.Do)
	case c.Account == "", c.Do != LookUp && c.Do != Screen && c.ID == "", c.Do == Reserve && c.Ticket == "":
		return fmt.Errorf("a %s lacks its account, id or ticket", c.Do)
	case c.Amount < 0, c.Amount == 0 && (c.Do == Reserve || c.Do == Commit):
		return fmt.Errorf("a %s has the amount %d", c.Do, c.Amount)
	case strings.ContainsRune(c.Account+c.ID+c.Counterparty+c.Memo+c.Key+c.Payment+c.Ticket, 0):
		return fmt.Errorf("a %s has the character U+0000", c.Do)
	}
	return nil
}

// A State is where an ID stands. It only moves down this list.
type State string

const (
	Reserved  State = "reserved"
	Released  State = "released"
	Committed State = "committed"
)

// Approved is the one answer to a screening that lets a payment go on.
const Approved State = "approved"

// Pending answers a reserve or a screening that the core has yet to decide. The wallet asks again, and its other calls do not wait.
const Pending State = "pending"

// The refusals that a wallet passes on. It takes any other for Declined.
const (
	UnknownAccount    = "unknown_account"
	InsufficientFunds = "insufficient_funds"
	Frozen            = "frozen"
	KeyReused         = "key_reused" // The ID is reserved with another ticket.
	Declined          = "declined"   // For a reason of the bank's own, such as screening.
)

// An Answer has a refusal, or else the state of the call's ID, or for a look-up the account's money.
type Answer struct {
	Refusal   string `json:"refusal,omitempty"`
	State     State  `json:"state,omitempty"`
	Available int64  `json:"available,omitempty"`
	Reserved  int64  `json:"reserved,omitempty"`
	Name      string `json:"name,omitempty"`   // For a look-up: its holder's, against which senders' are checked.
	Mirror    int64  `json:"mirror,omitempty"` // For a look-up of Pool: all that has been committed as incoming, less all as outgoing.
	// Unchecked, for a look-up, says that the core has no list of accounts, and so takes any name for one.
	Unchecked bool `json:"unchecked,omitempty"`

	// Reason, beside the refusal of an outgoing payment or of cash, is shown to the customer. It is up to 64 letters, digits, - and _.
	Reason string `json:"reason,omitempty"`
	// Parties, beside a yes to an outgoing payment, is the provider's verified data about the sender: an object of up to
	// 1,024 bytes with a member "originator". Its members replace any of the same names in the payment's party data.
	Parties client.Parties `json:"parties,omitempty"`
}

// A Reservation is an ID that has been reserved, and neither committed nor released.
type Reservation struct {
	ID     string `json:"id"`
	Ticket string `json:"ticket"`
}
