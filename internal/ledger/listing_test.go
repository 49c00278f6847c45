package ledger

import (
	"testing"
	"time"

	"example.com/relay/internal/delay"
	"example.com/relay/internal/ledger/verdicts"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// To list a notary has wallets found a committee without it. Under load that only adds to the load.
func TestALeaderAccusesNoNotaryUnderLoad(t *testing.T) {
	t.Parallel()
	directory := newCluster(t, 1, 0).up().leader().replica.directory
	suspect := directory.Identified(ours.Members[3].Identity).Name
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
		l := lister{meter: delay.NewMeter([32]byte{}, new(node.Outbox)), attendance: map[string]*delay.Attendance{}}
		l.meter.Strain = node.Strain(test.strain)
		now := protocol.Instant(0).Add(time.Hour)
		for range 100 {
			now = now.Add(20 * ms)
			roll := &verdicts.Roll{Committee: &ours.Committee, Late: []time.Duration{-test.spread, 0, 0, test.late}}
			l.voted(now, directory, roll, protocol.Key{})
		}
		if a := l.attendance[suspect]; (a != nil && a.Missing(now) > 0) != test.listed {
			t.Errorf("%s: listed is %v", test.name, !test.listed)
		}
	}
}
