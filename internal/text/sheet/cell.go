// Package sheet reads tables as people save them from a spreadsheet, and writes cells that a spreadsheet takes for text.
package sheet

import (
	"bytes"
	"encoding/json"
	"regexp"
	"strings"
	"unicode"
)

// formula matches where a spreadsheet may find one in a stranger's text. A reader that splits lines at semicolons or tabs,
// as most of Europe's do, takes no notice of quotation marks in the middle of its cell. So a cell may begin after any of those.
var formula = regexp.MustCompile(`(^|[;\t\r\n])([\pZ"]*[-=+@＝＋－＠])`)

// Cell writes text so that a spreadsheet runs none of it: what could begin a formula follows an apostrophe.
// Text that is more than a plain name is quoted. Package csv would quote only for a reader that splits at commas.
func Cell(text string) string {
	if harmless(text) {
		return text
	}
	text = formula.ReplaceAllString(text, "$1'$2")
	if strings.IndexAny(strings.TrimLeft(text, " "), "\t\r\n") == 0 {
		text = "'" + text
	}
	if strings.ContainsAny(text, ",;\"\t\r\n |") {
		return `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
	}
	return text
}

// JSONCell is Cell for a JSON object, in which an apostrophe would change a value. Once compacted, it can have
// a semicolon only in a string, and no tab or line break, so an escape hides every formula.
func JSONCell(text string) string {
	var compact bytes.Buffer
	if formula.MatchString(text) && json.Compact(&compact, []byte(text)) == nil {
		text = strings.ReplaceAll(compact.String(), ";", `\u003b`)
	}
	return Cell(text)
}

// harmless spares most names and keys the search for a formula, which is a tenth of an export's time.
func harmless(text string) bool {
	return !strings.HasPrefix(text, "-") && !strings.ContainsFunc(text, func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r) && r != ':' && r != '-' && r != '_'
	})
}
