package cli

import (
	"testing"
)

func TestAScaleBesideItsCurrencyIsRefused(t *testing.T) {
	for _, title := range []string{"Wages (KShs million)", "Wages (thousand KES)", "WAGES (KES THOUSAND)", "Amounts in 1000 KES", "Wages (KES000)", "Wages (KESm)"} {
		wantRead(t, map[string]string{title + "\nto,amount\nkenya:2,500\n": "the title on line 1 may give the amounts in"})
	}
}

func TestAHeadingThatMentionsAPersonHidesNoCurrency(t *testing.T) {
	for _, heading := range []string{"Beneficiary reference", "Staff notes"} {
		wantRead(t, map[string]string{"to,amount," + heading + "\nkenya:2,500,January salary in USD\n": notKES})
	}
}
