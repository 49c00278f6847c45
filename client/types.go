package client

import (
	"encoding/json"
	"fmt"
	"time"
)

// Amounts are integers in the smallest unit of the ledger concerned. Accounts
// are addresses such as "L03:1234".

// Decimal writes an amount in whole units: 1250 at scale 2 is "12.50".
func Decimal(amount int64, scale int) string {
	digits := fmt.Sprintf("%.*d", scale+1, amount)
	if point := len(digits) - scale; scale > 0 {
		return digits[:point] + "." + digits[point:]
	}
	return digits
}

// A Mode is how a payment is secured.
type Mode string

const (
	Atomic    Mode = "atomic"    // All hops execute or all refund, on a committee's verdict.
	Universal Mode = "universal" // No notaries: hops release in reverse under timeouts.
	Auto      Mode = "auto"      // Atomic if a route with a committee fits MaxCost. Quote first to learn which.
)

// An Order asks for a payment, or for a quote.
type Order struct {
	// Key makes the order safe to repeat: a sender pays at most once for each
	// key, whatever crashes. A quote needs none.
	Key      string    `json:"key,omitempty"`
	Sender   string    `json:"sender"`
	Receiver string    `json:"receiver"`
	Amount   int64     `json:"amount,omitempty"`   // Exactly what the receiver gets.
	MaxCost  int64     `json:"max_cost,omitempty"` // The most that the sender pays. Optional in a quote.
	Mode     Mode      `json:"mode,omitempty"`     // Auto if empty.
	Deadline time.Time `json:"deadline,omitzero"`  // For the receiver's signature. In 30 s if empty.
	Memo     string    `json:"memo,omitempty"`     // Shown to the receiver, and part of the receipt.

	// MaxLockMS limits how long after the deadline a universal payment can keep the
	// sender's money locked, on any attempt. The wallet chooses if it is zero, as a rule 2 minutes.
	MaxLockMS int64 `json:"max_lock_ms,omitempty"`

	// Urgency is how many hundredths of a percent the sender would pay, within MaxCost,
	// to save a second. Zero asks for the cheapest route, and nil for DefaultUrgency.
	Urgency *int `json:"urgency,omitempty"`

	// Send fixes exactly what the sender pays, fees included, and MinAmount the least that the receiver may get.
	// They take the place of Amount and MaxCost. MinAmount is optional in a quote.
	Send      int64 `json:"send,omitempty"`
	MinAmount int64 `json:"min_amount,omitempty"`
	// Quote is the ID of one, in place of all four. The payment then has exactly its amounts, or fails.
	Quote string `json:"quote,omitempty"`
	// FirmMS asks for a quote that is firm for at least this long.
	FirmMS int64 `json:"firm_ms,omitempty"`

	// Returns is the ID of a payment that the sender has received, and is sending back. Outside a batch,
	// Receiver may then be left out.
	Returns string `json:"returns,omitempty"`
	// Whole, outside a batch, sends all of that payment back, in place of an amount. A Send of zero does not.
	Whole bool `json:"-"`
	// ReceiverName has the order refused unless the receiver's provider has the same name for the account.
	ReceiverName string `json:"receiver_name,omitempty"`
	// Parties is read only by the two providers, and the receipt commits to it.
	Parties Parties `json:"parties,omitempty"`
}

const (
	DefaultUrgency = 100 // One percent for a second.
	MaxUrgency     = 1_000_000
)

