package api_test

import (
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestTheLargestFirmQuoteIsPaid(t *testing.T) {
	slow.Medium(t)
	for name, limit := range map[string]func(*config.ConnectorSettings){
		"ceiling": func(s *config.ConnectorSettings) { s.Ceiling = map[string]protocol.Amount{"A": 300} },
		"cap": func(s *config.ConnectorSettings) {
			s.UniversalPercent, s.Floor = 5, map[string]protocol.Amount{"B": 1_000_000 - 6000}
		},
		"money": func(s *config.ConnectorSettings) { s.Floor = map[string]protocol.Amount{"B": 1_000_000 - 300} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := pocket.New(t, local.Options{AutoAccept: true})
			n.Restart("AB", func(one *pocket.Node) {
				one.Config.Connector.Pairs[0].Firm.Duration = time.Hour
				limit(one.Config.Connector)
			})
			var q client.Quote
			mode := map[string]client.Mode{"cap": client.Universal}[name]
			quoted := func(amount int64) bool {
				var err error
				q, err = n.Wallet("A").Quote(t.Context(), client.Order{Sender: "A:1", Receiver: "B:2", Amount: amount, Mode: mode, FirmMS: 600_000})
				return err == nil
			}
			n.Eventually("the connector to tell its room", func() bool { return quoted(20) && !quoted(1000) })
			for amount := int64(600); amount > 0 && !quoted(amount); {
				amount -= 2
			}
			payAsQuoted(n, q)
		})
	}
}

func TestARefusalAtACeilingDoesNotBlameALackOfMoney(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	n.Restart("AB", func(one *pocket.Node) { one.Config.Connector.Ceiling = map[string]protocol.Amount{"A": 300} })
	_, err := n.Wallet("A").Pay(n.Context(), client.Order{Key: "k", Sender: "A:1", Receiver: "B:2", Amount: 1000, MaxCost: 2000, Deadline: time.Now().Add(time.Minute)})
	n.Check(err)
	p, err := n.Wallet("A").Wait(n.Context(), "A:1", "k")
	if p.Failure == nil || p.Failure.Code != string(protocol.NoLiquidity) || !strings.Contains(p.Failure.Message, "ceiling") {
		t.Errorf("it ends with %v (%v)", p.Failure, err)
	}
}
