package cli

import (
	"testing"
)

func TestAHeadingThatEndsInAPersonHidesNoCurrency(t *testing.T) {
	for _, heading := range []string{"Message to beneficiary", "Note to employee", "Remarks for staff"} {
		wantRead(t, map[string]string{"to,amount," + heading + "\nkenya:2,500,January salary in USD\n": notKES})
	}
	wantRead(t, map[string]string{"to,amount,All amounts in USD\nkenya:2,500,\n": notKES})
	wantRead(t, map[string]string{
		"to,amount,Currency: USD\nkenya:2,500,\n":                     notKES,
		"to,amount,currency,Figures in thousands\nkenya:2,500,KES,\n": "may give the amounts in",
		"to,amount,Pay CCY (KES or USD)\nkenya:2,500,KES\n":           paidInKES,
	})
	for _, heading := range []string{"Name on account", "Employee name (as per ID)", "Surname", "first_name", "Account holder", "Employee's name"} {
		wantRead(t, map[string]string{"to,amount," + heading + "\nkenya:2,500,BOB\n": paidInKES})
	}
}

func TestAScaleIsRefusedInItsOtherUsualForms(t *testing.T) {
	for _, title := range []string{"Wages (Thousand Kenyan Shillings)", "Unit: 1000 KES", "Wages in KES 1000s", "Wages (KES mln)", "Wages (kKES)", "Wages (Mio. KES)", "Wages (KES MM)"} {
		wantRead(t, map[string]string{title + "\nto,amount\nkenya:2,500\n": "the title on line 1 may give the amounts in"})
	}
}

func TestAScaleInAnotherLanguageIsRefusedThoughTheCurrencyIsStated(t *testing.T) {
	wantConfirmed(t, "Mishahara kwa maelfu\nto,amount,currency\nkenya:2,500,KES\n", "KES")
}
