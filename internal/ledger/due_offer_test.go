package ledger

import (
	"testing"
	"time"

	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/ledger/server/callers"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

func TestAWalletThatIsCatchingUpIsSentAnOfferThatIsNearlyDue(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	carol, wallet := c.member("carol"), c.member("wallet")
	parked := carol.prepareMany(callers.WindowChunks*c.leader().replica.chunk/100, "carol", "1", c.now.Add(time.Hour))
	due := escrow(protocol.Universal, slot("carol", "due"), "1", c.now.Add(time.Minute))
	due.Terms.Deadline = c.now.Add(callers.AnswerDue)
	carol.ok(due)
	wallet.client = ledgerclient.New(c.directory.Ledger("L"), new(node.Outbox)) // So it never moves its stream's window.
	shown := map[protocol.EscrowID]bool{}
	wallet.hear = func(_ string, input any) {
		if m, ok := input.(*protocol.Changes); ok {
			for _, e := range m.Escrows {
				shown[e.ID] = true
			}
		}
	}
	wallet.tell(c.leader(), &protocol.Watch{After: protocol.Present, Held: true})
	wallet.tell(c.leader(), &protocol.Taken{})
	if c.pass(time.Second); len(shown) >= len(parked) || !shown[due.On("L")] {
		t.Errorf("it is shown %d of %d, and the one that is due: %v", len(shown), len(parked), shown[due.On("L")])
	}
}
