package openpayments_test

import (
	"testing"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestALostPaymentWhoseBreakWasDismissedIsNotDenied(t *testing.T) {
	slow.Test(t)
	c := newApp(t)
	grant, backup := c.spender(object{"debitAmount": usd(150_050)}), c.Backup("A/0")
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
	c.patiently(func() answer { return c.read(grant, lost) }).want(410)
	c.patiently(func() answer { return c.pay(grant, c.quoteFor(100)) }).want(403, insufficient)
}
