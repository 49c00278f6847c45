package openpayments_test

import (
	"crypto/rand"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// An overtaken wallet's reads of the history wait, while its ledger is busy, for that to have grown.
type overtaken struct {
	node.Core
	busy, grown atomic.Bool
	held        []node.Envelope
}

func (o *overtaken) Ready(now protocol.Instant) node.Effects {
	effects := o.Core.Ready(now)
	effects.Send = slices.DeleteFunc(effects.Send, func(e node.Envelope) (history bool) {
		if r, ok := e.Message.(*protocol.Request); ok {
			_, history = r.Body.(*protocol.History)
		}
		if history {
			o.held = append(o.held, e)
		}
		return history
	})
	if o.grown.Swap(false) || !o.busy.Load() {
		effects.Send, o.held = slices.Concat(effects.Send, o.held), nil
	}
	return effects
}

// grow adds more than a page of refused orders to the history of B.
func (c app) grow() {
	var batch client.Batch
	for range customer.PageSize * 5 / 4 {
		batch.Orders = append(batch.Orders, client.Order{Key: rand.Text(), Sender: "B:1", Receiver: "A:1", Amount: 100, MaxCost: 1})
	}
	_, err := c.Wallet("B").Batch(c.Context(), batch)
	c.Check(err)
	for _, o := range batch.Orders {
		_, err = c.Wallet("B").Wait(c.Context(), o.Sender, o.Key)
		c.Check(err)
	}
}

func TestABillIsPaidWhileEachReadFallsAPageBehind(t *testing.T) {
	slow.Medium(t)
	c, reader := newApp(t), new(overtaken)
	c.Restart("B/wallet", func(w *pocket.Node) {
		w.Wrap = func(core node.Core) node.Core { reader.Core = core; return reader }
	})
	bill := c.bill(yen(100))
	reader.busy.Store(true)
	c.grow()
	key := c.offer(bill, 100)
	c.Eventually("the bill to be paid and counted", func() bool {
		c.grow()
		reader.grown.Store(true)
		return c.fetch(bill).at("receivedAmount.value") == "100"
	})
	c.wantEnd(key, client.Paid)
}
