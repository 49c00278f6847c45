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
	if !allPlain(string(s)) {
		return json.AppendEscape(text, string(s), json.EscapeHTML)
	}
	return append(append(append(text, '"'), s...), '"')
}

// allPlain has one branch for eight bytes, since most of an event's text is IDs and keys.
func allPlain(s string) bool {
	var found uint8
	for ; len(s) >= 8; s = s[8:] {
		found |= special[s[0]] | special[s[1]] | special[s[2]] | special[s[3]] | special[s[4]] | special[s[5]] | special[s[6]] | special[s[7]]
	}
	for i := range len(s) {
		found |= special[s[i]]
	}
	return found == 0
}

// special is zero for the bytes that are never escaped.
var special = func() (table [256]uint8) {
	for b := range rune(len(table)) {
		if b < ' ' || b > '~' || strings.ContainsRune(`"\<>&`, b) {
			table[b] = 1
		}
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
	text = append(append(text, before...), '"')
	year, month, day := t.Date()
	if t.Location() != time.UTC || year < 1970 || year > 9999 {
		return append(t.AppendFormat(text, time.RFC3339Nano), '"')
	}
	// The library takes twice as long, and a payment's events have a dozen times.
	second, part := uint(t.Unix()%(24*60*60)), uint(t.Nanosecond())
	text = append(pair(pair(text, uint(year/100)), uint(year)), '-')
	text = append(pair(append(pair(text, uint(month)), '-'), uint(day)), 'T')
	text = append(pair(append(pair(text, second/3600), ':'), second/60%60), ':')
	text = append(pair(text, second%60), '.', byte('0'+part/1e8))
	text = pair(pair(pair(pair(text, part/1e6), part/1e4), part/100), part)
	for text[len(text)-1] == '0' {
		text = text[:len(text)-1]
	}
	if part == 0 {
		text = text[:len(text)-1]
	}
	return append(text, 'Z', '"')
}

// pair appends the last two digits of a number.
func pair(text []byte, n uint) []byte { return append(text, byte('0'+n/10%10), byte('0'+n%10)) }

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
