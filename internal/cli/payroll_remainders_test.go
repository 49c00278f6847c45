package cli

import (
	"testing"

	"example.com/relay/lab/bugs"
)

func TestAHeadingThatEndsInAPersonHidesNoCurrency(t *testing.T) {
	bugs.Open(t, 3160, bugs.Always)
	for _, heading := range []string{"Message to beneficiary", "Note to employee", "Remarks for staff"} {
		wantRead(t, map[string]string{"to,amount," + heading + "\nkenya:2,500,January salary in USD\n": notKES})
	}
	wantRead(t, map[string]string{"to,amount,All amounts in USD\nkenya:2,500,\n": notKES})
}

func TestAScaleIsRefusedInItsOtherUsualForms(t *testing.T) {
	bugs.Open(t, 3161, bugs.Always)
	for _, title := range []string{"Wages (Thousand Kenyan Shillings)", "Unit: 1000 KES", "Wages in KES 1000s", "Wages (KES mln)", "Wages (kKES)"} {
		wantRead(t, map[string]string{title + "\nto,amount\nkenya:2,500\n": "the title on line 1 may give the amounts in"})
	}
}
