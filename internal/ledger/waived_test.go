package ledger

import (
	"testing"
	"time"

	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestAKeyFromAFastClockStaysInDoubtAfterAWaiver(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for fast, first := range map[time.Duration]protocol.Refusal{
		2 * time.Minute: protocol.OK, 299 * time.Second: protocol.OK, 6 * time.Minute: protocol.TooMuchTime, 24 * time.Hour: protocol.TooMuchTime,
	} {
		c := newCluster(t, 1, 0).up()
		c.pay(1)
		backup, order := c.leader().backUp(), escrow(protocol.Universal, protocol.SlotOf("1", uuidAt(c.now.Add(fast))), "carol", c.now.Add(time.Hour))
		if c.member("wallet").want(first, order); first != protocol.OK {
			continue
		}
		era := c.restore(backup, RestoreOptions{})
		for _, name := range c.up().leader().replica.connectors() {
			c.member("operator").ok(&protocol.Waive{Era: era.ID, Connector: name})
		}
		for _, wait := range []time.Duration{time.Second, 6 * time.Minute} {
			c.pass(wait)
			c.member("wallet").want(protocol.Unavailable, order)
		}
	}
}

func TestAProvisionalReportLeavesAWaivedConnectorsKeysInDoubt(t *testing.T) {
	t.Parallel()
	for _, before := range []bool{true, false} {
		c := newCluster(t, 1, 0).up()
		era := c.restoreNow()
		if before {
			c.member("carol").ok(&protocol.Reconciled{Era: era, Provisional: true})
		}
		if c.member("operator").ok(&protocol.Waive{Era: era, Connector: "carol"}); !before {
			c.member("carol").ok(&protocol.Reconciled{Era: era, Provisional: true})
		}
		c.pass(time.Second)
		order := escrow(protocol.Universal, protocol.SlotOf("1", "rent"), "2", c.now.Add(time.Minute))
		c.member("wallet").want(protocol.Unavailable, order)
		c.member("carol").ok(&protocol.Reconciled{Era: era})
		c.member("wallet").ok(order)
	}
}

func TestALeadersOwnClockDoesNotJudgeAKey(t *testing.T) {
	t.Parallel()
	for _, wrong := range []time.Duration{-time.Hour, -10 * time.Minute, time.Hour} {
		c := newCluster(t, 3, 0).up()
		c.pay(1)
		leader := c.leader()
		leader.skew = wrong
		c.pass(time.Second)
		for lead, want := range map[int]protocol.Refusal{0: protocol.OK, 4: protocol.OK, 6: protocol.TooMuchTime, 30: protocol.TooMuchTime} {
			key := uuidAt(c.now.Add(time.Duration(lead) * time.Minute))
			if got := c.member("wallet").ask(escrow(protocol.Universal, protocol.SlotOf("1", key), "carol", c.now.Add(time.Minute))).Refusal; got != want {
				t.Errorf("with a leader's clock off by %v, a key that is %d minutes ahead gets %q", wrong, lead, got)
			}
		}
		if c.leader() != leader {
			t.Fatal("another replica leads")
		}
	}
}

func TestASlowClockAtARestoreDoesNotEndTheLostWindowEarly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) { // In some, the slow machine leads.
		c := newCluster(t, 3, seed).up()
		c.pay(1)
		c.pass(time.Second)
		backup := c.replicas[0].backUp()
		c.now = c.now.Add(3 * time.Hour)
		c.pass(5 * time.Second)
		order := escrow(protocol.Universal, protocol.SlotOf("1", uuidAt(c.now)), "carol", c.now.Add(time.Hour))
		c.member("wallet").ok(order)
		c.replicas[0].skew = -2 * time.Hour
		lostAt, era := c.now, c.restore(backup, RestoreOptions{})
		for _, name := range c.up().leader().replica.connectors() {
			c.member("operator").ok(&protocol.Waive{Era: era.ID, Connector: name})
		}
		c.pass(time.Second)
		c.member("wallet").want(protocol.Unavailable, order)
		if b := c.leader().replica.book; !b.Eras().Lost(lostAt) || !b.Window().Covers(&order.Terms) {
			t.Errorf("the lost window ends %v before a lost payment", lostAt.Sub(b.Eras().Current().Began))
		}
	}
}

