package openpayments_test

import (
	"sync/atomic"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// slowAnswers is a ledger that a wallet's answers to offers are slow to reach. They keep their order.
type slowAnswers struct {
	node.Core
	slow  atomic.Bool
	came  atomic.Int64 // The first claim, and the answers after it. Before it, prompt attempts may have been handed back.
	queue []func(protocol.Instant)
}

func (l *slowAnswers) Step(now protocol.Instant, from string, input any) {
	if r, ok := input.(*protocol.Request); ok && from == "B/wallet" {
		switch r.Body.(type) {
		case *protocol.Claim, *protocol.HandBack:
			if _, claim := r.Body.(*protocol.Claim); claim || l.came.Load() > 0 {
				l.came.Add(1)
			}
			l.queue = append(l.queue, func(now protocol.Instant) { l.Core.Step(now, from, input) })
			return
		}
	}
	l.Core.Step(now, from, input)
}

func (l *slowAnswers) Ready(now protocol.Instant) node.Effects {
	for ; len(l.queue) > 0 && !l.slow.Load(); l.queue = l.queue[1:] {
		l.queue[0](now)
	}
	return l.Core.Ready(now)
}

// unanswered makes offers of different amounts to a bill of the receiver's, who has chosen to be asked.
func (c app) unanswered(bill string, amounts ...int64) (keys, ids map[int64]string) {
	c.Check(c.Wallet("B").SetAutoAccept(c.Context(), "B:2", false))
	keys, ids = map[int64]string{}, map[int64]string{}
	for _, amount := range amounts {
		keys[amount] = c.offer(bill, amount)
	}
	c.Eventually("the offers", func() bool {
		offers, _ := c.Wallet("B").Offers(c.Context())
		for _, p := range offers {
			ids[p.Amount] = p.ID
		}
		return len(ids) == len(amounts)
	})
	return keys, ids
}

func TestAnOldDiskDoesNotOverpayABill(t *testing.T) {
	newApp(t).acceptAcrossADisk(func(c app) *memdisk.Disk { return c.Backup("B/wallet") })
}

func TestAnEmptyDiskDoesNotOverpayABill(t *testing.T) {
	newApp(t).acceptAcrossADisk(func(app) *memdisk.Disk { return memdisk.New() })
}

// acceptAcrossADisk accepts one offer to a bill before the wallet gets another disk, and one after.
func (c app) acceptAcrossADisk(other func(app) *memdisk.Disk) {
	t, ledger := c.T, new(slowAnswers)
	c.Restart("B/0", func(n *pocket.Node) {
		n.Wrap = func(core node.Core) node.Core { ledger.Core = core; return ledger }
	})
	bill := c.bill(yen(100))
	keys, ids := c.unanswered(bill, 60, 70)
	old := other(c)
	ledger.slow.Store(true)
	c.Check(c.Wallet("B").Accept(t.Context(), ids[60]))
	c.Eventually("the claim", func() bool { return ledger.came.Load() > 0 })
	c.restartWith("B/wallet", old)

	answered := make(chan error, 1)
	go func() { answered <- c.Wallet("B").Accept(t.Context(), ids[70]) }()
	c.Eventually("another answer", func() bool { return ledger.came.Load() > 1 })
	ledger.slow.Store(false)
	if err := <-answered; err == nil {
		t.Fatal("both offers were accepted")
	}
	c.wantEnd(keys[60], client.Paid)
	c.awaitReceived(bill, "60")
}

// After a plain restart nothing was signed for, though the wallet cannot know that.
func TestOffersFromBeforeARestartStillFillTheirBill(t *testing.T) {
	slow.Medium(t)
	t.Run("by hand", func(t *testing.T) {
		c := newApp(t)
		keys, ids := c.unanswered(c.bill(yen(100)), 70, 60, 30)
		c.Restart("B/wallet", nil)
		for _, amount := range []int64{70, 30} {
			c.Eventually("the acceptance", func() bool { return c.Wallet("B").Accept(t.Context(), ids[amount]) == nil })
			c.wantEnd(keys[amount], client.Paid)
		}
		if c.Wallet("B").Accept(t.Context(), ids[60]) == nil {
			t.Error("an offer was accepted for a full bill")
		}
		c.wantEnd(keys[60], client.Refunded)
	})
	t.Run("unasked", func(t *testing.T) {
		c := newApp(t)
		bill := c.bill(yen(100))
		c.unanswered(bill, 70, 60)
		c.Check(c.Wallet("B").SetAutoAccept(t.Context(), "B:2", true))
		c.Restart("B/wallet", nil)
		c.wantEnd(c.offer(bill, 100), client.Paid)
	})
}

func TestAfterARestartTheHolderStillChoosesAmongOffersThatFit(t *testing.T) {
	c := newApp(t)
	keys, ids := c.unanswered(c.bill(yen(100)), 61, 60, 39)
	wanted := int64(60)
	if ids[61] > ids[60] { // The wallet keeps the rival whose ID is first.
		wanted = 61
	}
	c.Restart("B/wallet", nil)
	c.Eventually("the acceptance", func() bool { return c.Wallet("B").Accept(t.Context(), ids[39]) == nil })
	c.wantEnd(keys[39], client.Paid)
	c.Check(c.Wallet("B").Accept(t.Context(), ids[wanted]))
	c.wantEnd(keys[wanted], client.Paid)
}
