package payroll

import (
	"fmt"
	"slices"
	"strings"

	"example.com/relay/internal/text/pattern"
)

// Any text may give a currency or a scale, in any language. So a file is paid unasked only if all its text is on the short
// list of what cannot. For any other file, the payer confirms the totals.

var (
	year  = `(19|20)\d\d`
	named = `(` + strings.Join(strings.Fields(months), "|") + `)`
	date  = pattern.Lazy(`(?i)\b(` + year + `-\d\d(-\d\d)?|\d\d?[./]\d\d?[./]` + year + `|([0-3]?\d )?` + named + `([ -]` + year + `)?|(for|q[1-4]) ` + year + `)\b`)
	inert = oneOf(`wages? salar(y|ies) pay(roll|ments?)? bonus(es)? allowances? amounts? net gross advance arrears in of for and the`)
	gaps  = pattern.Lazy(`[\s,;:()-]+`)
	// A heading of names says nothing else only if it has no figure and no sign.
	onlyWords = pattern.Lazy(`^[\pL\s_.:'’()-]*$`)
	aside     = pattern.Lazy(`[(\[（\p{Sc}]`)
	// Names are written so, and Ang, Dola and Lira are people.
	capitalised = pattern.Lazy(`^\p{Lu}\p{Ll}+$`)
)

// understood reports whether some text has only dates, words of pay, and the code of an asset.
func understood(text, asset string) bool {
	return !slices.ContainsFunc(gaps().Split(date().ReplaceAllString(text, " "), -1), func(w string) bool {
		return w != "" && !inert().MatchString(w) && !strings.EqualFold(w, asset)
	})
}

// onlyName reports whether a cell under a heading of names has no remark in brackets, and no word that is surely a unit.
func (r Reader) onlyName(text, asset string) bool {
	return !aside().MatchString(text) && !slices.ContainsFunc(termsOf(text), func(t term) bool {
		return !capitalised().MatchString(t.text) && r.isPlainUnit(t.text) && !strings.EqualFold(t.text, asset)
	})
}

// unclear quotes the first few texts of a file that are not understood, each once and with its place.
func (f *file) unclear(payments []*Row, totals Totals) (quoted []string) {
	const most = 5
	var common string // What is said of the whole file may name an asset only if every row has it.
	if len(totals) == 1 {
		common = totals[0].ledger.Asset
	}
	seen := map[[2]string]bool{}
	note := func(text, asset string, line int) {
		if key := [2]string{text, asset}; len(quoted) < most && !seen[key] {
			if seen[key] = true; !understood(text, asset) {
				quoted = append(quoted, fmt.Sprintf("%.80q on line %d", text, line))
			}
		}
	}
	for _, title := range f.Titles {
		note(title.Text, common, title.Line)
	}
	for _, unit := range f.Units {
		note(unit, common, f.HeaderLine)
	}
	ofNames := make([]bool, len(f.Others))
	for i, other := range f.Others {
		if ofNames[i] = nameHeading().MatchString(other.Heading) && onlyWords().MatchString(other.Heading); !ofNames[i] {
			note(other.Heading, common, f.HeaderLine)
		}
	}
	for _, total := range f.Rows[len(payments):] { // It speaks of every row, and has no name.
		for _, column := range []int{assetColumn, memoColumn, senderColumn} {
			note(total.Cells[column], common, total.Line)
		}
		for _, other := range f.Others {
			note(total.Other(other), common, total.Line)
		}
	}
	for i := 0; i < len(payments) && len(quoted) < most; i++ {
		row, asset := f.Rows[i], f.ledgerOf(payments[i]).Asset
		note(row.Cells[memoColumn], asset, row.Line)
		for j, other := range f.Others {
			if text := row.Other(other); !ofNames[j] || !f.onlyName(text, asset) {
				note(text, asset, row.Line)
			}
		}
	}
	return quoted
}