// restoreEarlier restores a lone replica from a copy of its disk that says nothing of its revision, as in an earlier format.
func (c *cluster) restoreEarlier(earlier bool) protocol.EraID {
	c.pass(untilCheckpoint)
	h := c.leader()
	if c.kill(h); earlier {
		c.copyWithoutHistory(h, func(*store.Chunk) {})
	}
	era := c.restore(h.backUp(), RestoreOptions{})
	c.up()
	return era.ID
}

func TestAfterARestoreOfAnEarlierReleasesBackupNoKeyIsProvablyNew(t *testing.T) {
	t.Parallel()
	for earlier, want := range map[bool]protocol.Refusal{false: protocol.OK, true: protocol.Unavailable} {
		c := newCluster(t, 1, 0).up()
		c.pay(1)
		era := c.restoreEarlier(earlier)
		for _, name := range c.leader().replica.connectors() {
			c.member("operator").ok(&protocol.Waive{Era: era, Connector: name})
		}
		c.pass(time.Second)
		order := escrow(protocol.Universal, protocol.SlotOf("1", uuidAt(c.now.Add(time.Hour))), "2", c.now.Add(time.Minute))
		c.member("wallet").want(want, order)
		c.member("operator").ok(&protocol.Waive{Era: era, Connector: restore.UnknownKeys})
		c.member("wallet").ok(order)
	}
}

func TestABanksLedgerThatLosesWhatAnEarlierReleasePaidWaitsForItsOperator(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for name, row := range map[string]struct{ earlier, pooledBefore, pooledAfter, waits bool }{
		"no pool":              {true, false, false, false},
		"this release's":       {false, true, true, false},
		"a pool":               {true, true, true, true},
		"a pool that was lost": {true, false, true, true},
	} {
		c, pool := newCluster(t, 1, 0).up(), &protocol.Pool{Account: "pool", Prefix: "254"}
		if c.pay(1); row.pooledBefore {
			c.member("wallet").ok(pool)
		}
		c.restoreEarlier(row.earlier)
		c.pass(untilCheckpoint)
		era := c.restoreEarlier(false) // A later restore does not end the wait.
		for _, name := range c.leader().replica.connectors() {
			c.member(name).ok(&protocol.Reconciled{Era: era, Finished: true})
		}
		if c.pass(time.Second); row.pooledAfter {
			c.member("wallet").ok(pool)
		}
		order, r := escrow(protocol.Universal, slot("1", "wage"), "2", c.now.Add(time.Minute)), c.leader().replica
		var reply *protocol.Reply
		c.member("wallet").do(order, func(r *protocol.Reply) { reply = r })
		c.pass(time.Second)
		if paid := reply != nil && reply.Refusal == protocol.OK; paid == row.waits || (r.Status().Waiver == "relay ledger waive L --unknown-keys") != row.waits {
			t.Errorf("with %s, an order gets %+v, and the status says %q", name, reply, r.Status().Waiver)
		}
		c.member("operator").ok(&protocol.Waive{Era: era, Connector: restore.UnknownKeys})
		c.pass(time.Second)
		c.member("wallet").ok(order)
	}
}

// finishAnEarlierRestore has every connector finish with a restore of an earlier release's backup.
func (c *cluster) finishAnEarlierRestore() {
	c.pay(1)
	era := c.restoreEarlier(true)
	for _, name := range c.leader().replica.connectors() {
		c.member(name).ok(&protocol.Reconciled{Era: era, Finished: true})
	}
	c.pass(time.Second)
}

func TestAnEarlierReleasesBackupThatIsReconciledSpoilsNoLaterWaiver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	c.finishAnEarlierRestore()
	era := c.restoreEarlier(false)
	for _, name := range c.leader().replica.connectors() {
		c.member("operator").ok(&protocol.Waive{Era: era, Connector: name})
	}
	c.pass(time.Second)
	c.member("wallet").want(protocol.Unavailable, escrow(protocol.Universal, protocol.SlotOf("1", "rent"), "2", c.now.Add(time.Minute)))
	c.member("wallet").ok(escrow(protocol.Universal, protocol.SlotOf("1", uuidAt(c.now.Add(time.Hour))), "2", c.now.Add(time.Minute)))
}

func TestAPoolThatIsNewerThanAnEarlierReleasesLossShutsNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	c.finishAnEarlierRestore()
	c.member("wallet").ok(escrow(protocol.Universal, slot("1", "with no pool"), "2", c.now.Add(time.Minute)))
	c.member("wallet").ok(&protocol.Pool{Account: "pool", Prefix: "254"})
	c.member("wallet").ok(escrow(protocol.Universal, slot("1", "with one"), "2", c.now.Add(time.Minute)))
}
