package wallet

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

func signed(by string, issued protocol.Instant, fee protocol.Amount) *protocol.Listing {
	l := &protocol.Listing{Issued: issued, Pairs: []protocol.Pair{{From: "A", To: "B", Num: 1, Den: 1, Fee: fee}}}
	l.Signature = key(by).Sign(l.Statement())
	return l
}

func (c *counter) fee(connector string) protocol.Amount {
	return c.market.peers[connector].listing.Pairs[0].Fee
}

func TestTheLatestOfManyListingsWins(t *testing.T) {
	const changes = 1000
	for name, then := range map[string]func(*counter) protocol.Amount{
		"nothing":          func(*counter) protocol.Amount { return changes },
		"the link is lost": func(c *counter) protocol.Amount { c.step("cheap", node.Down{}); return changes },
		"the listing that we have is sent again": func(c *counter) protocol.Amount {
			c.step("cheap", c.market.peers["cheap"].listing)
			return listingBurst
		},
		"it restarts with its clock set back": func(c *counter) protocol.Amount {
			c.step("cheap", node.Down{}, signed("cheap", 1, 7))
			return 7
		},
	} {
		c, read := newCounter(t), map[*protocol.Listing]bool{}
		for i := range protocol.Amount(changes) {
			c.step("cheap", signed("cheap", clock+protocol.Instant(i), i+1))
			read[c.market.peers["cheap"].listing] = true
		}
		if len(read) > listingBurst {
			t.Errorf("it read %d listings at once", len(read))
		}
		want, wake := then(c), c.Ready(clock).Wake
		if c.Ready(wake); c.fee("cheap") != want || wake.Sub(clock) > time.Second && want != listingBurst {
			t.Errorf("after %s: it wakes in %v and has a fee of %d, want %d", name, wake.Sub(clock), c.fee("cheap"), want)
		}
	}
}

func TestAPaymentWaitsForAListingThatIsYetToBeRead(t *testing.T) {
	c := newCounter(t)
	for i := range protocol.Amount(2 * listingBurst) {
		c.step("honest", signed("honest", clock, i%8))
	}
	c.step("honest", signed("honest", clock, 9))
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
	if p := c.payments[paymentKey{"0", protocol.KeyOf("k")}]; p.stage != proposing || p.Hops[0].Amount != 19 {
		t.Errorf("it is at stage %d, and offers %d", p.stage, p.Hops[0].Amount)
	}
}

func TestHearsayNeverReplacesAConnectorsOwnWord(t *testing.T) {
	c := newCounter(t)
	c.step("cheap", signed("cheap", 1, 7), node.Down{}) // Its clock was set back.
	if c.step("B/wallet", &protocol.Hearsay{Connector: "cheap", Listing: *signed("cheap", clock, 1)}); c.fee("cheap") != 7 {
		t.Error("an older listing with a later date has taken its place")
	}
}

// The connector is down, and a hostile wallet shows a listing from before it trusted any notary.
func TestOldHearsayCannotMakeAPaymentUniversal(t *testing.T) {
	c := newCounter(t)
	trusting := func(name string, issued protocol.Instant) *protocol.Listing {
		l := signed(name, issued, 1)
		l.Trust = c.listing.Trust
		l.Signature = key(name).Sign(l.Statement())
		return l
	}
	mode := func() string {
		q, refusal := c.Quote(client.Order{Sender: "A:0", Receiver: "B:0", Amount: 10})
		if refusal != nil {
			return refusal.Code
		}
		return string(q.Mode)
	}
	c.list("1")
	c.step("B/wallet", trusting("B/wallet", 1), &protocol.Hearsay{Connector: "cheap", Listing: *signed("cheap", 1, 1)})
	if got := mode(); got != string(protocol.Unavailable) {
		t.Errorf("before it has asked anyone else, the answer is %s", got)
	}
	asked := false
	for _, e := range c.Ready(clock.Add(inquireEvery)).Send {
		_, inquiry := e.Message.(*protocol.Inquiry)
		asked = asked || inquiry
	}
	if c.step("B/wallet", &protocol.Hearsay{Connector: "cheap", Listing: *trusting("cheap", 2)}); !asked || mode() != "atomic" {
		t.Errorf("it asked around: %v, and the answer is %s", asked, mode())
	}
}
