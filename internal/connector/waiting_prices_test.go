package connector

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/node"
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
