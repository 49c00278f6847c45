package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// An office has a ledger's and a notary's files, and runs no node. The folder "old" has a backup of its identities and its directory.
type office struct{ terminal }

const fromBackup = " --identities old/identities --directory old/directory.json"

func newOffice(test *testing.T) office {
	test.Parallel()
	t := office{newTerminal(test)}
	t.run(`set -e
		relay keygen notary N --address 127.0.0.1:1 >N.json
		relay directory add N.json
		relay keygen operator A/operator --asset USD >A.0.json
		relay keygen ledger A/a --address 127.0.0.1:1 >A.1.json
		relay keygen wallet A/wallet --address 127.0.0.1:1 --trust N --f 0 >A.2.json
		relay directory add A.*.json
		touch -t 202001010000 identities/*
		mkdir old && cp -Rp identities directory.json old`)
	return t
}

func (t office) entry(file string) *protocol.Entry {
	t.Helper()
	read, err := config.ReadEntries(filepath.Join(t.dir, file))
	t.check(err)
	return &read.Entries[0]
}

func (t office) node(folder string) *config.Node {
	t.Helper()
	c, err := config.Load(filepath.Join(t.dir, folder, "node.toml"))
	t.check(err)
	return c
}

func (t office) wantRevoked(file string, keys ...protocol.PrivateKey) {
	t.Helper()
	for i, key := range keys {
		if !t.entry(file).Revoked(key.Public().Key()) {
			t.Errorf("%s does not revoke stolen key %d", file, i)
		}
	}
}

func TestTwoThievesKeysThatAreRevokedAtOnceBothStayRevoked(test *testing.T) {
	slow.Test(test)
	t := newOffice(test)
	stolen := []protocol.PrivateKey{t.node("A.a").Key, t.node("A.operator").Key}
	t.run(`touch identities/A.json # So that both commands pause.
		relay keys change A.a/node.toml --stolen 1h >1.json & first=$!
		relay keys change A.operator/node.toml --stolen 1h >2.json && wait $first`)
	t.wantRevoked("identities/A.json", stolen...)
}

func TestEntriesThatAreAddedAtOnceAreAllListed(test *testing.T) {
	slow.Medium(test)
	t := newOffice(test)
	t.run(`for n in 1 2 3 4 5 6; do relay keygen notary new$n --address 127.0.0.1:1 >new$n.json; done
		for n in 1 2 3 4 5 6; do relay directory add new$n.json & done; wait`)
	if listed := t.run("relay directory"); strings.Count(listed, "new") != 6 {
		t.Errorf("six were added, and it lists:\n%s", listed)
	}
}

func TestAnEntryFromABackupIsRefusedUntilItHasBothRevocations(test *testing.T) {
	slow.Medium(test)
	t := newOffice(test)
	stolen := []protocol.PrivateKey{t.node("A.a").Key, t.node("A.operator").Key}
	t.run("relay keys change A.operator/node.toml --stolen 1h >1.json && relay directory add 1.json")
	t.run("relay keygen ledger A/a --address 127.0.0.1:2 --replace --folder successor" + fromBackup + " >2.json")
	t.expect(1, "relay directory add 2.json", "contradicts")
	t.expect(1, "relay keys sign A"+fromBackup+" >3.json && relay directory add 3.json", "contradicts")

	t.run("relay keys sign A --identities old/identities >4.json && relay directory add 4.json")
	t.wantRevoked("4.json", stolen...)
	t.run("cp directory.json old && relay ledger found successor/node.toml && relay check successor/node.toml && relay check A.operator/node.toml")
}

func TestAReloadFailsIfTheNodeHasARivalOfItsFirmsEntry(test *testing.T) {
	slow.Medium(test)
	t := newOffice(test)
	t.run("relay keys change A.a/node.toml >1.json && relay directory add 1.json")
	t.check(t.node("A.a").Remember(vfs.Default))
	t.run("cp old/directory.json . && relay keys change A.operator/node.toml --stolen 1h --identities old/identities >2.json && relay directory add 2.json")
	t.expect(1, "relay admin reload A.a/node.toml", "a revocation may not hold")
	t.run("relay keys sign A --identities old/identities --config A.a/node.toml >3.json && relay directory add 3.json && relay admin reload A.a/node.toml")
	t.wantRevoked("3.json", t.node("A.operator").Held()[0])
}

