package receive

import (
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// starvedWithOffer returns a starved wallet that has listed one offer.
func starvedWithOffer(t *testing.T) (*counter, protocol.PaymentID) {
	c := newCounter(t)
	c.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
	c.SetAutoAccept("0", false)
	c.Strain(node.Strain(20 * time.Millisecond))
	c.Serving(true)
	terms, details := madeUp("0")
	escrow := lastHop(terms, details)
	escrow.PreparedAt = clock
	c.Show(escrow)
	return c, terms.ID()
}

// hurry accepts as the front end does, and reports whether a signature was made.
func (c *counter) hurry(id protocol.PaymentID, customer string, linked bool) (signed bool) {
	c.Express.Accept(clock, Haste{Offers: []protocol.PaymentID{id}, Customer: customer}, func(protocol.PublicKey, wire.Value) bool {
		signed = true
		return linked
	})
	return signed
}

func TestAnOfferHasOneAnswerWhoeverGivesIt(t *testing.T) {
	c, id := starvedWithOffer(t)
	if c.hurry(id, "A:5", true) {
		t.Error("another customer accepted it")
	}
	if c.Decide(id, "A:5", false) == nil || !c.hurry(id, "", true) || c.hurry(id, "", true) {
		t.Error("after another customer's decline, it was not signed for exactly once")
	}
	if c.Decide(id, "", false) == nil {
		t.Error("it was declined after the front end had accepted it")
	}

	c, id = starvedWithOffer(t)
	if c.Decide(id, "", false) != nil || c.hurry(id, "", true) {
		t.Error("the front end accepted it after it was declined")
	}

	c, id = starvedWithOffer(t)
	c.Serving(false)
	if c.hurry(id, "", true) {
		t.Error("a wallet that refuses calls accepted it")
	}
}

func TestTheCoreSendsWhatTheFrontEndCouldNotAndRepeatsIt(t *testing.T) {
	for _, linked := range []bool{true, false} {
		c, id := starvedWithOffer(t)
		c.hurry(id, "", linked)
		c.At(0)
		if again := len(submitted(c)) > 0; again == linked || len(c.Offers("")) > 0 {
			t.Errorf("linked: %v; the core sent it: %v; offers: %v", linked, again, c.Offers(""))
		}
		c.At(5 * time.Second)
		if answers := submitted(c); len(answers) != 1 || !answers[0].Accept {
			t.Errorf("linked: %v; the repeats are %v", linked, answers)
		}
	}
}

func TestAnAnswerIsNotCalledSentWhileItWaitsForItsBatch(t *testing.T) {
	b, now, given, flushed, held := newBatches(), clock, 0, 0, false
	for i := range 1000 {
		now = now.Add(time.Millisecond)
		b.add(now, protocol.PaymentID{byte(i), byte(i >> 8)}, &protocol.Response{Terms: protocol.Terms{Deadline: now.Add(time.Minute)}})
		given++
		b.await(func() {
			if flushed <= i {
				t.Fatalf("answer %d was called sent when only %d had been", i, flushed)
			}
			given--
		})
		b.flush(now, func(answers []protocol.Response, _ bool) { flushed += len(answers) })
		for _, sent := range b.passed() {
			sent()
		}
		if held = held || given > 0; given != i+1-flushed {
			t.Fatalf("%d callers wait for %d answers", given, i+1-flushed)
		}
	}
	if !held {
		t.Error("set-up: no answer waited")
	}
}

func TestOneSendersDustCannotFillTheWayRoundTheCore(t *testing.T) {
	c, _ := starvedWithOffer(t)
	signed := 0
	for i := range expressBytes / leastAnswer {
		dust, _ := incoming("flood", i)
		dust.PreparedAt = clock
		if c.Show(dust); c.hurry(dust.Terms.ID(), "", true) {
			signed++
		}
	}
	other, _ := incoming("other", 0)
	other.PreparedAt = clock
	if c.Show(other); !c.hurry(other.Terms.ID(), "", true) || signed*leastAnswer > expressBytes/2+leastAnswer {
		t.Errorf("%d of the dust went round the core, which must leave room for another sender", signed)
	}
}
