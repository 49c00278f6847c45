package openpayments_test

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/pocket"
	"example.com/relay/protocol"
)

// A slowPen is a ledger that puts off Voids while it is told to, and then takes them just before the next.
type slowPen struct {
	node.Core
	slow  atomic.Bool
	count atomic.Int32
	held  []*protocol.Request
}

func (l *slowPen) Step(now protocol.Instant, from string, input any) {
	if r, ok := input.(*protocol.Request); ok {
		if _, void := r.Body.(*protocol.Void); void && l.slow.Load() {
			l.held = append(l.held, r)
			l.count.Add(1)
			return
		} else if void {
			for _, r := range l.held {
				l.Core.Step(now, from, r)
			}
			l.held = nil
		}
	}
	l.Core.Step(now, from, input)
}

func TestAGrantThatIsRefusedAQuoteSpendsNothing(t *testing.T) {
	for name, givesUp := range map[string]bool{"at once": false, "after the first has given up": true} {
		t.Run(name, func(t *testing.T) {
			c, ledger := newApp(t), new(slowPen)
			c.Restart("A/0", func(n *pocket.Node) { n.Wrap = func(core node.Core) node.Core { ledger.Core = core; return ledger } })
			first, second, spare, quote := c.spender(nil), c.spender(nil), c.spender(nil), c.quoteFor(100)
			c.spent(first).want(200)
			c.spent(second).want(200)

			ctx, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			impatient := c
			impatient.tamper = func(r *http.Request) { *r = *r.WithContext(ctx) }
			ledger.slow.Store(true)
			var paying sync.WaitGroup
			paying.Go(func() { impatient.pay(first, quote) })
			c.Eventually("the first act", func() bool { return ledger.count.Load() > 0 })
			if givesUp {
				giveUp()
			}
			var refusal answer
			paying.Go(func() { refusal = c.pay(second, quote) })
			time.Sleep(200 * time.Millisecond) // For the second to get as far as it can.
			ledger.slow.Store(false)
			c.spent(spare).want(200) // A token's first use is an act.
			paying.Wait()

			refusal.want(409, "error.code=quote_used")
			c.spent(second).want(200, "spentDebitAmount=<nil>")
			c.outcome(first, c.pay(first, quote)).want(200, "failed=false")
			c.spent(first).want(200, "spentDebitAmount.value=102")
		})
	}
}
