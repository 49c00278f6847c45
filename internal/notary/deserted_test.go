package notary_test

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

func TestANotaryThatLosesItsDiskAfterAWindingUpCopiesTheClosingsAndIsReady(t *testing.T) {
	a, s := newArchived(t)
	for _, m := range a.members {
		a.check(m.core.WindUp(a.committee.ID()))
	}
	a.run(time.Second)
	a.wipe(0)
	a.untilReady(0, 5*time.Second)
	a.expectAlone(s, 0)
	if seat := a.status(0).Seats[0]; !seat.Deserted || seat.WoundUp || seat.CaughtUp {
		t.Errorf("its seat is %+v", seat)
	}
	for i, spare := range []bool{true, false} { // The committee has lost one store, and needs the rest.
		a.members[i].core.AskPeers(protocol.Hash{1})
		if a.run(time.Second); spare != (a.members[i].core.MayStop() == nil) {
			t.Errorf("n%d: %v", i, a.members[i].core.MayStop())
		}
	}
}

func TestACommitteeThatAQuorumHasWoundUpGetsASuccessor(t *testing.T) {
	m := newModel(t, 4)
	old := m.committee.ID()
	for i, member := range m.members[:3] {
		if err := member.core.WindUp(old); err != nil {
			t.Fatal(err)
		}
		if m.run(2 * time.Second); slices.Contains(m.charters(3).Ended, old) != (i > 0) {
			t.Errorf("after %d have wound it up, the last says that %v have ended", i+1, m.charters(3).Ended)
		}
	}
	m.stalled, m.blocks = true, nil
	m.committee.Founded = m.committee.Founded.Add(time.Hour)
	m.found()
	for i, member := range m.members {
		if seats := member.core.Status().Seats; len(seats) != 2 {
			t.Errorf("n%d has %d seats", i, len(seats))
		}
	}
}

func TestAWoundUpCommitteeDecidesEveryPaymentThoughOneMemberIsSilent(t *testing.T) {
	bugs.Open(t, 2413, bugs.Always)
	f := newForest(t, 4, nobody)
	f.stall()
	p := f.due("one saw it")
	f.answer(p, true, 0)
	f.grow(3 * time.Second)
	f.kill(3)
	f.windUp(0, 1, 2)
	if !f.certifies(p, 30*time.Second) {
		t.Error("it stays locked")
	}
}