// A Quote is what an order would cost now.
type Quote struct {
	ID      string    `json:"id"`      // For Order.Quote,
	Expires time.Time `json:"expires"` // until then.
	// FirmUntil, unless zero, is how long every connector has undertaken to hold its price. No money is set aside.
	FirmUntil time.Time `json:"firm_until,omitzero"`
	// Unchecked, unless nil, says why the receiver's wallet has not said whether the account exists.
	Unchecked *Error `json:"unchecked,omitempty"`

	Mode    Mode   `json:"mode"`
	Amount  int64  `json:"amount"`
	Cost    int64  `json:"cost"` // With all the fees.
	Fees    []Fee  `json:"fees"`
	Rate    string `json:"rate"`     // How much of the receiver's asset one whole unit of the sender's buys, fees apart, to six figures.
	MinSend int64  `json:"min_send"` // The least that would deliver anything on this route.
	Hops    []Hop  `json:"hops"`
	// DelayMS is how long distance and commits should take, if the receiver accepts at once.
	DelayMS int64 `json:"delay_ms"`

	// In universal mode, the longest that the sender's money can stay locked after the deadline:
	// on this route, and on any other that the order allows. Atomic escrows wait for the verdict.
	LockMS    int64 `json:"lock_ms,omitempty"`
	MaxLockMS int64 `json:"max_lock_ms,omitempty"`
	// LockedUntil is when the money is back at the latest, if the payment fails. In atomic mode that needs a quorum of its notaries.
	LockedUntil time.Time `json:"locked_until"`
}

// A Hop is one escrow of a route.
type Hop struct {
	Ledger string    `json:"ledger"`
	Payee  string    `json:"payee"`
	Amount int64     `json:"amount"`
	Expiry time.Time `json:"expiry,omitzero"`

	// Only Trace fills these in, from each ledger's own word.
	State      string    `json:"state,omitempty"` // absent, prepared, executed, refunded or unknown.
	PreparedAt time.Time `json:"prepared_at,omitzero"`
	SettledAt  time.Time `json:"settled_at,omitzero"`
}

// A State is where a payment stands.
type State string

const (
	Pending  State = "pending"  // Under way.
	Offered  State = "offered"  // Incoming, and waiting for the receiver to accept or decline.
	Paid     State = "paid"     // Final.
	Refunded State = "refunded" // Final: money was locked, or may have been, and all of it came back.
	Refused  State = "refused"  // Final: no money was ever locked.
)

// Final reports whether the state can never change.
func (s State) Final() bool { return s == Paid || s == Refunded || s == Refused }

// A Payment is an outgoing or incoming payment, as one end sees it.
type Payment struct {
	ID       string    `json:"id,omitempty"` // Of the latest attempt, the same at both ends.
	Incoming bool      `json:"incoming,omitempty"`
	State    State     `json:"state"`
	Sender   string    `json:"sender"`
	Receiver string    `json:"receiver"`
	Amount   int64     `json:"amount"`
	Mode     Mode      `json:"mode,omitempty"`
	Deadline time.Time `json:"deadline,omitzero"`
	Memo     string    `json:"memo,omitempty"`
	Updated  time.Time `json:"updated,omitzero"`
	Returns  string    `json:"returns,omitempty"` // The ID of the payment that this one sends back.
	// EarlierID is another ID, under which an earlier release may have told of this incoming payment before a restore. Credit only one of the two.
	EarlierID string `json:"earlier_id,omitempty"`

	// The rest is for the sender only.
	Key     string          `json:"key,omitempty"`
	Cost    int64           `json:"cost,omitempty"`
	Fee     int64           `json:"fee,omitempty"`     // The provider's part of the cost.
	Attempt int             `json:"attempt,omitempty"` // How many attempts were refunded before this.
	Hops    []Hop           `json:"hops,omitempty"`
	Failure *Error          `json:"failure,omitempty"`
	Receipt json.RawMessage `json:"receipt,omitempty"` // If paid. "relay verify" checks it.
	// Timeline is only in a trace.
	Timeline *Timeline `json:"timeline,omitempty"`

	// These pass only between the parts of a wallet, and are zero for a client.
	OrderTag uint64 `json:"-"` // The same for every incoming payment that one order makes.
	Prepared int64  `json:"-"` // When its escrow on the wallet's ledger was, in microseconds since 1970.
}

