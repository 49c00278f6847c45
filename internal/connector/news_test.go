package connector

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/liquidity"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

func (d *desk) told() protocol.Room { return d.rooms[len(d.rooms)-1] }

// useUp proposes payments of a line's sort, each from a new sender, until that line is full. It returns their sum.
func (d *desk) useUp(line func(protocol.Room) (limit, largest protocol.Amount)) (spent protocol.Amount) {
	for {
		limit, largest := line(d.told())
		out := min(limit-spent, largest)
		if out <= 0 {
			return spent
		}
		d.propose(d.proposed, 2*out+1, out, protocol.OK)
		spent += out
	}
}

func anyLine(r protocol.Room) (limit, largest protocol.Amount) { return r.Share, max(r.Share/3, 1) }

func smallLine(r protocol.Room) (limit, largest protocol.Amount) {
	return r.Small, r.Room / protocol.Lightness
}

func TestAWalletThatStaysWithinItsLinesIsNotRefused(t *testing.T) {
	first := protocol.Room{Ledger: "B", Room: 65536, Share: 24576, Small: 32768, Prompt: 24576}
	for name, line := range map[string]func(protocol.Room) (_, _ protocol.Amount){"any": anyLine, "small": smallLine} {
		d := newDesk(t, vfs.NewMem())
		if d.told() != first {
			t.Fatalf("a new watcher was told %+v, and should be told %+v", d.told(), first)
		}
		if limit, _ := line(first); d.useUp(line) != limit || len(d.rooms) != 1 {
			t.Errorf("its own payments of the sort %q changed its lines: %+v", name, d.rooms)
		}
	}
}

func TestALineShrinksAsOthersTakeTheMoney(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	pool := d.accounts["B"].pool
	for i := range 45 {
		pool.Adopt(d.clock, liquidity.Request{Origin: fmt.Sprint("other", i%3), Sender: uint64(i), Receiver: uint64(i), Amount: money / 100, Wait: time.Second})
	}
	d.balance -= pool.Held()
	d.show("B")
	if spent := d.useUp(smallLine); spent == 0 || spent > money/12 {
		t.Errorf("others hold %d, and the wallet's line took %d", pool.Held()-spent, spent)
	}
	if d.told().Prompt < 4096 {
		t.Errorf("payments that may wait took the room of prompt ones: %+v", d.told())
	}
}

func TestAnIdleWalletsLineCountsWhatItStillHolds(t *testing.T) {
	lineWith := func(origin func(*desk) string) protocol.Amount {
		d := newDesk(t, vfs.NewMem())
		d.accounts["B"].pool.Adopt(d.clock, liquidity.Request{Origin: origin(d), Amount: money / 4, Wait: time.Hour})
		d.balance -= money / 4
		d.show("B")
		return d.told().Share
	}
	own := lineWith(func(d *desk) string { return d.accounts["B"].news.readers[0].wallet })
	if others := lineWith(func(*desk) string { return "other" }); own <= others {
		t.Errorf("its line is %d if it holds a quarter, and %d if another does", own, others)
	}
}

func TestASwingingBalanceIsLittleNews(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	for i := range 10_000 {
		d.clock, d.balance = d.clock.Add(time.Millisecond), money>>(i%8)
		if d.show("B"); d.told().Room > d.balance {
			t.Fatalf("%d is free, and the wallet believes %+v", d.balance, d.told())
		}
	}
	if len(d.rooms) > 24 {
		t.Fatalf("an idle wallet got %d messages in 10 s", len(d.rooms))
	}
}

func TestTighterLimitsAreToldAtOnce(t *testing.T) {
	d, tight := newDesk(t, vfs.NewMem()), settings(1)
	tight.Limits = config.Limits{Suspect: 1, Heavy: 1, Newcomer: 1, Known: 1}
	if err := d.configure(tight); err != nil || d.told().Share > money/100 {
		t.Fatalf("after the change (%v), the wallet believes %+v", err, d.told())
	}
}

func TestSharesThatKeepSwingingAreLittleNews(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	for range 30 {
		other := d.accounts["B"].pool.Adopt(d.clock, liquidity.Request{Origin: "other", Amount: money / 3, Wait: time.Second})
		d.propose(1, 3, 1, protocol.OK)
		d.balance -= money / 3
		if d.show("B"); d.told().Share > money/12 {
			t.Fatalf("a third of the money is taken, and the wallet believes %+v", d.told())
		}
		other.End(d.clock, false)
		d.balance = money
		d.clock = d.clock.Add(goodNewsEvery)
		d.show("B")
	}
	if len(d.rooms) > 16 {
		t.Errorf("30 swings took %d messages", len(d.rooms))
	}
	d.clock = d.clock.Add(swingEvery)
	if d.show("B"); d.told().Share != 24576 {
		t.Errorf("they have ended, and the wallet believes %+v", d.told())
	}
}

func TestAWalletIsToldOfAUniversalCapBelowItsShare(t *testing.T) {
	d := deskWith(t, func(s *config.ConnectorSettings) { s.UniversalPercent = 5 })
	if capped := d.told().Capped; capped/2 > money/20 || capped <= money/20 {
		t.Errorf("the wallet believes %+v", d.told())
	}
	d.clock = d.clock.Add(idleGoodNewsEvery)
	if d.change(func(s *config.ConnectorSettings) { s.UniversalPercent = 100 }); d.told().Capped != 0 {
		t.Errorf("the cap is lifted, and the wallet believes %+v", d.told())
	}
}

func TestOpenPaymentsCountInWhatIsToldOfACeiling(t *testing.T) {
	d := deskWith(t, func(s *config.ConnectorSettings) { s.Ceiling = map[string]protocol.Amount{"A": money + 1700} })
	fits := func() (sure protocol.Amount) {
		for _, room := range d.allRooms {
			if room.Ledger == "A" {
				sure = room.Excess / 2
			}
		}
		return sure
	}
	if d.propose(1, 1500, 1000, protocol.OK); fits() != 128 {
		t.Errorf("there is room for 200, and the wallet counts on %d", fits())
	}
	d.clock = d.clock.Add(holdTime + time.Millisecond)
	if d.show("B"); fits() != 1024 {
		t.Errorf("there is room for 1700 again, and the wallet counts on %d", fits())
	}
}

func TestOnlyAWalletThatMeetsABriefPauseHearsOfIt(t *testing.T) {
	for _, meets := range []bool{true, false} {
		d := newDesk(t, vfs.NewMem())
		d.propose(1, 102, 100, protocol.OK)
		d.clock = d.clock.Add(time.Second)
		if d.step("B/0", node.Down{}); d.told().Paused {
			t.Fatal("it was told of a failover at once")
		}
		if meets {
			d.propose(1, 102, 100, protocol.LedgerSlow)
		} else {
			d.clock = d.clock.Add(longPause)
			d.step("", nil)
		}
		if !d.told().Paused || d.told().Share != 0 {
			t.Errorf("meets: %v, and it believes %+v", meets, d.told())
		}
	}
}

func TestNoLineOutlastsTheMoneyForIt(t *testing.T) {
	d := deskWith(t, func(s *config.ConnectorSettings) { s.Limits.Off = true })
	d.clock = d.clock.Add(idleGoodNewsEvery)
	for ; d.balance > money/10; d.balance -= money / 500 {
		if d.show("B"); d.told().Share > d.balance || d.told().Share < d.balance/4 {
			t.Fatalf("it has %d, and the wallet believes %+v", d.balance, d.told())
		}
	}
}