func TestATheftRevokesEveryKeyInTheFileSinceTheEarliestTimeGiven(test *testing.T) {
	slow.Medium(test)
	t := newOffice(test)
	t.run("relay keys change A.a/node.toml && touch -t 202001010000 identities/* && relay keys change A.a/node.toml --stolen 1h >1.json")
	t.wantRevoked("1.json", t.node("A.a").Held()[:2]...)

	t.run("relay keys change N/node.toml --stolen 1h && touch -t 202001010000 identities/* && relay keys change N/node.toml --stolen 24h >2.json")
	if !t.entry("2.json").Stolen(t.node("N").Held()[0].Public().Key(), protocol.InstantOf(time.Now().Add(-2*time.Hour))) {
		t.Error("the key passes for good two hours ago, though the firm has since said that it was stolen a day ago")
	}
}

// The thief had a replica's machine, and left a later entry in its data folder, with its own key as the operator's.
func TestRevokingAKeySignsNothingThatItsThiefWrote(test *testing.T) {
	slow.Medium(test)
	t := newOffice(test)
	c, thiefs := t.node("A.a"), config.NewKey()
	forged := directory.Edit(*c.Self().Firm, thiefs)
	forged.Identity, forged.Serial = c.Self().Identity(), 100
	forged.Change("A/operator", thiefs, 0, 0)
	poisoned, err := c.Network.Signed.With(&protocol.Directory{Entries: []protocol.Entry{forged.Entry}}, directory.Self)
	t.check(err)
	t.check(c.With(poisoned).Remember(vfs.Default))

	t.run("relay keys change A.a/node.toml --stolen 1h >1.json")
	if directory.Edit(*t.entry("1.json"), thiefs).Node("A/operator").Key == thiefs.Public() {
		t.Error("the firm has signed the thief's key in as its operator's")
	}
	t.wantRevoked("1.json", c.Key)
}

func TestAnEditIsSignedOrRefusedButNeverDropped(test *testing.T) {
	slow.Medium(test)
	t := newOffice(test)
	const edit = `sed -i.bak 's#%s#%s#' identities/%s.json`
	t.run("relay keys sign N" + fromBackup + " >1.json && relay directory add 1.json")
	t.run(fmt.Sprintf(edit, "127.0.0.1:1", "127.0.0.1:9", "N"))
	t.expect(1, "relay keys sign N", "has been edited")

	t.run(fmt.Sprintf(edit, "http://127.0.0.1:3", "https://pay.example", "A.wallet") + " && relay keys sign A/wallet")
	t.run("relay keygen wallet A/wallet --address 127.0.0.1:5 --trust N --f 0 --replace --folder successor >2.json")
	if api := t.entry("2.json").Nodes[0].API; api != "https://pay.example" {
		t.Errorf("the wallet's successor is listed at %s", api)
	}
}

// The successor starts with an entry whose serial its peers have already, and is reloaded with a better one.
func TestAMachineThatWasReplacedFromABackupJoinsByTheGuide(test *testing.T) {
	slow.Test(test)
	t := reader{newTerminal(test), map[string]int{}}
	t.follow("notary", "Start")
	t.follow("ledger", "Start")
	t.run(`set -e
		mkdir old && cp -Rp identities directory.json old
		relay keys change kenya.b/node.toml >entry.json && relay directory add entry.json && relay admin reload kenya.[abc]/node.toml
		relay admin wait kenya.[abc]/node.toml
		relay admin stop kenya.a/node.toml && rm -r kenya.a identities && cp -Rp old/* .
		relay keygen ledger kenya/a --replace --address 127.0.0.1:` + t.port("7150") + ` >entry.json && relay directory add entry.json`)
	successor := t.command("exec relay ledger kenya.a/node.toml")
	t.check(successor.Start())
	defer successor.Wait()
	defer successor.Process.Kill()
	t.eventually("the successor runs", func() bool {
		_, status := t.try("relay admin status kenya.a/node.toml")
		return status == 0
	})
	t.follow("keys", "Sign from a backup")
}

