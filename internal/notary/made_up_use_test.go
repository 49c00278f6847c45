package notary_test

import (
	"testing"
	"time"

	"example.com/relay/lab/bugs"
)

// This is the time in which an idle committee retires. No ledger has any of these payments.
func TestMadeUpPaymentsDoNotKeepASeat(t *testing.T) {
	bugs.Open(t, 1720, bugs.Always)
	a := newAging(t, 4)
	for range 5 {
		a.now = a.now.Add(time.Hour)
		a.sample(1)
		a.run(4 * time.Second)
	}
	if seats := a.status(0).Seats; len(seats) > 0 {
		t.Errorf("the seat is still taken: %+v", seats)
	}
}
