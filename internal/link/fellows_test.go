package link

import (
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/lab/testkit/loopback"
	"example.com/relay/protocol"
)

func TestAnotherSitesLossDoesNotMakeAReplicasLineSeemFull(t *testing.T) {
	m, now := &Mesh{role: config.Replica}, time.Now()
	caller, far, near, quiet := lineTo(m, "C"), lineTo(m, "L/1"), lineTo(m, "L/2"), lineTo(m, "D")
	far.fellow, far.peer, near.fellow, near.peer = true, "L/1", true, "L/2"
	fullAfter := func(nearDoes func()) bool {
		for range 50 {
			now = now.Add(100 * time.Millisecond)
			nearDoes()
			caller.deliver(now, 1)
			far.deliver(now, 1)
		}
		return quiet.loss.lossy(now)
	}
	if fullAfter(func() { near.deliver(now, 0) }) {
		t.Error("it is full, though one follower loses nothing")
	}
	if !fullAfter(func() {}) {
		t.Error("a follower that is down speaks for the line")
	}
	if !fullAfter(func() { near.deliver(now, 1) }) {
		t.Error("it is not full, though every link loses packets")
	}
}

func TestAReplicaIsToldWhenBothOfAPairsAddressesRefuse(t *testing.T) {
	if !TellsStalls {
		t.Skip("this system sees no loss")
	}
	d := directory(t)
	d.Member("server").Standby = loopback.Address(t)
	replica := start(t, "client", d, false)
	replica.role, replica.Stalls = config.Replica, true
	replica.send("server", &protocol.Echo{})
	replica.expect("server", Refused{}, Down{})
}
