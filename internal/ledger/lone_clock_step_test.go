package ledger

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// loneWithoutNotaries starts a replica that has only its callers' clocks to go by.
func loneWithoutNotaries(t *testing.T) *cluster {
	c := newCluster(t, 1, 0)
	c.directory.Members = slices.DeleteFunc(c.directory.Members, func(m config.Member) bool { return m.Role == config.Notary })
	c.directory = &config.Directory{Format: config.Format, Members: c.directory.Members, Ledgers: c.directory.Ledgers}
	c.directory.Ledgers[0].Replicas = nil
	must(t, c.directory.Index())
	return c.up()
}

// One clock is a year ahead for a second, and is then put right. A restart follows, as an operator would try one.
// Ten minutes later the ledger must take payments again.
func TestALedgerOutlivesOneSecondOfABadClock(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for name, replicas := range map[string]int{"control, three replicas": 3, "one replica": 1} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, replicas, 0).up()
			c.member("wallet").ok(ours.charter(epoch.Add(2 * time.Hour)))
			h := c.leader()
			h.skew = 365 * 24 * time.Hour
			c.member("wallet").do(&protocol.Transfer{Slot: slot("1", "meanwhile"), Payee: "2", Amount: 1}, nil)
			c.pass(time.Second)
			h.skew = 0
			c.pass(5 * time.Minute)
			c.kill(h)
			c.up().pass(5 * time.Minute)

			for _, mode := range []protocol.Mode{protocol.Atomic, protocol.Universal} {
				p := escrow(mode, slot("1", mode), "carol", c.now.Add(time.Hour))
				if r := c.member("wallet").ask(p); r.Refusal != protocol.OK {
					t.Errorf("an escrow in %v mode that is due in an hour is refused as %s: the log's time is %v ahead",
						mode, r.Refusal, c.leader().replica.book.Now().Sub(c.now).Round(time.Hour))
				}
			}
		})
	}
}

func TestALoneReplicaBelievesALeapThatLasts(t *testing.T) {
	t.Parallel()
	c := loneWithoutNotaries(t)
	h, p := c.leader(), escrow(protocol.Universal, slot("1", 1), "carol", c.now.Add(time.Minute))
	c.member("wallet").ok(p)
	c.hosts["wallet"].skew = -10 * time.Minute // So that nobody bears the leap out.
	h.paused = c.now.Add(10 * time.Minute)
	c.pass(10*time.Minute + 5*time.Second)
	if err := h.replica.Unready(); !errors.Is(err, errLeap) {
		t.Errorf("5 s after a pause of 10 minutes it says: %v", err)
	}
	began := c.now
	c.hosts["carol"].skew = -8 * time.Minute // She disputes the leap, but not that her escrow has expired.
	if c.member("carol").ask(claim(p)).Refusal == protocol.OK {
		t.Error("a claim that was sent after the expiry succeeded")
	}
	if waited := c.now.Sub(began); waited > 6*time.Second {
		t.Errorf("it took %v more to answer", waited)
	}
}

// pausedFor pauses a lone replica, and reports whether it serves a second later. Its machine may have counted the pause.
func pausedFor(t *testing.T, pause time.Duration, counted bool) error {
	c := loneWithoutNotaries(t)
	h := c.leader()
	h.paused = c.now.Add(pause)
	c.pass(pause)
	if counted {
		c.round(h, "", node.Tick{Passed: pause})
	}
	c.pass(time.Second)
	return h.replica.Unready()
}

func TestALoneReplicaServesAtOnceAfterAPauseThatItsMachineCounted(t *testing.T) {
	t.Parallel()
	if err := pausedFor(t, time.Hour, true); err != nil {
		t.Error(err)
	}
}

func TestALoneReplicaDoesNotBlameItsClockForAPause(t *testing.T) {
	var log strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	c := loneWithoutNotaries(t)
	c.now = c.now.Add(time.Hour)
	c.round(c.replicas[0], "", nil)
	c.round(c.replicas[0], "", node.Tick{Passed: time.Hour})
	if strings.Contains(log.String(), "leapt") {
		t.Error(log.String())
	}
}

