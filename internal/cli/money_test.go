package cli

import (
	"strings"
	"testing"
)

func TestAmountsAsPeopleWriteThem(t *testing.T) {
	shillings := currency{ID: "kenya", Asset: "KES", Scale: 2}
	for text, want := range map[string]string{
		"12.50 KES":         "12.50 KES",
		"12.5kes":           "12.50 KES",
		"0.01":              "0.01 KES",
		"1.000":             "1.00 KES",
		"1,234,567":         "1,234,567.00 KES",
		"90071992547409.91": "90,071,992,547,409.91 KES",

		"90071992547409.92":    "not between",
		"99999999999999999999": "not between",
		"0":                    "not between",
		"12.505":               "finer than",
		"12.50 EUR":            "holds KES",
		"1e3":                  "holds KES",
		"12,50":                "not an amount",
		"0,500":                "not an amount",
		"-5":                   "not an amount",
		"":                     "not an amount",
	} {
		amount, err := shillings.parse(text)
		if err != nil && (strings.HasSuffix(want, " KES") && want != "holds KES" || !strings.Contains(err.Error(), want)) ||
			err == nil && shillings.format(amount) != want {
			t.Errorf("%q: got %d, %v; want %s", text, amount, err, want)
		}
	}
	// A connector's margin can be negative.
	for amount, want := range map[int64]string{-5: "-0.05 KES", -50000: "-500.00 KES", -123456: "-1,234.56 KES", 0: "0.00 KES"} {
		if got := shillings.format(amount); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	if got := (currency{Asset: "JPY"}).format(1500); got != "1,500 JPY" {
		t.Errorf("got %s", got)
	}
}
