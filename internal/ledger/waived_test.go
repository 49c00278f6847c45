package ledger

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

func TestAKeyFromAFastClockStaysInDoubtAfterAWaiver(t *testing.T) {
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
