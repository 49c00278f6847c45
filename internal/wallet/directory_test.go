package wallet

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// rekey reloads the directory with a new key for one member.
func (c *counter) rekey(name string) {
	next, old := *c.config, c.config.Network
	next.Network = &config.Directory{Format: old.Format, Ledgers: slices.Clone(old.Ledgers), Members: slices.Clone(old.Members)}
	next.Network.Members[slices.IndexFunc(old.Members, func(m config.Member) bool { return m.Name == name })].Key = key("next").Public()
	if err := next.Network.Index(); err != nil {
		c.t.Fatal(err)
	}
	c.step("", node.Reload{Config: &next})
}

func TestAReceiverCannotFrameAConnectorByChangingItsKey(t *testing.T) {
	c := newCounter(t)
	c.pay("A:0", "k", "B:0")
	_, prepare := c.agree()
	p, rest := c.attempts[prepare.Terms.ID()], prepare.Route.Rest()
	c.rekey("B/wallet")
	first := &protocol.Sighting{Found: true, Route: prepare.Route.Digest()}
	second := &protocol.Sighting{Found: true, Payee: "0", Amount: 10, Expiry: p.Hops[1].Expiry, Route: rest.Digest()}
	if c.blame(p, []*protocol.Sighting{first, second}) != 0 {
		t.Error("the connector passed the letter on intact, and is blamed")
	}
}

func TestAReceiverHearsOfAPaymentWhoseOriginHasChangedItsKey(t *testing.T) {
	c := newCounter(t)
	c.step("B/wallet", charter(clock.Add(time.Hour)))
	e := lastHop(madeUp("0"))
	c.show(e)
	c.rekey("B/wallet")
	e.State = protocol.Executed
	c.Step(clock, "A/0", &protocol.Changes{Stream: 1, Live: true, Escrows: []protocol.Escrow{e}})
	if c.counts.received[client.Paid] != 1 {
		t.Error("it was offered the payment, and never told that it was paid")
	}
}
