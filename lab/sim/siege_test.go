package sim

import (
	"fmt"
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
)

// besieged returns a story, and what plays steps in it.
func besieged(t *testing.T, network string) (*story, func(format string, args ...any)) {
	s := newStory(t, lines(t, network))
	t.Cleanup(s.close)
	return s, func(format string, args ...any) {
		for _, l := range lines(t, fmt.Sprintf(format, args...)) {
			s.step(l)
		}
	}
}

// A connector on the way never claims one prompt universal payment, so the connector before it holds that
// until it expires. Then a griefer besieges the corridor, and a merchant that accepts automatically must still be payable by another way.
func TestALaterConnectorCannotSpoilACorridorsStandingConsent(t *testing.T) {
	slow.Medium(t)
	for _, amount := range []int{100, 200} { // The siege leaves room for the first even without the privilege.
		stallThenBesiege(t, amount, "ledger A\nledger B\nledger C\nconnector first on=(A,B) money=1000\nconnector later on=(B,C) fee=1\nconnector other on=(B,C) fee=5")
	}
}

// The same, with an honest connector in between, which every route takes.
func TestAConnectorBeyondTheNextHopCannotSpoilStandingConsent(t *testing.T) {
	bugs.Open(t, 587, bugs.Always)
	stallThenBesiege(t, 200, "ledger A\nledger X\nledger B\nledger C\nconnector first on=(A,X) money=1000\nconnector second on=(X,B)\n"+
		"connector later on=(B,C) fee=1\nconnector other on=(B,C) fee=5")
}

func stallThenBesiege(t *testing.T, amount int, network string) {
	for _, stalls := range []bool{false, true} {
		s, play := besieged(t, network)
		play("auto-accept account=C:1\npay warm-up to=C:0 amount=1\nsettle\nwait 1s")
		// In a first siege the sender's wallet learns of the merchant's standing consent.
		play("pay early-grief from=A:2 to=C:2 amount=500 deadline=3s receiver=never\nwait 200ms\npay learn amount=100 receiver=unasked\nsettle\nwait 1s")
		if stalls {
			play("cheat later withhold")
		}
		play("pay caught amount=250 mode=universal deadline=30s receiver=unasked\nsettle\nheal\nkill later\nwait 1s")
		if !s.byKey["caught"].slots[0].Terms.Prompt {
			t.Fatalf("set-up: that payment was not prompt:\n%s", s.news())
		}
		for i, grief := range []int{250, 20, 20, 10, 10, 5, 5} {
			play("pay grief%d from=A:2 to=C:2 amount=%d deadline=15s receiver=never\nwait 100ms", i, grief)
		}
		play("pay prompt from=A:1 amount=%d deadline=5s receiver=unasked\nsettle", amount)
		if o := s.byKey["prompt"]; o.answer.State != client.Paid {
			t.Errorf("the later connector stalls: %v; %s", stalls, s.tell(o))
		}
	}
}
