package sim

import (
	"slices"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// Four honest connectors carry 100 from A to E for 104. A fifth trades from B to E, at ten times the price.
// It also lists two pairs that it is never asked to honour, on ledgers where it has no account.
func TestAListingCannotHideTheCheapestRoute(t *testing.T) {
	bugs.Open(t, 37, bugs.Always)
	decoys := func(num, den uint64) []protocol.Pair {
		return []protocol.Pair{
			{From: "A", To: "B", Num: num, Den: den, Fee: protocol.MaxAmount - 1},
			{From: "C", To: "B", Num: num, Den: den, Fee: 1},
		}
	}
	for _, row := range []struct {
		name   string
		decoys []protocol.Pair
	}{{"control: no decoys", nil}, {"decoys with a rate of zero", decoys(0, 1)}, {"decoys with a tiny rate", decoys(1, 1<<63)}} {
		t.Run(row.name, func(t *testing.T) {
			s := newStory(t, lines(t, `ledger A replicas=1
				ledger B replicas=1
				ledger C replicas=1
				ledger D replicas=1
				ledger E replicas=1
				connector ab on=(A,B)
				connector bc on=(B,C)
				connector cd on=(C,D)
				connector de on=(D,E)
				connector greedy on=(B,E) rate=1000`))
			defer s.close()
			play := func(script string) {
				for _, l := range lines(t, script) {
					s.step(l)
				}
			}
			s.listener = func(from *machine, e node.Envelope) {
				if l, ok := e.Message.(*protocol.Listing); ok && from.Name == "greedy" && len(l.Pairs) == 2 {
					l.Pairs = slices.Concat(l.Pairs, row.decoys)
					l.Signature = from.config.Signer(s.now).Sign(l.Statement())
				}
			}
			play("kill greedy\nstart greedy\nwait 3s")

			for _, mode := range []client.Mode{client.Atomic, client.Universal} {
				s.walletFor("A:0").call(func(_ *process, core *wallet.Wallet) {
					q, refusal := core.Quote(client.Order{Sender: "A:0", Receiver: "E:1", Amount: 100, Mode: mode, Urgency: new(0)})
					if refusal != nil || q.Cost != 104 {
						t.Errorf("the cheapest %s route costs 104, and the quote is %d (%v)", mode, q.Cost, refusal)
					}
				})
			}
			play("pay generous max=2000\nsettle\npay exact max=104\nsettle\nwait 20m\npay later max=104\nsettle")
			for _, o := range s.orders {
				if o.answer.State != client.Paid || o.answer.Cost != 104 {
					t.Errorf("with a max_cost of %d, %s", o.MaxCost, s.tell(o))
				}
			}
		})
	}
}
