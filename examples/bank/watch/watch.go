// Package watch is the least that screening can be: it looks for a watched name in a payment's party data.
package watch

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"example.com/relay/client"
)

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
		texts = append(texts, plain(fmt.Sprint(token)))
	}
	all := strings.Join(texts, "\n")
	return all != "" && slices.ContainsFunc(names, func(name string) bool {
		name = plain(name)
		return name != "" && strings.Contains(all, name)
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
