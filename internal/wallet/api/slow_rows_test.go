package api_test

import (
	"sync/atomic"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A rowless wallet gets no rows, so its stream begins late.
type rowless struct {
	node.Core
	streams *atomic.Bool
}

func (c rowless) Step(now protocol.Instant, from string, input any) {
	switch m := input.(type) {
	case *protocol.Changes:
		c.streams.Store(true)
	case *protocol.Reply:
		if _, rows := m.Body.(*protocol.Rows); rows {
			return
		}
	}
	c.Core.Step(now, from, input)
}

func TestAWalletThatStartsIntoANewEraReadsNoRefundBeforeItsStreamBegins(t *testing.T) {
	slow.Medium(t)
	n := pocket.New(t, local.Options{})
	wallet := n.Wallet("A")
	_, err := wallet.Pay(t.Context(), client.Order{Key: "rent", Sender: "A:1", Receiver: "A:2", Amount: 5, MaxCost: 5})
	n.Check(err)
	var offers []client.Payment
	n.Eventually("the offer", func() bool { offers, _ = wallet.Offers(t.Context()); return len(offers) > 0 })
	backup := n.Backup("A/0")
	n.Stop("A/wallet")
	n.Stop("A/0")
	n.Restore("A/0", backup)
	n.Start("A/0")
	for _, name := range []string{"AB", "A/wallet"} {
		n.Operate("A", &protocol.Waive{Era: n.Operate("A", new(protocol.GetBreaks)).Body.(*protocol.Breaks).Era, Connector: name})
	}
	n.DismissDoubt("A")
	var streams atomic.Bool
	n.Nodes["A/wallet"].Wrap = func(c node.Core) node.Core { return rowless{c, &streams} }
	n.Start("A/wallet")
	n.Eventually("the stream", streams.Load)
	n.Restart("A/wallet", func(w *pocket.Node) { w.Wrap = nil })
	n.Eventually("the order's end", func() bool {
		p, _ := wallet.Payment(t.Context(), "A:1", "rent")
		return p.State == client.Refunded
	})
}
