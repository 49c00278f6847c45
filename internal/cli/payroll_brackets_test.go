package cli

import (
	"strings"
	"testing"

	"example.com/relay/lab/bugs"
)

func TestACurrencyInTheHeadingOfAKnownColumnIsRead(t *testing.T) {
	bugs.Open(t, 3165, bugs.Always)
	wantRead(t, map[string]string{
		"to,amount,memo (amounts in USD)\nkenya:2,500,January\n": notKES,
		"to,amount,currency (USD)\nkenya:2,500,\n":               notKES,
	})
}

func TestAScaleInFiguresOrInACellIsRefused(t *testing.T) {
	bugs.Open(t, 3166, bugs.Always)
	for _, text := range []string{
		"Wages (10³ KES)\nto,amount\nkenya:2,500\n",
		"Wages in 100 KES\nto,amount\nkenya:2,500\n",
		"to,amount,currency,unit\nkenya:2,500,KES,thousands\n",
	} {
		if got := readPayroll(t, text); strings.HasPrefix(got, paidInKES) {
			t.Errorf("%q is read as %s", text, got)
		}
	}
}
