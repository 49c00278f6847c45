package ledger

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/protocol"
)

// payBeyondABackup returns the backup, and the head of a later payment with its entry. Nobody else remembers that payment.
func (c *cluster) payBeyondABackup() ([]*memdisk.Disk, *protocol.Witness) {
	listed := c.listKeys(1)
	c.goBack(c.backUp())
	c.pay(1)
	c.pass(2 * time.Second)
	old := c.backUp()
	c.pay(1)
	signed := c.leader().replica.leader.signedHead()
	c.kill(c.hosts["wallet"])
	return old, &protocol.Witness{Seen: signed.Head, Signed: signed, Listed: listed}
}

// An earlier release kept no entry with a head.
func TestAReplicaKnowsItsFormerKeyOnAHeadThatComesWithNoEntry(t *testing.T) {
	forEachSize(t, func(c *cluster) {
		old, witness := c.payBeyondABackup()
		signer := c.leader()
		c.listKeys(2, pub("a key from another file"))
		c.goBack(old)
		for c.up().pass(5 * time.Second); len(c.replicas) > 1 && c.leader() == signer; c.up() {
			c.kill(signer)
			c.pass(2 * time.Second)
		}
		c.member("mallory").tell(c.leader(), &protocol.Witness{Signed: witness.Signed})
		c.wantHalted("mallory")
	})
}

func TestAHeadStopsDisksThatAreOlderThanTheTheftOfItsKey(t *testing.T) {
	forEachSize(t, func(c *cluster) {
		old, witness := c.payBeyondABackup()
		c.listKeys(2, witness.Signed.Key)
		for _, late := range []time.Duration{0, time.Minute} {
			c.goBack(old)
			c.await("a leader", time.Minute, func() bool { return c.leader() != nil })
			c.pass(late)
			c.round(c.leader(), "carol", witness)
			c.wantHalted("carol")
		}
	})
}

func TestAStolenKeyStopsNoLedgerThatHasHeardItsMemberOrLoggedTheTheft(t *testing.T) {
	forEachSize(t, func(c *cluster) {
		_, witness := c.payBeyondABackup()
		forged, stolen := *witness.Signed, c.leader().key
		forged.Index += 1000
		forged.Signature, witness.Signed = stolen.Sign(forged.Statement("L")), &forged
		c.listKeys(2, stolen.Public())
		c.goBack(c.backUp())
		c.up().pass(5 * time.Second)
		c.round(c.leader(), "carol", new(protocol.Witness))
		for range 2 {
			c.round(c.leader(), "carol", witness)
			c.round(c.leader(), "mallory", witness)
			c.pass(5 * time.Second)
			c.pay(1)
			c.goBack(c.backUp())
			c.await("a leader", time.Minute, func() bool { return c.leader() != nil })
		}
	})
}

// These two are bug 2412. The ledger serves on meanwhile, and then its loss is named.

func TestAWitnessThatReturnsLateStopsTheLedger(t *testing.T) {
	forEachSize(t, func(c *cluster) {
		old, witness := c.payBeyondABackup()
		c.goBack(old)
		c.up().pass(time.Minute)
		c.member("operator").ok(&protocol.Transfer{Slot: slot(protocol.Mint, "meanwhile"), Payee: "2", Amount: 1})
		c.pass(time.Second)
		c.round(c.leader(), "carol", witness)
		c.wantHalted("carol")
		if era := c.restore(c.replicas[0].backUp(), RestoreOptions{}); !era.Lost(witness.Seen.Time) {
			c.t.Errorf("the restore does not name the loss: %+v", era)
		}
	})
}

// Its head proves nothing, since a thief could have signed it.
func TestAWitnessThatReturnsAfterAFailoverWithAStolenKeysHeadIsNamed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	old, witness := c.payBeyondABackup()
	c.listKeys(2, witness.Signed.Key)
	c.goBack(old)
	c.up().pass(5 * time.Second)
	c.kill(c.leader())
	c.pass(5 * time.Second)
	c.up().member("carol").ok(&protocol.GetBalance{Account: "carol"}) // So that its link stays up.
	c.member("carol").tell(c.leader(), witness)
	c.pass(time.Second)
	if lacks := c.leader().replica.Status().Lacks; !slices.Equal(lacks, []string{"carol"}) {
		t.Errorf("the members that doubt it are %q", lacks)
	}
	if era := c.restore(c.leader().backUp(), RestoreOptions{LostSince: witness.Seen.Time}); !era.Lost(witness.Seen.Time) {
		t.Errorf("the restore does not name the loss: %+v", era)
	}
}
