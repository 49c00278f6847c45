package cli

import (
	"testing"
)

func TestACurrencyInTheHeadingOfAKnownColumnIsRead(t *testing.T) {
	wantRead(t, map[string]string{
		"to,amount,memo (amounts in USD)\nkenya:2,500,January\n": notKES,
		"to,amount,currency (USD)\nkenya:2,500,\n":               notKES,
	})
}

func TestAScaleInFiguresOrInACellIsRefused(t *testing.T) {
	for _, text := range []string{
		"Wages (10³ KES)\nto,amount\nkenya:2,500\n",
		"Wages (KES 10^3)\nto,amount\nkenya:2,500\n",
		"Wages /1000\nto,amount\nkenya:2,500\n",
		"Wages in 100 KES\nto,amount\nkenya:2,500\n",
		"to,amount,currency,unit\nkenya:2,500,KES,thousands\n",
	} {
		wantConfirmed(t, text)
	}
}
