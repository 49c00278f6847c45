package market_test

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

func TestAnOrderIsNotTooExpensiveWhileACheaperConnectorIsAwaited(t *testing.T) {
	bugs.Open(t, 6220, bugs.Always)
	c := wallettest.New(t)
	refusal := func() protocol.Refusal {
		o := &market.Order{Sender: "1", Receiver: protocol.Address{Ledger: "B", Account: "2"}, Amount: 100, MaxCost: 101, MaxLock: time.Hour, Mode: client.Universal}
		_, _, why := c.Market.Price(o, clock.Add(time.Minute))
		return why
	}
	c.List("honest", wallettest.Signed("honest", clock, 50).Pairs...)
	early := refusal()
	c.List("cheap", wallettest.Signed("cheap", clock, 1).Pairs...)
	if late := refusal(); early != protocol.Unavailable || late != protocol.OK {
		t.Errorf("an order gets %q before the cheap connector is heard, and %q after", early, late)
	}
}
