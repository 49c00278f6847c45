package notary_test

import (
	"testing"
	"time"

	"example.com/relay/internal/notary"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// unfilled reports whether a member takes its seat as one that may have lost the log. The log stands still, so it cannot catch up.
func (m *model) unfilled(member int) bool {
	m.stalled, m.tamper = true, nil
	m.run(2 * time.Second)
	seats := m.members[member].core.Status().Seats
	if len(seats) != 1 || seats[0].Charter.IsZero() {
		m.t.Fatalf("its seats are %+v", seats)
	}
	return seats[0].Unfilled
}

// n3 loses power just as its signature leaves, and the others go on without it.
func TestAMemberThatWasDownSinceTheFoundingHasLostNothing(t *testing.T) {
	m := newUnfounded(t, 4)
	var left *memstore.Store
	m.tamper = func(from, to string, message wire.Value) wire.Value {
		_, founding := message.(*notary.Founding)
		if founding && from == "n3" && left == nil {
			left = m.members[3].disk.Synced()
		}
		if to == "n3" && (founding || left != nil) {
			return nil
		}
		return message
	}
	m.found()
	m.kill(3)
	m.start(3, left)
	if m.unfilled(3) {
		t.Error("it counts as a lost disk, so one real one and a member that is down would stop the committee")
	}
}

// A wallet asks a wiped member for the committee again, before it has heard from the others, and then it restarts.
func TestBeingAskedToFoundAgainDoesNotHideALostDisk(t *testing.T) {
	m := newModel(t, 4)
	m.tamper = func(from, to string, message wire.Value) wire.Value {
		if _, answer := message.(*protocol.Charters); answer && from != "n0" {
			return new(protocol.Charters) // As if they were wiped too.
		}
		if to == "n3" && from != "wallet" {
			return nil
		}
		return message
	}
	m.kill(3)
	m.start(3, memstore.New())
	for range 4 { // Long enough that it gives up waiting, and signs.
		m.found()
	}
	m.kill(3)
	m.start(3, m.members[3].disk)
	if !m.unfilled(3) {
		t.Error("it takes itself for a member that was only late")
	}
}

func TestOneCutLinkDoesNotStopAFounding(t *testing.T) {
	m := newUnfounded(t, 4)
	m.tamper = func(from, to string, message wire.Value) wire.Value {
		if from == "n0" && to == "n1" || from == "n1" && to == "n0" {
			return nil
		}
		return message
	}
	for range 4 {
		m.found()
	}
	for i, member := range m.members {
		if seats := member.core.Status().Seats; len(seats) != 1 {
			t.Errorf("n%d has %d seats", i, len(seats))
		}
	}
}
