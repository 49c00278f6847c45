package payroll

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/currency"

	"example.com/relay/client"
	"example.com/relay/internal/sheet"
)

// An amount is in its receiver's asset. A file that may say otherwise, in whatever place, is refused.

// plainCodes are no word or name, in whatever case.
const plainCodes = "USD|EUR|GBP|JPY|CHF|CNY|AUD|AED|INR|ZAR|NGN|UGX|TZS"

const currencyNames = "dollars?|euros?|pounds|sterling|shillings?|[ktu]shs?|shs|francs|rupees?|pesos|dinars?"

const aCurrency = `(?i:` + plainCodes + `|\pL{0,3}\p{Sc}|([\pL.]+ )?(` + currencyNames + `))`

var (
	currencyHeading = regexp.MustCompile(`(?i)(^|\PL)(curr?|ccy|devise|moneda|moeda|valuta)($|\PL)|currenc|währung|通貨`)
	// Under these headings, BOB is a person and ALL is everybody.
	nameHeading  = regexp.MustCompile(`(?i)name|employee|staff|initials|department|dept|team|branch`)
	currencyWord = regexp.MustCompile(`^` + aCurrency + `$`)
	// codeInTitle leaves out ALL STAFF, and finds "in ALL".
	codeInTitle = regexp.MustCompile(`(?:(?i:\bin|currency)\W+|[(\[])([A-Za-z]{3})\b(?:\W*$|[)\],.;])|\b((?i)` + plainCodes + `|` + currencyNames + `)\b` +
		`|(\p{Sc})|\bin ([A-Z]{3}) (?:for|per|as|at)\b`)
)

// currencies are the places, beside the column for it, where a file may name a currency.
type currencies struct {
	headed, unsure []sheet.Other
	titles         []sheet.Title // Each has only the code.
}

func (f *file) findCurrencies() {
	c := &f.currencies
	for _, other := range f.Others {
		if currencyHeading.MatchString(other.Heading) {
			c.headed = append(c.headed, other)
		} else if !nameHeading.MatchString(other.Heading) {
			c.unsure = append(c.unsure, other)
		}
	}
	for _, title := range f.Titles {
		for _, found := range codeInTitle.FindAllStringSubmatch(title.Text, -1) {
			if code := strings.Join(found[1:], ""); f.isCurrency(code) {
				c.titles = append(c.titles, sheet.Title{Line: title.Line, Text: code})
			}
		}
	}
}

func (r Reader) isCurrency(text string) bool {
	if text == "" {
		return false
	}
	if _, err := currency.ParseISO(text); err == nil && text == strings.ToUpper(text) {
		return true
	}
	return currencyWord.MatchString(text) || slices.ContainsFunc(r.Ledgers, func(l client.Ledger) bool { return strings.EqualFold(l.Asset, text) })
}

func (f *file) checkCurrency(row sheet.Row, ledger client.Ledger, receiver string) error {
	var wrong error
	stated := false
	check := func(asset, where string) {
		if stated = stated || asset != ""; wrong == nil && asset != "" && !strings.EqualFold(asset, ledger.Asset) {
			wrong = fmt.Errorf("the amount must be in %s, which is what %s gets, and not in %q%s", ledger.Asset, receiver, asset, where)
		}
	}
	elsewhere := func(asset string, place any) {
		check(asset, fmt.Sprintf(`, as %v has it: if that is not the amount's, add a column "currency"`, place))
	}
	check(row.Cells[assetColumn], "")
	check(f.Units[amountColumn], "")
	if stated {
		return wrong
	}
	for _, other := range f.currencies.headed {
		elsewhere(row.Other(other), other)
	}
	for _, other := range f.currencies.unsure {
		if cell := row.Other(other); f.isCurrency(cell) {
			elsewhere(cell, other)
		}
	}
	if memo := row.Cells[memoColumn]; f.isCurrency(memo) {
		elsewhere(memo, "its memo")
	}
	for _, title := range f.currencies.titles {
		elsewhere(title.Text, fmt.Sprint("the title on line ", title.Line))
	}
	return wrong
}
