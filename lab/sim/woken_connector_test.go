package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// A connector's process is paused and taken for dead, so it is started again elsewhere. The new process forwards a
// universal payment. The old one then wakes for half a second, and is killed. Nobody is ever down for longer than that.
func TestAConnectorThatWakesHandsBackNothingThatItsSuccessorHasForwarded(t *testing.T) {
	bugs.Open(t, 2, bugs.Always)
	for _, test := range []struct {
		name    string
		newPair bool // The successor has a pair that the old process lacks. Nobody is hostile.
		dropKey bool // The two are configured alike, and the sender's wallet takes its letter key out of its entry.
		wakes   bool
	}{
		{"control: a new pair, and a restart with the old file", true, false, false},
		{"control: a dropped key, and a restart", false, true, false},
		{"control: it wakes, and nothing has changed", false, false, true},
		{"it wakes after a pair was added", true, false, true},
		{"it wakes after the origin has dropped its key", false, true, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newStory(t, lines(t, "ledger A\nledger C\nledger B\nconnector c on=(A,B,C)"))
			defer s.close()
			defer func() {
				if err := asError(recover()); err != nil {
					t.Fatal(err)
				}
			}()
			play := func(format string, args ...any) {
				for _, l := range lines(t, fmt.Sprintf(format, args...)) {
					s.step(l)
				}
			}
			c, origin := s.named["c"], s.named["A/wallet"]
			all, fewer := c.config.Connector, *c.config.Connector
			fewer.Pairs = slices.DeleteFunc(slices.Clone(all.Pairs), func(p config.Pair) bool { return p.From == "B" || p.To == "B" })
			first := all
			if test.newPair {
				first = &fewer
			}
			// A machine has one process here, so a paused one is a core that is given no input. It
			// wakes to hear of the entries that have spread meanwhile, and to find that its links have ended.
			run := func(settings *config.ConnectorSettings, paused node.Core) node.Core {
				c.kill(kept)
				c.reload(func(next *config.Node) { next.Connector = settings })
				c.start()
				if paused != nil {
					c.process.core = paused
					paused.Step(c.clock(), "", node.Reload{Config: c.config})
					for _, peer := range s.others(c) {
						paused.Step(c.clock(), peer.Name, node.Down{})
					}
				}
				return c.process.core
			}

			old := run(first, nil)
			play("wait 3s")
			successor := run(all, nil)
			play("wait 3s\npay prize to=B:1 amount=30000 mode=universal deadline=60s after=20s\nwait 3s")
			in := s.byKey["prize"].slots[0]
			if len(in.onward) != 1 || in.onward[0].State != protocol.Prepared {
				t.Fatalf("the set-up is wrong: %s", s.tell(s.byKey["prize"]))
			}
			s.audit.deeds[deed{"c", in.payment.id}] = "left to this test" // So that the verdict comes from the balances.

			if test.dropKey {
				entry := *origin.Firm
				entry.Serial, entry.Grants = entry.Serial+1, slices.Clone(entry.Grants)
				for i, g := range entry.Grants {
					if g.Use == protocol.Letters {
						entry.Grants[i].Key = keyOf("another key").Public().Key()
					}
				}
				c.learn(origin.Name, &entry, c.config.Held())
				play("wait 1s")
			}
			if test.wakes {
				run(first, old)
			} else {
				run(first, nil)
			}
			play("wait 500ms")
			run(all, successor)
			play("wait 90s")

			onA, onB := wokenBalance(s, "A", "c"), wokenBalance(s, "B", "c")
			t.Logf("c began with 100000 on each, and has %d on A and %d on B\n%s", onA, onB, s.tell(s.byKey["prize"]))
			if onA+onB < 200_000 {
				t.Errorf("PROMISE 2 BROKEN: c has lost %d. The sender has %d of its %d, and the receiver %d",
					200_000-onA-onB, wokenBalance(s, "A", "0"), customerBalance, wokenBalance(s, "B", "1"))
			}
		})
	}
}

func wokenBalance(s *story, ledger, account string) protocol.Amount {
	var balance *protocol.Balance
	ask(s.leader(ledger), &protocol.GetBalance{Account: account}, func(b *protocol.Balance) bool { balance = b; return true })
	if !s.await(5*time.Second, func() bool { return balance != nil }) {
		s.t.Fatalf("%s does not answer", ledger)
	}
	return balance.Available + balance.Held
}
