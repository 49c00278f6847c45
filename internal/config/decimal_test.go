package config

import (
	"fmt"
	"strings"
	"testing"
)

func TestAPriceIsReadExactlyAndOnlyOneWayUp(t *testing.T) {
	kenya, uganda := &Ledger{Asset: "KES", Scale: 2}, &Ledger{Asset: "UGX"}
	for text, want := range map[string]string{
		"28.45 UGX per KES": "[2000 569] 0.0351494 KES per UGX", "28.45 ugx per kes": "[2000 569]", " 0.035 KES per UGX ": "[7 2] 0.035 KES per UGX",
		"28.45": "which way up", "28.45 UGX per USD": "which way up", "28,45 UGX per KES": "not a price", "0.0 UGX per KES": "above zero", "-1 UGX per KES": "not a price",
		"28.45 KES/UGX": "write '28.45 UGX per KES' if you mean what currency markets do, or else '28.45 KES per UGX'", "28.45 UGX / KES": "either way up",
		"1e3 UGX per KES": "not a price", "9999999999999999999.1 KES per UGX": "too many digits", "": "not a price",
	} {
		rate, err := ParsePrice(text, kenya, uganda)
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprint(rate, " ", FormatPrice(rate, kenya, uganda))
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q is read as %s", text, got)
		}
	}
}
