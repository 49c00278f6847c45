package connector

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// waitingBeside gives a desk's connector a waiting node, and returns a function that has the two exchange all that they have to say.
func waitingBeside(d *desk) (_ *Standby, talk func()) {
	d.pair()
	s, _, err := OpenStandby(d.config.Waiting(), d.clock, vfs.NewMem())
	if err != nil {
		d.t.Fatal(err)
	}
	active, waiting := d.config.Name, config.SecondOf(d.config.Name)
	return s, func() {
		d.clock = d.clock.Add(askPartnerEvery)
		for range 3 {
			for _, e := range s.Ready(d.clock).Send {
				if e.To == active {
					d.Step(d.clock, waiting, e.Message)
				}
			}
			for _, e := range d.Ready(d.clock).Send {
				if e.To == waiting {
					s.Step(d.clock, active, e.Message)
				}
			}
		}
		if d.cover.waiting == "" {
			d.t.Fatal("set-up: the nodes have not met")
		}
	}
}

// successorOf is the active core that a waiting one becomes.
func successorOf(t *testing.T, s *Standby) *desk {
	d := deskWith(t, func(settings *config.ConnectorSettings) { *settings = *s.config.Connector })
	d.clock, d.config.Served = s.now, s.config.Served
	d.Inherit(s.Bequeath())
	d.step(wallet, &protocol.WatchListing{})
	return d
}

func TestATakeoverDoesNotBringBackAReplacedPrice(t *testing.T) {
	bugs.Open(t, 5300, bugs.Always)
	d := fedDesk(t)
	s, talk := waitingBeside(d)
	first := &client.Feed{Prices: []client.Price{asking(105)}, ForMS: 300_000}
	for _, err := range []error{s.Feed(d.clock, first), d.Feed(d.clock, first), d.feed(5*time.Minute, asking(115))} {
		if err != nil {
			t.Fatal(err)
		}
	}
	talk()
	if pair := successorOf(t, s).prices.Pair("A", "B"); pair != nil && pair.Num == 105 {
		t.Errorf("the feed has raised the price to 115, and after a takeover it is %d", pair.Num)
	}
}

func TestATakeoverDoesNotServeABarredWallet(t *testing.T) {
	bugs.Open(t, 5360, bugs.Always)
	d := newDesk(t, vfs.NewMem())
	s, talk := waitingBeside(d)
	barring := *d.config
	barring.Served = client.List{Refuse: []string{wallet}}
	d.step("", node.Reload{Config: &barring})
	d.propose(1, 103, 100, protocol.NoSuchPair)
	talk()
	successorOf(t, s).propose(1, 103, 100, protocol.NoSuchPair)
}

func TestAnOldDiskWithdrawsNoPair(t *testing.T) {
	bugs.Open(t, 5420, bugs.Always)
	old := vfs.NewMem()
	newDesk(t, old)
	d := newDesk(t, vfs.NewMem())
	for _, rate := range []uint64{115, 132} {
		d.change(func(s *config.ConnectorSettings) { s.Pairs[0].Rate[0] = rate })
	}
	if len(d.shown.Pairs) != 2 || d.shown.Pairs[0].Num != 132 {
		t.Fatalf("set-up: wallets are told %+v", d.shown.Pairs)
	}
	var err error
	if d.Connector, _, err = Open(d.config, d.clock, old); err != nil {
		t.Fatal(err)
	}
	if d.step(wallet, &protocol.WatchListing{}); len(d.shown.Pairs) != 2 {
		t.Errorf("with an old disk, wallets are told only %+v", d.shown.Pairs)
	}
}

func TestABadBitInTheLastRatesWithdrawsNoPair(t *testing.T) {
	bugs.Open(t, 5420, bugs.Always)
	disk := vfs.NewMem()
	newDesk(t, disk)
	path := disk.PathJoin("data", "rates.json")
	text, err := files.Read(disk, path)
	if err != nil || !bytes.Contains(text, []byte("101")) {
		t.Fatalf("set-up: the file has %q: %v", text, err)
	}
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	_, err = file.Write(bytes.Replace(text, []byte("101"), []byte("141"), 1))
	if err := errors.Join(err, file.Close()); err != nil {
		t.Fatal(err)
	}
	if d := newDesk(t, disk); len(d.shown.Pairs) != 2 {
		t.Errorf("wallets are told only %+v", d.shown.Pairs)
	}
}

func TestANodeThatRestartsAloneKeepsItsShortGap(t *testing.T) {
	bugs.Open(t, 6310, bugs.Always)
	disk := vfs.NewMem()
	d := newDesk(t, disk)
	d.change(func(s *config.ConnectorSettings) { s.StandbyClaims, s.Downtime.Duration = true, 2*time.Second })
	d.pair()
	d.step(config.SecondOf(d.config.Name), &protocol.Venues{Ledgers: []string{"A", "B"}})
	d.propose(1, 103, 100, protocol.OK)
	before := d.prices.Pair("A", "B").Gap
	var err error
	if d.Connector, _, err = Open(d.config, d.clock, disk); err != nil {
		t.Fatal(err)
	}
	for _, ledger := range []string{"A", "B"} {
		d.step(ledger+"/0", &protocol.Leading{Term: 1})
		d.show(ledger)
	}
	if needed := d.leastGap(d.accounts["A"], d.accounts["B"]); needed > before {
		t.Errorf("wallets have planned for a gap of %v, and it refuses any below %v", before, needed)
	}
}
