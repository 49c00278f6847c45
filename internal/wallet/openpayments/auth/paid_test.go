package auth

import (
	"testing"

	"example.com/relay/internal/wallet/openpayments/records"
)

func TestAGrantThatCountsAsUsedUpStaysSoHoweverItsPaymentsEnd(t *testing.T) {
	for _, sent := range []int64{0, 1000} {
		limits := &Limits{Debit: &records.Amount{Value: 2500}, Receive: &records.Amount{Value: 2000}}
		g, now := &Grant{Access: []Access{{Type: records.Payments, Limits: limits}}}, day("2027-01-01")
		pending := Spend{Debit: records.Amount{Value: 1000}, Receive: records.Amount{Value: 900}}
		if err := g.Spend(&pending, now); err != nil {
			t.Fatal(err)
		}
		g.exhaust(now)
		g.Spent.Settle(pending, sent)
		if g.Spend(&Spend{Debit: records.Amount{Value: 1}}, now) == nil {
			t.Errorf("once a payment under way has sent %d, it may spend more", sent)
		}
	}
}
