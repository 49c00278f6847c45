package send

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// docs/wallet.md: an overloaded wallet "refuses as busy a payment that has already taken 2 s and has less than twice the lag left".
// Here the lag is 4 s, and the payment has taken 3 s of its 10 when everybody at last agrees to it.
func TestOverloadLocksNothingLateEvenAfterAPause(t *testing.T) {
	bugs.Open(t, 108, bugs.Always)
	for name, paused := range map[string]bool{"control, waiting for an answer": false, "waiting for a slow ledger": true} {
		t.Run(name, func(t *testing.T) {
			c := newCounter(t)
			c.Round("", node.Strain(20*time.Millisecond))
			order := client.Order{Key: "k", Sender: "A:0", Receiver: "B:0", Amount: 10, MaxCost: 20, Mode: client.Universal, Deadline: clock.Add(10 * time.Second).Time()}
			if refusal := c.Pay(order, nil); refusal != nil {
				t.Fatal(refusal)
			}
			answer := func(after time.Duration, refusal protocol.Refusal) {
				for tag, q := range c.questions {
					c.Step(clock.Add(after), q.to.Name, &protocol.Answer{Tag: tag, Refusal: refusal, Room: 1000, Share: 1000})
				}
				c.At(after)
			}
			locked, refused := false, false
			note := func() {
				locked, refused = locked || len(requests[*protocol.Prepare](c)) > 0, refused || len(requests[*protocol.Void](c)) > 0
			}
			if paused {
				answer(500*time.Millisecond, protocol.LedgerSlow)
				c.At(3 * time.Second)
				for tag := range requests[*protocol.GetBalance](c) {
					c.Step(clock.Add(3*time.Second), "A/0", &protocol.Reply{Tag: tag, Body: &protocol.Balance{Account: "0", Available: 1000}})
				}
				note()
			}
			answer(3*time.Second, protocol.OK)
			if note(); locked || !refused {
				t.Errorf("for a payment that has taken 3 s and has 7 s left, locked is %v and refused is %v", locked, refused)
			}
		})
	}
}
