package ledger

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// These tests count a leader's rounds. Each is cheap on an idle machine. When 470 processes have just
// restarted on eight cores, each takes a hub's leader from 0.3 to 1.5 s, and its term lasts from 2 to 10 s.

// newHubOfSixty returns a ledger on which 60 connectors have accounts, and their names.
func newHubOfSixty(t *testing.T) (*cluster, []string) {
	c := newCluster(t, 1, 0)
	c.options, c.trace = Options{}, nil
	var names []string
	for i := range 60 {
		name := fmt.Sprint("hub", i)
		names, c.hosts[name] = append(names, name), &host{name: name, key: keyOf(name)}
		c.directory.Members = append(c.directory.Members, config.Member{Name: name, Role: config.Connector, Key: pub(name)})
		c.genesis.Accounts = append(c.genesis.Accounts, config.Account{Name: name, Owner: pub(name), Balance: opening})
	}
	must(t, c.directory.Index())
	return c.up(), names
}

// changeHub has the connectors make so many changes, as transfers or as escrows that stay held.
func changeHub(c *cluster, names []string, changes int, held bool) {
	c.t.Helper()
	book := c.leader().replica.book
	before := book.Cursor()
	for i := range changes {
		payer, payee := names[i%len(names)], names[(i+1)%len(names)]
		if s := slot(payer, before+uint64(i)); held {
			c.member(payer).do(escrow(protocol.Atomic, s, payee, c.now.Add(10*time.Minute)), nil)
		} else {
			c.member(payer).do(&protocol.Transfer{Slot: s, Payee: payee, Amount: 1}, nil)
		}
	}
	c.await("the changes", time.Minute, func() bool { return book.Cursor() == before+uint64(changes) })
	c.pass(time.Second)
}

// roundsUntil runs a lone leader's rounds by hand, and counts them. It gives up after a thousand.
func roundsUntil(c *cluster, done func(to string, m *protocol.Changes) bool) (rounds int) {
	for rounds = 1; rounds < 1000; rounds++ {
		c.now = c.now.Add(pageGap)
		for _, e := range c.leader().replica.Ready(c.now).Send {
			if m, ok := e.Message.(*protocol.Changes); ok && done(e.To, m) {
				return rounds
			}
		}
	}
	return rounds
}

// This is TestAfterAFailoverOneRoundBringsEveryStreamUpToDate, on a ledger that has ever had an atomic payment.
func TestStreamsShareAPageThoughTheLedgerHasACharter(t *testing.T) {
	bugs.Open(t, 66, bugs.Always)
	t.Parallel()
	for _, charter := range []bool{false, true} {
		t.Run(fmt.Sprint("charter=", charter), func(t *testing.T) {
			c, names := newHubOfSixty(t)
			if charter {
				c.member("wallet").ok(ours.charter(c.now.Add(time.Hour)))
			}
			changeHub(c, names, 2000, false)
			behind := map[string]bool{}
			for _, name := range names {
				behind[name] = true
				c.leader().replica.Step(c.now, name, &protocol.Watch{After: 1})
			}
			rounds := roundsUntil(c, func(to string, m *protocol.Changes) bool {
				if m.Live {
					delete(behind, to)
				}
				return len(behind) == 0
			})
			if t.Log(rounds, "rounds"); rounds > 5 {
				t.Errorf("60 streams that lack the same 2,000 changes took %d rounds to be live", rounds)
			}
		})
	}
}

// Everything has restarted, and a first leader has settled 2,000 escrows and been replaced. All ask the next again.
// The wallet refuses every call, and so every accept, until its stream is live.
func TestAHubsWalletDoesNotWaitForEveryConnectorToCatchUp(t *testing.T) {
	bugs.Open(t, 66, bugs.Always)
	t.Parallel()
	for _, place := range []string{"first", "last"} {
		t.Run("the wallet asks "+place, func(t *testing.T) {
			c, names := newHubOfSixty(t)
			c.member("wallet").ok(ours.charter(c.now.Add(time.Hour)))
			changeHub(c, names, 13_000, true)
			restarted := c.leader().replica.book.Cursor()
			changeHub(c, names, 2000, false)
			if place == "first" {
				names = append([]string{"wallet"}, names...)
			} else {
				names = append(names, "wallet")
			}
			for _, name := range names {
				c.leader().replica.Step(c.now, name, &protocol.Watch{After: restarted, Held: true, Proofs: name == "wallet"})
			}
			rounds := roundsUntil(c, func(to string, m *protocol.Changes) bool { return to == "wallet" && m.Live })
			if t.Log(rounds, "rounds"); rounds > 8 {
				t.Errorf("the wallet's stream, which has nothing to be shown, took %d rounds to be live", rounds)
			}
		})
	}
}
