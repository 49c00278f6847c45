package ledger

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// hangLeader hangs the leader's disk, and returns how long another takes to lead.
func (c *cluster) hangLeader() time.Duration {
	hung, start := c.leader(), c.now
	hung.slowDisk = time.Hour
	c.member("wallet").do(&protocol.Transfer{Slot: slot("2", start), Payee: "3", Amount: 1}, nil)
	c.await("another leader", time.Minute, func() bool { return c.leader() != nil && c.leader() != hung })
	return c.now.Sub(start)
}

// The leader commits with the near one, but an election needs the far one too.
func TestAHungLeaderWithANearFollowerAndAFarOneIsReplacedWithinTheFailover(t *testing.T) {
	t.Parallel()
	for _, trip := range []time.Duration{100 * ms, 140 * ms, 180 * ms} {
		for seed := range uint64(8) {
			c := newCluster(t, 3, seed).up()
			for i := range c.replicas {
				if far := c.replicas[(i+int(seed))%3]; far != c.leader() {
					far.aloof = trip / 2
					break
				}
			}
			c.pay(1)
			c.pass(time.Second + c.upTo(time.Second))
			if took, bound := c.hangLeader(), c.directory.Ledger("L").Bounds().Failover; took > bound {
				t.Errorf("%v away, seed %d: another led after %v, and the bound is %v", trip, seed, took.Round(ms), bound)
			}
		}
	}
}

// Whatever would keep the lead from going round must not make a ledger wait longer for its second hang.
func TestALeaderThatHangsSoonAfterAnotherIsReplacedWithinTheFailover(t *testing.T) {
	t.Parallel()
	for _, trip := range []time.Duration{100 * ms, 180 * ms} {
		c := newCluster(t, 3, 0)
		c.apart = trip / 2
		c.up().steady(time.Second)
		first := c.leader()
		c.stall(first, time.Second)
		if c.steady(3 * time.Second); c.leader() == first {
			t.Fatal("set-up: the lead has not moved")
		}
		if took, bound := c.hangLeader(), c.directory.Ledger("L").Bounds().Failover; took > bound {
			t.Errorf("%v apart: another led after %v, and the bound is %v", trip, took.Round(ms), bound)
		}
	}
}

// stall has a host's disk finish nothing for some time, under a steady load.
func (c *cluster) stall(h *host, d time.Duration) {
	for end := c.now.Add(d); c.now < end; c.steady(20 * ms) {
		h.slowDisk = end.Sub(c.now)
	}
	h.slowDisk = 0
}

// movesAmongStalls stalls each disk in turn for one second in six, and counts the changes of leader in 36 s.
func movesAmongStalls(t *testing.T, trip time.Duration, failoverMS int) int {
	c := newCluster(t, 3, 0)
	c.apart, c.trace, c.directory.Ledgers[0].FailoverMS = trip/2, nil, failoverMS
	c.up().steady(time.Second)
	terms := len(c.leaders)
	for i := range 18 {
		c.stall(c.replicas[i%3], time.Second)
		c.steady(time.Second)
	}
	return len(c.leaders) - terms
}

func TestDistantDisksThatStallByTurnsMoveTheLeadOnceAtMost(t *testing.T) {
	bugs.Open(t, 7013, bugs.Always)
	for _, trip := range []time.Duration{100 * ms, 180 * ms} {
		if moves := movesAmongStalls(t, trip, 1500); moves > 1 {
			t.Errorf("%v apart, the lead moved %d times", trip, moves)
		}
	}
}

func TestStallsThatTheFailoverHasRoomForMoveTheLeadOnceAtMost(t *testing.T) {
	t.Parallel()
	for trip, failoverMS := range map[time.Duration]int{0: 1500, 180 * ms: 2500} {
		t.Run(fmt.Sprint(trip), func(t *testing.T) {
			if moves := movesAmongStalls(t, trip, failoverMS); moves > 1 {
				t.Errorf("with a failover of %d ms, the lead moved %d times", failoverMS, moves)
			}
		})
	}
}