// A virtual machine may be suspended without its knowledge, and then only finds that its clock has been set.
func TestALoneReplicaServesAtOnceAfterAPauseThatItsMachineMissed(t *testing.T) {
	t.Parallel()
	if err := pausedFor(t, time.Hour, false); err != nil {
		t.Error(err)
	}
}

func TestALoneReplicaDoesNotDoubtAClockThatWasBehindAndIsPutRight(t *testing.T) {
	t.Parallel()
	c := loneWithoutNotaries(t)
	h := c.leader()
	h.skew = -365 * 24 * time.Hour
	c.pass(5 * time.Minute)
	h.skew = 0
	if c.pass(TickEvery); h.replica.Unready() != nil {
		t.Error(h.replica.Unready())
	}
	c.pay(1)
}

func TestALoneReplicaOutlivesAStartWithItsClockAhead(t *testing.T) {
	t.Parallel()
	c := loneWithoutNotaries(t)
	c.pay(1)
	h := c.leader()
	h.skew = 365 * 24 * time.Hour
	c.restart(h, h.disk)
	c.member("wallet").do(&protocol.Transfer{Slot: slot("1", "meanwhile"), Payee: "2", Amount: 1}, nil)
	c.pass(time.Second)
	h.skew = 0
	c.pass(5 * time.Minute)
	c.member("wallet").ok(escrow(protocol.Universal, slot("1", "later"), "carol", c.now.Add(time.Hour)))
}

func TestALoneReplicasCallersBearOutAPauseThatItsMachineMissed(t *testing.T) {
	t.Parallel()
	c := loneWithoutNotaries(t)
	h, p := c.leader(), escrow(protocol.Universal, slot("1", 1), "carol", c.now.Add(time.Minute))
	c.member("wallet").ok(p)
	for _, liar := range []string{"mallory", "standby", colluders[0]} {
		c.member(liar).host.skew = -24 * time.Hour
	}
	carol := c.member("carol")
	c.pass(time.Second)
	h.paused = c.now.Add(3 * time.Hour)
	c.pass(3 * time.Hour)
	began := c.now
	if carol.ask(claim(p)).Refusal == protocol.OK {
		t.Error("a claim that was sent after the expiry succeeded")
	}
	if waited := c.now.Sub(began); waited > time.Second {
		t.Errorf("it took %v to answer", waited)
	}
	c.wantState(p, protocol.Refunded)
}

func TestOneCallerThatSharesALoneReplicasBadClockDoesNotBearItOut(t *testing.T) {
	t.Parallel()
	c := loneWithoutNotaries(t)
	h := c.leader()
	c.member("carol")
	c.pay(1)
	h.skew, c.hosts["wallet"].skew = 24*time.Hour, 24*time.Hour
	if c.pass(time.Minute); !errors.Is(h.replica.Unready(), errLeap) || c.leader() != nil {
		t.Errorf("it says: %v", h.replica.Unready())
	}
}

func TestAnOperatorsCommandDoesNotBearOutALoneReplicasBadClock(t *testing.T) {
	t.Parallel()
	c := loneWithoutNotaries(t)
	h := c.leader()
	c.member("carol")
	c.pay(1)
	h.skew, c.hosts["wallet"].skew = 24*time.Hour, 24*time.Hour
	c.pass(time.Second)
	c.member("operator").host.skew = 24 * time.Hour
	if c.pass(time.Minute); c.leader() != nil {
		t.Error("it leads with the wrong time")
	}
}

func TestALoneReplicaStartsPromptlyAfterALongTimeDown(t *testing.T) {
	t.Parallel()
	for _, witness := range []string{"its wallet", "its operator"} {
		c := loneWithoutNotaries(t)
		c.pay(1)
		h, wallet := c.leader(), c.hosts["wallet"]
		c.kill(wallet)
		c.kill(h)
		c.pass(40 * 24 * time.Hour)
		if witness == "its operator" {
			wallet.skew = -time.Hour
		}
		began := c.now
		c.startWith(h, Options{ClockIsRight: witness == "its operator"})
		if c.pay(1); c.now.Sub(began) > time.Second {
			t.Errorf("on the word of %s it took %v", witness, c.now.Sub(began))
		}
	}
}

