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

func TestARestartDoesNotBringBackTheTimeOfASlewedUptime(t *testing.T) {
	t.Parallel()
	c := loneWithPins(t)
	h, o := c.leader(), c.options
	o.Boot = Boot{Name: "boot", Uptime: func() time.Duration { return c.now.Add(h.skew).Sub(epoch) }}
	c.kill(h)
	c.startWith(h, o)
	c.up().pay(1)
	for h.skew < 10*time.Second {
		c.pass(12 * TickEvery)
		h.skew += TickEvery
		if c.round(h, "", node.Tick{}); c.leader() != nil && h.skew > h.replica.clockSlack()+3*TickEvery {
			t.Fatalf("it leads with a clock that is %v ahead", h.skew)
		}
	}
	c.kill(h)
	c.startWith(h, o)
	if c.until(time.Minute, func() bool { return c.leader() != nil }) {
		t.Fatal("it leads again with the wrong time")
	}
	h.skew = 0
	c.pay(1)
}

func TestNotariesThatAreSilentOrSlowOrAMinorityDoNotUnseatALoneLeader(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(n0, n1 *host){
		"silent": func(n0, n1 *host) { n0.mute, n1.mute = true, true },
		"slow":   func(n0, n1 *host) { n0.far, n1.far = time.Second, time.Second },
		"wrong":  func(n0, n1 *host) { n0.skew, n1.mute = -time.Hour, true },
	} {
		c := loneWithPins(t)
		before := c.leader().replica.leader
		fault(c.hosts["n0"], c.hosts["n1"])
		if c.pass(time.Minute); c.replicas[0].replica.leader != before {
			t.Errorf("notaries that are %s have unseated it", name)
		}
	}
}
