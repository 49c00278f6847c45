package auth

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/internal/wallet/openpayments/records"
)

func day(text string) time.Time {
	t, _ := time.Parse(time.DateOnly, text)
	return t
}

func TestIntervals(t *testing.T) {
	for _, c := range [][3]string{
		{"R/2027-01-31T00:00:00Z/P1M", "2027-01-30", "-1 false"},
		{"R/2027-01-31T00:00:00Z/P1M", "2027-02-27", "0 true"},
		{"R/2027-01-31T00:00:00Z/P1M", "2027-02-28", "1 true"},
		{"R/2027-01-31T00:00:00Z/P1M", "2027-03-30", "1 true"},
		{"R-1/2027-01-31T00:00:00Z/P1M", "2127-01-31", "1200 true"},
		{"R2/2027-01-01T00:00:00Z/P1W", "2027-01-14", "1 true"},
		{"R2/2027-01-01T00:00:00Z/P1W", "2027-01-15", "2 false"},
		{"R/2027-01-01T00:00:00Z/2027-01-11T00:00:00Z", "2027-01-21", "2 true"},
		{"R/0001-01-01T00:00:00Z/PT1S", "2027-01-01", "63934358400 true"},
		{"R3/P1DT12H/2027-01-10T00:00:00Z", "2027-01-06", "-3 true"},
		{"R3/P1DT12H/2027-01-10T00:00:00Z", "2027-01-05", "-4 false"},
		{"R3/P1DT12H/2027-01-10T00:00:00Z", "2027-01-10", "0 false"},
	} {
		v, ok := parseInterval(c[0])
		if !ok || fmt.Sprint(v.periodAt(day(c[1]))) != c[2] {
			t.Errorf("%v: got %+v", c, v)
		}
	}
	for _, text := range []string{"", "R/P1M/P1M", "R/2027-01-01T00:00:00Z/P", "R/2027-01-01T00:00:00Z/PT0S", "R/2027-01-02T00:00:00Z/2027-01-01T00:00:00Z"} {
		if _, ok := parseInterval(text); ok {
			t.Errorf("%q was read", text)
		}
	}
}

func TestALimitStartsAfreshOnlyInALaterPeriod(t *testing.T) {
	g := &Grant{Access: []Access{{Type: records.Payments, Limits: &Limits{Interval: "R/2027-01-01T00:00:00Z/P1M", Debit: &records.Amount{Value: 100}}}}}
	pay := func(date string, cost int64, allowed bool) Spend {
		p := Spend{Debit: records.Amount{Value: cost}}
		if err := g.Spend(&p, day(date)); (err == nil) != allowed {
			t.Fatalf("%d on %s: %v", cost, date, err)
		}
		return p
	}
	january := pay("2027-01-31", 100, true)
	pay("2027-01-31", 1, false)
	february := pay("2027-02-01", 100, true)
	pay("2027-01-15", 1, false) // The clock went back.
	g.Spent.Settle(january, 0)
	pay("2027-02-01", 1, false)
	g.Spent.Settle(february, 90)
	g.Spent.Add(january) // It is found late, and counts in its own period.
	pay("2027-02-01", 11, false)
	pay("2027-02-01", 10, true)
	if paid, _ := g.Paid(day("2027-02-01"), records.Asset{}); paid.Value != 90 {
		t.Errorf("%v has been paid", paid)
	}
}
