package openpayments_test

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func writes(r *protocol.Request) bool {
	w, ok := r.Body.(*protocol.Write)
	return ok && len(w.Rows) > 0
}

// A slowPen is a ledger that puts off writes of rows while it is told to. They keep their order.
type slowPen struct {
	node.Core
	slow  atomic.Bool
	count atomic.Int32
	held  []*protocol.Request
}

func (l *slowPen) Step(now protocol.Instant, from string, input any) {
	if r, ok := input.(*protocol.Request); ok && writes(r) && (l.slow.Load() || l.held != nil) {
		l.held = append(l.held, r)
		l.count.Add(1)
		return
	}
	l.Core.Step(now, from, input)
}

func (l *slowPen) Ready(now protocol.Instant) node.Effects {
	if !l.slow.Load() {
		for _, r := range l.held {
			l.Core.Step(now, "A/wallet", r)
		}
		l.held = nil
	}
	return l.Core.Ready(now)
}

func TestAGrantThatIsRefusedAQuoteSpendsNothing(t *testing.T) {
	slow.Medium(t)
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
			c.Eventually("the first write", func() bool { return ledger.count.Load() > 0 })
			if givesUp {
				giveUp()
			}
			var refusal answer
			paying.Go(func() { refusal = c.pay(second, quote) })
			time.Sleep(200 * time.Millisecond) // For the second to get as far as it can.
			ledger.slow.Store(false)
			c.spent(spare).want(200) // It wakes the ledger.
			paying.Wait()

			refusal.want(409, "error.code=quote_used")
			c.spent(second).want(200, "spentDebitAmount=<nil>")
			c.outcome(first, c.pay(first, quote)).want(200, "failed=false")
			c.spent(first).want(200, "spentDebitAmount.value=102")
		})
	}
}

// A latePen is a ledger that puts off one write of rows, and when it is told to, takes it just before the next.
type latePen struct {
	node.Core
	catch, release atomic.Bool
	held           atomic.Pointer[protocol.Request]
}

func (l *latePen) Step(now protocol.Instant, from string, input any) {
	if r, ok := input.(*protocol.Request); ok {
		if write := writes(r); write && l.catch.Swap(false) {
			l.held.Store(&protocol.Request{Body: r.Body}) // With no tag, since its answer is for a process that has gone.
			return
		} else if write && l.release.Swap(false) {
			l.Core.Step(now, from, l.held.Load())
		}
	}
	l.Core.Step(now, from, input)
}

// takeAcrossAKill has one grant's write for a quote land when the next process is asked to pay it under another.
func takeAcrossAKill(t *testing.T, oldDisk bool) {
	c, ledger := newApp(t), new(latePen)
	c.Restart("A/0", func(n *pocket.Node) { n.Wrap = func(core node.Core) node.Core { ledger.Core = core; return ledger } })
	first, second, quote := c.spender(nil), c.spender(nil), c.quoteFor(100)
	c.spent(first).want(200)
	c.spent(second).want(200)
	old := c.Backup("A/wallet")

	ledger.catch.Store(true)
	var paying sync.WaitGroup
	paying.Go(func() { c.pay(first, quote) })
	c.Eventually("the first write", func() bool { return ledger.held.Load() != nil })
	c.Restart("A/wallet", func(n *pocket.Node) {
		if paying.Wait(); oldDisk {
			n.Disk = old
		}
	})
	c.spent(first).want(200)
	ledger.release.Store(true)
	answers := []answer{c.pay(second, quote), c.pay(first, quote)}
	for i, grant := range []answer{second, first} {
		if answers[i].status == 409 {
			c.spent(grant).want(200, "spentDebitAmount=<nil>")
		}
	}
	if answers[0].status+answers[1].status != 201+409 {
		t.Errorf("one should be refused, and they got %d and %d", answers[0].status, answers[1].status)
	}
}

func TestAGrantThatIsRefusedAQuoteAfterAKillSpendsNothing(t *testing.T) { takeAcrossAKill(t, false) }

func TestAGrantThatIsRefusedAQuoteOnAnOldDiskSpendsNothing(t *testing.T) {
	takeAcrossAKill(t, true)
}