// An Error is a named refusal: of a request, or of a payment.
type Error struct {
	Code    string `json:"code"` // Stable, such as "no_liquidity".
	Message string `json:"message"`
	By      string `json:"by,omitempty"` // The member that refused or stalled, if known.
	// Reason is the word that a provider's screening has given for not_approved, such as "daily_limit".
	Reason string `json:"reason,omitempty"`
	// RetryAfterMS, if set, says that the request had no effect, and when to repeat it. An order's key is then still free.
	RetryAfterMS int64 `json:"retry_after_ms,omitempty"`
}

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// An Event is one change to a payment.
type Event struct {
	Cursor uint64 `json:"cursor"`
	// Ticket comes with an offer that is shown ahead of the wallet's ledger. Keep it, and accept by it in place of the ID.
	Ticket  string  `json:"ticket,omitempty"`
	Payment Payment `json:"payment"`
}

// A Batch hands over many orders and answers in one request. Each order that the
// result does not name has been saved, and its outcome will arrive as an event.
type Batch struct {
	Orders  []Order  `json:"orders,omitempty"`
	Accept  []string `json:"accept,omitempty"` // IDs of offers, or their tickets.
	Decline []string `json:"decline,omitempty"`
}

// MaxBatch is the most items in one batch.
const MaxBatch = 1000

// A BatchResult names the items that were not taken in, by their place in each list.
type BatchResult struct {
	Orders  map[int]*Error `json:"orders,omitempty"`
	Accept  map[int]*Error `json:"accept,omitempty"`
	Decline map[int]*Error `json:"decline,omitempty"`
}

// An Account is a customer's money and choices.
type Account struct {
	Account    string `json:"account"`
	Asset      string `json:"asset"`
	Scale      int    `json:"scale"`
	Available  int64  `json:"available"`
	Held       int64  `json:"held"` // Locked in outgoing payments.
	AutoAccept bool   `json:"auto_accept"`
	Standing   string `json:"standing"`       // active, frozen or closed.
	Name       string `json:"name,omitempty"` // Its holder's, against which senders' are checked.

	// The same two in digits. A balance is the one number that can pass 2^53, beyond which JavaScript rounds.
	AvailableText string `json:"available_text"`
	HeldText      string `json:"held_text"`
}

// A History is a page of ended payments, newest first.
type History struct {
	Events []Event `json:"events"`
	Before uint64  `json:"before,omitempty"` // Pass it to get the next page. Zero at the end.
}

// Info describes a wallet and the network that it sees.
type Info struct {
	Ledger  string   `json:"ledger"`
	Ready   bool     `json:"ready"`   // It has caught up with its ledger.
	Unheard int      `json:"unheard"` // Connectors, wallets and notaries that it has tried in vain to reach, or knows nothing of.
	Ledgers []Ledger `json:"ledgers"`
	// Restored says that its ledger has at some time been restored from a backup, and so may have forgotten keys.
	Restored bool `json:"restored,omitempty"`
	// Scopes are those of the caller's token, if that is a named one.
	Scopes []Scope `json:"scopes,omitempty"`
}

// A Ledger says how to display a ledger's amounts.
type Ledger struct {
	ID    string `json:"id"`
	Asset string `json:"asset"`
	Scale int    `json:"scale"`
}

// A Key is an Ed25519 public key as a JSON Web Key. An Open Payments application signs with its private half.
type Key struct {
	Type  string `json:"kty"` // "OKP".
	Curve string `json:"crv"` // "Ed25519".
	X     string `json:"x"`   // The key, in unpadded base64url.

	// The wallet fills these in.
	ID        string `json:"kid,omitempty"`
	Algorithm string `json:"alg,omitempty"`
	Use       string `json:"use,omitempty"`
}

// A Grant is what an account's holder has allowed an Open Payments application to do.
type Grant struct {
	ID      string    `json:"id"`
	Client  string    `json:"client"` // The application's wallet address.
	Created time.Time `json:"created"`
	Allows  []string  `json:"allows"` // In the words of the consent page.

	Suspended bool `json:"suspended,omitempty"` // Until it is confirmed: see Suspended.
}
