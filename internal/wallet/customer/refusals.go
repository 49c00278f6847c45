package customer

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

// An Answer is called once, with a result or with a refusal.
type Answer[T any] func(T, *client.Error)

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

// Explain puts a refusal in plain words. by is who refused, and may be empty, or several names that Several has joined.
func Explain(refusal protocol.Refusal, by string) *client.Error {
	words := explanations[refusal]
	by, reason := cutReason(by)
	if reason != "" {
		words += " (" + reason + ")"
	}
	first, _, several := strings.Cut(by, separator)
	switch {
	case refusal == protocol.Unavailable && several:
		words = by + " do not answer: they are down, cut off or overloaded"
	case refusal == protocol.Unavailable && by != "":
		words = by + " does not answer: it is down, cut off or overloaded"
	case by != "":
		words = by + ": " + cmp.Or(words, "refused")
	case refusal == protocol.Stalled:
		words = "the receiver may have been paid, but no signature came back in time: ask it before you pay again"
	}
	return &client.Error{Code: string(refusal), Message: cmp.Or(words, "refused"), By: first, Reason: reason}
}

const separator = ", " // No name has one.

// Several names the parties that are together the cause of a refusal.
func Several(names []string) string { return strings.Join(names, separator) }

// Halted is why an order ends that has waited in vain for its provider's word after a restore.
const Halted protocol.Refusal = "halted"

// KeyAhead is why an order fails whose key has a time that our ledger finds too far ahead.
const KeyAhead protocol.Refusal = "key_ahead"

// ClocksDiffer is why an order ends that has waited in vain for some party's clock to be put right.
const ClocksDiffer protocol.Refusal = "clocks_differ"

// ReasonUnknown is why an order ends that was refunded early, if nobody who knows the cause can be asked.
const ReasonUnknown protocol.Refusal = "reason_unknown"

// LostInRestore is why a universal order is refunded whose ledger has lost its end, if nobody can bring that back.
const LostInRestore protocol.Refusal = "lost_in_restore"

