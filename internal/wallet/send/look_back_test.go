package send

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// An attempt is refunded while its wallet is down, and the ledger goes on with others' escrows. The test
// plays the ledger, and pages its history as a real one does. Nobody reads the payment: its sender follows events, or webhooks.
func TestARefundEndsHoweverManyEscrowsCameAfterIt(t *testing.T) {
	bugs.Open(t, 76, bugs.Always)
	for _, later := range []uint64{99_000, 101_000} {
		t.Run(fmt.Sprint(later), func(t *testing.T) {
			n := note{Order: order{Key: "k", Sender: "0"}, Hops: []protocol.Hop{{Ledger: "A", Payee: "1"}}, Deadline: clock.Add(-time.Hour)}
			refund := protocol.Escrow{Prepare: protocol.Prepare{Slot: protocol.SlotOf("0", "k"), Note: wire.Encode(&n)}, State: protocol.Refunded, Cursor: 1}

			c := newCounter(t)
			c.CaughtUp(1 + later)
			c.Round("A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: 1 + later})
			for elapsed := time.Duration(0); elapsed < time.Hour; {
				var replies []any
				for _, r := range sent[*protocol.Request](c) {
					switch m := r.Body.(type) {
					case *protocol.Void:
						if m.Key == refund.Key && m.Attempt == 1 {
							return // The payment ends.
						}
					case *protocol.Find:
						replies = append(replies, &protocol.Reply{Tag: r.Tag, Body: &refund})
					case *protocol.History:
						page := &protocol.Page{Next: min(m.From, 2+later)}
						for ; page.Next > 1 && len(page.Escrows) < m.Limit; page.Next-- {
							e := protocol.Escrow{Prepare: protocol.Prepare{Payee: "1", Amount: 1}, State: protocol.Executed, Cursor: page.Next - 1}
							if e.Cursor == 1 {
								e = refund
							}
							page.Escrows = append(page.Escrows, e)
						}
						page.More = page.Next > 1
						replies = append(replies, &protocol.Reply{Tag: r.Tag, Body: page})
					}
				}
				for _, reply := range replies {
					c.Step(clock.Add(elapsed), "A/0", reply)
				}
				if len(replies) == 0 {
					elapsed += time.Second
				}
				c.At(elapsed)
			}
			t.Error("an hour after its wallet came back, the payment is still pending, and the wallet has stopped looking for it")
		})
	}
}