func TestMendingAForkKeepsTheChangesOfANodeThatHasTheRivalToo(test *testing.T) {
	slow.Medium(test)
	t := newOffice(test)
	t.run("relay keys change A.a/node.toml >1.json && relay directory add 1.json")
	c := t.node("A.a")
	t.run("cp old/directory.json . && relay keys change A.operator/node.toml --stolen 1h --identities old/identities >2.json && relay directory add 2.json")
	both, err := c.Network.Signed.With(&protocol.Directory{Entries: []protocol.Entry{*t.entry("2.json")}}, directory.Peer)
	t.check(err)
	t.check(c.With(both).Remember(vfs.Default))
	t.run("relay keys sign A --identities old/identities --config A.a/node.toml >3.json")
	if directory.Edit(*t.entry("3.json"), c.Key).Node("A/a").Key != c.Self().Key {
		t.Error("the entry has undone the replica's change of key")
	}
}

// The machine is carried off with a key that the backup has never heard of, and is replaced from that backup.
func TestMendingAForkKeepsTheSuccessorOfALostMachine(test *testing.T) {
	slow.Test(test)
	const (
		operator = "operator A/operator --asset USD"
		later    = " && relay keys sign A >1.json && relay directory add 1.json"
	)
	for name, c := range map[string]struct{ firm, folder, node, flags, then string }{
		"an operator":        {"A", "A.operator", operator, "", ""},
		"a notary":           {"N", "N", "notary N --address 127.0.0.1:2", "", ""},
		"after a theft":      {"A", "A.operator", operator, " --stolen 1h", ""},
		"long after a theft": {"A", "A.operator", operator, " --stolen 1h", later},
	} {
		test.Run(name, func(test *testing.T) {
			t := newOffice(test)
			t.run("relay keys change " + c.folder + "/node.toml" + c.flags + " >1.json && relay directory add 1.json")
			t.check(t.node("A.a").Remember(vfs.Default))
			t.run("true" + c.then)
			t.check(t.node("A.a").Remember(vfs.Default))
			lost := t.node(c.folder).Held()
			t.run("rm -r identities " + c.folder + " && cp -Rp old/* . && relay keygen " + c.node + " --replace >2.json && relay directory add 2.json")

			mend := "relay keys sign " + c.firm + " --config A.a/node.toml"
			if c.flags != "" { // Each branch has replaced the node, and only their clocks say which did so last.
				t.expect(1, mend, "A/operator", "--replace")
				mend = "rm -r " + c.folder + " && relay keygen " + c.node + " --replace --config A.a/node.toml"
			}
			t.run(mend + " >3.json && relay directory add 3.json")
			t.wantRevoked("3.json", lost...)
			t.run("relay check " + c.folder + "/node.toml")
		})
	}
}

// A ledger's entry does not say whose a revoked key was, and here two nodes have had keys that the backup lacks.
func TestAForkIsNotMendedByGuessingWhichMachineWasLost(test *testing.T) {
	slow.Medium(test)
	t := newOffice(test)
	t.run(`set -e
		for node in A.a A.operator; do
			touch -t 202001010000 identities/* && relay keys change $node/node.toml >1.json && relay directory add 1.json
		done`)
	lost := t.node("A.operator").Held()
	const replace = "rm -r A.operator && relay keygen operator A/operator --asset USD --replace"
	t.run(replace + fromBackup)
	t.expect(1, "relay keys sign A --identities old/identities", "A/operator", "--replace")

	t.run(replace + " --identities old/identities >2.json && relay directory add 2.json && relay check A.a/node.toml")
	t.wantRevoked("2.json", lost...)
}

// The edit's serial is below the node's, and it revokes nothing, so it looks like any entry that the node has left behind.
func TestAReloadFailsIfAnEditWasSignedFromAnOlderBackup(test *testing.T) {
	slow.Medium(test)
	t := newOffice(test)
	for range 2 {
		t.run("cp directory.json stale.json && relay keys sign A >1.json && relay directory add 1.json")
		t.check(t.node("A.a").Remember(vfs.Default))
	}
	t.run("cp stale.json directory.json && relay admin reload A.a/node.toml") // A file may be merely old.

	t.run(`cp -Rp old/* . && sed -i.bak 's/"commit_ns": 5/"commit_ns": 7/' identities/A.json && relay keys sign A >2.json && relay directory add 2.json`)
	t.expect(1, "relay admin reload A.a/node.toml", "contradicts")
	t.expect(0, "relay keys sign A --config A.a/node.toml >3.json", "make it again")
	t.run("relay directory add 3.json && relay admin reload A.a/node.toml")

	t.run("rm A.a/data/directory") // It no longer knows what had the edit's serial.
	t.check(t.node("A.a").Remember(vfs.Default))
	t.expect(1, "cp old/directory.json . && relay directory add 2.json && relay admin reload A.a/node.toml", "contradicts")
}

