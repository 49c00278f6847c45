package listing

import (
	"maps"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/server/verdicts"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const ms, suspect = time.Millisecond, "n3"

func notaries(t *testing.T) (*config.Directory, protocol.Committee) {
	directory, committee := &config.Directory{Format: config.Format}, protocol.Committee{}
	for _, name := range []string{"n0", "n1", "n2", suspect} {
		key := protocol.KeyFromSeed(protocol.KeyOf(name)).Public()
		directory.Members = append(directory.Members, config.Member{Name: name, Role: config.Notary, Key: key})
		committee.Members = append(committee.Members, protocol.Member{Identity: key, Key: key})
	}
	if err := directory.Index(); err != nil {
		t.Fatal(err)
	}
	return directory, committee
}

// To list a notary has wallets found a committee without it. Under load that only adds to the load.
func TestALeaderAccusesNoNotaryUnderLoad(t *testing.T) {
	t.Parallel()
	directory, committee := notaries(t)
	for _, test := range []struct {
		name         string
		strain       time.Duration
		spread, late time.Duration // Of a quorum's votes, and of the last after those.
		listed       bool
	}{
		{name: "late on a quiet machine", late: 200 * ms, listed: true},
		{name: "a little late", late: 100 * ms},
		{name: "late by no more than the leader's own waits explain", strain: 1500 * time.Microsecond, late: 200 * ms},
		{name: "the leader is short of CPU", strain: 3 * ms, late: time.Second},
		{name: "all the notaries are slow", spread: 50 * ms, late: time.Second},
	} {
		l := New(0, protocol.PrivateKey{}, protocol.Hash{}, new(node.Outbox))
		l.Meter.Strain = node.Strain(test.strain)
		now := protocol.Instant(0).Add(time.Hour)
		for range 100 {
			now = now.Add(20 * ms)
			roll := &verdicts.Roll{Committee: &committee, Late: []time.Duration{-test.spread, 0, 0, test.late}}
			l.Voted(now, directory, roll, protocol.Key{})
		}
		if a := l.attendance[suspect]; (a != nil && a.Missing(now) > 0) != test.listed {
			t.Errorf("%s: listed is %v", test.name, !test.listed)
		}
	}
}

// run has a leader commit every 20 ms and answers its echoes, and returns what it lists and whom it measures.
func run(l *Lister, now *protocol.Instant, d time.Duration, commit func() time.Duration) (listings []*protocol.Listing, measured map[string]bool) {
	measured = map[string]bool{}
	for end := now.Add(d); *now < end; *now = now.Add(20 * ms) {
		l.Committed(*now, commit(), 0, false)
		l.Ready(*now, 0)
		for _, e := range l.out.Take().Send {
			switch m := e.Message.(type) {
			case *protocol.Listing:
				listings = append(listings, m)
			case *protocol.Echo:
				measured[e.To] = true
				l.Meter.Hear(*now, e.To, m)
			}
		}
	}
	return listings, measured
}

func TestALeaderMeasuresOnlyTheNotariesThatItsWalletTrusts(t *testing.T) {
	t.Parallel()
	directory, committee := notaries(t)
	now := protocol.Instant(0).Add(time.Hour)
	l := New(now, protocol.KeyFromSeed(protocol.Hash{}), protocol.Hash{}, new(node.Outbox))
	l.Watched(now, "wallet", true)
	l.Hear(now, directory, "wallet", &protocol.Listing{Trust: protocol.Trust{Notaries: committee.Identities()[:2]}})
	l.Hear(now, directory, "stranger", &protocol.Listing{Trust: protocol.Trust{Notaries: committee.Identities()}})
	listings, measured := run(l, &now, time.Minute, func() time.Duration { return ms })
	if len(listings) != 1 || !maps.Equal(measured, map[string]bool{"wallet": true, "n0": true, "n1": true}) {
		t.Errorf("it measures %v, and lists %d times", measured, len(listings))
	}
	l.Meter.Forget("n0")
	l.Meter.Measure(now, "n0")
	if listings, _ := run(l, &now, time.Minute, func() time.Duration { return ms }); listings != nil {
		t.Errorf("it lists %v again for a peer that has only come back", listings[0])
	}
}

// Every wallet in the network checks each listing.
func TestCommitsThatFollowTheLoadAreSeldomListed(t *testing.T) {
	t.Parallel()
	now := protocol.Instant(0).Add(time.Hour)
	l := New(now, protocol.KeyFromSeed(protocol.Hash{}), protocol.Hash{}, new(node.Outbox))
	l.Watched(now, "wallet", true)
	run(l, &now, time.Second, func() time.Duration { return ms })
	if listings, _ := run(l, &now, time.Minute, func() time.Duration { return 25 * ms }); listings != nil {
		t.Errorf("it lists a commit of %v", listings[0].Commit)
	}
	waves := func() time.Duration { return time.Duration(now.Sub(0)/(3*time.Second)%2)*80*ms + ms }
	if listings, _ := run(l, &now, time.Minute, waves); len(listings) == 0 || len(listings) > 5 {
		t.Errorf("ten waves of load are listed %d times", len(listings))
	}
	if listings, _ := run(l, &now, time.Minute, func() time.Duration { return 150 * ms }); len(listings) != 1 || listings[0].Commit != 150*ms {
		t.Errorf("a lasting change is listed %d times", len(listings))
	}
}

func TestABacklogsCommitIsNotTakenForDistance(t *testing.T) {
	t.Parallel()
	for busy, want := range map[bool]time.Duration{false: 400 * ms, true: 0} {
		now := protocol.Instant(0).Add(time.Hour)
		l := New(now, protocol.KeyFromSeed(protocol.Hash{}), protocol.Hash{}, new(node.Outbox))
		l.Committed(now, 400*ms, 0, busy)
		if commit, _ := l.commit.Value(); commit != want {
			t.Errorf("a first commit counts as %v, with busy %v", commit, busy)
		}
	}
}

func TestUnderTheLongestBeatANotaryIsAccusedOnlyOfLastingLateness(t *testing.T) {
	t.Parallel()
	directory, committee := notaries(t)
	now := protocol.Instant(0).Add(time.Hour)
	l := New(now, protocol.KeyFromSeed(protocol.Hash{}), protocol.Hash{}, new(node.Outbox))
	l.Meter.Beat = protocol.LongestBeat
	for _, phase := range []struct {
		length, late time.Duration
		accused      bool
	}{{node.Settling, time.Second, false}, {time.Second, 0, false}, {2 * time.Second, time.Second, false}, {10 * time.Second, 0, false}, {5 * time.Second, time.Second, true}} {
		for end := now.Add(phase.length); now < end; now = now.Add(100 * ms) {
			l.Voted(now, directory, &verdicts.Roll{Committee: &committee, Late: []time.Duration{0, 0, 0, phase.late}}, protocol.Key{})
		}
		if a := l.attendance[suspect]; (a != nil && a.Missing(now) > 0) != phase.accused {
			t.Errorf("it is wrong after %+v", phase)
		}
	}
}

func TestAnAccusationIsListedBesideEveryone(t *testing.T) {
	t.Parallel()
	directory, committee := notaries(t)
	now := protocol.Instant(0).Add(time.Hour)
	l := New(now, protocol.KeyFromSeed(protocol.Hash{}), protocol.Hash{}, new(node.Outbox))
	l.Watched(now, "wallet", true)
	run(l, &now, time.Second, func() time.Duration { return ms })
	l.Meet(now, directory, committee.Identities())
	if listings, _ := run(l, &now, 5*time.Second, func() time.Duration { return ms }); listings != nil {
		t.Errorf("it lists %v for peers that are as near as the rest", listings[0].Delays)
	}
	for range 100 {
		now = now.Add(20 * ms)
		l.Voted(now, directory, &verdicts.Roll{Committee: &committee, Late: []time.Duration{0, 0, 0, time.Second}}, protocol.Key{})
	}
	listings, _ := run(l, &now, time.Second, func() time.Duration { return ms })
	if len(listings) != 1 || len(listings[0].Delays) != 2 || listings[0].Delays[1].Peer != suspect || listings[0].Delays[1].Missing == 0 {
		t.Errorf("it lists %+v", listings)
	}
}

func TestTheColdCommitsOfALoadAreNotListed(t *testing.T) {
	t.Parallel()
	for lasting, want := range map[time.Duration]int{ms: 0, 40 * ms: 1} {
		now := protocol.Instant(0).Add(time.Hour)
		l := New(now, protocol.KeyFromSeed(protocol.Hash{}), protocol.Hash{}, new(node.Outbox))
		l.Watched(now, "wallet", true)
		run(l, &now, time.Minute, func() time.Duration { return 0 })
		early, _ := run(l, &now, 300*ms, func() time.Duration { return 40 * ms })
		l.Meter.Beat = protocol.LongestLedgerBeat
		cold, _ := run(l, &now, 2*time.Second, func() time.Duration { return 40 * ms })
		later, _ := run(l, &now, time.Minute, func() time.Duration { return lasting })
		if len(early)+len(cold) > 0 || len(later) != want {
			t.Errorf("with commits of %v to follow, it lists %d times at the start, and %d later", lasting, len(early)+len(cold), len(later))
		}
	}
}
