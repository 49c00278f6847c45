package e2e

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// Two of the ledger's three voters are up throughout. A node may refuse the entry.
func TestAnEntryThatDropsAVoterAndOneFaultDoNotStopTheLedger(test *testing.T) {
	slow.Test(test)
	dropVoter(test, "A/2", "A/0")
}

// The first replica leads as a rule, and its callers can no longer reach it.
func TestAnEntryThatDropsTheLeaderAndOneFaultDoNotStopTheLedger(test *testing.T) {
	slow.Test(test)
	dropVoter(test, "A/0", "A/2")
}

func TestADroppedVoterStillCountsAfterTheOtherHasRestarted(test *testing.T) {
	bugs.Open(test, 7994, bugs.Always)
	dropVoter(test, "A/2", "A/0", "A/0")
}

func dropVoter(test *testing.T, dropped, kept string, restarted ...string) {
	t := newTerminal(test)
	t.write("network.json", strings.Replace(expelledMemberNetwork, `"replicas": 1`, `"replicas": 3`, 1))
	t.run("relay init network.json")
	n := t.network()
	t.check(n.Up(t.Context()))
	wallet, err := n.Client("A")
	t.check(err)
	commit := func(account string) error {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		return wallet.SetAutoAccept(ctx, account, false)
	}
	n.Kill("A/1")
	t.check(commit("A:1"))
	if len(restarted) > 0 {
		time.Sleep(15 * time.Second) // A/1 is demoted, so that a restart need not hear from it.
	}

	draft, err := config.Safe(filepath.Join(n.Dir, local.SafeFolder)).Open("A", n.Directory.Signed.Firm("A").Entry)
	t.check(err)
	draft.Remove(dropped)
	t.check(config.WriteJSON(filepath.Join(t.dir, "entry.json"), config.Entries{Format: config.Format, Directory: protocol.Directory{Entries: []protocol.Entry{draft.Sign()}}}))
	t.run("relay directory add entry.json --directory relay-net/directory.json --identities relay-net/identities")
	t.try("relay admin reload " + n.Path(kept, local.ConfigFile))
	time.Sleep(2 * time.Second) // The entry spreads.
	for _, name := range restarted {
		n.Kill(name)
		t.check(n.Start(name))
	}
	if err := commit("A:2"); err != nil {
		t.Errorf("the ledger has stopped: %v", err)
	}
}
