package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// A Check is one way in which a history can be wrong. README.md lists them.
type Check string

// Rule 1: ledgers conserve money, and keep what they committed.
const (
	NoMajority       Check = "no_majority"
	ReplicasDisagree Check = "replicas_disagree"
	BadRecord        Check = "bad_record"
	NotConserved     Check = "not_conserved"
	NegativeBalance  Check = "negative_balance"
	CommitLost       Check = "commit_lost"
	DiskDiscarded    Check = "disk_discarded"
	StrayEscrow      Check = "stray_escrow"
)

// Rule 2: an atomic payment has a valid committee and one verdict.
const (
	InvalidCommittee Check = "invalid_committee"
	BadCertificate   Check = "bad_certificate"
	MixedOutcome     Check = "mixed_outcome"
	ReceiptMissing   Check = "receipt_missing"
	ReceiptUnearned  Check = "receipt_unearned"
	ExecutedLate     Check = "executed_late"
)

// Rule 3: nobody honest loses money.
const (
	ConnectorLost         Check = "connector_lost"
	OverMaxCost           Check = "over_max_cost"
	ChargedWithoutReceipt Check = "charged_without_receipt"
	ChargedForNothing     Check = "charged_for_nothing"
)

// Rule 4: a payment delivers its amount, once, after the receiver signed.
const (
	WrongAmount  Check = "wrong_amount"
	PaidTwice    Check = "paid_twice"
	BadRoute     Check = "bad_route"
	PaidUnsigned Check = "paid_unsigned"
	BadSignature Check = "bad_signature"
)

// Rule 5: money is not held for long.
const (
	HeldTooLong Check = "held_too_long"
	RefundLate  Check = "refund_late"
)

// Rule 6: a receiver that signs in good time is paid.
const TimelyUnpaid Check = "timely_unpaid"

// Rule 7: universal expiries leave time to claim, and every sender gets a true final answer.
const (
	ShortGap         Check = "short_gap"
	Unanswered       Check = "unanswered"
	AnsweredLate     Check = "answered_late"
	RefusedButLocked Check = "refused_but_locked"
)

// What was asked for is what was done, and what customers were told is true.
const (
	WrongTerms      Check = "wrong_terms"
	ModeUntold      Check = "mode_untold"
	ShortExpiry     Check = "short_expiry"
	AttemptsOverlap Check = "attempts_overlap"
	BadReceipt      Check = "bad_receipt"
	FalseOffer      Check = "false_offer"
	ToldWrong       Check = "told_wrong"
)

// The run was a run of this workload.
const (
	DriverStrayed Check = "driver_strayed"
	AttackMissed  Check = "attack_missed"
	EventMissed   Check = "event_missed"
)

// ReplicaUnread is only ever a warning. So is a breach of rule 3 that is excused.
const ReplicaUnread Check = "replica_unread"

// A Finding is all the failures of one check.
type Finding struct {
	Check    Check    `json:"check"`
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
	All      []string `json:"-"` // In order. The examples are the first.
}

const maxExamples = 5

// findings is safe for concurrent use.
type findings struct {
	mu      sync.Mutex
	byCheck map[Check]*Finding
}

func (f *findings) add(check Check, format string, args ...any) {
	example := fmt.Sprintf(format, args...)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byCheck == nil {
		f.byCheck = map[Check]*Finding{}
	}
	found := f.byCheck[check]
	if found == nil {
		found = &Finding{Check: check}
		f.byCheck[check] = found
	}
	found.Count, found.All = found.Count+1, append(found.All, example)
}

func (f *findings) list() (list []Finding, count int) {
	list = []Finding{}
	for found := range maps.Values(f.byCheck) {
		slices.Sort(found.All) // The report is then the same however the work was shared out.
		found.Examples = found.All[:min(found.Count, maxExamples)]
		list, count = append(list, *found), count+found.Count
	}
	slices.SortFunc(list, func(a, b Finding) int { return cmp.Compare(a.Check, b.Check) })
	return list, count
}
