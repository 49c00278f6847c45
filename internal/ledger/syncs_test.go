package ledger

import (
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

func TestAWalletIsToldOfSlowSyncsWhileTheyLast(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	wallet, sent := c.member("wallet"), 0
	wallet.watch(protocol.Watch{}, nil)
	want := func(why string, sync time.Duration, strain node.Strain, least, most time.Duration) {
		t.Helper()
		for _, h := range c.replicas {
			h.slowDisk = sync
		}
		for range 150 {
			sent++
			wallet.do(&protocol.Transfer{Slot: slot("2", sent), Payee: "carol", Amount: 1}, func(*protocol.Reply) {})
			c.round(c.leader(), "", strain)
			c.pass(20 * ms)
		}
		if told := wallet.client.SyncTime(); told < least || told > most {
			t.Errorf("%s, the wallet is told %v", why, told)
		}
	}
	want("with quick disks", 0, 0, 0, 0)
	want("with syncs of 50 ms", 50*ms, 0, 40*ms, 60*ms)
	want("once they are quick again", 0, 0, 0, 0)
	want("if waits for a CPU explain them", 30*ms, node.Strain(6*ms), 0, 0)
}
