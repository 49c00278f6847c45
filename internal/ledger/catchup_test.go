package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A hub's connectors are all behind at once after a power cut. Here they are 100
// on a ledger that makes 10,000 changes a second, which is more than pages of
// their own could bring them.
func TestManyStreamsCatchUpWithABusyLedger(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	const connectors, backlog, perTick, tick = 100, 5000, 100, 10 * ms
	c := newCluster(t, 1, 0)
	c.options, c.trace = Options{ChunkBytes: 256 << 10}, nil
	for i := range connectors {
		name := fmt.Sprint("c", i)
		c.hosts[name] = &host{name: name, key: keyOf(name)}
		c.directory.Members = append(c.directory.Members, config.Member{Name: name, Role: config.Connector, Key: pub(name)})
		c.genesis.Accounts = append(c.genesis.Accounts, config.Account{Name: name, Owner: pub(name)})
	}
	must(t, c.directory.Index())
	wallet, sent := c.up().member("wallet"), 0
	wallet.ok(ours.charter(epoch.Add(time.Hour)))
	pay := func() {
		for range perTick {
			sent++
			wallet.do(&protocol.Transfer{Slot: slot("0", sent), Payee: fmt.Sprint("c", sent%connectors), Amount: 1}, nil)
		}
		c.pass(tick)
	}
	for sent < backlog {
		pay()
	}

	// The operator sees every change, so its pages fill before the others' do.
	after, seen := map[string]uint64{"operator": 0}, map[string][]uint64{}
	for i := range connectors {
		after[fmt.Sprint("c", i)] = uint64(i * 37 % connectors)
	}
	for _, m := range c.directory.Members {
		if from, ok := after[m.Name]; ok {
			c.member(m.Name).watch(protocol.Watch{After: from}, func(changes *protocol.Changes) {
				for _, e := range changes.Escrows {
					seen[m.Name] = append(seen[m.Name], e.Cursor)
				}
			})
		}
	}
	for range 500 * ms / tick {
		pay()
	}
	if status := c.leader().replica.Status(); status.Behind > 0 {
		t.Fatalf("%d streams are still behind, by up to %d changes", status.Behind, status.Lag)
	}

	c.pass(time.Second)
	want := map[string][]uint64{}
	for _, e := range c.export(c.leader()) {
		for _, name := range []string{"operator", e.Payee} {
			if e.Cursor > after[name] {
				want[name] = append(want[name], e.Cursor)
			}
		}
	}
	for name := range after {
		if len(want[name]) == 0 || !slices.Equal(seen[name], want[name]) {
			t.Errorf("%s was shown %d changes, which are not its %d in order", name, len(seen[name]), len(want[name]))
		}
	}
}

func TestAfterAFailoverOneRoundBringsEveryStreamUpToDate(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	c.options, c.trace = Options{}, nil
	c.up().pay(maxScan)
	r := c.leader().replica
	// Each is further behind than the last, so none gains from a page that begins at an earlier one's cursor.
	for i, name := range []string{"n0", "n1", "n2", "n3", "n4", "mallory"} {
		r.Step(c.now, name, &protocol.Watch{After: uint64(10 - i)})
	}
	if r.Ready(c.now); r.Status().Behind > 0 {
		t.Errorf("%d are still behind", r.Status().Behind)
	}
}
