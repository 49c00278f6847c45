package ledger

import (
	"testing"
	"time"

	"example.com/relay/internal/directory"
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// restoreNow restores a lone replica from a fresh backup, and has all connectors but carol finish.
func (c *cluster) restoreNow() protocol.EraID {
	c.pay(1)
	era := c.restore(c.leader().backUp(), RestoreOptions{})
	c.up()
	for _, name := range colluders {
		c.member(name).ok(&protocol.Reconciled{Era: era.ID, Finished: true})
	}
	return era.ID
}

func TestAfterAWaiverOnlyKeysThatAreProvablyNewCanPay(t *testing.T) {
	t.Parallel()
	for _, who := range []string{"carol", "operator"} {
		c := newCluster(t, 1, 0).up()
		lost := []string{"rent", uuidAt(c.now)}
		era := c.restoreNow()
		c.member("operator").ok(&protocol.Waive{Era: era, Connector: "carol"})
		c.pass(maxKeyLead + 15*time.Second)
		order := func(key string) *protocol.Prepare {
			return escrow(protocol.Universal, protocol.SlotOf("1", key), "2", c.now.Add(time.Minute))
		}
		wallet := c.member("wallet")
		wallet.ok(order(uuidAt(c.now)))
		for _, key := range lost {
			wallet.want(protocol.Unavailable, order(key))
			wallet.want(protocol.Unavailable, &protocol.Void{Slot: order(key).Slot})
		}
		if who == "carol" {
			c.member(who).ok(&protocol.Reconciled{Era: era})
		} else {
			c.member(who).ok(&protocol.Waive{Era: era, Connector: restore.UnknownKeys})
		}
		wallet.ok(order("rent"))
	}
}

func TestARestoredLedgerAsksNotariesWhichConnectorsThereAre(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	c.directory.Signed = new(directory.Register)
	era := c.up().restoreNow()
	c.member("carol").ok(&protocol.Reconciled{Era: era, Finished: true})
	for _, name := range []string{"wallet", "n0", "n1"} {
		if !c.leader().replica.book.Window().Shut() {
			t.Fatalf("it has opened before it has the firms that %s knows", name)
		}
		c.round(c.leader(), name, node.Covered{})
		c.pass(time.Minute)
	}
	if s := c.leader().replica.progress(); !s.Open {
		t.Errorf("it waits for %v", s.Awaited)
	}
}

func TestALostHopIsPutBackOnceThoughTheHorizonHasPassedIt(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 1, 0).up()
	p := escrow(protocol.Universal, slot("carol", 1), "7", c.now.Add(time.Second))
	p.Note = []byte{protocol.TrailMark}
	again := &protocol.Reinstate{Prepare: *p, Proof: &protocol.Execution{Acceptance: protocol.Proof{Signature: accept(p.Terms)}}}
	era := c.restoreNow()
	carol := c.member("carol")
	carol.ok(&protocol.Reconciled{Era: era, Finished: true})
	c.forget()
	back := c.moveVolumes(c.replicas...)
	carol.want(protocol.TooOld, again)
	back()
	carol.ok(again)
	c.forget()
	carol.want(protocol.TooOld, again)
	c.wantBalance("7", opening+p.Amount, 0)
}

func TestAFrozenPayersHopIsHeldBackWhileADeadReplicaKeepsAnEarlierFormat(t *testing.T) {
	t.Parallel()
	c := newListed(t, "vf", 0)
	c.start(c.nth(0))
	c.pay(1)
	p := escrow(protocol.Universal, slot("carol", 1), "7", c.now.Add(time.Second))
	again := &protocol.Reinstate{Prepare: *p, Proof: &protocol.Execution{Acceptance: protocol.Proof{Signature: accept(p.Terms)}}}
	// This program's restore would switch the format, so the book is told of an earlier release's.
	b := c.leader().replica.book
	b.Window().Begin(&protocol.Era{ID: protocol.EraID{2}, Kept: protocol.Head{Time: b.Now(), Cursor: b.Cursor()}, Last: b.Cursor(), Began: c.now, Cursor: b.Cursor()}, c.now, protocol.Never)
	c.member("operator").ok(&protocol.Administer{Slot: slot(protocol.Mint, "a"), Account: "carol", Act: protocol.Freeze})
	if revision := c.leader().replica.group.Revision(); revision >= roster.KeptLog {
		t.Fatalf("the ledger has switched to format %s", roster.Format(revision))
	}
	var reply *protocol.Reply
	c.member("carol").do(again, func(r *protocol.Reply) { reply = r })
	c.pass(5 * time.Second)
	c.wantBalance("7", opening, 0)
	c.member("operator").ok(&protocol.Administer{Slot: slot(protocol.Mint, "b"), Account: "carol", Act: protocol.Unfreeze})
	c.await("its client to repeat the hop", 30*time.Second, func() bool { return reply != nil })
	c.wantBalance("7", opening+p.Amount, 0)
}