func TestRevokingAnotherNodesKeysDoesNotEndADisputeWithTheLostKeyListed(test *testing.T) {
	slow.Test(test)
	const now = "touch -t 202001010000 identities/* && "
	for name, flags := range map[string]string{"both copies replaced it": " --stolen 1h", "two nodes changed keys": ""} {
		test.Run(name, func(test *testing.T) {
			t := newOffice(test)
			t.run("relay keys change A.operator/node.toml" + flags + " >1.json && relay directory add 1.json")
			t.run(now + "relay keys change A.a/node.toml >1.json && relay directory add 1.json")
			lost := t.node("A.operator").Held()
			t.run("rm -r identities A.operator && cp -Rp old/identities . && relay keygen operator A/operator --asset USD --replace --directory old/directory.json")

			t.expect(0, now+"relay keys change A.a/node.toml --stolen 1h >2.json && relay directory add 2.json", "until you have dealt with each", "A/operator")
			t.run("relay check A.a/node.toml")
			t.expect(1, "relay keys sign A", "A/operator", "--replace")
			t.run("rm -r A.operator && relay keygen operator A/operator --asset USD --replace >3.json && relay directory add 3.json")
			t.wantRevoked("3.json", lost...)
			t.run("relay keys sign A")
			t.run("relay check A.operator/node.toml && relay check A.a/node.toml")
		})
	}
}

// Only the entry's note shows whose key the main copy has revoked, and so that the healthy replica is not in doubt.
func TestRevokingOneNodesKeysDuringADisputeLocksNoOtherOut(test *testing.T) {
	slow.Medium(test)
	const now = "touch -t 202001010000 identities/* && "
	t := newOffice(test)
	for _, node := range []string{"A.a", "A.operator"} {
		t.run(now + "relay keys change " + node + "/node.toml >1.json && relay directory add 1.json")
	}
	const replace = "relay keygen operator A/operator --asset USD --replace"
	t.run("rm -r A.operator && " + replace + " >1.json && relay directory add 1.json")
	t.run("rm -r identities && cp -Rp old/identities . && " + replace + " --folder spare --directory old/directory.json")
	t.run(now + "relay keys change A.operator/node.toml --stolen 1h >2.json && relay directory add 2.json")
	t.run("relay check A.a/node.toml")

	t.run("relay keys sign A >3.json && relay directory add 3.json && relay check A.a/node.toml")
	t.run(now + "relay keys change A.a/node.toml --stolen 1h >3.json && relay directory add 3.json")
	t.run("relay keys sign A && relay check A.a/node.toml && relay check A.operator/node.toml")
}

// The backup revokes only a key that the main copy has revoked too, and its serial is the lower.
func TestASecondReplacementOfOneKeyIsRefusedUntilItIsMended(test *testing.T) {
	slow.Medium(test)
	t := newOffice(test)
	t.run(`set -e
		relay keys change N/node.toml --stolen 1h >1.json && touch -t 202001010000 identities/*
		relay directory add 1.json && relay keys change N/node.toml >1.json && relay directory add 1.json`)
	t.check(t.node("A.a").Remember(vfs.Default))
	const replace = "rm -r N && relay keygen notary N --address 127.0.0.1:2 --replace"
	t.run(replace + fromBackup + " >2.json")
	t.expect(1, "relay directory add 2.json", "contradicts")
	t.expect(0, "cp old/directory.json . && relay directory add 2.json && relay admin reload A.a/node.toml", "contradicts")

	t.run(replace + " --identities old/identities --config A.a/node.toml >3.json && relay directory add 3.json")
	if forks, err := t.node("A.a").Forks(); len(forks) > 0 || err != nil {
		t.Errorf("it is mended, and a reload finds forks of %v: %v", forks, err)
	}
}

