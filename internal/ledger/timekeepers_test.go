package ledger

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// tellTime is a notary's shell, which answers a replica that doubts its clock. It reports whether the message was that question.
func (c *cluster) tellTime(from, to *host, m wire.Value) bool {
	echo, _ := m.(*protocol.Echo)
	if echo == nil || from.replica == nil || from.replica.leap.doubt == nil && echo.Number != uint64(from.replica.clock) || !c.directory.Is(to.name, config.Notary) {
		return false
	}
	switch {
	case to.mute:
	case from.replica.leap.doubt == nil: // These come all the time, so they draw on no randomness.
		c.later(from, c.trip+to.far, func() {
			answer := &protocol.Echo{Number: echo.Number, Answer: true, Clock: c.now.Add(to.skew)}
			c.later(from, c.trip+to.far, func() { c.round(from, to.name, answer) })
		})
	default:
		c.later(from, c.upTo(c.trip)+to.far, func() {
			c.post(to, from, c.upTo(c.trip)+to.far, &protocol.Echo{Number: echo.Number, Answer: true, Clock: c.now.Add(to.skew)})
		})
	}
	return true
}

// loneWithPins starts a replica that has pinned the notaries n0, n1 and n2, of five, with f = 1.
func loneWithPins(t *testing.T) *cluster {
	c := newCluster(t, 1, 0)
	var err error
	c.trust, err = c.directory.Pin(1, []string{"n0", "n1", "n2"})
	must(t, err)
	return c.up()
}

func TestNotariesThatAreSlowToStartCauseNoError(t *testing.T) {
	var log strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	c := loneWithPins(t)
	h := c.leader()
	h.skew, c.hosts["n0"].mute, c.hosts["n1"].mute = time.Minute, true, true
	for _, wait := range []struct {
		time   time.Duration
		errors int
	}{{5 * time.Second, 0}, {time.Minute, 1}} {
		c.pass(wait.time)
		if n := strings.Count(log.String(), "too few notaries"); n != wait.errors || !errors.Is(h.replica.Unready(), errUnconfirmedTime) {
			t.Errorf("after a further %v it has logged %d errors, and says %v", wait.time, n, h.replica.Unready())
		}
	}
}

// The wallet, the payee, one pinned notary and all the others share the wrong clock, or lie.
func TestNoLeapBeyondTheBoundsCutsAnEscrowShort(t *testing.T) {
	t.Parallel()
	for _, leap := range []time.Duration{time.Second, 50 * time.Second, year} {
		for _, restart := range []bool{false, true} {
			c := loneWithPins(t)
			h, p := c.leader(), escrow(protocol.Universal, slot("1", "held"), "carol", c.now.Add(20*time.Second))
			c.member("wallet").ok(p)
			c.pass(p.Expiry.Sub(c.now) - min(leap, 15*time.Second) + 100*ms)
			for _, name := range []string{"L/0", "wallet", "carol", "n2", "n3", "n4"} {
				c.hosts[name].skew = leap
			}
			if restart {
				c.restart(h, h.disk)
			}
			c.pass(p.Expiry.Sub(c.now) - 300*ms)
			if err := h.replica.Unready(); !errors.Is(err, errUnconfirmedTime) {
				t.Errorf("with its clock %v ahead it says: %v", leap, err)
			}
			c.setClocks(0)
			c.hosts["carol"].skew = 0
			c.member("carol").ok(claim(p))
		}
	}
}

func TestALeapIsNotBelievedForHavingLasted(t *testing.T) {
	t.Parallel()
	c := loneWithPins(t)
	c.pay(1)
	c.setClocks(5 * time.Second)
	c.pass(TickEvery)
	if c.until(10*time.Minute, func() bool { return c.leader() != nil }) {
		t.Error("it leads with the wrong time")
	}
}

// The time to the next payment is compared with that after a restart which asks nobody.
func TestARestartWaitsOneRoundTripForNotariesThoughOneIsFaulty(t *testing.T) {
	t.Parallel()
	restart := func(o Options, fault func(*host)) time.Duration {
		c := loneWithPins(t)
		h, p := c.leader(), escrow(protocol.Universal, slot("1", "held"), "carol", c.now.Add(time.Second))
		c.member("wallet").ok(p)
		c.kill(h)
		c.trip = 40 * ms
		fault(c.hosts["n0"])
		c.pass(5 * time.Second)
		began := c.now
		c.startWith(h, o)
		c.await("it to lead", time.Second, func() bool { return c.leader() != nil })
		took := c.now.Sub(began)
		if c.member("carol").ask(claim(p)).Refusal == protocol.OK {
			t.Error("a claim that was sent after the expiry succeeded")
		}
		return took
	}
	unasked := restart(Options{ClockIsRight: true}, func(*host) {})
	for name, fault := range map[string]func(*host){
		"silent": func(h *host) { h.mute = true }, "slow": func(h *host) { h.skew = -time.Hour },
	} {
		if took := restart(Options{}, fault); took > unasked+80*ms {
			t.Errorf("with one notary %s it took %v, against %v", name, took, unasked)
		}
	}
}

func TestALoneReplicaWithNoOtherClockWaitsAndSaysWhy(t *testing.T) {
	t.Parallel()
	for name, wayOut := range map[string]func(*cluster, *host){
		"a notary returns":        func(c *cluster, _ *host) { c.hosts["n1"].mute = false },
		"its operator gives word": func(c *cluster, h *host) { c.kill(h); c.startWith(h, Options{ClockIsRight: true}) },
		"it pins others": func(c *cluster, h *host) {
			trust, _ := c.directory.Pin(1, []string{"n2", "n3", "n4"})
			c.round(h, "", node.Reload{Config: &config.Node{File: config.File{Trust: trust}, Key: h.key, Network: c.directory}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := loneWithPins(t)
			h := c.leader()
			c.pay(1)
			c.kill(h)
			c.hosts["n0"].mute, c.hosts["n1"].mute = true, true
			c.pass(5 * time.Second)
			c.start(h)
			if c.pass(time.Minute); c.leader() != nil || !errors.Is(h.replica.Unready(), errUnconfirmedTime) {
				t.Fatalf("it says: %v", h.replica.Unready())
			}
			wayOut(c, h)
			c.await("it to lead", time.Second, func() bool { return c.leader() != nil })
		})
	}
}

func TestStrangersCannotHoldUpALoneReplicaThatHasPinnedNobody(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	for _, name := range []string{"n2", "n3", "n4"} {
		c.hosts[name].skew = -year
	}
	startWithASlowConnector(c, year)
}

func TestALoneReplicaAsksNobodyAfterAPauseThatItsMachineCounted(t *testing.T) {
	t.Parallel()
	c := loneWithPins(t)
	h := c.leader()
	c.hosts["n0"].mute, c.hosts["n1"].mute = true, true
	c.now = c.now.Add(time.Hour)
	if c.round(h, "", node.Tick{Passed: time.Hour}); c.leader() == nil {
		t.Error(h.replica.Unready())
	}
}
