package accounts_test

import (
	"sync/atomic"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/protocol"
)

// orderInVain has an account with no money send 2,000 orders that cannot be met.
func (f firm) orderInVain() {
	for range 2000 {
		_, _ = f.api.Pay(f.Context(), order(client.NewKey(), "A:amina", "nowhere:1", 1))
	}
}

type pageCounter struct {
	node.Core
	pages *atomic.Int64
}

func (c pageCounter) Step(now protocol.Instant, from string, input any) {
	if m, ok := input.(*protocol.Request); ok {
		if _, ok := m.Body.(*protocol.History); ok {
			c.pages.Add(1)
		}
	}
	c.Core.Step(now, from, input)
}

func TestAnExportReadsOnlyItsPeriod(t *testing.T) {
	bugs.Open(t, 1529, bugs.Always)
	f := newFirm(t)
	var pages atomic.Int64
	f.Restart("A/0", func(n *pocket.Node) { n.Wrap = func(c node.Core) node.Core { return pageCounter{c, &pages} } })
	_, _, through, _ := f.export(client.Period{})
	f.orderInVain()
	pages.Store(0)
	if f.export(client.Period{Through: through}); pages.Load() > 4 {
		t.Errorf("a period of one page takes %d", pages.Load())
	}
}

func TestACustomerWithNoMoneyCannotFillItsLedgersDisk(t *testing.T) {
	bugs.Open(t, 2424, bugs.Always)
	f := newFirm(t)
	firm{f.Network, f.holder("A:amina")}.orderInVain()
	if _, _, records, _ := f.export(client.Period{}); records >= 2000 {
		t.Errorf("it has paid nothing, and the ledger has come to the cursor %d, with a record for good of each order", records)
	}
}