// Both entries have one serial and revoke one key. The replica has heard the first, which lists the key that is lost.
func TestAForkThatAReloadHasFoundIsNotMendedWithTheLostKeyListed(test *testing.T) {
	slow.Medium(test)
	t := newOffice(test)
	t.run("relay keys change A.operator/node.toml --stolen 1h >1.json && relay directory add 1.json && cp directory.json main.json")
	t.check(t.node("A.a").Remember(vfs.Default))
	lost := t.node("A.operator").Key.Public()

	t.run("rm -r A.operator && relay keygen operator A/operator --asset USD --replace" + fromBackup + " >2.json")
	t.expect(1, "cp old/directory.json . && relay directory add 2.json && relay admin reload A.a/node.toml", "contradicts")
	t.check(t.node("A.a").Remember(vfs.Default))

	// The main copy has its own file of the directory, so only the replica can show it the other entry.
	if out, status := t.try("cp main.json directory.json && relay keys sign A --config A.a/node.toml >3.json"); status != 0 {
		if !strings.Contains(out, "[A/operator]") {
			t.Errorf("it is refused, but not for the operator: %s", out)
		}
	} else if (&directory.Draft{Entry: *t.entry("3.json")}).Node("A/operator").Key == lost {
		t.Error("the entry that was to mend the fork lists the lost key")
	}
}

// The replica is reloaded once with the backup's file, by mistake. It never goes by that entry.
func TestAReplacementThatWasGivenUpDoesNotTakeOverAtTheNextChange(test *testing.T) {
	slow.Medium(test)
	t := newOffice(test)
	t.run("relay keys change A.operator/node.toml >1.json && relay directory add 1.json && cp directory.json main.json")
	t.check(t.node("A.a").Remember(vfs.Default))

	t.run("relay keygen operator A/operator --asset USD --replace --folder spare" + fromBackup + " >2.json")
	t.expect(1, "cp old/directory.json . && relay directory add 2.json && relay admin reload A.a/node.toml", "contradicts")
	t.check(t.node("A.a").Remember(vfs.Default))

	t.run("cp main.json directory.json && touch -t 202001010000 identities/* && relay keys change A.a/node.toml >3.json")
	if (&directory.Draft{Entry: *t.entry("3.json")}).Node("A/operator").Key != t.node("A.operator").Key.Public() {
		t.Error("a routine change of the replica's key has displaced the operator's")
	}
}

// Each copy replaces one replica, and then revokes the key of a different other node.
func TestARevocationAfterTwoReplacementsDoesNotListTheLostKey(test *testing.T) {
	slow.Medium(test)
	const now = "touch -t 202001010000 identities/* old/identities/* && "
	const replace = now + "relay keygen ledger A/a --address 127.0.0.1:1 --replace --folder "
	const revoke = now + "relay keys change A.b/node.toml --stolen 1h --identities old/identities"
	t := newOffice(test)
	t.run(`set -e
		rm directory.json && relay directory add N.json
		relay keygen ledger A/b --address 127.0.0.1:2 >A.3.json
		relay directory add A.*.json && cp -Rp identities directory.json old`)
	t.run(replace + "lost >1.json && relay directory add 1.json")
	t.run(now + "relay keys change A.operator/node.toml --stolen 1h >1.json && relay directory add 1.json")
	lost := t.node("lost").Key.Public()

	t.run("cp directory.json main.json && cp old/directory.json .")
	t.run(replace + "successor --identities old/identities >2.json && relay directory add 2.json")
	t.run(revoke + " >2.json")
	t.run("cp main.json directory.json && " + revoke + " >3.json")
	if (&directory.Draft{Entry: *t.entry("3.json")}).Node("A/a").Key == lost {
		t.Error("the entry that follows both copies lists the lost key")
	}
	t.run("relay directory add 3.json && relay ledger found successor/node.toml && relay check successor/node.toml")
	t.expect(1, "relay keys sign A --identities old/identities", "[A/a]")
}

