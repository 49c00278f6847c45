package connector

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/protocol"
)

func TestAWaitingNodeLeavesAClaimToItsPartnerOnlyForTimeThatIsSpare(t *testing.T) {
	for name, test := range map[string]struct {
		left                  time.Duration
		claimed, atOnce, ever bool
	}{
		"its partner claims":   {left: time.Minute, claimed: true},
		"its partner does not": {left: time.Minute, ever: true},
		"the expiry is near":   {left: spareTime, atOnce: true, ever: true},
	} {
		t.Run(name, func(t *testing.T) {
			d, in, out := forwardedUnlisted(t, "A", "B")
			d.config.Self().Standby = "there"
			if err := d.config.Network.Index(); err != nil {
				t.Fatal(err)
			}
			l := start(t, d.config.Waiting(), true, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{})
			l.now = l.now.Add(24 * time.Hour)
			in.PreparedAt, out.SettledAt = l.now, out.Expiry.Add(-test.left)
			l.change("A", in)
			if l.change("B", paidOut(out)); slices.Contains(l.commands, "A Claim") != test.atOnce {
				t.Errorf("at first its commands are %q", l.commands)
			}
			if wake := l.core.Ready(l.now).Wake; wake == 0 || wake.Sub(l.now) > spareTime/2 {
				t.Errorf("it would sleep until %v", wake)
			}
			if test.claimed {
				l.change("A", paidOut(in))
			}
			l.now = l.now.Add(partnersTurn)
			if l.step("", nil); slices.Contains(l.commands, "A Claim") != test.ever {
				t.Errorf("in the end its commands are %q", l.commands)
			}
		})
	}
}
