package send

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// approval ends a round, which must ask for one and send nothing that could tie up money.
func (c *counter) approval() (asked customer.Approval) {
	effects := c.Ready(clock)
	for _, e := range effects.Send {
		if r, ok := e.Message.(*protocol.Request); !ok || protocol.Fenced(r.Body) {
			c.T.Fatalf("before the core has agreed, the wallet sends %+v", e.Message)
		}
	}
	for _, news := range effects.Notify {
		if a, ok := news.(customer.Approval); ok {
			return a
		}
	}
	c.T.Fatal("the core is not asked")
	return asked
}

func pooled(c *counter) *counter {
	c.Home.Pooled = func(account string) bool { return account == "0" }
	return c
}

func TestAPooledOrderLocksNothingUntilItsCoreAgrees(t *testing.T) {
	c, o := pooled(newCounter(t)), payroll(1)[0]
	c.PayFor(nil, o, nil)
	asked := c.approval()
	if refusal := c.PayFor(nil, *asked.Order, nil); refusal != nil {
		t.Errorf("the order that the core is told of is no repeat: %v", refusal)
	}
	asked.Decide(protocol.OK)
	c.Round("")
	if _, prepare := c.agree(); prepare.Slot != protocol.SlotOf("0", o.Key) {
		t.Errorf("it locks %+v", prepare.Slot)
	}
}

func TestAPooledOrderThatItsCoreRefusesEndsInItsSlot(t *testing.T) {
	c := pooled(newCounter(t))
	var told client.Payment
	c.PayFor(nil, payroll(1)[0], func(p client.Payment, _ *client.Error) { told = p })
	c.approval().Decide(protocol.InsufficientFunds)
	if c.Round(""); told.State != "" {
		t.Fatal("it is answered before its slot is voided, though the key may have been paid")
	}
	if c.refuseAll(0); told.State != client.Refused || told.Failure.Code != "insufficient_funds" || told.Failure.By != "A/core" {
		t.Errorf("it ends as %+v", told)
	}
}

func TestAKeptPooledOrderIsApprovedAfreshAfterACrash(t *testing.T) {
	c := pooled(newCounter(t))
	c.batch(payroll(1)...)
	c.At(keepBatchAfter)
	c.find(keepBatchAfter)
	c.shelf.commit()

	next := pooled(newCounterWith(t, c.shelf.Rows))
	next.Serving(true)
	next.At(0)
	for tag := range requests[*protocol.Find](next) {
		next.Step(clock.Add(time.Millisecond), "A/0", &protocol.Reply{Tag: tag, Refusal: protocol.NotFound})
	}
	next.approval()
}
