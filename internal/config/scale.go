package config

import (
	"strings"

	"golang.org/x/text/currency"
)

// wholeInISO has the currencies that have no minor unit in ISO 4217. The library follows the CLDR, which also gives none
// to those whose coins are little used, such as TZS and IQD. A bank may well count their cents.
const wholeInISO = "BIF CLP DJF GNF ISK JPY KMF KRW PYG RWF UGX VND VUV XAF XOF XPF"

// UsualScale returns a currency's decimal places, if it is legal tender and both the CLDR and ISO 4217 give it those.
func UsualScale(asset string) (scale int, sure bool) {
	for all := currency.Query(); all.Next(); {
		if code := all.Unit().String(); strings.EqualFold(code, asset) {
			scale, _ = currency.Standard.Rounding(all.Unit())
			return scale, scale > 0 || strings.Contains(wholeInISO, code)
		}
	}
	return 0, false
}
