package api

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/accounts"
	"example.com/relay/internal/wallet/accounts/fees"
	"example.com/relay/internal/wallet/state"
)

// feesID names the tariffs that a theft of the wallet's key has suspended. They are the provider's alone to confirm.
const feesID = "fees"

func suspendedTariffs(v state.View) (all []client.Tariff) {
	for _, r := range fees.Suspended(v) {
		all = append(all, client.Tariff{To: r.To, Fixed: int64(r.Fixed), BasisPoints: int64(r.BasisPoints), Most: int64(r.Most)})
	}
	return all
}

func describeFees(v state.View) string {
	all := suspendedTariffs(v)
	if len(all) == 0 {
		return ""
	}
	words := "these fees, which a thief may have set; none is charged until you confirm them, and to set any fee discards them all"
	for _, t := range all {
		words += fmt.Sprintf("; to %s, %d minor units and %s%%", cmp.Or(t.To, "any ledger"), t.Fixed, client.Decimal(t.BasisPoints, 2))
		if t.Most != 0 {
			words += fmt.Sprintf(", at most %d", t.Most)
		}
	}
	return words
}

// confirmFees sets them anew, so that they are checked and in the audit log. It leaves out ledgers that the network no longer has.
func (s *server) confirmFees(r *request) error {
	_, err := s.changeTariffs(r, func(inForce []client.Tariff, ledgers []client.Ledger) ([]client.Tariff, error) {
		gone := func(t client.Tariff) bool { return accounts.CheckLedger(t.To, ledgers) != nil }
		return append(inForce, slices.DeleteFunc(suspendedTariffs(s.core.rows.Peek()), gone)...), nil // One of the two is empty.
	})
	return err
}
