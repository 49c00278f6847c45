package connector

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/protocol"
)

func TestAReplacedPriceIsHonouredForItsFirmTimeAndNoLonger(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	for _, fee := range []protocol.Amount{5, 9, 7, 20} {
		next := settings(fee)
		next.Pairs[0].Firm.Duration = 250 * time.Millisecond
		d.clock = d.clock.Add(100 * time.Millisecond)
		if err := d.configure(next); err != nil {
			t.Fatal(err)
		}
	}
	for _, price := range []protocol.Amount{106, 108, 108, 121} {
		d.propose(1, price-1, 100, protocol.PriceTooLow)
		d.propose(1, price, 100, protocol.OK)
		d.clock = d.clock.Add(100 * time.Millisecond)
	}
}
