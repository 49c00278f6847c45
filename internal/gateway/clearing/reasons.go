package clearing

import (
	"fmt"

	"example.com/relay/client"
	"example.com/relay/client/banking"
)

// reasons gives each cause its code from the standard's list. The first row that fits is taken, either way.
// docs/guides/gateway.md has the same table, and a test compares them.
var reasons = [...]struct{ cause, code string }{
	// What the network says.
	{banking.UnknownAccount, "AC03"}, {banking.UnknownAccount, "AC01"}, {banking.UnknownAccount, "AC04"},
	{banking.Frozen, "AC06"},
	{"pool_short", "AM04"},
	{"no_liquidity", "AM23"}, {"over_limit", "AM23"},
	{"too_little", "AM09"}, {"too_expensive", "AM09"}, {"over_return", "AM09"},
	{"bad_amount", "AM12"},
	{"no_route", "CNOR"}, {"unknown_ledger", "CNOR"}, {"no_committee", "CNOR"},
	{"expired", "AB01"}, {"deadline_passed", "AB01"}, {"too_little_time", "AB01"}, {"stalled", "AB01"}, {"unavailable", "AB01"}, {"busy", "AB01"},
	{"no_match", "BE01"},
	{"parties_too_long", "RR07"},
	{"no_original", "AG09"},

	// What the gateway finds.
	{"invalid", "FF01"},
	{"bad_time", "DT01"},
	{"wrong_currency", "AM03"},
	{"bad_debtor", "AC02"},
	{"unknown_bank", "RC04"},
	{"duplicate", "AM05"},
	{"never_received", "AG09"},
}

func reasonFor(cause string) string {
	for _, r := range reasons {
		if r.cause == cause {
			return r.code
		}
	}
	return "MS03"
}

// refusalFor puts a hub's code in the words of the bank's contract.
func refusalFor(code string) string {
	for _, r := range reasons {
		if r.code == code && (r.cause == banking.UnknownAccount || r.cause == banking.Frozen) {
			return r.cause
		}
	}
	return banking.Declined
}

func refuse(cause, format string, args ...any) *client.Error {
	return &client.Error{Code: cause, Message: fmt.Sprintf(format, args...)}
}
