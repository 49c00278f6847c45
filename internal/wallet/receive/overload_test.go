package receive

import (
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

func TestAStarvedWalletAsksForNoAnswerThatItMightDeliverLate(t *testing.T) {
	for _, test := range []struct {
		strain, age, left time.Duration
		offers            int
	}{
		{time.Millisecond, 5 * time.Second, 2 * time.Second, 1},
		{20 * time.Millisecond, 0, 2 * time.Second, 1},
		{20 * time.Millisecond, 5 * time.Second, 5 * time.Second, 1},
		{20 * time.Millisecond, 5 * time.Second, 2 * time.Second, 0},
	} {
		c := newCounter(t)
		c.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
		c.Strain(node.Strain(test.strain))
		c.SetAutoAccept("0", false)
		terms, details := madeUp("0")
		terms.Deadline = clock.Add(test.left)
		escrow := lastHop(terms, details)
		escrow.PreparedAt = clock.Add(-test.age)
		if c.Show(escrow); len(c.Offers("")) != test.offers {
			t.Errorf("%+v: there are %d offers", test, len(c.Offers("")))
		}
	}
}

// The round itself shows that the wallet is starved, even if its strain does not.
func TestAStarvedWalletJudgesAnOfferWhenItsRoundEnds(t *testing.T) {
	for _, strain := range []time.Duration{20 * time.Millisecond, time.Microsecond} {
		c := newCounter(t)
		c.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
		c.Strain(node.Strain(strain))
		c.SetAutoAccept("0", false)
		terms, details := madeUp("0")
		terms.Deadline = clock.Add(6 * time.Second)
		escrow := lastHop(terms, details)
		escrow.PreparedAt = clock
		c.Changed(&escrow)
		c.SetTime(clock.Add(5 * time.Second))
		c.RoundBegan(clock)
		if c.At(5 * time.Second); len(c.Offers("")) != 0 {
			t.Errorf("with a strain of %v, it is shown with a second left", strain)
		}
	}
}

func TestTheWaitForItsRecordDoesNotMakeAnOfferStale(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		age, wait time.Duration // Its deadline is 4 s after it is seen.
		offers    int
	}{{600 * ms, 600 * ms, 1}, {600 * ms, 1500 * ms, 1}, {1100 * ms, 100 * ms, 0}, {0, 2500 * ms, 0}} {
		c := newCounter(t)
		c.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
		c.Strain(node.Strain(20 * ms))
		terms, details := madeUp("0")
		terms.Deadline = clock.Add(4 * time.Second)
		escrow := lastHop(terms, details)
		escrow.PreparedAt = clock.Add(-test.age)
		c.Counter.Show(escrow)
		for _, m := range c.Sent {
			c.Step(clock.Add(test.wait), "A/0", c.recordReply(m))
		}
		if c.At(test.wait); len(c.Offers("")) != test.offers {
			t.Errorf("%+v: there are %d offers", test, len(c.Offers("")))
		}
	}
}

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
