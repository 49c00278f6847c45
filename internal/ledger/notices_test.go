package ledger

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/ledger/server/callers"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// Carol never moves her stream's window, so it is soon behind for good.
func TestAPayeeHasNoticeOfWhatFallsDueHoweverFarBehindItsStream(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	carol, wallet := c.member("carol"), c.member("wallet")
	carol.client = ledgerclient.New(c.directory.Ledger("L"), new(node.Outbox)) // Its answers go nowhere.
	early := wallet.prepareMany(1, "1", "carol", c.now.Add(callers.DueSoon))[0]
	noticed, shown := map[protocol.EscrowID]int{}, map[protocol.EscrowID]bool{}
	var settled []protocol.EscrowID
	carol.hear = func(_ string, input any) {
		if m, ok := input.(*protocol.Changes); ok {
			for _, n := range m.Due {
				noticed[n.On("L")]++
			}
			for _, e := range m.Escrows {
				shown[e.ID] = true
			}
			settled = append(settled, m.Settled...)
		}
	}
	carol.tell(c.leader(), &protocol.Watch{After: protocol.Present, Held: true})
	carol.tell(c.leader(), &protocol.Taken{})
	parked := wallet.prepareMany(callers.WindowChunks*c.leader().replica.chunk/600, "1", "carol", c.now.Add(time.Hour))
	expiry := c.now.Add(30 * time.Second)
	later := wallet.prepareMany(2, "1", "carol", expiry)
	late := wallet.prepareMany(1, "1", "carol", c.now.Add(callers.DueSoon))[0]
	wallet.ok(claim(later[1]))
	c.pass(expiry.Sub(c.now) - callers.DueWithin(c.leader().replica.ledger.Bounds()) + TickEvery)

	if shown[later[0].On("L")] || shown[late.On("L")] {
		t.Fatalf("set-up: %d escrows have not put the stream behind", len(parked))
	}
	for name, p := range map[string]*protocol.Prepare{"before the watch": early, "long before its expiry": later[0], "when due already": late} {
		if n := noticed[p.On("L")]; n != 1 {
			t.Errorf("it has %d notices of an escrow that was prepared %s", n, name)
		}
	}
	if len(noticed) != 3 || !slices.Contains(settled, later[1].On("L")) {
		t.Errorf("it has notice of %d, and is told that these have settled: %v", len(noticed), settled)
	}
}

// Her claims for them may be in her link, ahead of one that matters.
func TestAPayeeKeepsTheTimeOfEscrowsThatAnotherSettles(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	c.member("carol").ok(&protocol.GetBalance{Account: "carol"})
	wallet := c.member("wallet")
	wallet.ok(claim(wallet.prepareMany(1, "1", "carol", c.now.Add(time.Minute))[0]))
	for _, want := range []bool{true, false} {
		c.pass(callers.DueSoon - 2*TickEvery)
		if got := c.leader().replica.Ready(c.now).Favoured; slices.Contains(got, node.Favour{Sender: "carol", Time: dueTime}) != want {
			t.Errorf("it favours %v", got)
		}
	}
}
