package api_test

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/protocol"
)

func TestAUniversalQuoteCountsItsExpiryAgainstTheLongestHold(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	n.Restart("AB", func(one *pocket.Node) { one.Config.Connector.MaxHold.Duration = 10 * time.Minute })
	order := client.Order{Key: "k", Sender: "A:1", Receiver: "B:2", Amount: 100}
	quote := func(lasts time.Duration) error {
		order.Deadline = time.Now().Add(lasts)
		q, err := n.Wallet("A").Quote(t.Context(), order)
		order.Quote = q.ID
		return err
	}
	n.Eventually("a quote within the limit, and none beyond it", func() bool {
		return wallet.RefusalOf(quote(10*time.Minute)) == protocol.TooMuchTime && quote(9*time.Minute) == nil
	})
	_, err := n.Wallet("A").Pay(t.Context(), order)
	n.Check(err)
	if p, err := n.Wallet("A").Wait(t.Context(), "A:1", order.Key); p.State != client.Paid {
		t.Fatal(p, err)
	}
}
