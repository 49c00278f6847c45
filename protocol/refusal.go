package protocol

import "example.com/relay/protocol/wire"

// A Refusal is an ordinary "no" with a stable name that callers can act on.
// Whatever is refused changes nothing.
type Refusal string

// OK is the absence of a refusal.
const OK Refusal = ""

// Refusals by any node.
const (
	Malformed      Refusal = "malformed"
	Unsupported    Refusal = "unsupported" // The protocol allows it, but this node cannot do it.
	NotAuthorized  Refusal = "not_authorized"
	Busy           Refusal = "busy" // A queue is full. The same request may succeed later.
	NotFound       Refusal = "not_found"
	BadAmount      Refusal = "bad_amount"
	BadTerms       Refusal = "bad_terms"
	BadSignature   Refusal = "bad_signature"
	BadCertificate Refusal = "bad_certificate"
	WrongReceiver  Refusal = "wrong_receiver"
	NoCharter      Refusal = "no_charter"
	NameTaken      Refusal = "name_taken"
	Revoked        Refusal = "revoked"   // A key that the payment names is no longer good for new business.
	DiskFull       Refusal = "disk_full" // A ledger or a committee is short of space. The same request may succeed later.
)

// Refusals that concern what is beyond a node's horizon. Neither is an outcome: the payment may have been made long ago.
const (
	TooOld   Refusal = "too_old"  // The node will do nothing about it, or cannot tell what became of it.
	Archived Refusal = "archived" // The answer is in a part of the archive that the node cannot reach.
)

// Refusals by a ledger.
const (
	UnknownAccount    Refusal = "unknown_account"
	AccountExists     Refusal = "account_exists"
	Lookalike         Refusal = "lookalike" // The name can be mistaken for that of another account.
	InsufficientFunds Refusal = "insufficient_funds"
	Overflow          Refusal = "overflow"
	KeyReused         Refusal = "key_reused"
	AttemptOutOfOrder Refusal = "attempt_out_of_order"
	Expired           Refusal = "expired"
	WrongMode         Refusal = "wrong_mode"
	AlreadyExecuted   Refusal = "already_executed"
	AlreadyRefunded   Refusal = "already_refunded"
	Deposed           Refusal = "deposed"      // Another process of the caller's firm has a later term.
	OutOfOrder        Refusal = "out_of_order" // A Write does not follow the last that was committed.
)

// Refusals of a proposal, by a connector or the receiver.
const (
	NoSuchPair         Refusal = "no_such_pair"
	PriceTooLow        Refusal = "price_too_low"
	NoLiquidity        Refusal = "no_liquidity"
	OverLimit          Refusal = "over_limit" // The money is there, but not for this party.
	UntrustedCommittee Refusal = "untrusted_committee"
	TooLittleTime      Refusal = "too_little_time"
	TooMuchTime        Refusal = "too_much_time"
	LedgerSlow         Refusal = "ledger_slow"
	Unavailable        Refusal = "unavailable"
	BadLetter          Refusal = "bad_letter" // An escrow came with a letter that does not open.
)

// Reasons that a payment failed, beyond those above.
const (
	UnknownLedger  Refusal = "unknown_ledger"
	NoRoute        Refusal = "no_route"
	NoCommittee    Refusal = "no_committee"
	TooExpensive   Refusal = "too_expensive"
	LockTooLong    Refusal = "lock_too_long"
	Declined       Refusal = "declined"
	NeedsApproval  Refusal = "needs_approval" // The payment is prompt, and its receiver does not accept automatically.
	Withdrawn      Refusal = "withdrawn"
	Stalled        Refusal = "stalled"
	DeadlinePassed Refusal = "deadline_passed"
)

// Code takes a name that is too long for Malformed, since refusals are kept and passed on.
func (r *Refusal) Code(c *wire.Coder) { wire.Short(c, r, MaxName, Malformed) }

func (r Refusal) Error() string { return string(r) }
