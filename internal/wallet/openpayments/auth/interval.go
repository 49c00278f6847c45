package auth

import (
	"strconv"
	"strings"
	"time"

	"example.com/relay/internal/text/pattern"
)

// An interval is an ISO 8601 repeating interval: the periods in which a grant's limit starts afresh.
type interval struct {
	anchor          time.Time
	months, seconds int64 // The length of a period.
	first, end      int64 // The periods that exist. Period 0 starts at the anchor.
}

const endless = 1 << 62

var (
	intervalSyntax = pattern.Lazy(`^R(-1|\d{0,9})/([^/]+)/([^/]+)$`)
	durationSyntax = pattern.Lazy(`^P(?:(\d{1,3})Y)?(?:(\d{1,4})M)?(?:(\d{1,4})W)?(?:(\d{1,5})D)?` +
		`(?:T(?:(\d{1,6})H)?(?:(\d{1,8})M)?(?:(\d{1,9})S)?)?$`)
)

// parseInterval takes R[n]/START/DURATION, R[n]/START/END or R[n]/DURATION/END.
// Rn is n periods in all, the stricter of its two readings.
func parseInterval(text string) (v interval, ok bool) {
	parts := intervalSyntax().FindStringSubmatch(text)
	if parts == nil {
		return v, false
	}
	count, err := strconv.ParseInt(parts[1], 10, 64)
	if err != nil || count < 0 {
		count = endless
	}
	from, to := parts[2], parts[3]
	v.end = max(count, 1)
	if strings.HasPrefix(from, "P") {
		from, to, v.first, v.end = to, from, -v.end, 0
	}
	if v.anchor, err = time.Parse(time.RFC3339, from); err != nil {
		return v, false
	}
	if fields := durationSyntax().FindStringSubmatch(to); fields != nil {
		n := func(i int) int64 { n, _ := strconv.ParseInt(fields[i], 10, 64); return n }
		v.months, v.seconds = 12*n(1)+n(2), (((7*n(3)+n(4))*24+n(5))*60+n(6))*60+n(7)
	} else if end, err := time.Parse(time.RFC3339, to); err == nil {
		v.seconds = end.Unix() - v.anchor.Unix()
	}
	return v, v.months > 0 || v.seconds > 0
}

// start is when a period starts, in seconds since 1970. A month after 31 January is the end of February.
func (v interval) start(period int64) int64 {
	t := v.anchor.AddDate(0, int(period*v.months), 0)
	if t.Day() != v.anchor.Day() {
		t = t.AddDate(0, 0, -t.Day())
	}
	return t.Unix() + period*v.seconds
}

// periodAt finds the period that a time falls in, if any.
func (v interval) periodAt(t time.Time) (period int64, ok bool) {
	const meanMonth = 2_629_746
	period = (t.Unix() - v.anchor.Unix()) / (v.months*meanMonth + v.seconds)
	for v.start(period) > t.Unix() {
		period--
	}
	for v.start(period+1) <= t.Unix() {
		period++
	}
	return period, v.first <= period && period < v.end
}
