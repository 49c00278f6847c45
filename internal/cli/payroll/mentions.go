package payroll

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/currency"

	"example.com/relay/client"
	"example.com/relay/internal/text/pattern"
)

// This file finds the units that some text names: currencies, by code, sign or English name, and scales such as thousands.
// A unit counts wherever it stands, in a title as in a cell. Only a word with another meaning can be excused, by being part of a name.
// Do not add to these lists. No list has every word, and understood.go has the payer confirm whatever they miss.

func oneOf(words string) func() *regexp.Regexp {
	return pattern.Lazy(`^(?i:` + strings.Join(strings.Fields(words), "|") + `)$`)
}

const months = `jan(uary)? feb(ruary)? mar(ch)? apr(il)? may june? july? aug(ust)? sep(t|tember)? oct(ober)? nov(ember)? dec(ember)?`

var (
	word = pattern.Lazy(`\S+@\S+|\pL{0,3}\p{Sc}|[\pL\pM\d]+`)
	sign = pattern.Lazy(`\p{Sc}`)
	// shared, homonym and meanings have between them the names in ISO 4217.
	shared = oneOf(`bol[ií]vare?s dinars? dirhams? dobras? dollars? francs? guilders? kr[oó]n(a|or|ur|e|er) kwachas? liras? manats? ouguiyas?
		pesos? pounds reais riy?als? ro?ubles? rupees? shillings? shs f?cfa usd[tc] dola d[oó]lar(es)? dollar[io] yuro доллар\pL* евро`)
	// A homonym is also a word, an abbreviation or somebody's name.
	homonym = oneOf(`balboas? bol[ií]var col[oó]n(es)? c[oó]rdobas? dong drams? euro florins? guaran[ií]s? kina kip lari leks? leones? le[iu] leva? loti
		marks naira pound pula rands? real riels? sol(es)? som sterling taka tala won yen yuan amd cad cdf php rm rp rs cents thousand million`)
	// An everyday word is a code only in capitals.
	everyday = oneOf(`all bam bob cop cup gel mad mop nad pen ron rub sos top try`)
	// An issuer makes a currency of the homonym that follows it.
	issuer = oneOf(`african? albanian? armenian? bangladeshi? botswanan? brazil(ian)? british bulgarian? cambodian? chin(a|ese) egypt(ian)? georgian? guinean?
		japan(ese)? korean? lao(s|tian)? leban(on|ese) leonean lesotho moldovan? nigerian? peru(vian)? romanian? sa samoan? sudan(ese)? syrian? uk
		aruban? kyrgyz(stani?)? nicaraguan? panama(nian)? paraguay(an)? rican? uzbek(istani?)? venezuelan? vietnam(ese)?`)
	scale = oneOf(`hundreds thousands? millions? billions? lakhs? crores? cents mn mln bn bln tsd 000s?`)
	// letterScale is one only after a currency.
	letterScale = oneOf(`k m mm mio mil`)

	// The words of pay, and those that only link others, make no name of a homonym beside them.
	pay = oneOf(`amounts? figures values? wages? salar(y|ies) pay(rolls?|ments?|able|outs?)? paid bonus(es)? allowances? fees? totals? net gross
		currency equivalents? rates? accounts? denominated based`)
	month = oneOf(months)
	link  = oneOf(`in of for and or at as per to by on from is are the this only each q fy week month full advance arrears lieu cash local code`)
)

// meanings have the names that show their code. Any other name has its file refused, even if it is the receiver's currency.
var meanings = func() map[string]string {
	codes := map[string]string{}
	for entry := range strings.SplitSeq(`AFN afghani, AOA kwanza, AUD australian dollar, BAM convertible mark, BDT taka, BOB boliviano, BRL brazilian real, BTN ngultrum,
		CAD canadian dollar, CHF swiss franc, CNY renminbi, CNY rmb, CNY yuan, CVE escudo, CZK koruna, ERN nakfa, ETB birr, EUR euro, GBP sterling, GBP pound sterling,
		GHS cedi, GMD dalasi, GTQ quetzal, HTG gourde, HNL lempira, HUF forint, IDR rupiah, ILS shekel, ILS sheqel, INR indian rupee, JPY yen, JPY 円,
		KES kenya shilling, KES kenyan shilling, KES ksh, KRW korean won, KZT tenge, MGA ariary, MKD denar, MMK kyat, MNT tugrik, MOP pataca, MVR rufiyaa,
		MXN mexican peso, MYR ringgit, MZN metical, NGN naira, PHP philippine peso, PLN zloty, PLN złoty, SZL lilangeni, THB baht, TJS somoni,
		TZS tanzanian shilling, TZS tsh, UAH hryvnia, UGX ugandan shilling, UGX ush, USD us dollar, VUV vatu, ZAR african rand`, ",") {
		code, name, _ := strings.Cut(strings.TrimSpace(entry), " ")
		codes[name], codes[name+"s"] = code, code
	}
	return codes
}()

// A term is a word, with those that only a space or a hyphen parts from it.
type term struct {
	text, previous, next string
}

// joinedScale is one that is written as a part of its currency, as in "EURm" and "KES000".
var joinedScale = pattern.Lazy(`\b(\pL{3,4}?)(k|m|mn|bn|000s?)\b`)

