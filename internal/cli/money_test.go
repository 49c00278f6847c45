package cli

import (
	"strings"
	"testing"
)

func TestAmountsAsPeopleWriteThem(t *testing.T) {
	shillings := currency{ID: "kenya", Asset: "KES", Scale: 2}
	for text, want := range map[string]string{
		"12.50 KES":           "12.50 KES",
		"12.5kes":             "12.50 KES",
		"0.01":                "0.01 KES",
		"1.0000":              "1.00 KES",
		"0.500":               "0.50 KES",
		"KES 5000":            "5,000.00 KES",
		"kes5,000.5":          "5,000.50 KES",
		" 5 000  KES ":        "5,000.00 KES",
		"5\u202f000\u00a0KES": "5,000.00 KES",
		"1,234,567":           "1,234,567.00 KES",
		"90071992547409.91":   "90,071,992,547,409.91 KES",

		"90071992547409.92":    "not between",
		"99999999999999999999": "not between",
		"0":                    "not between",
		"12.5051":              "finer than",
		"250.000":              "write 250000 KES, or 250 ",
		"KES 1.250":            "write 1250 KES, or 1.25 ",
		"EUR 5":                "holds KES",
		"5 00":                 "not an amount",
		"1.000.000":            "not an amount",
		"1,000 000":            "not an amount",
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

func TestNoAmountIsReadInOneOfTwoWays(t *testing.T) {
	for scale, refused := range map[int][]string{0: {"5.000", "5.000 X1"}, 3: {"5.000", "5,000", "1.234"}, 8: {"X1 1,234"}} {
		for _, text := range refused {
			if amount, err := (currency{Asset: "X1", Scale: scale}).parse(text); err == nil || !strings.Contains(err.Error(), "two ways") {
				t.Errorf("%q at scale %d: got %d, %v", text, scale, amount, err)
			}
		}
	}
	for text, want := range map[string]int64{"1.2340": 1234, "1234": 1234000, "1,234.000": 1234000, "X1 5": 5000} {
		if amount, err := (currency{Asset: "X1", Scale: 3}).parse(text); amount != want {
			t.Errorf("%q: got %d, %v", text, amount, err)
		}
	}
}

func TestTooManyDecimalsAreNotAdvisedAsThousands(t *testing.T) {
	_, err := currency{Asset: "EUR", Scale: 2}.parse("12.345")
	if err == nil || strings.Contains(err.Error(), "12345") || !strings.Contains(err.Error(), "finer than the smallest unit") {
		t.Error(err)
	}
}
