package e2e

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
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

// The replica that was down starts under the new entry. Without it the change of members could never commit.
func TestAReplicaThatWasDownWhenAVoterWasDroppedEndsTheChange(test *testing.T) {
	slow.Test(test)
	d := dropVoter(test, "A/2", "A/0")
	d.check(d.net.Start("A/1"))
	d.eventually("the dropped replica loses its vote", func() bool {
		log, err := os.ReadFile(d.net.Path("A/1", local.LogFile))
		return err == nil && strings.Contains(string(log), `voters="[A/0 A/1]" demoted=[]`)
	})
	d.net.Kill("A/2")
	d.commit("A:3")
}

func TestAVoterRestartsBesideOneThatWasDropped(test *testing.T) {
	slow.Test(test)
	d := dropVoter(test, "A/2", "A/0")
	d.net.Kill("A/0")
	d.check(d.net.StartAll([]string{"A/0", "A/1"}))
	d.commit("A:3")
}

func TestADroppedVoterStillCountsAfterTheOtherHasRestarted(test *testing.T) {
	slow.Test(test)
	d := newDropping(test)
	d.net.Kill("A/1")
	d.commit("A:1")
	time.Sleep(15 * time.Second) // A/1 is demoted, so that a restart need not hear from it.
	d.drop("A/0", "A/2")
	d.net.Kill("A/0")
	d.check(d.net.Start("A/0"))
	d.commit("A:2")
}

func TestAnEntryThatDropsTheLeaderAndAnotherVoterDoesNotStopTheLedger(test *testing.T) {
	slow.Test(test)
	d := newDropping(test)
	d.commit("A:1")
	d.drop("A/2", "A/0", "A/1")
	d.commit("A:2")
}

func dropVoter(test *testing.T, dropped, kept string) dropping {
	d := newDropping(test)
	d.net.Kill("A/1")
	d.commit("A:1")
	d.drop(kept, dropped)
	d.commit("A:2")
	return d
}

// A dropping is a running network whose ledger A has three replicas.
type dropping struct {
	terminal
	net *local.Network
}

func newDropping(test *testing.T) dropping {
	t := newTerminal(test)
	t.write("network.json", strings.Replace(expelledMemberNetwork, `"replicas": 1`, `"replicas": 3`, 1))
	t.run("relay init network.json")
	n := t.network()
	t.check(n.Up(t.Context()))
	return dropping{t, n}
}

func (d dropping) commit(account string) {
	d.Helper()
	wallet, err := d.net.Client("A")
	d.check(err)
	ctx, cancel := context.WithTimeout(d.Context(), 30*time.Second)
	defer cancel()
	if err := wallet.SetAutoAccept(ctx, account, false); err != nil {
		d.Fatalf("the ledger has stopped: %v", err)
	}
}

// drop signs an entry without some replicas, and gives it to one that is kept.
func (d dropping) drop(kept string, dropped ...string) {
	draft, err := config.Safe(filepath.Join(d.net.Dir, local.SafeFolder)).Open("A", d.net.Directory.Signed.Firm("A").Entry)
	d.check(err)
	for _, name := range dropped {
		draft.Remove(name)
	}
	d.check(config.WriteJSON(filepath.Join(d.dir, "entry.json"), config.Entries{Format: config.Format, Directory: protocol.Directory{Entries: []protocol.Entry{draft.Sign()}}}))
	d.run("relay directory add entry.json --directory relay-net/directory.json --identities relay-net/identities")
	d.try("relay admin reload " + d.net.Path(kept, local.ConfigFile))
	time.Sleep(2 * time.Second) // The entry spreads.
}
