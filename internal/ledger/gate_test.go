package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func TestAccountsAreSavedShortOnlyOnceEveryReplicaReadsThat(t *testing.T) {
	t.Parallel()
	c := newListed(t, "vvvf", 0)
	for _, h := range c.replicas[:3] {
		c.start(h)
	}
	rowSize := func(name string, holders ...protocol.PublicKey) (size int) {
		c.pay(1)
		c.member("operator").ok(&protocol.Open{Account: name, Owner: holders[0], Watcher: append(holders, protocol.PublicKey{})[1]})
		c.pass(untilCheckpoint)
		for key, value := range c.leader().replica.store.Live {
			if string(key) == "a"+name {
				size = len(value)
			}
		}
		return size
	}
	long := rowSize("ada", pub("wallet"))
	c.up().pass(2 * time.Second)
	short, watched, others := rowSize("bob", pub("wallet")), rowSize("eve", pub("wallet"), pub("standby")), rowSize("max", pub("mallory"))
	if short == 0 || long-short != 64 || watched != long || others != long {
		t.Errorf("a row had %d bytes, and after the switch %d, or with other holders %d and %d", long, short, watched, others)
	}
	c.restart(c.nth(0), c.nth(0).disk)
	c.up().restart(c.nth(1), memdisk.New())
	for _, h := range c.up().replicas {
		for name, owner := range map[string]string{"ada": "wallet", "bob": "wallet", "eve": "wallet", "max": "mallory"} {
			if got := h.replica.book.Holders(name); got == nil || got.Owner != pub(owner) || got.Include(pub("standby")) != (name == "eve") {
				t.Errorf("on %s, %s is held by %v", h.name, name, got)
			}
		}
	}
}

func TestTheLogHasShortFormsOnlyOnceEveryReplicaReadsThem(t *testing.T) {
	t.Parallel()
	c := newListed(t, "vvvf", 0)
	for _, h := range c.replicas[:3] {
		c.start(h)
	}
	c.pay(1)
	logged := func(key int) int {
		r := c.leader().replica
		before := r.log.End().Index
		m := new(protocol.Receive)
		for i := range 50 {
			m.Records = append(m.Records, protocol.Void{
				Slot: protocol.PaymentID{byte(key), byte(i)}.Record("3"), Note: bytes.Repeat([]byte{protocol.RecordMark}, 70), Deadline: c.now.Add(time.Minute),
			})
		}
		c.member("wallet").ok(m)
		return r.log.SizeAfter(before) / len(m.Records)
	}
	long := logged(1)
	c.up().pass(2 * time.Second)
	if short := logged(2); long < 32+70 || short >= 32+70 {
		t.Errorf("a record took %d bytes, and after the switch %d", long, short)
	}
}

func TestAProgramThatCannotReadItsLedgerStopsAndSaysSo(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pass(2 * time.Second)
	later, h := roster.Listed(c.directory, "L").First(), c.follower()
	later.Revision = roster.Reads + 1
	c.leader().replica.group.Propose(later.Entry())
	c.await("it to stop", time.Second, func() bool { return h.err != nil })
	if !errors.Is(h.err, wire.ErrTooNew) || !strings.Contains(h.err.Error(), roster.Format(later.Revision)) {
		t.Error(h.err)
	}
}

func TestAReplicaOfALargeBookNeedsNoSnapshotAfterARestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	for i := range 10_000 {
		c.genesis.Accounts = append(c.genesis.Accounts, config.Account{Name: fmt.Sprint("a", i), Owner: pub("wallet")})
	}
	c.up().pay(1)
	h, leader := c.follower(), c.leader().replica
	end := h.replica.log.End()
	c.kill(h)
	c.pay(300)
	if leader.store.Mark().Index < end.Index+200 || !leader.log.Has(end) {
		t.Errorf("it left at %v, and the leader has a checkpoint at %d, and a log from %v", end, leader.store.Mark().Index, leader.log.Base())
	}
}
