package payee

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"
)

// A word is a run of letters and digits.
type word struct {
	text, folded string
	// turkish is in lower case, where I is the capital of ı. greek is in capitals, which there have no accents.
	turkish, upper, greek string
	// joins says that it may be written as one with the word before: only punctuation parts them, or their script needs no spaces.
	joins bool
}

func newWord(text string, joins bool) word {
	w := word{text: text, folded: cases.Fold().String(text), turkish: strings.ToLowerSpecial(unicode.TurkishCase, text), upper: strings.ToUpper(text), joins: joins}
	if strings.ContainsFunc(text, func(r rune) bool { return unicode.Is(unicode.Greek, r) }) {
		w.greek = norm.NFC.String(cases.Upper(language.Greek).String(text))
	}
	return w
}

// is reports whether two words differ only in case, by any language's rules.
func (w word) is(other word) bool {
	return w.folded == other.folded || w.turkish == other.turkish || w.isCapitalsOf(other) || other.isCapitalsOf(w)
}

func (w word) isCapitalsOf(other word) bool { return w.text == other.upper || w.text == other.greek }

// apostrophes are those that Unicode has as letters or accents.
var apostrophes = strings.NewReplacer("ʼ", "'", "ʻ", "'", "ʹ", "'", "ʾ", "'", "ʿ", "'", "´", "'")

func inWord(r rune) bool { return unicode.In(r, unicode.L, unicode.M, unicode.N) }

func unspaced(text string) bool {
	first, _ := utf8.DecodeRuneInString(text)
	return unicode.In(first, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar)
}

func words(name string) (all []word) {
	for rest := norm.NFKC.String(apostrophes.Replace(name)); strings.ContainsFunc(rest, inWord); {
		start := strings.IndexFunc(rest, inWord)
		gap, after := rest[:start], strings.TrimLeftFunc(rest[start:], inWord)
		text := rest[start : len(rest)-len(after)]
		parted := strings.ContainsFunc(gap, func(r rune) bool { return unicode.IsSpace(r) || r == ',' })
		all, rest = append(all, newWord(text, len(all) > 0 && (!parted || unspaced(text) && unspaced(all[len(all)-1].text)))), after
	}
	return all
}

// joinedAs writes as one those words of a name that may be, and that another name has as one.
// Two names that are both split, and in different places, stay apart.
func joinedAs(name, other []word) (joined []word) {
	const most = 6
	for len(name) > 0 {
		w, taken, text := name[0], 1, name[0].text
		for i := 1; i < min(len(name), most) && name[i].joins; i++ {
			text += name[i].text
			if longer := newWord(text, false); count(other, longer) > count(name, longer)+count(joined, longer) {
				w, taken = longer, i+1
			}
		}
		joined, name = append(joined, w), name[taken:]
	}
	return joined
}

func count(name []word, w word) (n int) {
	for i := range name {
		if w.is(name[i]) {
			n++
		}
	}
	return n
}

// sameWords takes no notice of their order.
func sameWords(a, b []word) bool {
	left := slices.Clone(b)
	for _, w := range a {
		i := slices.IndexFunc(left, w.is)
		if i < 0 {
			return false
		}
		left = slices.Delete(left, i, i+1)
	}
	return len(left) == 0
}

// strokes are the accents that Unicode does not take apart from their letters.
var strokes = strings.NewReplacer("ł", "l", "ø", "o", "đ", "d", "ð", "d", "ħ", "h", "ŧ", "t", "ı", "i", "ɓ", "b", "ɗ", "d", "ƙ", "k")

// bare drops case and accents.
func bare(name []word) []string {
	var all strings.Builder
	for _, w := range name {
		for _, r := range norm.NFD.String(w.folded + " ") {
			if !unicode.Is(unicode.Mn, r) {
				all.WriteRune(r)
			}
		}
	}
	return strings.Fields(strokes.Replace(all.String()))
}
