package payroll

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/currency"

	"example.com/relay/client"
)

// This file finds the currencies that some text names. One is known by its code, its sign or its English name.
// Where a title says what its amounts are in, any word counts, whether or not we know it.

func oneOf(words string) *regexp.Regexp {
	return regexp.MustCompile(`^(?i:` + strings.Join(strings.Fields(words), "|") + `)$`)
}

var (
	word   = regexp.MustCompile(`\pL{0,3}\p{Sc}|[\pL\pM]+`)
	goesOn = regexp.MustCompile(`^ \pL`)
	sign   = regexp.MustCompile(`\p{Sc}`)
	// shared, homonym and meanings have between them the names in ISO 4217. A homonym, which may be a code, is also a word or somebody's name.
	shared = oneOf(`bol[ií]var(e?s)? dinars? dirhams? dobras? dollars? francs? guilders? kr[oó]n(a|or|ur|e|er) kwachas? liras? manats? ouguiyas?
		pesos? pounds riy?als? ro?ubles? rupees? shillings? shs f?cfa`)
	homonym = oneOf(`balboas? col[oó]n(es)? c[oó]rdobas? dong drams? florins? guaran[ií]s? kina kip lari leks? leones? le[iu] leva? loti marks?
		pound pula rands? rea(l|is) riels? sol(es)? som tala won
		all bam bob cop cup gel mad mop nad pen ron rub sos top try`)
	// stating is how a title leads up to its currency, and aside is what else may follow that.
	stating = regexp.MustCompile(`(?i)(currency|(amounts?|figures|values|wages|salar(y|ies)|pay(roll|ments?|able)?|paid|stated|denominated|expressed)\PL+in)[^\pL\d]+$`)
	aside   = oneOf(`jan(uary)? feb(ruary)? mar(ch)? apr(il)? may june? july? aug(ust)? sep(t|tember)? oct(ober)? nov(ember)? dec(ember)?
		q week full advance arrears lieu code`)
)

// meanings have the names that show their code. Any other name has its file refused, even if it is the receiver's currency.
var meanings = func() map[string]string {
	codes := map[string]string{}
	for entry := range strings.SplitSeq(`AFN afghani, AOA kwanza, AUD australian dollar, BDT taka, BOB boliviano, BRL brazilian real, BTN ngultrum,
		CAD canadian dollar, CHF swiss franc, CNY renminbi, CNY rmb, CNY yuan, CVE escudo, CZK koruna, ERN nakfa, ETB birr, EUR euro, GBP sterling,
		GHS cedi, GMD dalasi, GTQ quetzal, HTG gourde, HNL lempira, HUF forint, IDR rupiah, ILS shekel, ILS sheqel, INR indian rupee, JPY yen, JPY 円,
		KES kenya shilling, KES kenyan shilling, KES ksh, KRW korean won, KZT tenge, MGA ariary, MKD denar, MMK kyat, MNT tugrik, MOP pataca, MVR rufiyaa,
		MXN mexican peso, MYR ringgit, MZN metical, NGN naira, PHP philippine peso, PLN zloty, PLN złoty, SZL lilangeni, THB baht, TJS somoni,
		TZS tanzanian shilling, TZS tsh, UAH hryvnia, UGX ugandan shilling, UGX ush, USD us dollar, VUV vatu, ZAR african rand`, ",") {
		code, name, _ := strings.Cut(strings.TrimSpace(entry), " ")
		codes[name], codes[name+"s"] = code, code
	}
	return codes
}()

// mentions finds a currency anywhere in a title. In a cell, and for a homonym, it must stand alone, or in brackets, or after "in".
func (r Reader) mentions(text string, title bool) (found []string) {
	const longestName = 3 // Words, as in "South African rand".
	places := word.FindAllStringIndex(text, -1)
	at := func(i int) string { return text[places[i][0]:places[i][1]] }
	nextFound := len(places) + longestName
	for i, place := range slices.Backward(places) {
		w, before, after := at(i), text[:place[0]], text[place[1]:]
		meaning := cmp.Or(meanings[strings.ToLower(w)], meanings[strings.ToLower(at(max(i-1, 0))+" "+w)])
		code, named := inUse[strings.ToUpper(w)] || r.isAsset(w), meaning != "" || shared.MatchString(w) || sign.MatchString(w)
		placed := strings.HasSuffix(before, "(") && strings.HasPrefix(after, ")") || i > 0 && strings.EqualFold(at(i-1), "in")
		stated := title && stating.MatchString(before[max(len(before)-64, 0):])
		var counts bool
		switch {
		case homonym.MatchString(w) && code:
			counts = (w == strings.ToUpper(w) || r.isAsset(w)) && (placed || len(places) == 1)
		case homonym.MatchString(w) && !named:
			counts = (placed || w == strings.ToLower(w) && (len(places) == 1 || title)) && !goesOn.MatchString(after)
		case code:
			counts = placed || len(places) == 1 || title
		case named:
			counts = placed || title || i == len(places)-1 && i < longestName || i > 1 && strings.EqualFold(at(i-2), "in")
		}
		if counts || stated && nextFound >= i+longestName && !aside.MatchString(w) {
			found, nextFound = append(found, cmp.Or(meaning, w)), i
		}
	}
	return found
}

// inUse leaves out the codes of the past, many of which are words.
var inUse = func() map[string]bool {
	codes := map[string]bool{}
	for all := currency.Query(); all.Next(); {
		codes[all.Unit().String()] = true
	}
	return codes
}()

func (r Reader) isAsset(text string) bool {
	return slices.ContainsFunc(r.Ledgers, func(l client.Ledger) bool { return strings.EqualFold(l.Asset, text) })
}
