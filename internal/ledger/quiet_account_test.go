package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestTheHistoryOfAQuietAccountIsOnePage(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c := forgetful(t, 1, 0).up()
	c.payOverTime(1)
	for round := 0; len(c.leader().volumes()) < 70; round++ {
		if c.fill(); round == 5000 {
			t.Skip("the ledger makes too few volumes")
		}
	}
	pages := 0
	for page := (&protocol.Page{More: true}); page.More; pages++ {
		page = c.member("wallet").ok(&protocol.History{Account: "1", From: page.Next, Limit: 100}).(*protocol.Page)
	}
	if pages > 2 { // One of the archive, and one of what is at hand.
		t.Errorf("a history of one payment takes %d pages", pages)
	}
}

// Each account is paid now and then. Guides are made, merged, stored, damaged, lost and cut short by a restore meanwhile.
func TestGuidesHideNoPayment(t *testing.T) {
	slow.Heavy(t)
	t.Parallel()
	c, b := storing(t, 3, 0, true)
	want := map[string][]protocol.EscrowID{}
	pay := func(rounds int) {
		for range rounds {
			payee := fmt.Sprint(2 + min(c.random.IntN(30), 6))
			m := with(transfer(c.now), func(m *protocol.Transfer) { m.Payee = payee })
			want[payee] = append(want[payee], c.member("wallet").ok(m).(*protocol.Escrow).ID)
			c.pass(shortHorizon / 8)
		}
	}
	check := func() {
		t.Helper()
		c.ship()
		for account := 2; account < 10; account++ {
			c.member("wallet").wantHistory(fmt.Sprint(account), want[fmt.Sprint(account)])
		}
	}
	c.up()
	pay(200)
	c.pass(time.Second)
	backup, kept := c.replicas[0].backUp(), map[string][]protocol.EscrowID{}
	for account, ids := range want {
		kept[account] = slices.Clone(ids)
	}
	pay(100)
	check()
	stored, _ := files.List(b.disk, "/store/.guides")
	if len(stored) == 0 {
		t.Fatal("no guide has been stored")
	}
	for _, name := range stored {
		data, _ := files.Read(b.disk, "/store/.guides/"+name)
		data[4096+10] ^= 1
		must(t, files.Replace(b.disk, "/store/.guides/"+name, data))
	}
	c.pass(time.Second)
	check()

	want = kept
	c.kill(c.hosts["wallet"])
	c.kill(c.hosts["operator"])
	era := c.restore(backup, RestoreOptions{})
	for _, name := range c.up().leader().replica.connectors() {
		c.member(name).ok(&protocol.Reconciled{Era: era.ID, Finished: true})
	}
	pay(50)
	check()
	h := c.leader()
	c.kill(h)
	h.disk = memdisk.New()
	c.up().pass(10 * time.Second)
	check()
}
