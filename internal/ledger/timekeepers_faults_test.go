package ledger

import (
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// The machine sleeps for an hour. The notaries confirm that before its next tick, which counts the same hour.
func TestAPauseDoesNotExcuseALaterLeap(t *testing.T) {
	t.Parallel()
	c := loneWithPins(t)
	h := c.leader()
	c.pay(1)
	c.now = c.now.Add(time.Hour)
	c.round(h, "wallet", &protocol.Hello{})
	for _, name := range []string{"n0", "n1"} {
		c.round(h, name, &protocol.Echo{Answer: true, Clock: c.now})
	}
	c.round(h, "", node.Tick{Passed: time.Hour})
	c.round(h, "", nil)
	h.skew = 50 * time.Second
	if c.round(h, "", nil); h.replica.leader != nil {
		t.Error("it leads with a clock that is 50 s ahead")
	}
}

func TestManySmallStepsOfALoneClockCutShortNoEscrow(t *testing.T) {
	t.Parallel()
	c := loneWithPins(t)
	h, p := c.leader(), escrow(protocol.Universal, slot("1", "held"), "carol", c.now.Add(20*time.Second))
	c.member("wallet").ok(p)
	for range 100 {
		h.skew += h.replica.clockSlack() / 2
		c.pass(TickEvery)
	}
	h.skew = 0
	c.member("carol").ok(claim(p))
}

// The ledger's bound on a message is for its callers, and its notaries need not be as near.
func TestALoneReplicaRestartsThoughItsNotariesAreFarAway(t *testing.T) {
	t.Parallel()
	for _, far := range []time.Duration{0, 500 * ms, 1500 * ms} {
		for _, ahead := range []time.Duration{0, 500 * ms} {
			c := loneWithPins(t)
			h := c.leader()
			c.pay(1)
			c.kill(h)
			c.pass(5 * time.Second)
			for _, name := range []string{"n0", "n1", "n2"} {
				c.hosts[name].far = far
			}
			h.skew = ahead
			c.start(h)
			if leads := c.until(time.Minute, func() bool { return c.leader() != nil }); leads != (ahead == 0) {
				t.Errorf("with answers %v old, and its clock %v ahead, it says %v", far, ahead, h.replica.Unready())
			}
		}
	}
}

// Its uptime accounts for the stall.
func TestAStallOfASecondDoesNotUnseatALoneLeader(t *testing.T) {
	t.Parallel()
	c := loneWithPins(t)
	h := c.leader()
	c.pay(1)
	before := h.replica.leader
	c.now = c.now.Add(time.Second)
	if c.round(h, "", node.Tick{Passed: time.Second}); h.replica.leader != before {
		t.Error("it has dropped its callers' requests and streams")
	}
}
