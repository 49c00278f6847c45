package iso

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"example.com/relay/internal/text/pattern"
)

// MaxScale is the most decimals that an amount may have.
const MaxScale = 5

var decimal = pattern.Lazy(`^\+?(\d*)(?:\.(\d*))?$`)

// digits splits a decimal number that is not negative, and leaves out the zeros at both ends.
func digits(text string) (whole, fraction string, ok bool) {
	m := decimal().FindStringSubmatch(trim(text))
	if m == nil || m[1]+m[2] == "" {
		return "", "", false
	}
	return strings.TrimLeft(m[1], "0"), strings.TrimRight(m[2], "0"), true
}

// Units reads an amount in the smallest unit of an asset that has so many decimals. It never rounds.
func Units(text string, scale int) (int64, error) {
	whole, fraction, ok := digits(text)
	switch {
	case !ok:
		return 0, fmt.Errorf("%.24q is not an amount", text)
	case len(fraction) > scale:
		return 0, fmt.Errorf("%.24s has more than %d decimals", text, scale)
	}
	n, err := strconv.ParseInt("0"+whole+fraction+strings.Repeat("0", scale-len(fraction)), 10, 54)
	if err != nil || n == 0 {
		return 0, errors.New("the amount is zero, or more than one payment can move")
	}
	return n, nil
}

// Time writes an instant.
func Time(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

var ibanSyntax = pattern.Lazy(`^[A-Z]{2}[0-9]{2}[a-zA-Z0-9]{1,30}$`)

// IsIBAN reports whether a text is one, with the right check digits.
func IsIBAN(text string) bool {
	if !ibanSyntax().MatchString(text) {
		return false
	}
	rest := 0
	for _, c := range strings.ToUpper(text[4:] + text[:4]) {
		if c <= '9' {
			rest = (rest*10 + int(c-'0')) % 97
		} else {
			rest = (rest*100 + int(c-'A') + 10) % 97
		}
	}
	return rest == 1
}

func isDate(text string) bool {
	_, plain := time.Parse(time.DateOnly, text)
	zoned, err := time.Parse(time.DateOnly+"Z07:00", text)
	_, offset := zoned.Zone()
	return (plain == nil || err == nil && max(offset, -offset) <= 14*3600 && !strings.HasSuffix(text, ":60")) && !strings.HasPrefix(text, "0000")
}