var explanations = map[protocol.Refusal]string{
	protocol.UnknownLedger:      "no wallet serves the receiver's ledger",
	protocol.UnknownAccount:     "there is no such account",
	protocol.NotAuthorized:      "the account exists, but its ledger has not let the wallet act for it: a wallet must watch an account to take payments for it, and own one to pay from it. A connector is paid at its treasury account, if it has one: add -treasury to its address",
	protocol.Unsupported:        "cannot do what this payment needs",
	protocol.NotFound:           "there is no such payment",
	protocol.KeyReused:          "this key was already used for a different order",
	protocol.InsufficientFunds:  "the sender's balance is too low",
	protocol.AccountFrozen:      "the account is frozen, and only its provider or its ledger's operator can lift that, whichever froze it",
	Halted:                      "was restored from a backup while the order was under way",
	KeyAhead:                    "the key is a UUIDv7 whose time is over 5 minutes ahead: correct the clock that made it, and use a new key",
	ClocksDiffer:                "has a clock that differs from the ledgers' time",
	NotApproved:                 "the sender's provider has not approved the payment",
	TooLittle:                   "after the fees, what is sent would deliver nothing, or less than min_amount",
	PriceMoved:                  "prices have moved since the quote: ask for another",
	QuoteExpired:                "the quote has expired: ask for another",
	BadQuote:                    "this wallet did not give that quote for this sender and receiver",
	NoOriginal:                  "the sender has received no payment with that id from the receiver, or it is too old to return",
	HolderInDoubt:               "the account has changed hands, and its provider's wallet has lost which holder the original payment belongs to: ask the provider, and send an ordinary payment",
	protocol.OverReturn:         "the payment's returns would come to more than was received, or would number more than 16",
	protocol.NoMatch:            "has no such account in that name",
	protocol.CloseMatch:         "has a name for the account that is close to that, and not the same: ask the receiver how it is written",
	protocol.NoName:             "has no name for the account, and so cannot confirm one",
	AlreadyDebited:              "the sender was debited for a payment with this key, which a restore of the ledger has lost: ask the bank before you pay again",
	AlreadyPosted:               "the bank has posted a payment with this key, or a return of the same payment, which a restore of the ledger has lost: ask the bank before you pay again",
	AlreadyEnded:                "an order with this key ended unpaid, and a restore of the ledger has lost the reason: use a new key to try again",
	PossibleRepeat:              "the reason is lost, and may be that the receiver's bank had posted this order before a restore: ask the receiver before you pay again",
	PoolShort:                   "the sender's bank has too little money in its pooled account",
	protocol.NoRoute:            "no chain of connectors joins the two ledgers in this mode, among those that the provider and the connectors allow",
	OriginatorChanged:           "the provider changed its data about the sender while the order waited, so order it again with a new key",
	NoOriginator:                "the provider has no verified data about the sender, and sends no payment without it",
	PartiesTooLong:              "the order's parties are too long to go with the provider's data about the sender: send at most 1,024 bytes",
	protocol.BadAmount:          "the amount is too large: on every route it would cost more than one payment can move",
	protocol.NoCommittee:        "no route's parties trust enough of the same notaries",
	protocol.TooExpensive:       "every route costs more than max_cost",
	protocol.LockTooLong:        "every route within max_cost could lock the money for longer than max_lock_ms after the deadline",
	protocol.NoSuchPair:         "does not trade between those ledgers",
	protocol.PriceTooLow:        "asks more than was offered",
	protocol.NoLiquidity:        "cannot take so much now: the payment is beyond its free money, its ceiling or its largest payment",
	protocol.OverLimit:          "will not tie up more money for this sender, receiver or corridor just now",
	protocol.Revoked:            "has heard that a key which the payment names was revoked",
	protocol.UntrustedCommittee: "does not trust the committee",
	protocol.NoCharter:          "no committee of notaries is running whose charter covers the deadline",
	protocol.TooLittleTime:      "too little time is left",
	protocol.TooMuchTime:        "the deadline is too far away",
	protocol.LedgerSlow:         "a ledger on the route is slow or out of reach",
	protocol.Unavailable:        "a party that the payment needs does not answer: it is down, cut off or overloaded",
	protocol.Busy:               "too many payments are under way",
	protocol.DiskFull:           "the ledger, or the payment's committee of notaries, is short of disk space and takes no new work",
	protocol.TooOld:             "the key, or the payment to be returned, is from beyond the ledger's horizon. An old key may have paid then: check that before you use a new one",
	protocol.Archived:           "that is in a part of the ledger's archive which is out of reach, until the ledger's operator brings it back. A payment there may have been made",
	protocol.Declined:           "the receiver declined",
	protocol.NeedsApproval:      "the receiver has stopped accepting payments automatically",
	protocol.Withdrawn:          "the payment was stuck on its way, and was called off",
	ReasonUnknown:               "the receiver declined, or the payment was called off on its way, and the receiver's ledger could not show which",
	LostInRestore:               "a restore of the ledger may have lost how this payment ended, so it was refunded: if it was told as paid before, the receiver may no longer have the money",
	protocol.Stalled:            "took its escrow and did not pass the payment on, or the signature back, as agreed",
	protocol.DeadlinePassed:     "the deadline passed, and no signature came back from the receiver",
	protocol.Expired:            "the deadline passed before any money was locked",
}

// Explained reports whether we have words of our own for a refusal.
func Explained(refusal protocol.Refusal) bool { return explanations[refusal] != "" }

// RetryAfter is how long a caller is asked to wait before it repeats a call that found no room. The window turns over twice in that time.
const RetryAfter = time.Second

// Later refuses a call that has had no effect, and may well succeed if it is repeated.
func Later(why string) *client.Error {
	return &client.Error{Code: string(protocol.Busy), Message: why, RetryAfterMS: RetryAfter.Milliseconds()}
}
