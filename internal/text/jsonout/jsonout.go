// Package jsonout appends JSON with no reflection or allocation, for the few types that are written for every payment.
// The text is what encoding/json would write. Each function takes all that comes before its value, such as `,"amount":`.
package jsonout

import (
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"github.com/segmentio/encoding/json"
)

// String appends a string.
func String[S ~string](text []byte, before string, s S) []byte {
	return json.AppendEscape(append(text, before...), string(s), json.EscapeHTML)
}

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

var digits = func() (table [256]uint16) {
	const hex = "0123456789abcdef"
	for i := range table {
		table[i] = uint16(hex[i>>4]) | uint16(hex[i&15])<<8
	}
	return table
}()

// Hex appends some bytes as a string of digits.
func Hex(text []byte, before string, data []byte) []byte {
	text = append(append(text, before...), '"')
	from := len(text)
	text = slices.Grow(text, 2*len(data)+1)[:from+2*len(data)]
	for i, b := range data {
		binary.LittleEndian.PutUint16(text[from+2*i:], digits[b])
	}
	return append(text, '"')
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
