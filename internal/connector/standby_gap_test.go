package connector

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/shortage"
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

// pair gives the desk's connector a second node.
func (d *desk) pair() {
	d.config.Self().Standby = "there"
	if err := d.config.Network.Index(); err != nil {
		d.t.Fatal(err)
	}
}

func TestTheShortGapIsUsedOnlyWhereThePartnerWatches(t *testing.T) {
	d := deskWith(t, func(s *config.ConnectorSettings) { s.StandbyClaims, s.Downtime.Duration = true, 2*time.Second })
	d.pair()
	partner := config.SecondOf(d.config.Name)
	d.relist()
	bounds := d.boundsOf("A")
	takesOnly := func(gap time.Duration) {
		t.Helper()
		if listed := d.prices.Pair("A", "B").Gap; listed != gap {
			t.Errorf("it lists a gap of %v, and needs %v", listed, gap)
		}
		if least := d.leastGap(d.accounts["A"], d.accounts["B"]); least != gap {
			t.Errorf("it takes a gap of %v, and needs %v", least, gap)
		}
	}
	lone := protocol.SafeGap(bounds, bounds, d.settings.Downtime.Duration)
	takesOnly(lone)
	d.step(partner, &protocol.Venues{Ledgers: []string{"A"}})
	d.step(wallet, &protocol.Venues{Ledgers: []string{"B"}})
	takesOnly(lone)
	d.propose(2, 102, 100, protocol.OK)
	if all := d.Shortages(d.clock); len(all) != 1 || all[0].Kind != shortage.Standby || all[0].Of != "B" {
		t.Errorf("its operator is told of %+v", all)
	}
	d.step(partner, &protocol.Venues{Ledgers: []string{"B"}})
	d.step(partner, node.Down{})
	if takesOnly(d.gapBetween(d.accounts["A"], d.accounts["B"])); d.prices.Pair("A", "B").Gap >= lone {
		t.Error("its partner has not shortened its gap")
	}
	d.propose(1, 102, 100, protocol.OK)
}

func TestAWaitingNodeClaimsAtOnceOnAPairThatItsFileLacks(t *testing.T) {
	for has, lacks := range map[string]string{"A": "B", "B": "A"} {
		d := newHubDesk(t)
		out := d.fund(d.propose(1, 102, 100, protocol.OK))
		in := d.forwards[out.Key].in
		d.config.Connector.Pairs, d.config.Connector.StandbyClaims = []config.Pair{{From: has, To: "H", Rate: [2]uint64{1, 1}}}, true
		d.pair()
		l := start(t, d.config.Waiting(), true, vfs.NewMem(), d.clock.Add(-time.Hour), map[string]*protocol.Escrow{})
		s := l.core.(*Standby)
		if _, watched := l.streams[lacks]; watched || s.Unready() == nil {
			t.Fatalf("before its partner has answered, it watches %s: %v, and is unready because %v", lacks, watched, s.Unready())
		}
		l.now, l.listsExecutions, in.PreparedAt = d.clock, true, d.clock
		out.State, out.Acceptance, out.Cursor, out.SettledAt = protocol.Executed, accepted(out.Terms), 5, d.clock
		l.change("A", in)
		l.change("B", out)
		l.now, l.commands = l.now.Add(time.Minute), nil
		l.step(d.config.Name, &protocol.Venues{Ledgers: []string{"A", "B"}})
		for range 3 {
			l.step("", nil)
		}
		if !slices.Contains(l.commands, "A Claim") || s.Unready() != nil {
			t.Errorf("it lacked %s. Its commands are %q, and it is unready because %v", lacks, l.commands, s.Unready())
		}
		if l.step(d.config.Name, &protocol.Venues{Ledgers: []string{"A", "unknown"}}); s.Unready() == nil {
			t.Error("it is ready, though its directory lacks a ledger of its partner's")
		}
	}
}

// The connector may have closed its account there, or the ledger may be gone.
func TestAWaitingNodeIsReadyWithoutALedgerThatItsPartnerHasLeft(t *testing.T) {
	d := newHubDesk(t)
	d.config.Connector.Pairs = []config.Pair{{From: "A", To: "H", Rate: [2]uint64{1, 1}}}
	d.pair()
	l := start(t, d.config.Waiting(), true, vfs.NewMem(), d.clock, nil)
	s := l.core.(*Standby)
	s.Step(l.now, d.config.Name, &protocol.Venues{Ledgers: []string{"A", "H"}, Former: []string{"B", "unknown"}})
	if s.watched["B"] == nil || s.Unready() != nil {
		t.Errorf("it watches %v, and is unready because %v", idsOf(s.venues.all), s.Unready())
	}
}
