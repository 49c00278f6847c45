package accounts_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// orderInVain has an account with no money send 2,000 orders that cannot be met.
func (f firm) orderInVain() {
	for range 2000 {
		_, _ = f.api.Pay(f.Context(), order(client.NewKey(), "A:amina", "nowhere:1", 1))
	}
}

// A pageWatch notes the furthest cursor from which its ledger is asked for a page of everybody's history.
type pageWatch struct {
	node.Core
	furthest *atomic.Uint64
}

func (c pageWatch) Step(now protocol.Instant, from string, input any) {
	if m, ok := input.(*protocol.Request); ok {
		if page, ok := m.Body.(*protocol.History); ok && page.Account == "" {
			c.furthest.Store(max(c.furthest.Load(), page.From))
		}
	}
	c.Core.Step(now, from, input)
}

func TestAnExportReadsOnlyItsPeriod(t *testing.T) {
	slow.Heavy(t)
	f := newFirm(t)
	var many []string
	for i := range client.MaxBatch { // Its balances then take two pages.
		many = append(many, fmt.Sprint("A:c", 5000+i))
	}
	f.change(client.Open, "", many...)
	pay := func(key string, payments int) {
		for i := range payments {
			f.pay(fmt.Sprint(key, i), "A:1", many[len(many)-1-i%20], 1, "paid")
		}
	}
	pay("earlier", 600)
	_, _, after, _ := f.export(client.Period{})
	from := time.Now()
	pay("within", 5)
	_, _, through, _ := f.export(client.Period{})
	want := map[client.Period]string{{After: after, Through: through}: "", {From: from, Until: time.Now()}: ""}
	pay("next", 5)
	for period := range want {
		_, _, _, want[period] = f.export(period)
	}

	f.Restart("A/0", func(n *pocket.Node) { n.Config.Horizon.Duration = time.Second })
	f.Forget("A")
	f.Eventually("a sheet of balances", func() bool {
		replica := f.Nodes["A/0"]
		names, _ := replica.Disk.List(replica.Config.ArchiveFolder() + "/.balances")
		return slices.ContainsFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".new") })
	})
	var furthest atomic.Uint64
	f.Restart("A/0", func(n *pocket.Node) {
		n.Config.Horizon.Duration, n.Wrap = 0, func(c node.Core) node.Core { return pageWatch{c, &furthest} }
	})
	_, _, sheet, _ := f.export(client.Period{After: through})
	pay("later", 2000)
	for period, text := range want {
		furthest.Store(0)
		if _, _, _, got := f.export(period); got != text || furthest.Load() > sheet+1 {
			t.Errorf("%+v is read from the cursor %d, with balances by %d, as\n%s\nand not as\n%s", period, furthest.Load(), sheet, got, text)
		}
	}
}

func TestACustomerWithNoMoneyCannotFillItsLedgersDisk(t *testing.T) {
	bugs.Open(t, 4200, bugs.Always)
	f := newFirm(t)
	firm{f.Network, f.holder("A:amina")}.orderInVain()
	if _, _, records, _ := f.export(client.Period{}); records >= 2000 {
		t.Errorf("it has paid nothing, and the ledger has come to the cursor %d, with a record for good of each order", records)
	}
}
