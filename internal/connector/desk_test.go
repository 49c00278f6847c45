package connector

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func deskWith(t *testing.T, change func(*config.ConnectorSettings)) *desk {
	d, s := newDesk(t, vfs.NewMem()), settings(1)
	change(s)
	if err := d.configure(s); err != nil {
		t.Fatal(err)
	}
	return d
}

func fedDesk(t *testing.T) *desk {
	return deskWith(t, func(s *config.ConnectorSettings) { s.Pairs[0].Fed = true })
}

func (d *desk) feed(stands time.Duration, prices ...client.Price) error {
	err := d.Feed(d.clock, &client.Feed{Prices: prices, ForMS: stands.Milliseconds()})
	d.step("", nil)
	return err
}

func asking(percent uint64) client.Price {
	return client.Price{From: "A", To: "B", Rate: []uint64{percent, 100}}
}

func TestAFedPairIsOfferedOnlyUntilItsPriceExpires(t *testing.T) {
	for _, leap := range []time.Duration{time.Second, -2 * time.Second} {
		d := fedDesk(t)
		d.propose(1, 200, 100, protocol.NoSuchPair)
		if err := d.feed(time.Second, asking(110)); err != nil || len(d.shown.Pairs) != 2 || d.shown.Pairs[0].Num != 110 {
			t.Fatalf("after a feed (%v), the wallet has %+v", err, d.shown)
		}
		d.propose(1, 110, 100, protocol.PriceTooLow)
		agreed := d.propose(1, 111, 100, protocol.OK)
		d.clock = d.clock.Add(leap)
		if d.propose(1, 200, 100, protocol.NoSuchPair); len(d.shown.Pairs) != 1 {
			t.Errorf("after its expiry, the wallet has %+v", d.shown)
		}
		if leap > 0 {
			d.fund(agreed)
		}
	}
}

func TestAFeedWithOneWrongPriceChangesNothing(t *testing.T) {
	d := fedDesk(t)
	if err := d.feed(time.Minute, asking(120)); err != nil {
		t.Fatal(err)
	}
	for cause, prices := range map[string][]client.Price{
		"price_band":      {asking(125)}, // It is near the last, so a feed cannot walk out of the band.
		"at your expense": {asking(95)},
		"fed = true":      {asking(105), {From: "B", To: "A", Rate: []uint64{1, 1}}},
		"two prices":      {asking(105), asking(106)},
		"positive":        {asking(0)},
		"negative":        {{From: "A", To: "B", Rate: []uint64{105, 100}, Fee: new(int64(-1))}},
	} {
		if err := d.feed(time.Minute, prices...); err == nil || !strings.Contains(err.Error(), cause) || d.shown.Pairs[0].Num != 120 {
			t.Errorf("%s: the error is %v, and the wallet has %+v", cause, err, d.shown.Pairs[0])
		}
	}
	if d.feed(0, asking(105)) == nil || d.feed(time.Hour, asking(105)) == nil {
		t.Error("a price needs no expiry")
	}
}

func TestARestoreIsJudgedByThePricesThatWereFedAnHourBefore(t *testing.T) {
	slow.Medium(t)
	d := fedDesk(t)
	var cheap protocol.Instant
	for i := range 7200 {
		price := asking(110 + uint64(i%7))
		if d.clock = d.clock.Add(time.Second / 2); i == 1000 {
			price, cheap = asking(102), d.clock
		}
		if err := d.Feed(d.clock, &client.Feed{Prices: []client.Price{price}, ForMS: 2000}); err != nil {
			t.Fatal(err)
		}
	}
	in, out := protocol.Hop{Ledger: "A", Amount: 103}, protocol.Hop{Ledger: "B", Amount: 100}
	if got := d.prices.Covered(in, out, cheap, cheap); got != 100 {
		t.Errorf("a payment at the price of its time bought %d", got)
	}
	if later := cheap.Add(5 * time.Minute); d.prices.Covered(in, out, later, later) == 100 {
		t.Error("that price still counts five minutes later")
	}
}

func TestAFeedCanOnlyLowerTheLargestPayment(t *testing.T) {
	d := deskWith(t, func(s *config.ConnectorSettings) { s.Pairs[0].Fed, s.Pairs[0].Largest = true, 500 })
	for fed, largest := range map[int64]protocol.Amount{0: 500, 300: 300, 900: 500} {
		price := asking(101)
		price.Largest = fed
		if err := d.feed(time.Minute, price); err != nil {
			t.Fatal(err)
		}
		d.propose(1, 1000, largest, protocol.OK)
		if d.propose(1, 1000, largest+1, protocol.NoLiquidity); d.answer.Passing {
			t.Error("the wallet is told to wait for what will never do")
		}
	}
}

