package openpayments_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/pocket"
	"example.com/relay/protocol"
)

// An overtaken wallet's reads of the history wait for as long as its ledger is busy.
type overtaken struct {
	node.Core
	busy atomic.Bool
	held []node.Envelope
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
	if !o.busy.Load() {
		effects.Send, o.held = slices.Concat(effects.Send, o.held), nil
	}
	return effects
}

func TestABillIsPaidAndCountedOnceThoughTheHistoryIsBehind(t *testing.T) {
	c, reader := newApp(t), new(overtaken)
	c.Restart("B/wallet", func(w *pocket.Node) {
		w.Wrap = func(core node.Core) node.Core { reader.Core = core; return reader }
	})
	bill := c.bill(yen(100))
	reader.busy.Store(true)
	c.wantEnd(c.offer(bill, 60), client.Paid)
	c.awaitReceived(bill, "60")
	c.wantEnd(c.offer(bill, 60), client.Refunded)

	c.Restart("B/wallet", func(w *pocket.Node) { w.Wrap = nil }) // It reads the same payment in the history.
	c.fetch(bill).want(200, "receivedAmount.value=60")
	c.wantEnd(c.offer(bill, 40), client.Paid)
	c.awaitReceived(bill, "100")
}
