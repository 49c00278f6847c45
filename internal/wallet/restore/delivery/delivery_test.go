package delivery

import (
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

type onePayment struct{}

func (onePayment) Delivery(*protocol.Escrow, string) *protocol.Break {
	return &protocol.Break{Amount: 1}
}
func (onePayment) UnderWayTo(string, protocol.Instant) int { return 0 }

func TestAWalletDoesNotFinishWhileAPaymentCanBeNeitherCheckedNorListed(t *testing.T) {
	network := &config.Directory{Ledgers: []config.Ledger{{ID: "A"}, {ID: "B"}}, Members: []config.Member{
		{Name: "A/0", Role: config.Replica, Ledger: "A", Key: protocol.PublicKey{1}}, {Name: "B/0", Role: config.Replica, Ledger: "B", Key: protocol.PublicKey{2}},
	}}
	if err := network.Index(); err != nil {
		t.Fatal(err)
	}
	var out node.Outbox
	ledgers, now := ledgerclient.NewSet(network, &out), protocol.Instant(1e15)
	c, ask := New("A", ledgers, onePayment{}), &protocol.Reconcile{Era: protocol.EraID{1}, Since: now, Began: now}
	for _, name := range []string{"A/0", "B/0"} {
		ledgers.Of(name[:1]).Step(now, name, &protocol.Leading{Term: 1})
	}
	// serve answers for five seconds, with some refusals of a probe and of a break.
	serve := func(probe, list protocol.Refusal) (listed, finished bool) {
		for range 50 {
			now = now.Add(100 * time.Millisecond)
			c.SetTime(now)
			c.Asked("B", ask)
			ledgers.Ready(now)
			for _, e := range out.Take().Send {
				m, ok := e.Message.(*protocol.Request)
				if !ok {
					continue
				}
				reply := &protocol.Reply{Tag: m.Tag}
				switch m.Body.(type) {
				case *protocol.GetBreaks:
					reply.Body = new(protocol.Breaks)
				case *protocol.History:
					reply.Body = &protocol.Page{Escrows: []protocol.Escrow{{State: protocol.Executed, Cursor: 1, SettledAt: ask.Since}}}
				case *protocol.Probe:
					reply.Body, reply.Refusal = new(protocol.Sighting), probe
				case *protocol.Break:
					reply.Refusal, listed = list, list == protocol.OK
				case *protocol.Reconciled:
					finished = true
				}
				ledgers.Step(now, e.To, reply)
			}
		}
		return listed, finished
	}
	if _, finished := serve(protocol.Archived, protocol.OK); finished {
		t.Error("it finished with a payment that it could not check")
	}
	if _, finished := serve(protocol.OK, protocol.OverLimit); finished {
		t.Error("it finished with a break that it could not list")
	}
	if listed, finished := serve(protocol.OK, protocol.OK); !listed || !finished {
		t.Errorf("in the end, listed is %v and finished is %v", listed, finished)
	}
}
