package ledger

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

// hub is a cluster that holds an atomic escrow, and whose syncs all take some time.
func hub(t *testing.T, sync time.Duration) (c *cluster, r *Replica) {
	c = newCluster(t, 3, 0).up()
	c.member("wallet").ok(ours.charter(c.now.Add(time.Hour)))
	c.member("wallet").ok(escrow(protocol.Atomic, slot("1", "held"), "carol", c.now.Add(time.Minute)))
	for _, h := range c.replicas {
		h.slowDisk = sync
	}
	return c, c.leader().replica
}

// pour gives the leader some commands, and after them enough transfers for so many entries.
func (c *cluster) pour(entries int, first ...*protocol.Prepare) (commands int) {
	const perEntry = 7
	r := c.leader().replica
	for _, p := range first {
		r.Step(c.now, "wallet", &protocol.Request{Body: p})
	}
	for i := range perEntry * entries {
		r.Step(c.now, "wallet", &protocol.Request{Body: &protocol.Transfer{Slot: slot("2", i), Payee: "carol", Amount: 1}})
	}
	c.round(c.leader(), "", nil)
	return len(first) + perEntry*entries
}

func TestAHubOfAtomicEscrowsKeepsItsRateThoughSyncsAreSlow(t *testing.T) {
	t.Parallel()
	const entries = 140
	for _, sync := range []time.Duration{50 * ms, 100 * ms, 200 * ms} {
		c, r := hub(t, sync)
		before, began := r.book.Cursor(), c.now
		n := c.pour(entries)
		c.await("the transfers", time.Minute, func() bool { return r.book.Cursor() == before+uint64(n) })
		rate := entries / c.now.Sub(began).Seconds()
		if t.Logf("with syncs of %v it commits %.0f entries a second", sync, rate); rate < 50 {
			t.Fail()
		}
	}
}

func TestNoMoreEntriesGoAheadOfAClaimOnAHub(t *testing.T) {
	t.Parallel()
	for _, held := range []bool{false, true} {
		c, r := hub(t, 0)
		first := []*protocol.Prepare{escrow(protocol.Universal, slot("2", "claimable"), "carol", c.now.Add(time.Minute))}
		if held {
			c.member("wallet").ok(first[0])
			first = nil
		}
		c.pass(time.Second)
		c.leader().slowDisk = 300 * ms
		c.pour(100, first...)
		if c.pass(250 * ms); len(r.leader.proposals) != mostAhead {
			t.Errorf("with the escrow held (%v), one sync has let %d entries go ahead of its claim", held, len(r.leader.proposals))
		}
	}
}
