package receive

import (
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// acceptUnheard accepts an offer, and returns whether its caller has been told so.
func acceptUnheard(t *testing.T) (c *counter, told *bool) {
	c, ids := shownOffers(t, 1)
	c.acceptAt(t, time.Second, ids)
	told = new(bool)
	c.WhenHeard(func() bool { return false }, func() { *told = true }, ids...)
	c.At(time.Second)
	return c, told
}

// echoAt runs a round, and returns the answer to the question that it has for the notary, or nil.
func (c *counter) echoAt(later time.Duration) *protocol.Echo {
	c.At(later)
	for _, m := range sent[*protocol.Echo](c) {
		return &protocol.Echo{Number: m.Number, Answer: true}
	}
	return nil
}

func TestAnAcceptanceIsConfirmedOnlyOnceItsCommitteeHasReadIt(t *testing.T) {
	c, told := acceptUnheard(t)
	notary := c.Config.Network.Identified(wallettest.Committee.Members[0].Identity).Name
	answer := c.echoAt(2 * time.Second)
	if *told || answer == nil {
		t.Fatalf("before any word of the notary's, told is %v, and it asks %v", *told, answer)
	}
	// The link ends with the acceptance in it, and a question goes by the next.
	c.Step(clock.Add(2*time.Second), notary, node.Down{})
	c.Step(clock.Add(2*time.Second), notary, answer)
	if c.At(2 * time.Second); *told {
		t.Fatal("an answer by another link has confirmed it")
	}
	if answer = c.echoAt(7 * time.Second); len(submitted(c)) != 1 || answer == nil {
		t.Fatalf("it does not repeat the acceptance and the question: %v", c.Sent)
	}
	c.Step(clock.Add(7*time.Second), notary, answer)
	if c.At(7 * time.Second); !*told {
		t.Error("it is not confirmed though the notary has read it")
	}
}

func TestAnAcceptanceThatIsSoonPaidCostsNoQuestion(t *testing.T) {
	c, told := acceptUnheard(t)
	if c.echoAt(time.Second+leastUnasked/2) != nil {
		t.Error("it asks at once")
	}
	paid, _ := incoming("0", 0)
	paid.State = protocol.Executed
	if c.Show(paid); !*told {
		t.Error("it is not confirmed though it is paid")
	}
}

func TestACallDoesNotWaitForNotariesBeyondItsDeadline(t *testing.T) {
	c, told := acceptUnheard(t)
	if c.At(dueIn + time.Second); !*told {
		t.Error("it still waits")
	}
}

func TestACallerThatHasGoneIsForgottenThoughTheNotariesAreAway(t *testing.T) {
	c, ids := shownOffers(t, 1)
	c.acceptAt(t, time.Second, ids)
	c.WhenHeard(func() bool { return true }, func() { t.Error("it is confirmed") }, ids...)
	if c.At(2 * time.Second); len(c.hearings) > 0 {
		t.Error("it is still kept")
	}
}
