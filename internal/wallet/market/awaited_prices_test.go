package market_test

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

func TestAWalletThatAwaitsPricesDoesNotSayThatThereIsNoRoute(t *testing.T) {
	c := wallettest.New(t)
	refusal := func(mode client.Mode) protocol.Refusal {
		o := &market.Order{Sender: "1", Receiver: protocol.Address{Ledger: "B", Account: "2"}, Amount: 1, MaxCost: 100, MaxLock: time.Minute, Mode: mode}
		_, _, why := c.Market.Price(o, clock.Add(time.Minute))
		return why
	}
	c.List("honest")
	c.List("1")
	for _, mode := range []client.Mode{client.Atomic, client.Universal} {
		if why := refusal(mode); why != protocol.Unavailable {
			t.Errorf("with one connector still unheard, an order in %s mode gets %q", mode, why)
		}
	}
	c.List("cheap")
	if why := refusal(client.Atomic); why != protocol.NoRoute {
		t.Errorf("no connector has a pair, and an order gets %q", why)
	}
}