// leadingScale is a short one before a code, as in "kKES" and "Mio. EUR".
var leadingScale = pattern.Lazy(`\b(?:([kmKM])|((?i)mio|mm)\.? )([A-Z]{3})\b`)

func (r Reader) partScales(text string) string {
	text = leadingScale().ReplaceAllStringFunc(text, func(w string) string {
		parts := leadingScale().FindStringSubmatch(w)
		if code := parts[3]; (inUse[code] || r.isAsset(code)) && r.isPlainUnit(code) && !r.isAsset(w) {
			return code + " " + parts[1] + parts[2]
		}
		return w
	})
	return joinedScale().ReplaceAllStringFunc(text, func(w string) string {
		if parts := joinedScale().FindStringSubmatch(w); r.isPlainUnit(parts[1]) && inCapitals(w[:2]) {
			return parts[1] + " " + parts[2]
		}
		return w
	})
}

func termsOf(text string) (terms []term) {
	end := 0
	for i, place := range word().FindAllStringIndex(text, -1) {
		t := term{text: text[place[0]:place[1]]}
		gap := text[end:place[0]]
		endsNumber := i > 0 && utf8.RuneCountInString(gap) == 1 && unicode.IsDigit(rune(text[end-1]))
		if endsNumber || !scale().MatchString(t.text) {
			t.text = strings.TrimFunc(t.text, unicode.IsDigit)
		}
		if i > 0 && (gap == " " || gap == "-") {
			t.previous, terms[i-1].next = terms[i-1].text, t.text
		}
		terms, end = append(terms, t), place[1]
	}
	return terms
}

func isPlain(w string) bool {
	return w == "" || pay().MatchString(w) || link().MatchString(w) || month().MatchString(w)
}

// inName reports whether a homonym is part of a name, as in "Li Yuan" and "CAD team", but not "Acme CAD" or "Acme Rand payroll".
// Nor is one beside another unit, as in "KES million".
func (r Reader) inName(t term) bool {
	if r.isPlainUnit(t.previous) || r.isPlainUnit(t.next) || scale().MatchString(t.text) && beginsCurrency(t.next) {
		return false
	}
	if issuer().MatchString(t.previous) || strings.EqualFold(t.previous, "in") && t.text != "real" {
		return false
	}
	alike := inCapitals(t.previous) == inCapitals(t.text)
	return !isPlain(t.next) || !isPlain(t.previous) && alike && !pay().MatchString(t.next)
}

// beginsCurrency reports whether a word is the first of some currency's full name, as "Kenyan" is.
func beginsCurrency(w string) bool {
	first := strings.ToLower(w) + " "
	for name := range meanings {
		if strings.HasPrefix(name, first) {
			return true
		}
	}
	return issuer().MatchString(w)
}

// isPlainUnit reports whether a word is a currency or a scale, and has no other meaning.
func (r Reader) isPlainUnit(w string) bool {
	return w != "" && !homonym().MatchString(w) && !everyday().MatchString(w) && r.unit(term{text: w}) != ""
}

func inCapitals(w string) bool { return w == strings.ToUpper(w) }

func meaning(words ...string) string { return meanings[strings.ToLower(strings.Join(words, " "))] }

// unit returns the currency or scale that a word stands for, if any.
func (r Reader) unit(t term) string {
	w := t.text
	if code := meaning(t.previous, w); code != "" || w == "" {
		return code
	}
	var counts bool
	switch {
	case everyday().MatchString(w):
		counts = (inCapitals(w) || r.isAsset(w)) && !r.inName(t)
	case homonym().MatchString(w):
		counts = !r.inName(t)
	case inUse[w], r.isAsset(w), meaning(w) != "", shared().MatchString(w), sign().MatchString(w), scale().MatchString(w):
		counts = true
	case inUse[strings.ToUpper(w)], inCapitals(w) && wasCode(w):
		counts = !r.inName(t)
	case letterScale().MatchString(w):
		counts = !homonym().MatchString(t.previous) && r.unit(term{text: t.previous}) != ""
	}
	if !counts {
		return ""
	}
	return cmp.Or(meaning(w), w)
}

func (r Reader) mentions(text string) (found []string) {
	for _, t := range termsOf(r.partScales(text)) {
		if unit := r.unit(t); unit != "" {
			found = append(found, unit)
		}
	}
	return found
}

// mayEndAmount reports whether some text after a number leaves it a sum of money, and not a date, a quantity or an address.
func (r Reader) mayEndAmount(text string) bool {
	terms := termsOf(text)
	if len(terms) == 0 {
		return true
	}
	first := terms[0]
	return pay().MatchString(first.text) || link().MatchString(first.text) || r.unit(first) != ""
}

// inUse leaves out the codes of the past, many of which are words. It begins with those that the library lacks.
var inUse = func() map[string]bool {
	codes := map[string]bool{"MRU": true, "SLE": true, "VED": true, "VES": true, "XCG": true, "ZWG": true, "ZWL": true}
	for all := currency.Query(); all.Next(); {
		codes[all.Unit().String()] = true
	}
	return codes
}()

func wasCode(w string) bool {
	unit, err := currency.ParseISO(w)
	return err == nil && unit != currency.XXX
}

func (r Reader) isAsset(text string) bool {
	return slices.ContainsFunc(r.Ledgers, func(l client.Ledger) bool { return strings.EqualFold(l.Asset, text) })
}