// Every clock is a year ahead, as when all are on one machine, so the log takes that time.
func TestAnOperatorCanSetALoneReplicasTimeBack(t *testing.T) {
	t.Parallel()
	for _, cutAfter := range []time.Duration{0, ms, 2 * ms, 3 * ms, 4 * ms, time.Second} {
		c := loneWithoutNotaries(t)
		h, wallet := c.leader(), c.member("wallet")
		c.pay(1)
		h.skew, wallet.host.skew = 365*24*time.Hour, 365*24*time.Hour
		refused := escrow(protocol.Universal, slot("1", "refused"), "carol", c.now.Add(horizon))
		wallet.want(protocol.Expired, refused)
		h.skew, wallet.host.skew = 0, 0

		c.kill(h)
		c.startWith(h, Options{ClockIsRight: true})
		c.pass(cutAfter)
		c.powerOff(h, 0)
		c.startWith(h, Options{ClockIsRight: true})
		wallet.want(protocol.Expired, refused) // That answer was final.
		p := escrow(protocol.Universal, slot("1", "later"), "carol", c.now.Add(horizon+time.Hour))
		wallet.ok(p)
		c.powerOff(h, 0) // Its log must be replayed with the time that was set back.
		c.up().wantState(p, protocol.Prepared)
		c.wantBalance("carol", opening+1, 0)
	}
}

// The wallet is on the replica's machine, which starts with its clock a day ahead. The connector's answer takes a while.
func TestALoneReplicaHearsItsConnectorBeforeItBelievesItsWallet(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		silence time.Duration
		owed    bool
	}{"it must make a link from afar": {600 * ms, false}, "it is down, and has an escrow to claim": {20 * time.Second, true}} {
		t.Run(name, func(t *testing.T) {
			c := loneWithoutNotaries(t)
			h, carol := c.leader(), c.member("carol")
			p := escrow(protocol.Universal, slot("1", "held"), "carol", c.now.Add(time.Hour))
			if c.pay(1); test.owed {
				c.member("wallet").ok(p)
			}
			h.skew, c.hosts["wallet"].skew = 24*time.Hour, 24*time.Hour
			carol.host.paused = c.now.Add(test.silence)
			c.restart(h, h.disk)
			if c.until(2*time.Minute, func() bool { return c.leader() != nil }) {
				t.Fatal("it leads with the wrong time")
			}
			h.skew, c.hosts["wallet"].skew = 0, 0
			if c.pay(1); test.owed {
				carol.ok(claim(p))
			}
		})
	}
}

// startWithASlowConnector starts a lone replica after a day. Only the connector's clock is wrong.
func startWithASlowConnector(c *cluster, slow time.Duration) {
	c.pay(1)
	h := c.leader()
	c.kill(c.hosts["wallet"])
	c.kill(h)
	c.pass(24 * time.Hour)
	c.member("wallet")
	c.member("carol").host.skew = -slow
	c.start(h)
	c.await("it to lead", 3*time.Second, func() bool { return c.leader() != nil })
}

func TestALoneReplicaWaitsOnlyForThePartOfALeapThatItsCallersDispute(t *testing.T) {
	t.Parallel()
	startWithASlowConnector(loneWithoutNotaries(t), 2*time.Minute)
}

func TestALoneReplicaIsNotHeldUpByItsOnlyConnectorsClock(t *testing.T) {
	t.Parallel()
	startWithASlowConnector(newCluster(t, 1, 0).up(), 24*time.Hour)
}

// The wallet shares the replica's wrong clock, and the connector stays down for longer than it is waited for.
func TestALoneReplicaHearsAStandbyInPlaceOfItsConnector(t *testing.T) {
	t.Parallel()
	c := loneWithoutNotaries(t)
	h, p := c.leader(), escrow(protocol.Universal, slot("1", "held"), "carol", c.now.Add(time.Hour))
	c.member("wallet").ok(p)
	standby := c.member("standby")
	standby.ok(&protocol.GetBalance{Account: "carol"})
	h.skew, c.hosts["wallet"].skew = 24*time.Hour, 24*time.Hour
	c.restart(h, h.disk)
	if c.until(2*time.Minute, func() bool { return c.leader() != nil }) {
		t.Fatal("it leads with the wrong time")
	}
	h.skew, c.hosts["wallet"].skew = 0, 0
	standby.ok(claim(p))
}

