package send

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// refuseVoid has the ledger refuse the one Void that the last round sent.
func (c *counter) refuseVoid() {
	c.T.Helper()
	voids := requests[*protocol.Void](c)
	if len(voids) != 1 {
		c.T.Fatalf("it sent %d voids", len(voids))
	}
	for tag := range voids {
		c.Round("A/0", &protocol.Reply{Tag: tag, Refusal: protocol.DiskFull})
	}
}

func (c *counter) refuseForSpace() {
	c.T.Helper()
	tag, _ := c.agree()
	c.Round("A/0", &protocol.Reply{Tag: tag, Refusal: protocol.DiskFull})
	c.refuseVoid()
}

var spaceOrder = client.Order{Key: "k", Sender: "A:0", Receiver: "B:0", Amount: 100, MaxCost: 200, Mode: client.Universal}

func TestAnOrderThatTheLedgerHasNoSpaceForGetsAnErrorAndIsForgotten(t *testing.T) {
	c := newCounter(t)
	var told *client.Error
	check := func() {
		t.Helper()
		c.Round("")
		c.refuseForSpace()
		if told == nil || customer.RefusalOf(told) != protocol.DiskFull || len(c.payments) != 0 {
			t.Fatalf("it is told %v, and the wallet keeps %d payments", told, len(c.payments))
		}
	}
	c.Pay(spaceOrder, func(_ client.Payment, refusal *client.Error) { told = refusal })
	check()

	// It now knows better than to tell a batch that an order was taken.
	inBatch := spaceOrder
	inBatch.Sender, told = "A:1", nil
	c.home.Learn("1")
	c.Take(inBatch, func(refusal *client.Error) { told = refusal })
	check()
}

func TestAnOrderThatWasTakenEndsOnceThereIsSpace(t *testing.T) {
	c := newCounter(t)
	c.Pay(spaceOrder, nil)
	c.Round("")
	c.refuseForSpace()
	c.At(voidAgain)
	c.refuseVoid()
	c.At(2 * voidAgain)
	for _, void := range requests[*protocol.Void](c) {
		c.Show(protocol.Escrow{ID: void.On("A"), Prepare: protocol.Prepare{Slot: void.Slot, Note: void.Note}, State: protocol.Voided, Cursor: 1})
		if len(c.payments) == 0 {
			return
		}
	}
	t.Error("it has not ended")
}
