package send

import (
	"testing"
	"time"

	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
)

func TestARefusalThatItsRoomForetoldPutsNoConnectorInDoubt(t *testing.T) {
	for why, doubted := range map[protocol.Refusal]bool{protocol.OverLimit: false, protocol.NoLiquidity: false, protocol.PriceTooLow: true} {
		c := newFarCounter(t)
		c.order("large", 1025, 10*time.Second)
		c.answerReads(1<<20, nil)
		proposals := sent[*protocol.Propose](c)
		if len(proposals) != 1 {
			t.Fatalf("a payment beyond our line had %d proposals", len(proposals))
		}
		c.Round("honest", &protocol.Answer{Tag: proposals[0].Tag, Refusal: why, Room: 512, Share: 512})
		if got := c.Market.Peer("honest").Doubted(c.now); got != doubted {
			t.Errorf("after %s, doubted: %v", why, got)
		}
	}
}

func TestOnlyAFewOverrunsAreExcused(t *testing.T) {
	c := newFarCounter(t)
	connector, p := c.Market.Peer("honest"), c.order("k", 10, 10*time.Second)
	for carried, want := range map[int]int{0: 0, 64: 2, 32_000: 32} {
		for range carried {
			c.Market.Carried(p.plan, p.Hops, market.Carriage{})
		}
		excused := 0
		for !connector.Overrun(protocol.PriceTooLow) && connector.Overrun(protocol.OverLimit) {
			excused++
		}
		if excused != want {
			t.Errorf("after %d payments, %d refusals were excused", carried, excused)
		}
	}
}

func TestYesesShortenADoubtButNotAPenalty(t *testing.T) {
	c := newFarCounter(t)
	connector, now := c.Market.Peer("honest"), c.now
	lasts := func() (d time.Duration) {
		for range 1000 {
			connector.Agreed(now)
		}
		for ; connector.Doubted(now); now = now.Add(time.Second) {
			d += time.Second
		}
		return d
	}
	if connector.Doubt(now); lasts() != time.Second {
		t.Error("a thousand yeses do not leave a doubt its first second, and only that")
	}
	for i, want := range []time.Duration{time.Second, 20 * time.Second, 40 * time.Second} {
		connector.DoubtAfterLateNo(now, true)
		if got := lasts(); got != want {
			t.Errorf("late no %d is remembered for %v, not %v", i, got, want)
		}
	}
}

func TestAConnectorThatIsOnlyBehindIsWaitedFor(t *testing.T) {
	for answered, waits := range map[int]bool{0: true, 1: false} {
		c := newFarCounter(t)
		connector := c.Market.Peer("honest")
		connector.Doubt(c.now)
		payments := []*payment{c.order("first", 10, 10*time.Second), c.order("second", 10, 10*time.Second)}
		c.Step(clock.Add(answerTime*9/10), "honest", &protocol.Answer{Tag: payments[answered].tags[0], Room: 1024, Share: 1024})
		other := payments[1-answered]
		if c.At(other.wake.Sub(clock)); connector.Reachable() != waits {
			t.Fatalf("it has answered question %d, and the other payment is %v", answered, other.stage)
		}
		if c.At(2 * answerTime); connector.Reachable() {
			t.Error("it is still waited for, though it has fallen silent")
		}
	}
}