// The replica's second successor is made from a backup and never used, so the entry lists a key that the first does not hold.
func TestADisputedNodeThatIsNotListedWithItsKeyCanBeGivenANewOne(test *testing.T) {
	slow.Medium(test)
	const now = "touch -t 202001010000 identities/* old/identities/* && "
	const replace = now + "relay keygen ledger A/a --address 127.0.0.1:1 --replace --folder "
	const revoke = now + "relay keys change %s/node.toml --stolen 1h --identities old/identities >3.json && relay directory add 3.json"
	t := newOffice(test)
	t.run(replace + "successor >1.json && relay directory add 1.json")
	t.run(replace + "spare" + fromBackup)
	t.run(fmt.Sprintf(revoke, "A.operator"))
	t.expect(1, now+"relay keys change successor/node.toml --identities old/identities", "the directory lists")

	t.run(fmt.Sprintf(revoke, "successor"))
	t.run("relay ledger found successor/node.toml && relay check successor/node.toml && relay keys sign A --identities old/identities")
	t.expect(1, fmt.Sprintf(revoke, "spare"), "the directory lists") // No longer can a folder that was left behind take its place.
}

// Both copies have replaced the replica, so both have revoked the key in its first folder.
func TestAFolderThatBothBranchesReplacedCannotSettleTheirDispute(test *testing.T) {
	slow.Medium(test)
	const now = "touch -t 202001010000 identities/* old/identities/* && "
	const replace = now + "relay keygen ledger A/a --address 127.0.0.1:1 --replace --folder "
	const revoke = now + "relay keys change %s/node.toml --stolen 1h --identities old/identities >3.json && relay directory add 3.json"
	t := newOffice(test)
	t.run(replace + "successor >1.json && relay directory add 1.json")
	t.run(replace + "spare" + fromBackup + " >2.json")
	t.expect(0, fmt.Sprintf(revoke, "A.operator"), "[A/a]")

	t.expect(1, fmt.Sprintf(revoke, "A.a"), "the directory lists")
	t.run(fmt.Sprintf(revoke, "successor") + " && relay ledger found successor/node.toml && relay check successor/node.toml")
}

// Only the replica remembers the operator's first successor, which is lost. The second comes from a backup.
func TestARevocationSettlesADisputeThatOnlyAnotherNodeShows(t *testing.T) {
	slow.Medium(t)
	settleADisputeByRevoking(t, " --config A.a/node.toml")
}

func TestARevocationSettlesADisputeWithoutTheOtherNodesSettings(t *testing.T) {
	slow.Medium(t)
	settleADisputeByRevoking(t, "")
}

func TestARefusalOverAMistakenFileHoldsUpNothing(test *testing.T) {
	slow.Medium(test)
	const now = "touch -t 202001010000 identities/* && "
	const replace = "relay keygen operator A/operator --asset USD --replace --folder "
	t := newOffice(test)
	t.run(replace + "successor >1.json && relay directory add 1.json")
	t.run(replace + "spare" + fromBackup + " >2.json && relay directory add 2.json" + fromBackup)
	t.expect(1, "relay keys sign A --directory old/directory.json", "[A/operator]")

	t.run(now + "relay keys change A.a/node.toml >3.json && relay directory add 3.json")
	t.run(now + "relay keys change A.a/node.toml --stolen 1h >4.json && relay directory add 4.json")
	if t.entry("4.json").Revoked(t.node("successor").Key.Public().Key()) {
		t.Error("the replica's revocation has ended the operator's key")
	}
	t.expect(0, "echo damage >identities/A.refused && "+now+"relay keys change successor/node.toml --stolen 1h", "A.refused")
}

func TestAnAddThatIsGivenANodeSeesASecondReplacementWithoutNotes(test *testing.T) {
	slow.Medium(test)
	const now = "touch -t 202001010000 identities/* && "
	const replace = now + "relay keygen operator A/operator --asset USD --replace --folder "
	t := newOffice(test)
	t.check(t.node("A.a").Remember(vfs.Default))
	t.run("relay keys change A.a/node.toml --stolen 1h >1.json && relay directory add 1.json")
	t.run(replace + "lost >2.json && relay directory add 2.json")
	t.check(t.node("A.a").Remember(vfs.Default))

	t.run(replace + "successor" + fromBackup + " >3.json")
	identity, err := config.ReadKey(filepath.Join(t.dir, "identities", "A.key"))
	t.check(err)
	e := t.entry("3.json")
	e.Features = nil // As an earlier release signed it.
	e.Signature = identity.Sign(e.Statement())
	t.check(config.WriteJSON(filepath.Join(t.dir, "3.json"), config.Entries{Format: config.Format, Directory: protocol.Directory{Entries: []protocol.Entry{*e}}}))
	t.expect(1, "relay directory add 3.json --config A.a/node.toml", "contradicts")
	const doubt = "do not show whether one was made from an old copy"
	t.expect(1, "cp directory.json main.json && relay directory add 3.json", doubt)
	t.run("cp old/directory.json . && relay directory add 3.json")
	t.expect(1, "relay directory add 2.json", doubt)
	t.run("cmp directory.json main.json") // Its revocations have not waited.
	t.run(now + "relay keys change A.a/node.toml >4.json && relay directory add 4.json --config A.a/node.toml")
}