// leapBesideAPayee restarts a lone replica and its wallet ten minutes ahead, while a connector is owed an escrow.
func leapBesideAPayee(t *testing.T, expiry time.Duration, caller string) (*cluster, *protocol.Prepare) {
	c := loneWithoutNotaries(t)
	h, p := c.leader(), escrow(protocol.Universal, slot("1", "held"), "carol", c.now.Add(expiry))
	c.member("wallet").ok(p)
	c.member(caller).ask(&protocol.GetBalance{Account: "carol"})
	c.setClocks(10 * time.Minute)
	c.restart(h, h.disk)
	return c, p
}

func TestALeapThatLastsCutsShortNoEscrowWhosePayeeDisputesIt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		expiry, wait time.Duration
		caller       string
		goes         bool
	}{
		"the connector disputes it":          {3 * time.Minute, 2 * time.Minute, "carol", false},
		"its standby does":                   {3 * time.Minute, 2 * time.Minute, "standby", false},
		"the connector does, and goes down":  {3 * time.Minute, 2 * time.Minute, "carol", true},
		"its standby does, and goes down":    {3 * time.Minute, 2 * time.Minute, "standby", true},
		"the expiry is just beyond the leap": {11 * time.Minute, 2 * time.Minute, "carol", false},
		"the connector has yet to answer":    {3 * time.Minute, 50 * time.Second, "wallet", false},
	} {
		t.Run(name, func(t *testing.T) {
			c, p := leapBesideAPayee(t, test.expiry, test.caller)
			if c.pass(5 * time.Second); test.goes {
				c.kill(c.hosts[test.caller])
			}
			if c.until(test.wait, func() bool { return c.leader() != nil }) {
				t.Fatal("it leads with the wrong time")
			}
			c.setClocks(0)
			c.member("carol").ok(claim(p))
		})
	}
}

// It may be the payee whose clock is wrong, or who lies.
func TestAPayeeHoldsALeapOffOnlyWhileItsEscrowCouldBeAlive(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for expiry, wait := range map[time.Duration]time.Duration{3 * time.Minute: 3 * time.Minute, year: horizon} {
		c, _ := leapBesideAPayee(t, expiry, "carol")
		c.hosts["carol"].skew = -time.Hour
		c.pass(wait)
		c.await("it to lead", 2*time.Second, func() bool { return c.leader() != nil })
	}
}

func TestALeapOfUnderAMinuteCutsShortNoEscrow(t *testing.T) {
	t.Parallel()
	claimAfterAShortLeap(newCluster(t, 1, 0).up())
}

func TestWithNoNotaryALeapOfUnderAMinuteCutsShortNoEscrow(t *testing.T) {
	t.Parallel()
	claimAfterAShortLeap(loneWithoutNotaries(t))
}

func claimAfterAShortLeap(c *cluster) {
	h, p := c.leader(), escrow(protocol.Universal, slot("1", "held"), "carol", c.now.Add(30*time.Second))
	c.member("wallet").ok(p)
	c.member("carol").ask(&protocol.GetBalance{Account: "carol"})
	c.setClocks(50 * time.Second)
	c.restart(h, h.disk)
	c.pass(15 * time.Second)
	c.setClocks(0)
	c.member("carol").ok(claim(p))
}

// The replica's clock is right, and it is down for 5 s. Others' claims would expire while it waited.
func TestASlowPayeeHoldsUpNobodyAfterAShortStop(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	h, carol := c.leader(), c.member("carol")
	for i := range 30 {
		c.member("wallet").ok(escrow(protocol.Universal, slot("1", i), "carol", c.now.Add(time.Duration(1+i)*time.Second)))
	}
	c.kill(h)
	carol.host.skew = -time.Hour
	c.pass(5 * time.Second)
	began := c.now
	c.start(h)
	c.pay(1)
	if took := c.now.Sub(began); took > 300*ms {
		t.Errorf("the next payment took %v", took)
	}
}
