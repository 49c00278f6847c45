package connector

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

func TestAReloadWithADoubtfulPriceIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(*config.ConnectorSettings)
		refusal string
	}{
		"a small rise": {func(s *config.ConnectorSettings) { s.Pairs[0].Rate = [2]uint64{121, 100} }, ""},
		"a jump":       {func(s *config.ConnectorSettings) { s.Pairs[0].Rate = [2]uint64{122, 100} }, "add was = [101, 100]"},
		"a wider band": {func(s *config.ConnectorSettings) { s.Pairs[0].Rate, s.PriceBand = [2]uint64{122, 100}, 25 }, ""},
		"a meant jump": {func(s *config.ConnectorSettings) {
			s.Pairs[0].Rate, s.Pairs[0].Was = [2]uint64{2, 1}, &[2]uint64{101, 100}
		}, ""},
		"an old excuse": {func(s *config.ConnectorSettings) { s.Pairs[0].Rate, s.Pairs[0].Was = [2]uint64{2, 1}, &[2]uint64{3, 1} }, "price_band"},
		"a loss":        {func(s *config.ConnectorSettings) { s.Pairs[0].Rate = [2]uint64{98, 100} }, "1.0102 times"},
		"a subsidy":     {func(s *config.ConnectorSettings) { s.Pairs[0].Rate, s.AllowLoss = [2]uint64{98, 100}, true }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			d, s := newDesk(t, vfs.NewMem()), settings(1)
			want := s.Pairs[0].Rate
			c.change(s)
			err := d.configure(s)
			if c.refusal == "" {
				want = s.Pairs[0].Rate
			}
			if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
				t.Errorf("the answer is %v", err)
			}
			if len(d.shown.Pairs) != 2 || d.shown.Pairs[0].Num != want[0] {
				t.Errorf("wallets are told %+v", d.shown.Pairs)
			}
		})
	}
}

func TestARestartLetsNoDoubtfulPriceThrough(t *testing.T) {
	for rate, offered := range map[[2]uint64]int{{110, 100}: 2, {1010, 100}: 1, {1, 88}: 0} {
		disk := vfs.NewMem()
		d := newDesk(t, disk)
		next := *d.config
		next.Connector = settings(1)
		next.Connector.Pairs[0].Rate = rate
		var err error
		if d.Connector, err = New(&next, d.clock); err != nil {
			t.Fatal(err)
		}
		d.Recall(disk)
		if d.step(wallet, &protocol.WatchListing{}); len(d.shown.Pairs) != offered {
			t.Errorf("at %v, wallets are told %+v", rate, d.shown.Pairs)
		}
		if err := d.configure(next.Connector); err != nil || len(d.shown.Pairs) != offered {
			t.Errorf("at %v, a reload that changes no price gives %v, and %+v", rate, err, d.shown.Pairs)
		}
		if err := d.configure(settings(1)); err != nil || len(d.shown.Pairs) != 2 {
			t.Errorf("after %v, the old price gives %v, and %+v", rate, err, d.shown.Pairs)
		}
	}
}
