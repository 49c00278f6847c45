// Package jsonout appends JSON with no reflection or allocation, for the few types that are written for every payment.
// The text is what encoding/json would write. Each function takes all that comes before its value, such as `,"amount":`.
package jsonout

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"strings"
	"time"

	"github.com/segmentio/encoding/json"
)

// String appends a string.
func String[S ~string](text []byte, before string, s S) []byte {
	text = append(text, before...)
	for i := range len(s) {
		if !plain[s[i]] {
			return json.AppendEscape(text, string(s), json.EscapeHTML)
		}
	}
	return append(append(append(text, '"'), s...), '"')
}

// plain says which bytes are never escaped.
var plain = func() (table [256]bool) {
	for b := ' '; b <= '~'; b++ {
		table[b] = !strings.ContainsRune(`"\<>&`, b)
	}
	return table
}()

// SomeString appends a string unless it is empty.
func SomeString[S ~string](text []byte, before string, s S) []byte {
	if s == "" {
		return text
	}
	return String(text, before, s)
}

// Int appends a number.
func Int[N ~int | ~int64](text []byte, before string, n N) []byte {
	return strconv.AppendInt(append(text, before...), int64(n), 10)
}

// SomeInt appends a number unless it is zero.
func SomeInt[N ~int | ~int64](text []byte, before string, n N) []byte {
	if n == 0 {
		return text
	}
	return Int(text, before, n)
}

// Uint appends a number.
func Uint(text []byte, before string, n uint64) []byte {
	return strconv.AppendUint(append(text, before...), n, 10)
}

// SomeTime appends a time unless it is zero.
func SomeTime(text []byte, before string, t time.Time) []byte {
	if t.IsZero() {
		return text
	}
	return append(t.AppendFormat(append(append(text, before...), '"'), time.RFC3339Nano), '"')
}

// digits spells four bytes at once.
func digits(data uint32) uint64 {
	const ones = 0x0101010101010101
	x := uint64(data)
	x = (x | x<<16) & 0x0000ffff0000ffff
	x = (x | x<<8) & 0x00ff00ff00ff00ff
	x = (x>>4 | x<<8) & (0x0f * ones)
	return x + '0'*ones + (x+6*ones)>>4&ones*('a'-'0'-10)
}

// Hex appends some bytes as a string of digits.
func Hex(text []byte, before string, data []byte) []byte {
	text = append(append(text, before...), '"')
	for ; len(data) >= 8; data = data[8:] {
		text = binary.LittleEndian.AppendUint64(text, digits(binary.LittleEndian.Uint32(data)))
		text = binary.LittleEndian.AppendUint64(text, digits(binary.LittleEndian.Uint32(data[4:])))
	}
	return append(hex.AppendEncode(text, data), '"')
}

// SomeHash appends a hash unless it is zero.
func SomeHash[H ~[32]byte](text []byte, before string, h H) []byte {
	if h == (H{}) {
		return text
	}
	return Hex(text, before, h[:])
}

// SomeHashes appends an array of hashes unless it is empty.
func SomeHashes[H ~[32]byte](text []byte, before string, hashes []H) []byte {
	if len(hashes) == 0 {
		return text
	}
	text, separator := append(text, before...), "["
	for i := range hashes {
		text, separator = Hex(text, separator, hashes[i][:]), ","
	}
	return append(text, ']')
}
