package connector

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

func (d *desk) told() protocol.Room { return d.rooms[len(d.rooms)-1] }

func TestAWalletThatStaysWithinItsRoomIsNotRefused(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	if want := (protocol.Room{Ledger: "B", Room: 65536, Share: 32768, Prompt: 32768}); d.told() != want {
		t.Fatalf("a new watcher was told %+v, and should be told %+v", d.told(), want)
	}
	for d.told().Share >= 2 {
		out := d.told().Share / 2
		d.propose(1, 2*out+1, out, protocol.OK)
		if d.proposed > 100 {
			t.Fatalf("its room never ran out: %+v", d.told())
		}
	}
	if d.told().Prompt < 16384 {
		t.Fatalf("payments that may wait took the room of prompt ones: %+v", d.told())
	}
	d.clock = d.clock.Add(holdTime + time.Millisecond)
	if d.show("B"); d.told().Share != 32768 {
		t.Fatalf("the proposals have lapsed, and it was told %+v", d.told())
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
		d.propose(1, money/2+1, money/4, protocol.OK)
		if d.told().Share >= 32768 {
			t.Fatalf("a quarter of the money is taken, and the wallet believes %+v", d.told())
		}
		for _, p := range d.proposals {
			d.forget(p)
		}
		d.clock = d.clock.Add(goodNewsEvery)
		d.show("B")
	}
	if len(d.rooms) > 16 {
		t.Errorf("30 swings took %d messages", len(d.rooms))
	}
	d.clock = d.clock.Add(swingEvery)
	if d.show("B"); d.told().Share != 32768 {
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
