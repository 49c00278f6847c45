package payroll

import (
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"example.com/relay/client"
)

// Totals are what a file's receivers get, with one for each asset.
type Totals []total

type total struct {
	ledger client.Ledger // Of those that hold the asset, the one with the most decimals.
	sum    *big.Rat      // In whole units, since two ledgers of one asset may differ in their smallest.
}

func inUnits(amount int64, ledger client.Ledger) *big.Rat {
	return new(big.Rat).SetFrac(big.NewInt(amount), new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(ledger.Scale)), nil))
}

func (r Reader) totalsOf(rows []*Row) (totals Totals) {
	byAsset := map[string]total{}
	for _, row := range rows {
		ledger := r.ledgerOf(row)
		t, begun := byAsset[ledger.Asset]
		if !begun {
			t = total{ledger, new(big.Rat)}
		} else if ledger.Scale > t.ledger.Scale {
			t.ledger = ledger
		}
		t.sum.Add(t.sum, inUnits(row.Amount, ledger))
		byAsset[ledger.Asset] = t
	}
	for _, asset := range slices.Sorted(maps.Keys(byAsset)) {
		totals = append(totals, byAsset[asset])
	}
	return totals
}

func (t total) String() string {
	number := t.sum.FloatString(t.ledger.Scale)
	if twoReadings().MatchString(number) {
		number += "0"
	}
	return number + " " + t.ledger.Asset
}

// String writes them as Confirm takes them.
func (totals Totals) String() string {
	var texts []string
	for _, t := range totals {
		texts = append(texts, t.String())
	}
	return strings.Join(texts, " + ")
}

// Confirm compares some totals with what the payer has stated: an amount and its asset for each, in any order, with + between them.
func (r Reader) Confirm(totals Totals, stated string) error {
	parts := strings.Split(stated, "+")
	for _, t := range totals {
		equal := func(part string) bool {
			amount, err := r.Amount(t.ledger.ID, part)
			named := strings.Contains(strings.ToUpper(part), strings.ToUpper(t.ledger.Asset))
			// The sum may be more than any one amount can be.
			return strings.TrimSpace(part) == t.String() || named && err == nil && inUnits(amount, t.ledger).Cmp(t.sum) == 0
		}
		if len(parts) != len(totals) || !slices.ContainsFunc(parts, equal) {
			return fmt.Errorf("the rows add up to %v, and --total is %q", totals, stated)
		}
	}
	return nil
}
