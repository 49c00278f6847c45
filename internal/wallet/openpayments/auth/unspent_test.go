package auth

import (
	"testing"

	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/lab/bugs"
)

func TestAGrantThatCountsAsUsedUpShowsNoMoreThanItPaid(t *testing.T) {
	bugs.Open(t, 3200, bugs.Always)
	g := &Grant{Access: []Access{{Type: records.Payments, Limits: &Limits{Debit: &records.Amount{Value: 2500}}}}}
	pending, now := Spend{Debit: records.Amount{Value: 1000}}, day("2027-01-01")
	if err := g.Spend(&pending, now); err != nil {
		t.Fatal(err)
	}
	g.exhaust(now)
	g.Spent.Settle(pending, 1000)
	if paid, _ := g.Paid(now, records.Asset{}); paid.Value > 1000 {
		t.Errorf("it has paid 1000, and shows %d as spent", paid.Value)
	}
}
