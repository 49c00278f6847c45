package openpayments_test

import (
	"path"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func (c app) payInFull(bill string) {
	grant := c.spender(nil)
	c.outcome(grant, c.pay(grant, c.quote(bill, "receiveAmount", nil))).want(200, "failed=false")
}

func (c app) received(bill string) bool { return c.fetch(bill).at("receivedAmount.value") == "100" }

func TestABillIsNotPayableAgainAfterARestoreAndARevokedKey(t *testing.T) {
	slow.Test(t)
	for name, row := range map[string]struct {
		why    pocket.Mishap
		noKeys bool
		want   string
	}{
		"lost":          {pocket.Lost, false, "receivedAmount.value=100"},
		"lost for good": {pocket.Lost, true, "relay.inDoubt=true"},
		"stolen":        {pocket.Stolen, false, "receivedAmount.value=100"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newApp(t)
			if row.noKeys {
				c.KeepNoKeys("B/wallet")
			}
			bill := c.bill(yen(100))
			backup := c.Backup("B/0")
			c.payInFull(bill)
			c.restore("B", backup, func(n *pocket.Node) { n.Config, n.Wrap = c.Revoke("B/wallet", row.why), nil })
			c.Eventually("the confirmation", func() bool {
				_, err := c.Wallet("B").Confirm(c.Context(), "bill/"+path.Base(bill))
				return err == nil
			})
			c.fetch(bill).want(200, "relay.open=false", row.want)
		})
	}
}

// uncounting is a ledger that takes no rows from the moment that an escrow is claimed, until it is mended.
type uncounting struct {
	node.Core
	claimed         bool
	dropped, mended *atomic.Bool
}

func (u *uncounting) Step(now protocol.Instant, from string, input any) {
	if m, ok := input.(*protocol.Request); ok {
		switch m.Body.(type) {
		case *protocol.Claim:
			u.claimed = true
		case *protocol.Write:
			if u.claimed && !u.mended.Load() {
				u.dropped.Store(true)
				return
			}
		}
	}
	u.Core.Step(now, from, input)
}

func TestAPaymentThatALostWalletAcceptedIsCounted(t *testing.T) {
	slow.Medium(t)
	for name, noKeys := range map[string]bool{"lost": false, "lost for good": true} {
		t.Run(name, func(t *testing.T) {
			c, dropped, mended := newApp(t), new(atomic.Bool), new(atomic.Bool)
			if noKeys {
				c.KeepNoKeys("B/wallet")
			}
			c.Restart("B/0", func(n *pocket.Node) {
				n.Wrap = func(core node.Core) node.Core { return &uncounting{Core: core, dropped: dropped, mended: mended} }
			})
			bill := c.bill(yen(100))
			grant := c.spender(nil)
			c.pay(grant, c.quote(bill, "receiveAmount", nil))
			c.Eventually("the wallet to try to count it", dropped.Load)
			c.Restart("B/wallet", func(n *pocket.Node) {
				n.Config, n.Wrap = c.Revoke("B/wallet", pocket.Lost), nil
				mended.Store(true)
			})
			c.Eventually("the payment to be counted", func() bool { return c.received(bill) })
		})
	}
}

func TestATheftDoesNotHaltAWalletWhoseRestoreWasConfirmed(t *testing.T) {
	c := newApp(t)
	c.restore("A", c.Backup("A/0"), nil)
	c.revokeKey(false)
	if slices.Contains(c.suspended("A"), "freezes") {
		t.Error("no money may leave")
	}
	c.Restart("A/wallet", func(*pocket.Node) {
		c.Stop("A/0")
		c.Restore("A/0", c.Backup("A/0"))
		c.Start("A/0")
	})
	if !slices.Contains(c.suspended("A"), "freezes") {
		t.Error("money may leave after a second restore")
	}
}
