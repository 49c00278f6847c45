package wallet

import (
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/protocol"
)

func TestPaymentsThatAreStuckLeaveTheWindow(t *testing.T) {
	w := &Wallet{now: protocol.Instant(time.Hour)}
	letIn := func(after time.Duration) *payment {
		w.now = w.now.Add(after)
		p := &payment{letIn: w.now}
		w.through, w.moving = append(w.through, p), w.moving+1
		return p
	}
	stuck, longer, prompt := letIn(0), letIn(transitTime), letIn(transitTime/2)
	if w.arrived(prompt); stuck.letIn != 0 || longer.letIn == 0 || w.moving != 1 {
		t.Fatalf("%d are moving; want only the one that was barely overtaken", w.moving)
	}
	w.now = w.now.Add(maxTransit)
	if w.letIn(); w.moving != 0 {
		t.Fatal("with nothing to overtake it, a payment keeps its place for good")
	}
}

func TestOnlyPromptPaymentsWidenTheRamp(t *testing.T) {
	w := &Wallet{now: protocol.Instant(time.Hour)}
	w.ramp, w.warm, w.moving = firstRamp, w.now.Add(warmUp), firstRamp
	w.arrived(&payment{letIn: w.now.Add(-2 * transitTime)})
	w.arrived(&payment{letIn: w.now.Add(-transitTime / 2)})
	if w.ramp != firstRamp+1 {
		t.Fatalf("the ramp is %d, after one slow payment and one prompt", w.ramp)
	}
}

func TestLongRoundsNarrowTheWindow(t *testing.T) {
	c, now := newCounter(t), clock
	windowAfter := func(round time.Duration) int {
		for end := now.Add(time.Second); now < end; now = now.Add(round) {
			c.Step(now, "", node.Strain(0))
			c.Ready(now.Add(round))
		}
		return c.window
	}
	if window := windowAfter(longRound / 2); window != maxPayments {
		t.Errorf("the window is %d, though it keeps up", window)
	}
	if window := windowAfter(2 * longRound); window != minWindow {
		t.Errorf("the window is %d, though it is behind and finishes nothing", window)
	}
}

func TestABacklogThatWillNotClearNarrowsTheWindow(t *testing.T) {
	windowAfter := func(wait time.Duration, warm protocol.Instant) int {
		w := &Wallet{now: clock}
		w.adjusted, w.rate, w.warm, w.queue = clock, 1000, warm, []*payment{{ordered: clock.Add(-wait)}}
		w.adjust(2 * overStrain)
		return w.window
	}
	passing, lasting, restarted := windowAfter(overloadWait/2, 0), windowAfter(2*overloadWait, 0), windowAfter(2*overloadWait, clock+1)
	if lasting >= passing || restarted != passing {
		t.Errorf("the window is %d in a passing backlog, %d in a lasting one, and %d in that of a restart", passing, lasting, restarted)
	}
}
