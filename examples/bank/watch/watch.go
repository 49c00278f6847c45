// Package watch is the least that screening can be: it looks for a watched name in a payment's party data.
package watch

import (
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"example.com/relay/client"
)

// An account's address is found only as a whole text, since "japan:1" has the same words as the start of a postal one.
var address = regexp.MustCompile(`^\S+:\S+$`)

// Finds reports whether any text in some party data has one of the names, whatever its case, accents and punctuation.
// It reads the data as JSON, since the same text can be escaped in many ways. What it cannot read, it does not pass.
func Finds(parties client.Parties, names []string) bool {
	var texts []string
	decoder := json.NewDecoder(strings.NewReader(string(parties)))
	decoder.UseNumber()
	for token, err := decoder.Token(); err != io.EOF; token, err = decoder.Token() {
		if err != nil {
			return true
		}
		text := fmt.Sprint(token)
		if address.MatchString(text) && slices.Contains(names, text) {
			return true
		}
		texts = append(texts, plain(text))
	}
	all := strings.Join(texts, "\n")
	return all != "" && slices.ContainsFunc(names, func(name string) bool {
		words := plain(name)
		return words != "" && strings.Contains(all, words) && !address.MatchString(name)
	})
}

func plain(text string) string {
	return strings.Join(strings.Fields(strings.Map(func(r rune) rune {
		switch {
		case unicode.In(r, unicode.Mn, unicode.Cf), strings.ContainsRune("'’ʼ", r):
			return -1
		case !unicode.In(r, unicode.L, unicode.M, unicode.N):
			return ' '
		}
		return r
	}, cases.Fold().String(strings.ToUpper(norm.NFKD.String(text))))), " ")
}
