package connector

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

func TestFollowersDoNotShortenTheGapBesideOneVoter(t *testing.T) {
	d := deskWith(t, func(s *config.ConnectorSettings) { s.StandbyClaims = true })
	lone := d.shown.Pairs[0].Gap
	d.join("A/1", config.Replica, protocol.KeyFromSeed([32]byte{1}))
	d.join("B/1", config.Replica, protocol.KeyFromSeed([32]byte{2}))
	if d.change(func(*config.ConnectorSettings) {}); d.shown.Pairs[0].Gap >= lone {
		t.Fatal("several voters get no shorter gap")
	}
	if d.step("B/0", &protocol.Leading{Term: 1, Lone: true}); d.shown.Pairs[0].Gap != lone {
		t.Errorf("the gap is %v, and should be %v", d.shown.Pairs[0].Gap, lone)
	}
}

func TestAWaitingNodeClaimsAtOnceOnAPairThatItsFileLacks(t *testing.T) {
	d := newHubDesk(t)
	out := d.fund(d.propose(1, 102, 100, protocol.OK))
	in := d.forwards[out.Key].in
	out.State, out.Acceptance = protocol.Executed, accepted(out.Terms)
	d.config.Connector.Pairs = []config.Pair{{From: "A", To: "H", Rate: [2]uint64{1, 1}}}
	d.config.Self().Standby = "there"
	if err := d.config.Network.Index(); err != nil {
		t.Fatal(err)
	}
	l := start(t, d.config.Waiting(), true, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": &in, "B": &out})
	if !slices.Contains(l.commands, "A Claim") {
		t.Errorf("its partner has paid out on B, and its commands are %q", l.commands)
	}
}
