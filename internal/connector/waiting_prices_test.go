package connector

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/prices"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/standby"
	"example.com/relay/protocol"
)

// Its operator makes each change in both files, while the other node is the active one.
func TestATakeoverOffersThePricesThatARestartWould(t *testing.T) {
	for name, test := range map[string]struct {
		wasActive bool
		rates     []uint64
		offered   int
	}{
		"a slip of the hand":  {false, []uint64{1010}, 1},
		"several small rises": {true, []uint64{115, 130, 145}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			var disk vfs.FS = vfs.NewMem()
			d := newDesk(t, disk)
			if !test.wasActive {
				disk = vfs.NewMem()
			}
			d.config.Self().Standby = "there"
			if err := d.config.Network.Index(); err != nil {
				t.Fatal(err)
			}
			c := d.config.Waiting()
			s, _, err := OpenStandby(c, d.clock, disk)
			if err != nil {
				t.Fatal(err)
			}
			for _, rate := range test.rates {
				c = c.Waiting()
				c.Connector = settings(1)
				c.Connector.Pairs[0].Rate = [2]uint64{rate, 100}
				s.Step(d.clock, "", node.Reload{Config: c})
				for _, job := range s.Ready(d.clock).Jobs {
					result, _ := job()
					s.Step(d.clock, "", result)
				}
			}
			if d.Connector, _, err = Open(c.Active(1), d.clock, disk); err != nil {
				t.Fatal(err)
			}
			if d.step(wallet, &protocol.WatchListing{}); len(d.shown.Pairs) != test.offered {
				t.Errorf("wallets are told %+v", d.shown.Pairs)
			}
		})
	}
}

func TestATakeoverKeepsFedPricesAndFirmQuotes(t *testing.T) {
	d := deskWith(t, func(s *config.ConnectorSettings) { s.Pairs[0].Fed, s.Pairs[0].Firm.Duration = true, 5*time.Second })
	d.config.Self().Standby = "there"
	if err := d.config.Network.Index(); err != nil {
		t.Fatal(err)
	}
	post, disk := standby.NewPost(d.config), vfs.NewMem()
	s, _, err := OpenStandby(post.Config(), d.clock, disk)
	if err != nil {
		t.Fatal(err)
	}
	feed := func(percent uint64) error {
		return s.Feed(d.clock, &client.Feed{Prices: []client.Price{asking(percent)}, ForMS: 8000})
	}
	waiting, leader := post.Begin(s, s, func() {}), d.config.Network.Ledger("A").Replicas[0]
	if err := errors.Join(feed(105), feed(110)); err != nil {
		t.Fatal(err)
	}
	waiting.Step(d.clock, leader, &protocol.Leading{Term: 1})
	waiting.Step(d.clock, leader, &protocol.TakeOver{Now: d.clock})
	if err := feed(115); !errors.Is(err, prices.ErrBequeathed) {
		t.Errorf("a price that the active core will never have gets %v", err)
	}

	d = deskWith(t, func(s *config.ConnectorSettings) { *s = *post.Config().Connector })
	post.Begin(d.Connector, d.Connector, func() {})
	if d.step(wallet, &protocol.WatchListing{}); len(d.shown.Pairs) != 2 || d.shown.Pairs[0].Num != 110 {
		t.Fatalf("wallets are told %+v", d.shown.Pairs)
	}
	d.propose(1, 105, 100, protocol.PriceTooLow)
	d.propose(1, 106, 100, protocol.OK)
	d.clock = d.clock.Add(6 * time.Second)
	d.propose(1, 106, 100, protocol.PriceTooLow)
	d.clock = d.clock.Add(2*time.Second + 5*time.Second) // The last price has ended, and is at the end of its firm time.
	d.propose(1, 111, 100, protocol.OK)
	d.clock++
	d.propose(1, 111, 100, protocol.NoSuchPair)
}

func TestAPriceThatEndedDuringAPauseIsNotFirmAfterIt(t *testing.T) {
	for _, roundFirst := range []bool{true, false} {
		d := deskWith(t, func(s *config.ConnectorSettings) { s.Pairs[0].Fed, s.Pairs[0].Firm.Duration = true, 5*time.Second })
		d.config.Self().Standby = "there"
		if err := d.config.Network.Index(); err != nil {
			t.Fatal(err)
		}
		paused := d.clock.Add(-time.Hour)
		s, _, err := OpenStandby(d.config.Waiting(), paused, vfs.NewMem())
		if err != nil {
			t.Fatal(err)
		}
		feed := func(now protocol.Instant, percent uint64) {
			if err := s.Feed(now, &client.Feed{Prices: []client.Price{asking(percent)}, ForMS: 2000}); err != nil {
				t.Fatal(err)
			}
		}
		if feed(paused, 105); roundFirst {
			s.Ready(d.clock)
		}
		feed(d.clock, 110)
		d.Inherit(s.Bequeath())
		d.propose(1, 106, 100, protocol.PriceTooLow)
		d.propose(1, 111, 100, protocol.OK)
	}
}
