package payroll

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/text/pattern"
	"example.com/relay/internal/text/sheet"
)

// An amount's own text and asset decide its value. The other rows can only have it refused.

var (
	lastMark = pattern.Lazy(`([.,])(\d+)\D*$`)
	// In half of the world 5.000 is five thousand, and 5,000 is five.
	twoReadings = pattern.Lazy(`^\D*[1-9]\d{0,2}([.,])\d{3}\D*$`)
	// oneDigitOff is what a slip makes of that.
	oneDigitOff   = pattern.Lazy(`^\D*[1-9]\d{0,2}[.,](\d\d|\d{4})\D*$`)
	threeDecimals = pattern.Lazy(`\.\d{3}`)
	exponent      = pattern.Lazy(`\d[eE][-+]?\d+$`)
	// grouped begins with a number that has its commas where any country puts them between thousands.
	grouped = pattern.Lazy(`^\D*[1-9]\d{0,2}(,\d{2,3})*,\d{3}($|\D)`)
	// worded is a number with a comma, and what follows it.
	worded = pattern.Lazy(`^(\D*\d+(?:,\d+)+(?:\.\d+)?)([^\d,%].*)$`)
	// measured goes on to what was paid for. A measure that is not listed only has its row refused.
	measured    = pattern.Lazy(`(?i)^[^,]*,\d{3}(\.\d+)? (hours|hrs|days|km|kg|units|pieces)\b`)
	otherMark   = strings.NewReplacer(".", ",", ",", ".")
	apostrophes = strings.NewReplacer("'", " ", "’", " ")
)

// markOf returns the decimal mark that an amount shows its writer to use, or "" if it could be either.
func markOf(amount string) string {
	switch last := lastMark().FindStringSubmatch(amount); {
	case last == nil, twoReadings().MatchString(amount):
		return ""
	case strings.Count(amount, last[1]) > 1:
		return otherMark.Replace(last[1])
	default:
		return last[1]
	}
}

// habits are what a file's amounts show of how it was written. Each map has, for a mark, the first line that shows it.
type habits struct {
	decimal   map[string]int
	sure      map[string]int // It is the decimal mark, even if that line has a digit too few or too many.
	thousands map[string]int
	fine      bool // Some amount has over two decimals.
}

func habitsOf(t *sheet.Table) habits {
	h := habits{decimal: map[string]int{}, sure: map[string]int{}, thousands: map[string]int{}}
	for _, row := range t.Rows {
		text := row.Cells[amountColumn]
		mark := markOf(text)
		if mark == "" {
			continue
		}
		h.decimal[mark] = cmp.Or(h.decimal[mark], row.Line)
		if !oneDigitOff().MatchString(text) {
			h.sure[mark] = cmp.Or(h.sure[mark], row.Line)
		}
		if other := otherMark.Replace(mark); strings.Contains(text, other) {
			h.thousands[other] = cmp.Or(h.thousands[other], row.Line)
		} else if len(lastMark().FindStringSubmatch(text)[2]) > 2 {
			h.fine = true
		}
	}
	return h
}

// number rewrites an amount with a decimal point. One like 5.000 has decimals if its asset has three, and otherwise thousands.
func number(ledger client.Ledger, text string) string {
	plain := apostrophes.Replace(text)
	switch two := twoReadings().FindStringSubmatch(text); {
	case two != nil && ledger.Scale < 3:
		return strings.ReplaceAll(plain, two[1], "")
	case two != nil:
		return threeDecimals().ReplaceAllString(strings.ReplaceAll(plain, ",", "."), "${0}0")
	case markOf(text) == ",":
		return otherMark.Replace(plain)
	}
	return plain
}

// bearsOut reports whether the file shows that a mark before three digits means what number takes it for.
func (f *file) bearsOut(ledger client.Ledger, mark string) bool {
	h, other := f.habits, otherMark.Replace(mark)
	if ledger.Scale < 3 {
		return h.decimal[mark] == 0 && (h.thousands[mark] != 0 || h.decimal[other] != 0 && !h.fine)
	}
	return h.decimal[other] == 0 && h.sure[mark] != 0 && mark != string(f.Separator)
}

func (f *file) amount(ledger client.Ledger, row sheet.Row) (int64, error) {
	text := row.Cells[amountColumn]
	switch two := twoReadings().FindStringSubmatch(text); {
	case text == "":
		return 0, errors.New("it has no amount")
	case exponent().MatchString(text):
		return 0, fmt.Errorf("%q has an exponent, so the spreadsheet may have rounded it: format the column as plain numbers", text)
	case two != nil && !f.bearsOut(ledger, two[1]):
		return 0, fmt.Errorf("%q can be read in two ways: write it with no mark between thousands, and not with just three decimals", text)
	case oneDigitOff().MatchString(text) && f.habits.thousands[markOf(text)] != 0:
		return 0, fmt.Errorf("%q may have a digit too few or too many, since line %d has %q between thousands: correct one of them", text, f.habits.thousands[markOf(text)], markOf(text))
	}
	for _, longer := range row.Longer(amountColumn) {
		bare := longer
		if parts := worded().FindStringSubmatch(longer); parts != nil && f.mayEndAmount(parts[2]) {
			bare = parts[1]
		}
		if _, err := f.Amount(ledger.ID, number(ledger, bare)); err == nil || grouped().MatchString(longer) && !measured().MatchString(longer) {
			return 0, fmt.Errorf("its amount could be %s or %s: put the whole amount in quotation marks, or write it with a point and two decimals", text, longer)
		}
	}
	amount, err := f.Amount(ledger.ID, number(ledger, text))
	if refusal, ok := errors.AsType[*client.Error](err); ok && !strings.Contains(refusal.Message, text) {
		err = fmt.Errorf("the amount %q: %s", text, refusal.Message)
	}
	return amount, err
}