func TestPaymentsKeepAnAccountBetweenItsFloorAndCeiling(t *testing.T) {
	d := deskWith(t, func(s *config.ConnectorSettings) {
		s.Limits.Off, s.Floor = true, map[string]protocol.Amount{"B": money - 1000}
	})
	d.fund(d.propose(1, 700, 600, protocol.OK))
	d.propose(1, 700, 401, protocol.NoLiquidity)
	d.propose(1, 700, 400, protocol.OK)

	d = deskWith(t, func(s *config.ConnectorSettings) { s.Ceiling = map[string]protocol.Amount{"A": money + 1000} })
	agreed := d.propose(1, 700, 600, protocol.OK)
	d.propose(1, 301, 100, protocol.NoLiquidity)
	out := d.fund(agreed)
	d.propose(1, 301, 100, protocol.NoLiquidity)
	out.State = protocol.Refunded
	d.balance = money
	d.show("B", out)
	d.accept(d.fund(d.propose(1, 900, 600, protocol.OK)))
	d.propose(1, 101, 10, protocol.NoLiquidity) // Its claim is still on its way.
	d.propose(1, 100, 10, protocol.OK)
}

func TestATransferLeavesWhatPaymentsHaveBeenPromised(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	agreed := d.propose(1, 700, 600, protocol.OK)
	transfer := func(amount protocol.Amount, found protocol.Reply) (sent bool, outcome protocol.Refusal) {
		d.Transfer(d.clock, "k", protocol.Address{Ledger: "B", Account: "1"}, amount, "", func(r protocol.Refusal) { outcome = r })
		d.step("", nil)
		found.Tag = d.requests[len(d.requests)-1].Tag
		d.step("B/0", &found)
		_, sent = d.requests[len(d.requests)-1].Body.(*protocol.Transfer)
		return sent, outcome
	}
	if sent, outcome := transfer(money-599, protocol.Reply{Refusal: protocol.NotFound}); sent || outcome != protocol.InsufficientFunds {
		t.Errorf("a transfer of promised money ends as %q", outcome)
	}
	if sent, _ := transfer(money-600, protocol.Reply{Refusal: protocol.NotFound}); !sent {
		t.Error("a transfer of free money is not sent")
	}
	if sent, _ := transfer(money-600, protocol.Reply{Body: &protocol.Escrow{State: protocol.Executed}}); !sent {
		t.Error("a repeat is refused for the money that it has moved")
	}
	if sent, outcome := transfer(money-600, protocol.Reply{Refusal: protocol.NotAuthorized}); sent || outcome != protocol.Unavailable {
		t.Errorf("a repeat whose record cannot be read ends as %q", outcome)
	}
	if sent, outcome := transfer(money-600, protocol.Reply{Refusal: protocol.Archived}); sent || outcome != protocol.TooOld {
		t.Errorf("a repeat whose volume is away ends as %q", outcome)
	}
	d.propose(2, 10, 1, protocol.NoLiquidity)
	d.fund(agreed)
}

func TestAFirmPriceStandsForItsOwnLargestPayment(t *testing.T) {
	d := deskWith(t, func(s *config.ConnectorSettings) { s.Pairs[0].Fed, s.Pairs[0].Firm.Duration = true, time.Minute })
	for _, fed := range [][2]int64{{101, 500}, {104, 900}, {101, 300}} {
		price := asking(uint64(fed[0]))
		price.Largest, price.Fee = fed[1], new(int64(0))
		if err := d.feed(time.Minute, price); err != nil {
			t.Fatal(err)
		}
	}
	d.propose(1, 505, 500, protocol.OK)
	d.propose(1, 606, 600, protocol.NoLiquidity)
	d.propose(1, 624, 600, protocol.OK)
	d.propose(1, 1000, 901, protocol.NoLiquidity)
}

func TestAPayoutsTrailHasWhatItsRateAsked(t *testing.T) {
	d := deskWith(t, func(s *config.ConnectorSettings) { s.Pairs[0].Rate = [2]uint64{101, 100} })
	out := d.fund(d.propose(1, 150, 100, protocol.OK))
	if before := d.trails.Open(&out); before == nil || before.Asked != 101 {
		t.Errorf("it is %+v", before)
	}
}

func TestATradeAtAReplacedFirmPriceIsNotedAtItsOwnRate(t *testing.T) {
	for _, rate := range []uint64{99, 104} {
		d := deskWith(t, func(s *config.ConnectorSettings) {
			s.Pairs, s.Pairs[0].Rate, s.Pairs[0].Firm.Duration = s.Pairs[:1], [2]uint64{101, 100}, time.Minute
		})
		d.change(func(s *config.ConnectorSettings) { s.Pairs[0].Rate[0] = rate })
		out := d.fund(d.propose(1, 103, 100, protocol.OK))
		if before := d.trails.Open(&out); before == nil || before.Asked != 101 {
			t.Errorf("after a change to %d it is %+v", rate, before)
		}
	}
}
