package send

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

func TestAPaymentWaitsForAListingThatIsYetToBeRead(t *testing.T) {
	c := newCounter(t)
	for i := range protocol.Amount(64) { // Twice as many as the market reads at once.
		c.Round("honest", wallettest.Signed("honest", clock, i%8))
	}
	c.Round("honest", wallettest.Signed("honest", clock, 9))
	c.pay("A:0", "k", "B:0")
	for tag, q := range c.questions {
		if q.to.Name == "honest" {
			c.Step(clock, "honest", &protocol.Answer{Tag: tag, Refusal: protocol.PriceTooLow, Room: 1000, Share: 1000})
		} else {
			c.Step(clock, q.to.Name, &protocol.Answer{Tag: tag})
		}
	}
	later := clock.Add(time.Second / 2)
	for _, e := range c.Ready(later).Send {
		if r, ok := e.Message.(*protocol.Request); ok { // It looks at the balance before it asks again.
			c.Step(later, "A/0", &protocol.Reply{Tag: r.Tag, Body: &protocol.Balance{Available: 100}})
		}
	}
	if p := c.payments[slots.Key{Sender: "0", Digest: protocol.KeyOf("k")}]; p.stage != proposing || p.Hops[0].Amount != 19 {
		t.Errorf("it is at stage %d, and offers %d", p.stage, p.Hops[0].Amount)
	}
}

// The connector is down, and a hostile wallet shows a listing from before it trusted any notary.
func TestOldHearsayCannotMakeAPaymentUniversal(t *testing.T) {
	c := newCounter(t)
	trusting := func(name string, issued protocol.Instant) *protocol.Listing {
		l := wallettest.Signed(name, issued, 1)
		l.Trust = c.Config.Trust.Keys()
		l.Signature = wallettest.Key(name).Sign(l.Statement())
		return l
	}
	mode := func() string {
		q, refusal := c.Quote(client.Order{Sender: "A:0", Receiver: "B:0", Amount: 10})
		if refusal != nil {
			return refusal.Code
		}
		return string(q.Mode)
	}
	c.List("1")
	c.Round("B/wallet", trusting("B/wallet", 1), &protocol.Hearsay{Lister: "cheap", Listing: *wallettest.Signed("cheap", 1, 1)})
	if got := mode(); got != string(protocol.Unavailable) {
		t.Errorf("before it has asked anyone else, the answer is %s", got)
	}
	c.Round("B/wallet", &protocol.Informed{})
	if c.At(5 * time.Second); mode() != string(protocol.Unavailable) {
		t.Errorf("on one wallet's word that it knows no more, the answer is %s", mode())
	}
	c.Round("B/wallet", node.Down{}, trusting("B/wallet", 1))
	asked := len(wallettest.Sent[*protocol.WatchMarket](c.Counter)) == 1
	if c.Round("B/wallet", &protocol.Hearsay{Lister: "cheap", Listing: *trusting("cheap", 2)}); !asked || mode() != "atomic" {
		t.Errorf("it asked around: %v, and the answer is %s", asked, mode())
	}
}
