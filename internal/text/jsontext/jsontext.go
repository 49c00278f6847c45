// Package jsontext finds text that decoding JSON would change.
package jsontext

import (
	"encoding/hex"
	"unicode/utf16"
	"unicode/utf8"
)

// Intact reports whether JSON can be decoded as it is. The decoder puts U+FFFD for
// whatever is no character, and so would make one key of two.
func Intact(data []byte) bool {
	escaped := func(at []byte) rune { // Or -1, if no \u escape is there.
		var code [2]byte
		if len(at) < 6 || at[0] != '\\' || at[1] != 'u' {
			return -1
		} else if _, err := hex.Decode(code[:], at[2:6]); err != nil {
			return -1
		}
		return rune(code[0])<<8 | rune(code[1])
	}
	for i := 0; i < len(data); i++ {
		switch first := escaped(data[i:]); {
		case data[i] != '\\':
		case !utf16.IsSurrogate(first):
			i++ // Past what it escapes, which may be a backslash.
		case utf16.DecodeRune(first, escaped(data[i+6:])) == utf8.RuneError:
			return false
		default:
			i += 11
		}
	}
	return utf8.Valid(data)
}
