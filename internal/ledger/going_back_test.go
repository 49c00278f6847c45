package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// An operator puts back and restores any earlier disks, in any order, while two members pay and are sometimes away.
// Whenever a member is served, each transfer that it was confirmed is there, or is in a lost window. And restoring always gets the ledger going again.
func TestNoLossGoesUndeclaredAndThereIsAlwaysAWayOut(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	seeds := uint64(10)
	if slow.Wanted() {
		seeds = 200
	}
	for seed := range seeds + 1 {
		if seed == seeds {
			seed = 1279 // A restore forgets a loss that an abandoned era had declared.
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) { goBackAtRandom(newCluster(t, 1+2*int(seed%2), seed).up()) })
	}
}

func goBackAtRandom(c *cluster) {
	accounts := map[string]string{"wallet": "1", "carol": "carol"}
	confirmed := map[string][]*protocol.Escrow{}
	halted := func() bool { return c.leader() == nil && c.replicas[0].replica.Status().HaltedBy != "" }
	restore := func(backup *memdisk.Disk) {
		c.restore(backup, RestoreOptions{})
		for _, h := range c.replicas {
			c.start(h)
		}
		c.pass(3 * time.Second)
	}
	pay := func(name string) {
		m := c.member(name)
		c.pass(m.host.paused.Sub(min(c.now, m.host.paused)))
		var reply *protocol.Reply
		m.do(&protocol.Transfer{Slot: slot(accounts[name], c.random.Uint64()), Payee: "2", Amount: 1}, func(r *protocol.Reply) { reply = r })
		for restores := 0; !c.until(10*time.Second, func() bool { return reply != nil }); restores++ {
			if restores == 3 || !halted() {
				c.t.Fatalf("%s is not served after %d restores; it says %v", name, restores, m.client.Refusal())
			}
			restore(c.replicas[0].backUp())
		}
		// The other member may have stopped the ledger just now, so there may be no leader.
		b := slices.MaxFunc(c.replicas, func(a, b *host) int {
			return cmp.Compare(a.replica.book.History().Head().Index, b.replica.book.History().Head().Index)
		}).replica.book
		for _, e := range confirmed[name] {
			if b.Escrow(e.ID, false) == nil && !b.Eras().Lost(e.SettledAt) {
				c.t.Fatalf("%s is served, and its transfer at %d is in none of %+v", name, e.SettledAt, b.Eras())
			}
		}
		if reply.Refusal == protocol.OK {
			confirmed[name] = append(confirmed[name], reply.Body.(*protocol.Escrow))
		}
		c.pass(1200 * ms) // So that its head is signed.
	}
	var backups [][]*memdisk.Disk
	for range 30 {
		name := []string{"wallet", "carol"}[c.random.IntN(2)]
		switch n := c.random.IntN(8); {
		case n < 3:
			pay(name)
		case n == 3 || len(backups) == 0:
			c.pass(3 * time.Second)
			backups = append(backups, c.backUp())
		case n == 4:
			c.member(name).host.paused = c.now.Add(20 * time.Second)
		case n == 5:
			c.goBack(backups[c.random.IntN(len(backups))])
			c.pass(3 * time.Second)
		case n == 6:
			restore(backups[c.random.IntN(len(backups))][0])
		default:
			c.goBack(c.backUp())
			c.pass(3 * time.Second)
		}
	}
	pay("wallet")
	pay("carol")
}
