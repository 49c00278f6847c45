package ledger

import (
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A leader that is short of CPU makes fewer entries, so that each is fuller. That must not bound what it can log.
func TestAFullEntryDoesNotWaitForThePace(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	r := c.leader().replica
	r.Step(c.now, "", node.Strain(2*ms))
	const transfers = 700 // A hundred entries.
	before, began := r.book.Cursor(), c.now
	for i := range transfers {
		r.Step(c.now, "wallet", &protocol.Request{Body: &protocol.Transfer{Slot: slot("2", i), Payee: "carol", Amount: 1}})
	}
	c.round(c.leader(), "", nil)
	c.await("the transfers", time.Minute, func() bool { return r.book.Cursor() == before+transfers })
	if took := c.now.Sub(began); took > 20*r.leader.entryGap() {
		t.Errorf("they took %v, at a pace of one entry in %v", took, r.leader.entryGap())
	}
}

func TestASlowSyncDoesNotBoundALedgerToOneEntryInEach(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	const sync, entries, transfers = 40 * ms, 100, 700
	for i := range 3 {
		c.nth(i).slowDisk = sync
	}
	r := c.leader().replica
	before, began := r.book.Cursor(), c.now
	for i := range transfers {
		r.Step(c.now, "wallet", &protocol.Request{Body: &protocol.Transfer{Slot: slot("2", i), Payee: "carol", Amount: 1}})
	}
	c.round(c.leader(), "", nil)
	c.await("the transfers", time.Minute, func() bool { return r.book.Cursor() == before+transfers })
	if took := c.now.Sub(began); took > entries*sync/2 {
		t.Errorf("they took %v", took)
	}
	c.pass(time.Second)
	c.leader().slowDisk = 300 * ms
	for i := range transfers {
		r.Step(c.now, "wallet", &protocol.Request{Body: &protocol.Transfer{Slot: slot("1", i+1), Payee: "carol", Amount: 1}})
	}
	c.round(c.leader(), "", nil)
	if c.pass(250 * ms); len(r.leader.proposals) != mostAhead {
		t.Errorf("one sync has let %d entries go ahead of any claim", len(r.leader.proposals))
	}
}
