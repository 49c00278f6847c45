package connector

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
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

func TestAReloadWithdrawsOnlyTheFedPricesThatItWouldRefuse(t *testing.T) {
	for rate, want := range map[uint64]protocol.Refusal{105: protocol.OK, 90: protocol.NoSuchPair} {
		d := fedDesk(t)
		if err := d.feed(time.Minute, asking(110)); err != nil {
			t.Fatal(err)
		}
		d.change(func(s *config.ConnectorSettings) { s.Pairs[0].Rate[0], s.Pairs[1].Rate = 115, [2]uint64{rate, 100} })
		d.propose(1, 111, 100, want)
	}
}

func TestAFirmPriceOutlastsARestartButNotALongOutage(t *testing.T) {
	for down, want := range map[time.Duration]protocol.Refusal{29 * time.Second: protocol.OK, 46 * time.Second: protocol.PriceTooLow, time.Hour: protocol.PriceTooLow} {
		disk := vfs.NewMem()
		d := newDesk(t, disk)
		d.change(func(s *config.ConnectorSettings) { s.Pairs[0].Firm.Duration = 30 * time.Second })
		d.hang(24 * time.Hour)
		d.clock, d.config.Connector.Pairs[0].Fee = d.clock.Add(down), 9
		d.startAgain()
		d.Recall(disk)
		d.hearFrom("A")
		d.hearFrom("B")
		d.propose(1, 102, 100, want)
		d.clock = d.clock.Add(31 * time.Second)
		d.propose(1, 102, 100, protocol.PriceTooLow)
	}
}

func TestAFirmPriceOutlastsALostDisk(t *testing.T) {
	for _, c := range []struct {
		age, down time.Duration // Of the pledge when the disk is lost, and of the loss.
		forged    bool
		want      protocol.Refusal
	}{
		{7 * time.Second, 29 * time.Second, false, protocol.OK},
		{0, 46 * time.Second, false, protocol.PriceTooLow},
		{time.Hour, 0, false, protocol.PriceTooLow},
		{time.Hour, 0, true, protocol.PriceTooLow},
	} {
		d := deskWith(t, func(s *config.ConnectorSettings) { s.Pairs[0].Firm.Duration = 30 * time.Second })
		d.hang(24 * time.Hour)
		pledge := &protocol.Pledge{Prices: d.pledge.Prices[:1]}
		d.hang(c.age)
		if c.forged {
			pledge.Prices[0].Until = protocol.Never
		}
		d.clock, d.config.Connector.Pairs[0].Fee = d.clock.Add(c.down), 9
		d.startAgain()
		d.hearFrom("A")
		d.hearFrom("B")
		d.step("A/wallet", pledge)
		d.propose(1, 102, 100, c.want)
		d.clock = d.clock.Add(31 * time.Second)
		d.step("A/wallet", pledge)
		d.propose(1, 102, 100, protocol.PriceTooLow)
	}
}
