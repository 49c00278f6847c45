package payroll

import (
	"fmt"
	"slices"
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/text/pattern"
	"example.com/relay/internal/text/sheet"
)

// An amount is in its receiver's asset. A file that is known to say otherwise, in whatever place, is refused, whatever total its payer confirms.

// A heading of names has no other words than these.
const (
	person = `beneficiar(y|ies)|holders?|workers?|employees?|staff( member)?|initials|department|dept|team|branch`
	whose  = `first|second|last|full|middle|given|family|other|legal|account|bank|customer|company|supplier|vendor|payee|recipient|receiver`
)

var (
	currencyHeading = pattern.Lazy(`(?i)(^|\PL)(curr?|ccy|devise|moneda|moeda|valuta)($|\PL)|currenc|währung|通貨`)
	// Under these headings, BOB is a person and ALL is everybody.
	nameHeading = pattern.Lazy(`(?i)^\PL*((` + whose + `|` + person + `)(['’]s)?\PL*)*((sur|fore|nick|user)?names?|` + person + `)` +
		`( of (the )?(` + whose + `|` + person + `)( holder)?| on account| \(?as per id)?\PL*$`)
	roundNumber = pattern.Lazy(`(?i)(\pL*)([^\pL\d]*)\b(1(?:\PL?000)+('?s)?)\b[^\pL\d]*(\pL*)`)
	// A title's round number is a scale where it is announced, as in "in 1,000 KES" and "(x1000)".
	roundScale = pattern.Lazy(`(?i)(\bin|\bx|[×(])\s*(1(\PL?000)+s?)\b`)
)

// currencies are the places, beside the column for it, where a file may name a currency.
type currencies struct {
	headed, unsure []sheet.Other
	titles         [][]string // For each of the table's.
	headings       [][]string // For each of its other columns.
}

// findCurrencies refuses a title that gives a scale, which no column of currencies can gainsay.
func (f *file) findCurrencies() error {
	c := &f.currencies
	for _, other := range f.Others {
		found := f.mentions(other.Heading)
		c.headings = append(c.headings, found)
		filled := func(r sheet.Row) bool { return r.Other(other) != "" }
		if unit := f.scaleOf(other.Heading, found); unit != "" && !slices.ContainsFunc(f.Rows, filled) {
			return fmt.Errorf("%v may give the amounts in %q: write them in full, and take that heading out", other, unit)
		}
		if currencyHeading().MatchString(other.Heading) {
			c.headed = append(c.headed, other)
		} else if !nameHeading().MatchString(other.Heading) {
			c.unsure = append(c.unsure, other)
		}
	}
	for _, title := range f.Titles {
		found := f.mentions(title.Text)
		if unit := f.scaleOf(title.Text, found); unit != "" {
			return fmt.Errorf("the title on line %d may give the amounts in %q: write them in full, and take that out of the title", title.Line, unit)
		}
		c.titles = append(c.titles, found)
	}
	return nil
}

// scaleOf returns the scale, if any, of a title that mentions some units.
func (r Reader) scaleOf(title string, units []string) string {
	for _, unit := range units {
		if scale().MatchString(unit) || letterScale().MatchString(unit) {
			return unit
		}
	}
	if parts := roundScale().FindStringSubmatch(title); parts != nil {
		return parts[2]
	}
	for _, parts := range roundNumber().FindAllStringSubmatch(title, -1) {
		before, gap, number, plural, after := parts[1], parts[2], parts[3], parts[4], parts[5]
		if plural != "" || strings.Contains(gap, ":") || r.unit(term{text: before}) != "" || r.unit(term{text: after}) != "" || beginsCurrency(after) {
			return number
		}
	}
	return ""
}

func (f *file) checkCurrency(row sheet.Row, ledger client.Ledger, receiver string) error {
	var wrong error
	check := func(asset, where string) {
		if wrong == nil && asset != "" && !strings.EqualFold(asset, ledger.Asset) {
			wrong = fmt.Errorf("the amount must be in %s, which is what %s gets, and not in %q%s", ledger.Asset, receiver, asset, where)
		}
	}
	elsewhere := func(place any, found ...string) {
		for _, asset := range found {
			check(asset, fmt.Sprintf(`, as %v has it: if that is not the amount's, add a column "currency"`, place))
		}
	}
	if !slices.ContainsFunc(f.Assets, func(asset string) bool { return strings.EqualFold(asset, ledger.Asset) }) {
		check(strings.Join(f.Assets, ","), ", as --currency has it")
	}
	check(row.Cells[assetColumn], "")
	check(f.Units[amountColumn], "")
	if row.Cells[assetColumn] != "" || f.Units[amountColumn] != "" {
		return wrong
	}
	for _, other := range f.currencies.headed {
		elsewhere(other, row.Other(other))
	}
	for _, other := range f.currencies.unsure {
		elsewhere(other, f.mentions(row.Other(other))...)
	}
	for i, other := range f.Others {
		if row.Other(other) == "" || !slices.Contains(f.currencies.headed, other) { // Under "Pay CCY (KES or USD)", the cell says which.
			elsewhere(other, f.currencies.headings[i]...)
		}
	}
	for _, unit := range f.Units {
		elsewhere("the header", f.mentions(unit)...)
	}
	elsewhere("its memo", f.mentions(row.Cells[memoColumn])...)
	for i, found := range f.currencies.titles {
		elsewhere(fmt.Sprint("the title on line ", f.Titles[i].Line), found...)
	}
	return wrong
}
