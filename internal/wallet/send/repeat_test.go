package send

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

// The ledger answers nothing for a while, and the sender repeats its order each time that a call times out.
func TestRepeatsThatWereGivenUpMakeNobodyBusy(t *testing.T) {
	c := newCounter(t)
	order := client.Order{Key: "k", Sender: "A:0", Receiver: "B:0", Amount: 100, MaxCost: 200}
	c.PayFor(nil, order, nil)
	c.Round("")
	_, prepare := c.agree()
	held := &protocol.Escrow{ID: prepare.On("A"), Prepare: *prepare, State: protocol.Prepared, Cursor: 1}
	c.Changed(held)
	for i := range 5000 {
		c.PayFor(func() bool { return true }, order, func(_ client.Payment, refusal *client.Error) {
			if refusal != nil {
				t.Fatalf("repeat %d is told %v", i, refusal)
			}
		})
	}
	var state client.State
	c.PayFor(nil, order, func(p client.Payment, _ *client.Error) { state = p.State })
	c.Round("")
	for reads := 0; state == "" && reads < 2; reads++ {
		requests := sent[*protocol.Request](c)
		c.Round("A/0", &protocol.Reply{Tag: requests[len(requests)-1].Tag, Body: held})
	}
	if state != client.Pending {
		t.Errorf("once the ledger answers, the last repeat is told %q", state)
	}
}
