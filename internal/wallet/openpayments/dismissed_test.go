package openpayments_test

import (
	"testing"

	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestALostPaymentWhoseBreakWasDismissedIsNotDenied(t *testing.T) {
	bugs.Open(t, 7701, bugs.Always)
	slow.Test(t)
	c := newApp(t)
	grant, backup := c.spender(nil), c.Backup("A/0")
	c.Operate("A", &protocol.Transfer{Slot: protocol.SlotOf(protocol.Mint, "deposit"), Payee: "1", Amount: 100_000})
	lost := c.outcome(grant, c.pay(grant, c.quoteFor(150_000))).want(200, "failed=false")
	c.restore("A", backup, nil)
	c.confirmAll("A")
	var page *protocol.Breaks
	c.Eventually("the break", func() bool {
		page = c.Operate("A", new(protocol.GetBreaks)).Body.(*protocol.Breaks)
		return len(page.Unfinished) == 0 && len(page.Breaks) == 1
	})
	c.read(grant, lost).wantPostponed()
	c.Operate("A", &protocol.Settle{Break: page.Breaks[0].ID(), Dismiss: true})
	if a := c.read(grant, lost); a.status == 404 {
		t.Error("a payment that its receiver has had is read as one that was never made")
	}
}