func settleADisputeByRevoking(test *testing.T, flags string) {
	const replace = "rm -r A.operator && relay keygen operator A/operator --asset USD --replace"
	const sign = "relay keys sign A --identities old/identities --config A.a/node.toml"
	t := newOffice(test)
	t.run(replace + " >1.json && relay directory add 1.json")
	t.check(t.node("A.a").Remember(vfs.Default))
	lost := t.node("A.operator").Key

	t.run("cp old/directory.json . && " + replace + " --identities old/identities >2.json && relay directory add 2.json")
	t.expect(1, sign, "[A/operator]")
	t.run("touch -t 202001010000 old/identities/* && relay keys change A.operator/node.toml --stolen 1h --identities old/identities" + flags + " >3.json")
	t.wantRevoked("3.json", lost)
	t.run("relay directory add 3.json && " + sign)
}

// The operator's key in use is the later of its two successors, but its revocation bears the earlier time.
func TestABackdatedRevocationStillCountsAsTheLastReplacement(test *testing.T) {
	slow.Medium(test)
	t := newOffice(test)
	t.run("relay keygen operator A/operator --asset USD --replace --folder lost" + fromBackup + " >1.json")
	t.run("relay keys change A.operator/node.toml --stolen 24h >2.json && relay directory add 2.json")
	inUse := t.node("A.operator").Key.Public()

	t.run("cp old/directory.json . && relay directory add 1.json && touch -t 202001010000 identities/*")
	t.expect(0, "relay keys change A.a/node.toml --stolen 1h >3.json", "[A/operator]")
	if (&directory.Draft{Entry: *t.entry("3.json")}).Node("A/operator").Key != inUse {
		t.Error("the entry lists the operator's earlier successor, which is lost")
	}
	t.run("relay directory add 3.json") // A revocation must not wait for the dispute to end.
}

func TestAFileThatWasGivenUpHoldsUpNoRoutineChange(test *testing.T) {
	slow.Medium(test)
	const now = "touch -t 202001010000 identities/* && "
	t := newOffice(test)
	t.run("relay keys change A.operator/node.toml --stolen 1h >1.json && relay directory add 1.json && cp directory.json main.json")
	t.check(t.node("A.a").Remember(vfs.Default))
	t.run("relay keygen operator A/operator --asset USD --replace --folder spare" + fromBackup + " >2.json")
	t.expect(1, "cp old/directory.json . && relay directory add 2.json && relay admin reload A.a/node.toml", "contradicts")

	t.run(now + "cp main.json directory.json && relay keys change A.a/node.toml >3.json && relay directory add 3.json")
	t.run("relay keygen ledger A/b --address 127.0.0.1:2 --config A.a/node.toml >4.json && relay directory add 4.json")
	t.expect(1, "relay keys sign A --config A.a/node.toml", "[A/operator]")
	t.expect(0, now+"echo damage >A.a/data/directory-refused.json && relay keys change A.a/node.toml --stolen 1h", "directory-refused.json")
}

func TestAnAddThroughALinkWaitsForItsTurnAtTheTarget(test *testing.T) {
	slow.Medium(test)
	t := newOffice(test)
	t.run("relay keygen notary new --address 127.0.0.1:1 >new.json && ln -s ../directory.json new/link")
	const add = "relay directory add new.json --directory new/link"
	end := files.TakeTurn(t.dir)
	t.expect(137, "timeout -s KILL 0.5 "+add+"; exit $?")
	end()
	t.run(add+" && relay directory", "new")
}
