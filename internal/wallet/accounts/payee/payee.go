// Package payee keeps the names of a provider's customers, and compares them with what senders believe.
package payee

import (
	"slices"
	"strings"
	"unicode/utf8"

	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

const rows = "names/"

// Name returns that of an account's holder, or is empty. It may be a thief's, and is for the provider to check.
func Name(v state.View, account string) string {
	row, _ := v.Get(rows + account)
	return string(row.Stated())
}

// Vouched is Name, but is empty while that is suspended. A thief may have given its own account a shop's name.
func Vouched(v state.View, account string) string {
	row, _ := v.Get(rows + account)
	return string(row.Value)
}

// Suspended reports whether any name is. It may read them all.
func Suspended(v state.View) bool {
	if v.AwaitsWord(state.Names) {
		for row := range v.Scan(rows, "", false) {
			if row.Withheld {
				return true
			}
		}
	}
	return false
}

// SetName saves one, or deletes it if it is empty.
func SetName(t *state.Tx, account, name string) {
	if name == "" {
		t.Delete(rows + account)
	} else {
		t.Set(state.Row{Key: rows + account, Value: []byte(name)})
	}
}

// Valid reports whether some text can be a name.
func Valid(name string) bool {
	return len(name) <= protocol.MaxPayeeName && utf8.ValidString(name) && len(words(name)) > 0
}

// Compare is OK if two names have the same words, whatever their order, case, width and punctuation.
// They are a close match if they differ only in accents, in spaces, in one slip of the keys, or in words that one of them leaves out or cuts to an initial.
func Compare(given, held string) protocol.Refusal {
	one, other := words(given), words(held)
	joined, otherJoined := joinedAs(one, other), joinedAs(other, one)
	switch {
	case len(other) == 0:
		return protocol.NoName
	case sameWords(joined, otherJoined):
		return protocol.OK
	}
	a, b := bare(joined), bare(otherJoined)
	if slip(a, b) || slip(sorted(a), sorted(b)) || within(a, b) || within(b, a) && len(a) <= len(b)+1 {
		return protocol.CloseMatch
	}
	return protocol.NoMatch
}

func sorted(words []string) []string { return slices.Sorted(slices.Values(words)) }

// slip reports whether two names differ by at most one letter that is added, dropped or changed, or by two that have changed places.
func slip(one, other []string) bool {
	const shortest = 4 // In fewer letters, one that differs makes another name.
	a, b := []rune(strings.Join(one, "")), []rune(strings.Join(other, ""))
	long := min(len(a), len(b)) >= shortest
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for len(a) > 0 && len(b) > 0 && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	swapped := len(a) == 2 && len(b) == 2 && a[0] == b[1] && a[1] == b[0]
	return len(a)+len(b) == 0 || long && (max(len(a), len(b)) == 1 || swapped)
}

// within reports whether each of two or more words is another word of a name, or its initial, and at least one is whole.
func within(part, name []string) bool {
	left := slices.Clone(name)
	take := func(fits func(string) bool) bool {
		i := slices.IndexFunc(left, fits)
		if i >= 0 {
			left = slices.Delete(left, i, i+1)
		}
		return i >= 0
	}
	rest := slices.DeleteFunc(slices.Clone(part), func(word string) bool { return take(func(w string) bool { return w == word }) })
	unmatched := func(word string) bool {
		return utf8.RuneCountInString(word) > 1 || !take(func(w string) bool { return strings.HasPrefix(w, word) })
	}
	return len(part) >= 2 && len(rest) < len(part) && !slices.ContainsFunc(rest, unmatched)
}
