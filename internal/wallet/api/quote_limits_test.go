package api_test

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/protocol"
)

func TestAQuoteKeepsToItsConnectorsLimits(t *testing.T) {
	for name, limit := range map[string]func(*config.ConnectorSettings){
		"largest": func(s *config.ConnectorSettings) { s.Pairs[0].Largest = 509 },
		"ceiling": func(s *config.ConnectorSettings) { s.Ceiling = map[string]protocol.Amount{"A": 511} },
	} {
		t.Run(name, func(t *testing.T) {
			n := pocket.New(t, local.Options{AutoAccept: true})
			n.Restart("AB", func(one *pocket.Node) {
				one.Config.Connector.Pairs[0].Firm.Duration = time.Minute
				limit(one.Config.Connector)
			})
			quote := func(amount, send int64) (client.Quote, error) {
				return n.Wallet("A").Quote(t.Context(), client.Order{Sender: "A:1", Receiver: "B:2", Amount: amount, Send: send})
			}
			refused := func(_ client.Quote, err error) bool { return wallet.RefusalOf(err) == protocol.NoLiquidity }
			var most client.Quote
			surely := map[string]int64{"largest": 509, "ceiling": 254}[name] // A ceiling is told only roughly.
			n.Eventually("a quote at the limit, and none beyond it", func() bool {
				firm, _ := quote(surely, 0)
				most, _ = quote(509, 0)
				return !firm.FirmUntil.IsZero() && most.ID != "" && refused(quote(510, 0)) && refused(quote(0, 512))
			})
			_, err := n.Wallet("A").Pay(t.Context(), client.Order{Key: "k", Sender: "A:1", Receiver: "B:2", Quote: most.ID})
			n.Check(err)
			if p, err := n.Wallet("A").Wait(t.Context(), "A:1", "k"); p.State != client.Paid {
				t.Fatal(p, err)
			}
			if name == "ceiling" {
				n.Eventually("no quote into a full account", func() bool { return refused(quote(1, 0)) })
			}
		})
	}
}
