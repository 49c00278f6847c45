package listing

import (
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/server/verdicts"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// To list a notary has wallets found a committee without it. Under load that only adds to the load.
func TestALeaderAccusesNoNotaryUnderLoad(t *testing.T) {
	t.Parallel()
	const ms, suspect = time.Millisecond, "n3"
	directory, committee := &config.Directory{Format: config.Format}, protocol.Committee{}
	for _, name := range []string{"n0", "n1", "n2", suspect} {
		key := protocol.KeyFromSeed(protocol.KeyOf(name)).Public()
		directory.Members = append(directory.Members, config.Member{Name: name, Role: config.Notary, Key: key})
		committee.Members = append(committee.Members, protocol.Member{Identity: key, Key: key})
	}
	if err := directory.Index(); err != nil {
		t.Fatal(err)
	}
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
