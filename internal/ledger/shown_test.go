package ledger

import (
	"testing"
	"time"

	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/ledger/server/callers"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

func TestABalanceSaysWhetherItsOlderEscrowsHaveBeenSent(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	carol, wallet := c.member("carol"), c.member("wallet")
	carol.prepareMany(callers.WindowChunks*c.leader().replica.chunk/100, "carol", "1", c.now.Add(time.Hour))
	wallet.client = ledgerclient.New(c.directory.Ledger("L"), new(node.Outbox)) // So it never moves its stream's window.
	var got *protocol.Balance
	wallet.hear = func(_ string, input any) {
		if m, ok := input.(*protocol.Reply); ok {
			got, _ = m.Body.(*protocol.Balance)
		}
	}
	wallet.tell(c.leader(), &protocol.Watch{Stream: 7, After: protocol.Present, Held: true})
	wallet.tell(c.leader(), &protocol.Taken{Stream: 7})
	c.pass(time.Second)
	for account, want := range map[string]uint64{"1": 0, "2": 7} {
		wallet.tell(c.leader(), &protocol.Request{Tag: 1, Body: &protocol.GetBalance{Account: account, Stale: true}})
		if c.pass(100 * time.Millisecond); got == nil || got.Account != account || got.Shown != want {
			t.Errorf("account %s has %+v, and should be shown in stream %d", account, got, want)
		}
	}
}

// A held escrow has room for the places of only a few streams.
func TestAWatcherThatBeginsAgainIsStillToldBriefly(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	carol, wallet := c.member("carol"), c.member("wallet")
	long := wallet.prepareMany(1, "1", "carol", c.now.Add(time.Hour))[0]
	seen := carol.watch(protocol.Watch{After: protocol.Present, Held: true, Places: 2}, nil)
	for range 6 {
		c.pass(time.Second)
		carol.client.ShowHeldAgain()
	}
	for i := range 6 {
		p := long
		if c.pass(time.Second); i < 5 { // Each of these needs the other place.
			p = escrow(protocol.Universal, slot("2", i), "carol", c.now.Add(time.Hour))
			wallet.ok(p)
			c.pass(time.Second)
		}
		carol.heard = nil
		carol.ok(&protocol.Claim{Escrow: p.On("L"), Signature: receiver.Sign(p.Terms.ID().Acceptance())})
		changes := heard[*protocol.Changes](carol)
		if len(changes) != 1 || len(changes[0].Escrows) > 0 || seen[p.On("L")].State != protocol.Executed {
			t.Fatalf("execution %d comes as %+v", i, changes)
		}
	}
}
