package api_test

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestALedgersOutageIsNotQuotedAsALackOfMoney(t *testing.T) {
	slow.Medium(t)
	n := pocket.New(t, local.Options{AutoAccept: true})
	n.Restart("AB", func(one *pocket.Node) { one.Config.Connector.Pairs[0].Firm.Duration = time.Hour })
	var err error
	firm := func() bool {
		var q client.Quote
		q, err = n.Wallet("A").Quote(t.Context(), client.Order{Sender: "A:1", Receiver: "B:2", Amount: 100})
		return !q.FirmUntil.IsZero()
	}
	n.Eventually("a firm quote", firm)
	n.Stop("B/0")
	n.Eventually("the connector to withdraw its room", func() bool { return !firm() })
	n.Nodes["A/wallet"].Ahead.Store(int64(40 * time.Second))
	if firm(); wallet.RefusalOf(err) == protocol.NoLiquidity {
		t.Error(err)
	}
}
