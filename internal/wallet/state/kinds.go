package state

import (
	"bytes"
	"strings"
)

// A restore of the ledger may have lost any later change to a row, and a thief of the wallet's key may have written any row.
// So to the rows a theft is a restore. This file says what each does to every kind of row, and a View acts on that.

// A fate is what becomes of a row that is in doubt.
type fate uint8

const (
	// A harmless row stands. A false value does no more than its deletion would, or than a thief could do without it.
	harmless fate = iota
	// A rebuilt row is withheld until the wallet has written it again from what its ledger has.
	rebuilt
	// A suspended row is withheld until its customer or the provider has confirmed it.
	suspended
)

// A kind is all the rows whose keys have a prefix.
type kind struct {
	prefix         string
	restore, theft fate
	vouchedAs      string // If set, Vouch ends the doubt of them all at once.
	shelvedAs      string // Likewise, but only for those on the shelf, which are too many to list.
}

// The things for which the provider or the wallet can vouch after a theft.
const (
	Names     = "names"
	Holders   = "holders"
	Deletions = "deletions"
	OldBills  = "old bills"
)

// vouchedRows has, for each of those, the theft after which that was done. No thief can guess it, and no restore puts it in doubt.
const vouchedRows = "confirmed "

// grantRows are the only ones whose lost changes the wallet makes again from what it remembers.
const grantRows = "op/grant/"

// kinds has every row that can be written. No prefix begins with another.
var kinds = []kind{
	// What lets somebody in, moves money, or speaks for a customer.
	{prefix: "accounts/token/", restore: suspended, theft: suspended},
	{prefix: "choice/", restore: suspended, theft: suspended},
	{prefix: "choices/confirmed", restore: suspended, theft: suspended},
	{prefix: "choices/default", restore: suspended}, // Each load sets it by the configuration, so a thief's does not last.
	{prefix: "fees", theft: suspended},              // The provider repeats lost changes of these two during the halt.
	{prefix: "names/", theft: suspended, vouchedAs: Names},
	{prefix: "originator/", theft: suspended, vouchedAs: Names},
	{prefix: "orders/", restore: suspended, theft: suspended}, // One goes on only if the ledger has its escrow.
	{prefix: grantRows, restore: suspended, theft: suspended},
	{prefix: "op/keys/", restore: suspended, theft: suspended},
	{prefix: "op/incoming-payment/", restore: suspended, theft: suspended, shelvedAs: OldBills},
	{prefix: "op/quote/", theft: suspended}, // None is ever changed.

	// What the ledger's history can tell again.
	{prefix: "accounts/holder/", theft: rebuilt, vouchedAs: Holders}, // The provider repeats lost closings.
	{prefix: "op/outgoing-payment/", restore: rebuilt, theft: rebuilt},
	{prefix: "op/restore", restore: rebuilt, theft: rebuilt},
	{prefix: "sweeps", restore: rebuilt, theft: rebuilt},
	// How far something has followed that history. After a restore it is only behind, and after a theft it may be ahead.
	{prefix: "bank/began", theft: rebuilt},
	{prefix: "bank/cursor", theft: rebuilt},
	{prefix: "bank/unmarked", theft: rebuilt},
	{prefix: "hooks/owed/", theft: rebuilt},
	{prefix: "op/place", theft: rebuilt},

	// These name the restore, the theft or the provider's token for which they count, or are combined with it.
	{prefix: "accounts/freezes"},
	{prefix: "accounts/generation/"},
	{prefix: vouchedRows},
	{prefix: "op/tokens"},
	{prefix: keepsakesRow}, // Each is checked against the key that it is for.
	// These only make the wallet take more care, or do something again.
	{prefix: "accounts/clock"},
	{prefix: "bank/gap/"},
	{prefix: "bank/prefix/"},
	{prefix: "offers have tickets"},
	{prefix: "op/recount/"},
	// A thief could as well delete the provider's lists, and the provider repeats their lost changes during the halt.
	{prefix: "policy"},
	// No answer is ever changed, and a thief could sign for those offers itself.
	{prefix: "answers/"},
	// Indexes, which lead only to records that have fates of their own.
	{prefix: "op/allowed/"},
	{prefix: "op/charge/"},
	{prefix: "op/of/"},
	{prefix: "op/paid/"},
	{prefix: "op/pending/"},
	{prefix: "op/repeat/"},
	{prefix: "op/unread/"},
	// What was fixed once, at the first start or at an upgrade. It is the only copy, so to change it is to delete it.
	{prefix: "hooks/naming"},
	{prefix: "hooks/placed"},
	{prefix: "hooks/refunds"},
	{prefix: "hooks/unnamed"},
	{prefix: "migrated/"},
	{prefix: "old transfers"},
	{prefix: "tags' secret"},
	{prefix: "unrecorded"}, // The first load after a theft ends it at the present.
}

// kindOf trusts no row that has none.
func kindOf(key string) (_ kind, listed bool) {
	for _, k := range kinds {
		if strings.HasPrefix(key, k.prefix) {
			return k, true
		}
	}
	return kind{restore: suspended, theft: suspended}, false
}

// judge withholds a row's value if its fate says so. The row is still found, so that nobody takes it for deleted.
func (v View) judge(r Row) Row {
	if !r.Doubted {
		return r
	}
	k, _ := kindOf(r.Key)
	genuine := r.sinceTheft && k.theft == suspended // A rebuilt row costs nobody a confirmation, and its keeper expects to write it again.
	robbed := v.Robbed() && !genuine && k.theft != harmless && (k.vouchedAs == "" || v.AwaitsWord(k.vouchedAs))
	restored := k.restore != harmless && (v.restored || !v.Robbed()) // With neither, its own writer has put it in doubt.
	if robbed || restored {
		r.Withheld, r.stated, r.Value = true, r.Value, nil
	}
	return r
}

// AwaitsWord reports whether there has been a theft since somebody last vouched for something.
func (v View) AwaitsWord(what string) bool {
	if !v.Robbed() {
		return false
	}
	row, _ := v.stored(vouchedRows + what)
	return !bytes.Equal(row.Value, v.theft[:])
}

// Vouch ends that.
func (t *Tx) Vouch(what string) {
	if t.AwaitsWord(what) {
		t.Vital()
		t.Set(Row{Key: vouchedRows + what, Value: bytes.Clone(t.theft[:])})
	}
}
