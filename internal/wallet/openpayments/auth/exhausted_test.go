package auth

import (
	"testing"

	"example.com/relay/internal/wallet/openpayments/records"
)

func TestAGrantThatIsUsedUpShowsNoMoreThanItsLimit(t *testing.T) {
	g := &Grant{Access: []Access{{Type: records.Payments, Limits: &Limits{Debit: &records.Amount{Value: 2500}}}}}
	pending, now := Spend{Debit: records.Amount{Value: 1000}}, day("2027-01-01")
	if err := g.Spend(&pending, now); err != nil {
		t.Fatal(err)
	}
	g.exhaust(now)
	g.Spent.Settle(pending, 1000)
	if paid, _ := g.Paid(now, records.Asset{}); paid.Value > 2500 {
		t.Errorf("it has spent %d", paid.Value)
	}
}
