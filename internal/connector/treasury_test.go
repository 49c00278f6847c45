package connector

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node/shortage"
	"example.com/relay/protocol"
)

func TestAFreezeWithdrawsEveryPriceOnItsLedgerAndLeavesClaimsAlone(t *testing.T) {
	d := deskWith(t, func(s *config.ConnectorSettings) { s.Pairs[0].Firm.Duration = time.Minute })
	out := d.fund(d.propose(1, 200, 100, protocol.OK))
	d.step("A/0", &protocol.Changes{Stream: d.streams["A/0"], Live: true, Balance: d.balance, Frozen: true})
	if d.propose(2, 200, 100, protocol.NoSuchPair); len(d.shown.Pairs) != 0 {
		t.Errorf("the wallet is shown %+v", d.shown.Pairs)
	}
	if all := d.Shortages(d.clock); len(all) != 1 || all[0].Kind != shortage.Freeze {
		t.Errorf("its operator is told %+v", all)
	}
	d.accept(out)
	d.answerClaim(protocol.OK)
	d.show("A")
	d.propose(3, 200, 100, protocol.OK)
}

func TestAWalletThatIsNotServedIsToldSoAndRefused(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	for _, list := range []client.List{{Refuse: []string{wallet}}, {}, {Allow: []string{}}, {Allow: []string{wallet}}} {
		next := *d.config
		next.Served = list
		if err := d.Configure(d.clock, &next); err != nil {
			t.Fatal(err)
		}
		told := false
		for _, e := range d.Ready(d.clock).Send {
			if m, ok := e.Message.(*protocol.Limits); ok {
				told = m.Unserved() != list.Allows(wallet)
			}
		}
		if !told {
			t.Errorf("the wallet is not told of the list %v", list)
		}
		d.propose(1, 200, 100, map[bool]protocol.Refusal{false: protocol.NoSuchPair}[list.Allows(wallet)])
	}
}

func TestAnAccountsHoursFollowTheLastHoursPayments(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	d.balance = 6000
	d.show("B")
	after := func(minutes int, each protocol.Amount) (b client.Position) {
		for range minutes {
			d.clock = d.clock.Add(time.Minute)
			d.earnings.PaidOut("A", "B", each, each, each).Close(true)
			b = d.Positions(d.clock)[1]
		}
		return b
	}
	low := func() bool {
		return slices.ContainsFunc(d.Shortages(d.clock), func(s shortage.Shortage) bool { return s.Of == "B" && !s.Out && s.Until.After(d.clock.Time()) })
	}
	if b := after(120, 10); math.Abs(*b.Hours-10) > 0.2 || low() || d.Positions(d.clock)[0].Hours != nil {
		t.Errorf("at 600 an hour it has %v hours", *b.Hours)
	}
	if b := after(61, 50); math.Abs(*b.Hours-2) > 0.1 || !low() {
		t.Errorf("at 3,000 an hour it has %v hours", *b.Hours)
	}
	if b := after(61, 0); b.Hours != nil || low() {
		t.Errorf("with no payments it has %+v", b)
	}
}

func TestAFeedTakesADecimalPrice(t *testing.T) {
	d := fedDesk(t)
	if err := d.feed(time.Second, client.Price{From: "A", To: "B", Price: "1.1"}); err != nil || d.shown.Pairs[0].Num != 11 || d.shown.Pairs[0].Den != 10 {
		t.Errorf("the wallet has %+v (%v)", d.shown.Pairs, err)
	}
	if d.feed(time.Second, client.Price{From: "A", To: "B", Price: "1.1", Rate: []uint64{1, 1}}) == nil {
		t.Error("it takes a price and another rate")
	}
}
