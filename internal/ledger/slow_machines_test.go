package ledger

import (
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

func TestALeaderWhoseSyncsTakeASecondIsReplacedWithinTheFailover(t *testing.T) {
	bugs.Open(t, 5101, bugs.Always)
	for delay := 750 * ms; delay <= 1150*ms; delay += 100 * ms {
		c := newCluster(t, 3, uint64(delay))
		c.apart, c.trace = 50*ms, nil
		c.up().steady(time.Second)
		laggard, start := c.leader(), c.now
		laggard.slowDisk = delay
		for (c.leader() == nil || c.leader() == laggard) && c.now.Sub(start) < 20*time.Second {
			c.steady(60 * ms)
		}
		if took := c.now.Sub(start); took > 1500*ms {
			t.Errorf("with syncs of %v, another led after %v", delay, took.Round(ms))
		}
	}
}

// A time daemon slews the uptime with the clock, by up to a twelfth. The machine then has an extra tick in every twelve.
func TestALoneClockThatIsSlewedWithItsUptimeCutsShortNoEscrow(t *testing.T) {
	t.Parallel()
	claimAfterASlew(t, loneWithPins(t))
}

func TestALoneClockThatIsSlewedWhileItsNotariesAreDownCutsShortNoEscrow(t *testing.T) {
	bugs.Open(t, 7993, bugs.Always)
	c := loneWithPins(t)
	c.hosts["n0"].mute, c.hosts["n1"].mute = true, true
	claimAfterASlew(t, c)
}

func claimAfterASlew(t *testing.T, c *cluster) {
	c.trace = nil
	h, expiry := c.leader(), c.now.Add(2*time.Minute)
	p := escrow(protocol.Universal, slot("1", "held"), "carol", expiry)
	c.member("wallet").ok(p)
	for expiry.Sub(c.now) > 5*time.Second {
		c.pass(12 * TickEvery)
		h.skew += TickEvery
		c.round(h, "", node.Tick{})
	}
	t.Logf("the clock is %v ahead, and the escrow has %v left", h.skew, expiry.Sub(c.now))
	h.skew = 0
	c.member("carol").ok(claim(p))
}
