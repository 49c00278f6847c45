package ledger

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// fillEntry orders enough transfers to fill an entry.
func (c *cluster) fillEntry() {
	for i := range 20 {
		c.member("wallet").do(&protocol.Transfer{Slot: slot("2", fmt.Sprint(c.now, i)), Payee: "3", Amount: 1}, nil)
	}
}

// Full entries go on into the log behind a sync that has hung, so the followers keep lacking its end.
func TestAHungLeaderIsReplacedWithinTheFailoverWhateverItsLoad(t *testing.T) {
	t.Parallel()
	loads := map[string][]time.Duration{
		"light":      nil,
		"at once":    {0, 10 * ms, 20 * ms, 30 * ms},
		"steady":     {100 * ms, 200 * ms, 300 * ms, 400 * ms, 500 * ms, 600 * ms, 700 * ms, 800 * ms},
		"ever rarer": {150 * ms, 600 * ms, 1600 * ms, 3600 * ms, 7600 * ms},
	}
	for name, bursts := range loads {
		for _, trip := range []time.Duration{0, 100 * ms, 180 * ms} {
			for _, strain := range []time.Duration{0, 20 * ms} {
				t.Run(fmt.Sprintf("%s, %v apart, strain %v", name, trip, strain), func(t *testing.T) {
					for seed := range uint64(4) {
						c := newCluster(t, 3+2*int(seed%2), seed)
						c.apart = trip / 2
						c.up().pay(1)
						c.pass(time.Second + c.upTo(time.Second))
						for _, h := range c.replicas {
							c.round(h, "", node.Strain(strain))
						}
						hung, start := c.leader(), c.now
						hung.slowDisk = time.Hour
						c.member("wallet").do(&protocol.Transfer{Slot: slot("2", "first"), Payee: "3", Amount: 1}, nil)
						for _, at := range bursts {
							c.after(at, c.fillEntry)
						}
						c.await("another leader", time.Minute, func() bool { return c.leader() != nil && c.leader() != hung })
						if took, bound := c.now.Sub(start), c.directory.Ledger("L").Bounds().Failover; took > bound {
							t.Errorf("seed %d: another led after %v, and the bound is %v", seed, took.Round(ms), bound)
						}
					}
				})
			}
		}
	}
}

// A slow leader hands over, and a hung one resigns. No disk may fall between the two.
func TestALeaderIsReplacedWhereverItsDiskLiesBetweenSlowAndHung(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for _, full := range []bool{false, true} {
		for _, trip := range []time.Duration{0, 100 * ms} {
			t.Run(fmt.Sprintf("full entries %v, %v apart", full, trip), func(t *testing.T) {
				for delay := 300 * ms; delay < 4*time.Second; delay += max(50*ms, delay/12) {
					c := newCluster(t, 3, uint64(delay))
					c.apart, c.trace = trip/2, nil
					c.up().steady(time.Second)
					laggard, start := c.leader(), c.now
					laggard.slowDisk = delay
					for (c.leader() == nil || c.leader() == laggard) && c.now.Sub(start) < 20*time.Second {
						if c.steady(60 * ms); full {
							c.fillEntry()
						}
					}
					if took := c.now.Sub(start); took > 3*time.Second {
						t.Errorf("with syncs of %v, another led after %v", delay.Round(ms), took.Round(ms))
					}
				}
			})
		}
	}
}

// Its disk, its processor and every other message are as quick as its followers'.
func TestALeaderThatAloneGetsItsAcknowledgementsLateHandsOver(t *testing.T) {
	bugs.Open(t, 5102, bugs.Always)
	c := newCluster(t, 3, 0).up()
	c.steady(time.Second)
	laggard := c.leader()
	laggard.lateAcks = 300 * ms
	for end := c.now.Add(10 * time.Second); c.leader() == laggard; c.steady(100 * ms) {
		if c.now >= end {
			t.Fatal("it still leads after 10 s")
		}
	}
}

func TestALeaderWithASlowDiskHandsOverSoonAfterAPlannedRestart(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{100 * ms, 900 * ms} {
		c := newCluster(t, 3, 0).up()
		c.steady(time.Second)
		old := c.leader()
		old.replica.group.Stop()
		c.await("its heir", 500*ms, func() bool { return c.leader() != nil && c.leader() != old })
		c.kill(old)
		c.up().steady(2 * time.Second)
		heir := c.leader()
		heir.slowDisk = delay
		if c.steady(3 * time.Second); c.leader() == heir {
			t.Errorf("with syncs of %v, it still leads after 3 s", delay)
		}
	}
}
