package directory

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/protocol"
)

func TestNoEntryFromAnOldCopyBringsARevokedKeyBack(t *testing.T) {
	firm := connector("C")
	r := register(t, firm)
	backup := Edit(firm.Entry, firm.Signer())
	firm.Replace("C", key("next"), 1)
	r, _ = r.With(entries(firm.Sign()), Peer)
	backup.Sign()
	later := backup.Sign()
	for _, from := range []Source{Peer, Operator, Self, Editor} {
		if next, _ := r.With(entries(later), from); next != r {
			t.Errorf("it is taken from source %d", from)
		}
	}

	firm.Join(&later)
	if next, err := r.With(entries(firm.Sign()), Peer); next == r || firm.Serial <= later.Serial {
		t.Errorf("an entry that follows both is refused: %v", err)
	}
}

// A firm signs from two copies of its offline folder, and gives each entry to a node that has yet to hear of the other.
func TestARevocationSpreadsPastARivalWithItsSerial(t *testing.T) {
	firm := connector("C")
	r := register(t, firm)
	backup := Edit(firm.Entry, firm.Signer())
	firm.Replace("C", key("next"), 1)
	revoking, _ := r.With(entries(firm.Sign()), Operator)
	rival, _ := r.With(entries(backup.Sign()), Operator)
	c := newChain(revoking, rival)
	if c.pass(time.Minute); !c.last().Firm("C").Entry.Revoked(key("C").Public().Key()) {
		t.Error("the revocation has not crossed an honest link in a minute")
	}
}

// Each branch revokes a key that the other grants, and one has gone further. Nodes that have neither stand between and beyond.
func TestTheRevocationsOfBothRivalsHoldEverywhereUntilAnEntryFollowsBoth(t *testing.T) {
	firm := connector("C")
	firm.Change("C", key("second"), 1e15, time.Hour)
	firm.Change("C", key("third"), 1e15, time.Hour)
	firm.Sign()
	r := register(t, firm)
	backup := Edit(firm.Entry, firm.Signer())
	firm.Revoke(key("C").Public().Key(), 1)
	backup.Revoke(key("second").Public().Key(), 1)
	backup.Sign()
	one, _ := r.With(entries(firm.Sign()), Operator)
	other, _ := r.With(entries(backup.Sign()), Operator)
	c := newChain(one, r, other, r)
	c.pass(20 * time.Second)
	for i, n := range c.nodes {
		recalled, err := New(r.Keeper, nil).With(n.Held().All(), Self)
		if err != nil || recalled.listing().Digest != n.Held().listing().Digest {
			t.Errorf("node %d recalls another entry after a restart: %v", i, err)
		}
		for _, held := range []*Register{n.Held(), recalled} {
			if e := held.Firm("C").Entry; !e.Revoked(key("C").Public().Key()) || !e.Revoked(key("second").Public().Key()) {
				t.Errorf("node %d has only the revocations %v", i, e.Revocations)
			}
		}
	}

	firm.Join(&backup.Entry)
	c.nodes[0].Take(c.now, "", entries(firm.Sign()))
	c.pass(time.Minute)
	sent := c.sent
	if c.pass(time.Minute); c.sent > sent || len(c.last().Signed("C")) != 1 || c.last().Firm("C").Entry.Serial != firm.Serial {
		t.Errorf("after it was mended, nodes sent %d messages and the last holds %d entries", c.sent-sent, len(c.last().Signed("C")))
	}
}

func TestARivalBringsItsSuccessorButNeverLeavesANodeWithNoKey(t *testing.T) {
	firm := connector("C")
	r := register(t, firm)
	backup, hostile := Edit(firm.Entry, firm.Signer()), Edit(firm.Entry, firm.Signer())
	r, _ = r.With(entries(backup.Sign()), Peer)
	firm.Replace("C", key("next"), 1)
	rival := firm.Sign()
	forged := rival
	forged.Signature = protocol.Signature{}
	if next, _ := r.With(entries(forged), Peer); next != r {
		t.Error("a forged rival is taken")
	}
	if !r.Introduces(&rival, key("next").Public()) {
		t.Error("the successor cannot introduce itself")
	}
	r, _ = r.With(entries(rival), Peer)
	if e := r.Firm("C").Entry; e.Nodes[0].Key != key("next").Public() || e.Newest(protocol.Signing, protocol.Never).Key != key("next").Public().Key() {
		t.Errorf("the node has the key %v", e.Nodes[0].Key)
	}
	hostile.Revoke(key("next").Public().Key(), 1)
	if next, _ := r.With(entries(hostile.Sign()), Peer); next != r {
		t.Error("rivals that revoke each other's keys are joined")
	}
}

func TestJoiningAnOldCopyPushesOutNoLaterRevocation(t *testing.T) {
	firm := ledger(key("identity"))
	revoke := func(from, to int) protocol.Entry {
		for i := from; i < to; i++ {
			firm.Revoke(key(fmt.Sprint(i)).Public().Key(), 1)
		}
		return firm.Sign()
	}
	old := revoke(0, maxRevocations)
	latest := revoke(maxRevocations, 2*maxRevocations-1)
	for _, pair := range [][2]protocol.Entry{{old, latest}, {latest, old}} {
		d := Edit(pair[0], firm.Signer())
		if d.Join(&pair[1]); !slices.Equal(d.Sign().Revocations, latest.Revocations) {
			t.Errorf("entry %d, joined with %d, does not keep the latest revocations", pair[0].Serial, pair[1].Serial)
		}
	}
}

// secondReplacement has the main copy replace both of a ledger's nodes, and a backup then replace the second again.
func secondReplacement() (first, latest, fromBackup protocol.Entry) {
	firm := Edit(protocol.Entry{Name: "L", Role: protocol.LedgerRole}, key("L"))
	firm.Add(protocol.Node{Name: "L/a"}, key("a"))
	firm.Add(protocol.Node{Name: "L/b"}, key("b"))
	first = firm.Sign()
	firm.Replace("L/a", key("a's successor"), 1)
	firm.Sign()
	firm.Replace("L/b", key("lost"), 2)
	backup := Edit(first, key("L"))
	backup.Replace("L/b", key("b's successor"), 3)
	return first, firm.Sign(), backup.Sign()
}

func TestASecondReplacementAmongOthersShowsToANodeThatRemembersTheFirstEntry(t *testing.T) {
	if first, latest, fromBackup := secondReplacement(); !Contradicts(&fromBackup, []*protocol.Entry{&latest, &first}) {
		t.Error("the backup's entry passes for an ancestor")
	}
}

func TestASecondReplacementAmongOthersShowsBesideTheLatestEntryAlone(t *testing.T) {
	if _, latest, fromBackup := secondReplacement(); !Contradicts(&fromBackup, []*protocol.Entry{&latest}) {
		t.Error("the backup's entry passes for an ancestor")
	}
}

func TestASecondReplacementAmongOthersShowsInEntriesWithoutNotes(t *testing.T) {
	_, latest, fromBackup := secondReplacement()
	if latest.Features, fromBackup.Features = nil, nil; !MayContradict(&fromBackup, []*protocol.Entry{&latest}) || !MayContradict(&latest, []*protocol.Entry{&fromBackup}) {
		t.Error("the backup's entry passes for an ancestor")
	}
	first, _, _ := secondReplacement()
	if MayContradict(&latest, []*protocol.Entry{&first}) {
		t.Error("a true ancestor is doubted")
	}
}
