package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// An order with no deadline of its own reaches a wallet in the one second in which that wallet's clock is ahead.
// Nothing else is wrong, then or later. Whatever its answer is, it must come in about the order's 30 s.
func TestAnOrderEndsThoughItsWalletsClockWasAheadForASecond(t *testing.T) {
	bugs.Open(t, 75, bugs.Always)
	for _, step := range []time.Duration{0, 3 * time.Hour, 365 * 24 * time.Hour} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			s := newStory(t, lines(t, "automatic\nledger A\nledger B\nconnector c on=(A,B)"))
			defer s.close()
			for _, l := range lines(t, "pay first\nsettle\nwait 5s") {
				s.step(l)
			}
			sender, o := s.named["A/wallet"], &order{action: "accept"}
			o.Order = client.Order{Key: "k", Memo: "k", Sender: "A:0", Receiver: "B:1", Amount: 100, MaxCost: 200, Mode: client.Auto}
			request := o.Order
			mend, ordered := s.skewClock(step, sender), s.now
			// The audit expects each escrow to have the deadline that its order has.
			s.listener = func(from *machine, e node.Envelope) {
				if r, ok := e.Message.(*protocol.Request); ok && from == sender {
					if m, ok := r.Body.(*protocol.Prepare); ok {
						o.Deadline = m.Terms.Deadline.Time()
					}
				}
			}
			s.place(o, request)
			s.runUntil(s.now.Add(time.Second))
			mend()

			ended := func() bool { return o.refusal != nil || o.answer != nil && o.answer.State.Final() }
			if s.await(5*time.Minute, ended) {
				return
			}
			t.Errorf("five minutes after the clock was put right: %s", s.tell(o))

			// Every node is paused until shortly before the step has passed, which only saves the simulator's time.
			s.now = ordered.Add(step - time.Minute)
			if s.await(5*time.Minute, ended) {
				t.Errorf("%v after it was ordered: %s", s.now.Sub(ordered).Round(time.Second), s.tell(o))
			}
		})
	}
}
