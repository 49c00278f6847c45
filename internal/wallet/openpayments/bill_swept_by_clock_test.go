package openpayments_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
)

// A bill is made. The wallet's clock is then ahead for twelve seconds, and is put right. No node stops, and no disk is lost.
func TestAnOpenBillOutlastsAClockThatIsAheadForAMoment(t *testing.T) {
	slow.Test(t)
	for _, step := range []time.Duration{0, 365 * 24 * time.Hour} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			t.Parallel()
			c := newApp(t)
			bill := c.bill(yen(100))
			c.Nodes["B/wallet"].Ahead.Store(int64(step))
			time.Sleep(12 * time.Second)
			c.Nodes["B/wallet"].Ahead.Store(0)
			c.fetch(bill).want(200, "relay.open=true", "relay.due=100")
		})
	}
}
