package receive

import (
	"testing"
	"time"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// hurry accepts as the front end does, and reports whether a signature was made.
func (c *counter) hurry(id protocol.PaymentID, customer string) (signed bool) {
	c.Rescue(clock, time.Hour, []protocol.PaymentID{id}, customer, func(protocol.PublicKey, wire.Value) { signed = true })
	return signed
}

func TestAnOfferHasOneAnswerWhoeverGivesIt(t *testing.T) {
	c, id := starvedWithOffer(t)
	if c.hurry(id, "A:5") {
		t.Error("another customer accepted it")
	}
	if c.Decide(id, "A:5", false) == nil || !c.hurry(id, "") || c.hurry(id, "") {
		t.Error("after another customer's decline, it was not signed for exactly once")
	}
	if c.Decide(id, "", false) == nil {
		t.Error("it was declined after the front end had accepted it")
	}

	c, id = starvedWithOffer(t)
	if c.Decide(id, "", false) != nil || c.hurry(id, "") {
		t.Error("the front end accepted it after it was declined")
	}

	c, id = starvedWithOffer(t)
	c.Serving(false)
	if c.hurry(id, "") {
		t.Error("a wallet that refuses calls accepted it")
	}
}

func TestTheCoreSendsWhatTheFrontEndCouldNotAndRepeatsIt(t *testing.T) {
	c, id := starvedWithOffer(t)
	if !c.hurry(id, "") || c.Decide(id, "", true) != nil {
		t.Fatal("it is not accepted")
	}
	for _, at := range []time.Duration{0, 5 * time.Second} {
		if c.At(at); len(submitted(c)) != 1 || !submitted(c)[0].Accept || sent[*protocol.Submit](c)[0].Fast || len(c.Offers("")) > 0 {
			t.Errorf("after %v it sends %v, and lists %v", at, c.Sent, c.Offers(""))
		}
	}
}

func TestOneSendersDustCannotFillTheWayRoundTheCore(t *testing.T) {
	c, _ := starvedWithOffer(t)
	signed := 0
	for i := range rescueBytes / leastRescued {
		dust, _ := incoming("flood", i)
		dust.PreparedAt = clock
		if c.Show(dust); c.hurry(dust.Terms.ID(), "") {
			signed++
		}
	}
	other, _ := incoming("other", 0)
	other.PreparedAt = clock
	if c.Show(other); !c.hurry(other.Terms.ID(), "") || signed*leastRescued > rescueBytes/2+leastRescued {
		t.Errorf("%d of the dust went round the core, which must leave room for another sender", signed)
	}
}

func TestAnAcceptanceWithTimeToSpareIsLeftToTheCore(t *testing.T) {
	c, id := starvedWithOffer(t)
	left := c.offers[id].terms().Deadline.Sub(clock)
	for _, within := range []time.Duration{left - time.Millisecond, left} {
		if signed := c.Rescue(clock, within, []protocol.PaymentID{id}, "", func(protocol.PublicKey, wire.Value) {}); len(signed) == 1 != (within == left) {
			t.Errorf("with %v left, a rescue of those within %v signed %v", left, within, signed)
		}
	}
}
