package ledger

import (
	"errors"
	"testing"
	"time"

	"example.com/relay/protocol"
)

// newBoot has the next starts of a replica take place on a machine that has only now booted.
func (c *cluster) newBoot(name string) {
	began := c.now
	c.options.Boot = Boot{name, func() time.Duration { return c.now.Sub(began) }}
}

// owingCarol starts a lone replica that knows its boot and has no notaries, and holds an escrow for a connector.
func owingCarol(t *testing.T, expiry time.Duration) (*cluster, *host, *protocol.Prepare) {
	c := loneWithoutNotaries(t)
	h := c.leader()
	c.newBoot("first")
	c.kill(h)
	c.up().pass(time.Second)
	p := escrow(protocol.Universal, slot("1", "owed"), "carol", c.now.Add(expiry))
	c.member("wallet").ok(p)
	return c, h, p
}

func TestARestartWithinOneBootNeedsNobodysClock(t *testing.T) {
	t.Parallel()
	for _, lies := range []bool{false, true} {
		for _, down := range []time.Duration{5 * time.Second, 24 * time.Hour} {
			c, h, _ := owingCarol(t, time.Hour)
			c.kill(c.hosts["wallet"])
			c.kill(h)
			if c.pass(down); lies {
				c.member("carol").host.skew = -year
			}
			c.start(h)
			c.await("it to lead", 300*ms, func() bool { return c.leader() != nil })
		}
	}
}

func TestWithNoNotaryNoLeapCutsAnEscrowShort(t *testing.T) {
	t.Parallel()
	for name, leap := range map[string]func(*cluster, *host){
		"while it runs": func(c *cluster, _ *host) { c.setClocks(20 * time.Second) },
		"at a restart":  func(c *cluster, h *host) { c.setClocks(20 * time.Second); c.restart(h, h.disk) },
		"at a reboot":   func(c *cluster, h *host) { c.setClocks(20 * time.Second); c.newBoot("second"); c.restart(h, h.disk) },
		"in small steps": func(c *cluster, h *host) {
			for range 100 {
				c.setClocks(h.skew + h.replica.clockSlack()/2)
				c.pass(TickEvery)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, h, p := owingCarol(t, 2*time.Minute)
			leap(c, h)
			c.pass(p.Expiry.Sub(c.now) - 2*time.Second)
			c.pay(1)
			c.setClocks(0)
			c.member("carol").ok(claim(p))
		})
	}
}

func TestALeapThatHarmedNobodyDoesNotExcuseASecond(t *testing.T) {
	t.Parallel()
	c, _, _ := owingCarol(t, time.Second)
	c.pass(2 * time.Second)
	c.setClocks(50 * time.Second)
	c.pay(1)
	c.pass(time.Second)
	c.setClocks(0)
	c.pass(time.Minute)
	claimAfterAShortLeap(c)
}

func TestAfterARebootALoneReplicaWaitsForAConnectorThatCouldLoseAndSaysWhy(t *testing.T) {
	t.Parallel()
	for name, wayOut := range map[string]func(*cluster, *host){
		"the connector returns":         func(c *cluster, _ *host) { c.member("carol") },
		"its operator gives word":       func(c *cluster, h *host) { c.kill(h); c.startWith(h, Options{ClockIsRight: true}) },
		"the escrow has surely expired": func(c *cluster, _ *host) { c.pass(3 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			c, h, p := owingCarol(t, 5*time.Minute)
			c.kill(h)
			c.pass(10 * time.Minute)
			c.newBoot("second")
			c.start(h)
			if c.pass(2 * time.Minute); c.leader() != nil || !errors.Is(h.replica.Unready(), errLeap) {
				t.Fatalf("it says: %v", h.replica.Unready())
			}
			wayOut(c, h)
			c.await("it to lead", 2*time.Second, func() bool { return c.leader() != nil })
			if c.member("carol").ask(claim(p)).Refusal == protocol.OK {
				t.Error("a claim that was sent after the expiry succeeded")
			}
		})
	}
}

func TestAStallWithinARoundDoesNotUnseatALoneLeader(t *testing.T) {
	t.Parallel()
	c, h, _ := owingCarol(t, time.Hour)
	before := h.replica.leader
	c.now = c.now.Add(time.Second)
	if c.round(h, "", nil); h.replica.leader != before {
		t.Error("it has dropped its callers' requests and streams")
	}
}
