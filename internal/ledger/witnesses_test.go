package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// backUp copies every replica's disk.
func (c *cluster) backUp() (disks []*memdisk.Disk) {
	for _, h := range c.replicas {
		disks = append(disks, h.backUp())
	}
	return disks
}

// goBack starts every replica from a copy of an old disk, without a word.
func (c *cluster) goBack(disks []*memdisk.Disk) {
	for i, h := range c.replicas {
		c.kill(h)
		h.disk = disks[i]
		h.disk = h.backUp()
	}
	clear(c.leaders)
	for _, h := range c.replicas {
		c.start(h)
	}
}

func (c *cluster) wantHalted(by string) {
	c.t.Helper()
	c.await("every replica to stop", 10*time.Second, func() bool {
		return !slices.ContainsFunc(c.replicas, func(h *host) bool { return h.replica.Status().HaltedBy != by })
	})
	for _, h := range c.replicas {
		if why := h.replica.Unready(); why == nil || !strings.Contains(why.Error(), by+" showed") || h.replica.leader != nil {
			c.t.Fatalf("%s says %v", h.name, why)
		}
	}
}

// unanswered has a member ask for a transfer, and returns whether that is still so.
func (c *cluster) unanswered(name, payer string) func() bool {
	answered := false
	c.member(name).do(&protocol.Transfer{Slot: slot(payer, c.random.Uint64()), Payee: "2", Amount: 1}, func(*protocol.Reply) { answered = true })
	return func() bool { return !answered }
}

func forEachSize(t *testing.T, test func(c *cluster)) {
	t.Parallel()
	for _, replicas := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) { test(newCluster(t, replicas, 0).up()) })
	}
}

// The wallet has gone back with the ledger, and is the first to ask. Only the connector remembers.
func TestALedgerOnOldDisksServesNobodyAndStopsUntilItIsRestored(t *testing.T) {
	forEachSize(t, func(c *cluster) {
		carol := c.member("carol")
		carol.client.Watch(protocol.Watch{}, func(*protocol.Changes) {})
		c.pay(2)
		c.pass(time.Second)
		old := c.backUp()
		c.pay(3)
		c.pass(2 * time.Second)
		c.kill(c.hosts["wallet"])
		carol.host.paused = c.now.Add(400 * ms)
		c.wipeRegistrars()
		c.goBack(old)
		unanswered := c.unanswered("wallet", "1")
		c.wantHalted("carol")
		for _, h := range c.replicas {
			c.powerOff(h, 0)
		}
		c.kill(carol.host) // The stop does not depend on its witness.
		for _, h := range c.replicas {
			c.start(h)
		}
		c.wantHalted("carol")
		if c.pass(time.Minute); !unanswered() || carol.client.Refusal() == nil || c.replicas[0].replica.book.Cursor() != 2 {
			c.t.Fatalf("the ledger has served, or the connector says %v", carol.client.Refusal())
		}

		c.boot(carol.host, carol)
		for _, h := range c.replicas {
			c.round(carol.host, h.name, node.Down{})
		}
		era := c.restore(c.replicas[0].backUp(), RestoreOptions{})
		c.up().pass(5 * time.Second)
		if unanswered() || carol.client.Refusal() != nil || carol.client.Era() != era.ID || !carol.client.Live() || era.Last != 2 {
			c.t.Errorf("after the restore to %+v the connector says %v", era, carol.client.Refusal())
		}
	})
}

// Old disks use the same terms again, and the log has grown past the head and been compacted.
func TestAHeadIsMissedHoweverLongTheLedgerHasGoneOn(t *testing.T) {
	slow.Medium(t)
	forEachSize(t, func(c *cluster) {
		carol := c.member("carol")
		carol.client.Watch(protocol.Watch{}, func(*protocol.Changes) {})
		c.pay(2)
		c.pass(time.Second)
		old, forked := c.backUp(), c.now
		c.pay(3)
		c.pass(2 * time.Second)
		c.kill(c.hosts["wallet"])
		carol.host.paused = c.now.Add(2 * untilCheckpoint)
		c.wipeRegistrars()
		c.goBack(old)
		c.pay(20)
		c.pass(untilCheckpoint)
		c.goBack(c.backUp())
		c.pass(untilCheckpoint)
		c.wantHalted("carol")
		era := c.restore(c.replicas[0].backUp(), RestoreOptions{})
		c.up().pay(1)
		if c.pass(5 * time.Second); era.Kept.Cursor != 2 || !era.Lost(forked) || era.Last != 22 || carol.client.Era() != era.ID {
			c.t.Errorf("the era is %+v, and the connector says %v", era, carol.client.Refusal())
		}
	})
}

func TestAConnectorWitnessesPaymentsThatItHadNoPartIn(t *testing.T) {
	forEachSize(t, func(c *cluster) {
		c.member("carol").watch(protocol.Watch{}, nil)
		c.pass(time.Second)
		old := c.backUp()
		c.member("wallet").ok(&protocol.Transfer{Slot: slot("1", 1), Payee: "2", Amount: 1})
		c.pass(1200 * ms)
		c.kill(c.hosts["wallet"])
		c.goBack(old)
		c.wantHalted("carol")
	})
}

func TestTheRightDisksCanBePutBackAfterTheWrongOnes(t *testing.T) {
	forEachSize(t, func(c *cluster) {
		c.pay(2)
		old := c.backUp()
		c.pay(3)
		c.pass(2 * time.Second)
		right, era := c.backUp(), c.member("wallet").client.Era()
		c.goBack(old)
		c.wantHalted("wallet")
		c.goBack(right)
		c.pay(1)
		c.wantAgreement(6)
		if wallet := c.member("wallet").client; wallet.Era() != era || wallet.Refusal() != nil {
			c.t.Errorf("the wallet says %v", wallet.Refusal())
		}
	})
}

func TestALedgerThatHasLostOnlyItsLastMomentStops(t *testing.T) {
	forEachSize(t, func(c *cluster) {
		c.pay(1)
		old := c.backUp()
		c.pay(1)
		c.goBack(old)
		c.wantHalted("wallet")
	})
}

// listKeys gives the ledger a signed entry, with new keys for its replicas. It revokes any keys that it is given.
func (c *cluster) listKeys(serial uint64, stolen ...protocol.PublicKey) *protocol.Entry {
	e := &protocol.Entry{Identity: pub("L"), Name: "L", Serial: serial, Role: protocol.LedgerRole, Nodes: []protocol.Node{{Name: "operator", Key: pub("operator")}}}
	for _, key := range stolen {
		e.Revocations = append(e.Revocations, protocol.Revocation{Key: key.Key()})
	}
	for _, h := range c.replicas {
		h.key = keyOf(fmt.Sprint(h.name, serial))
		h.held = append(h.held, h.key)
		m := c.directory.Member(h.name)
		m.Key, m.Firm, e.Nodes = h.key.Public(), e, append(e.Nodes, protocol.Node{Name: h.name, Key: h.key.Public()})
	}
	e.Signature = keyOf("L").Sign(e.Statement())
	must(c.t, c.directory.Index())
	return e
}

func TestAHeadStopsALedgerThoughItsKeyHasBeenChanged(t *testing.T) {
	forEachSize(t, func(c *cluster) { c.changeKeysAndGoBack() })
}

func TestAHeadStopsALedgerThoughItsOperatorsKeyHasBeenRevoked(t *testing.T) {
	forEachSize(t, func(c *cluster) { c.changeKeysAndGoBack(pub("operator")) })
}

func TestAHeadStopsALedgerThoughAKeyFromAnotherFileHasBeenRevoked(t *testing.T) {
	forEachSize(t, func(c *cluster) { c.changeKeysAndGoBack(pub("the operator's next")) })
}

// changeKeysAndGoBack wants the ledger to stop for a head from before the change.
func (c *cluster) changeKeysAndGoBack(stolen ...protocol.PublicKey) {
	c.listKeys(1)
	c.goBack(c.backUp())
	wallet := c.member("wallet")
	wallet.set = ledgerclient.NewSet(c.directory, &wallet.out)
	wallet.client = wallet.set.Of("L")
	c.pay(1)
	old := c.backUp()
	c.pay(1)
	c.pass(2 * time.Second)
	c.listKeys(2, stolen...)
	c.goBack(old)
	c.wantHalted("wallet")
}

func TestAFormerKeyStopsNoLedgerUnlessItWasAReplicasAndIsNotStolen(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	h := c.replicas[0]
	beforeTheft, inStolenFile := c.listKeys(1), keyOf(h.name+"1")
	c.listKeys(2)
	stolen := h.key.Public()
	afterTheft := c.listKeys(3, stolen)
	former := h.key
	c.listKeys(4, stolen)
	forged := *afterTheft
	forged.Nodes = []protocol.Node{{Name: h.name, Key: pub("mallory")}}
	c.up().pay(1)
	show := func(key protocol.PrivateKey, listed *protocol.Entry) {
		s := &protocol.SignedHead{Head: h.replica.book.History().Head(), Key: key.Public()}
		s.Index += 100
		s.Signature = key.Sign(s.Statement("L"))
		c.member("mallory").tell(h, &protocol.Witness{Signed: s, Listed: listed})
		c.pass(time.Second)
	}
	show(inStolenFile, beforeTheft)
	show(inStolenFile, afterTheft)
	show(keyOf("operator"), afterTheft)
	show(keyOf("mallory"), &forged)
	c.pay(1)
	show(former, afterTheft)
	c.wantHalted("mallory")
}

// An earlier release signed a head only once a second, so the witness of a later one alone refuses the ledger.
func TestAMemberRefusesALedgerThatLacksAnUnsignedHead(t *testing.T) {
	forEachSize(t, func(c *cluster) {
		c.pay(1)
		c.pass(1050 * ms)
		c.member("wallet").unsigned = true
		c.pay(1)
		c.pass(150 * ms)
		old, lost := c.backUp(), c.now
		c.pay(1)
		c.goBack(old)
		unanswered, wallet := c.unanswered("wallet", "1"), c.member("wallet").client
		c.pass(10 * time.Second)
		c.member("carol").ok(&protocol.Transfer{Slot: slot("carol", 1), Payee: "1", Amount: 1})
		c.member("carol").ok(&protocol.Transfer{Slot: slot("carol", 2), Payee: "1", Amount: 1})
		if s := c.leader().replica.Status(); !unanswered() || wallet.Refusal() == nil || !slices.Equal(s.Lacks, []string{"wallet"}) {
			c.t.Fatalf("the wallet says %v, and the ledger %+v", wallet.Refusal(), s)
		}
		c.pass(time.Second)
		c.restore(c.replicas[0].backUp(), RestoreOptions{})
		if c.up().pass(5 * time.Second); !unanswered() {
			c.t.Fatal("the wallet takes an era that does not declare its loss")
		}
		c.restore(c.replicas[0].backUp(), RestoreOptions{LostSince: lost})
		if c.up().pass(5 * time.Second); unanswered() || wallet.Refusal() != nil {
			c.t.Errorf("after the loss is declared, the wallet says %v", wallet.Refusal())
		}
	})
}

func TestADiskFromBeforeAnEraOrOfAnAbandonedOneIsRefused(t *testing.T) {
	forEachSize(t, func(c *cluster) {
		c.pay(2)
		c.pass(time.Second)
		before := c.backUp()
		c.restore(before[0], RestoreOptions{})
		c.up().pay(5)
		c.pass(time.Second)
		abandoned := c.backUp()
		c.restore(before[0], RestoreOptions{})
		c.up().pay(1)
		c.pass(2 * time.Second)
		for _, disks := range [][]*memdisk.Disk{before, abandoned} {
			c.goBack(disks)
			c.wantHalted("wallet")
		}
	})
}

func TestAnImageFromBeforeTheFirstStartIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	image := c.backUp()
	c.up().pay(1)
	c.pass(2 * time.Second)
	c.goBack(image)
	c.wantHalted("wallet")
}

func TestALoneReplicaFoundsItsLedgerOnlyOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	c.pay(1)
	h := c.replicas[0]
	c.kill(h)
	if MarkFirstStart(h.disk, h.data) == nil {
		t.Error("a folder with a log is marked for a first start")
	}
	must(t, h.disk.RemoveAll("/data/replica"))
	for _, disk := range []*memdisk.Disk{h.disk, memdisk.New()} {
		h.disk = disk
		for range 2 {
			if _, err := c.open(h, c.options); !errors.Is(err, ErrNeverFounded) {
				t.Errorf("opening it gives %v", err)
			}
		}
	}
}

func TestAHostileMemberCannotStopASoundLedger(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	mallory, stolen := c.member("mallory"), keyOf("an old key")
	for _, h := range c.replicas {
		c.directory.Member(h.name).Firm.Revocations = []protocol.Revocation{{Key: stolen.Public().Key()}}
	}
	// It gathers true heads: of several leaders, of a history that was lost, and of an era that was abandoned.
	gather := func() {
		c.pay(2)
		mallory.ask(&protocol.Probe{})
		c.pass(2 * time.Second)
	}
	gather()
	backup := c.replicas[0].backUp()
	for range 2 {
		gather()
		c.restore(backup, RestoreOptions{})
		c.up()
	}
	for range 3 {
		gather()
		c.kill(c.leader())
		c.up()
	}
	c.pass(untilCheckpoint)
	heads := heard[*protocol.SignedHead](mallory)
	ahead := c.leader().replica.book.History().Head()
	ahead.Index += 100
	sign := func(key protocol.PrivateKey, ledger string) *protocol.SignedHead {
		s := &protocol.SignedHead{Head: ahead, Key: key.Public()}
		s.Signature = key.Sign(s.Statement(ledger))
		return s
	}
	altered := *heads[len(heads)-1]
	altered.Index += 100
	for _, s := range append(heads, nil, &altered, sign(keyOf("mallory"), "L"), sign(keyOf("operator"), "L"), sign(keyOf("L/0"), "M"), sign(stolen, "L")) {
		mallory.tell(c.leader(), &protocol.Witness{Seen: ahead, Signed: s})
		c.pass(time.Second)
		c.pay(1)
	}
	if s := c.leader().replica.Status(); len(heads) < 6 || s.RevokedHeads != 1 || !slices.Equal(s.Lacks, []string{"mallory"}) {
		t.Errorf("after %d true heads, its status is %+v", len(heads), s)
	}
	mallory.tell(c.leader(), &protocol.Witness{Signed: sign(keyOf("L/0"), "L")})
	c.wantHalted("mallory") // So the others were refused for their signatures alone.
}

func TestADeposedLeaderDoesNotJudgeItsSuccessorsHead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	old, wallet := c.leader(), c.member("wallet")
	old.cut = true
	c.await("another leader", time.Minute, func() bool { return c.leader() != old })
	c.pay(1)
	head := &protocol.SignedHead{Head: c.leader().replica.book.History().Head(), Key: c.leader().key.Public()}
	head.Signature = c.leader().key.Sign(head.Statement("L"))
	if old.replica.leader == nil || old.replica.book.History().Has(head.Head) {
		t.Fatal("it has already stepped down, or has the head, so this tests nothing")
	}
	wallet.tell(old, &protocol.Witness{Seen: head.Head, Signed: head})
	c.pass(100 * ms)
	old.cut = false
	c.pass(5 * time.Second)
	c.pay(1)
	c.wantAgreement(2)
	if lacking := heard[*protocol.Lacking](wallet); len(lacking) > 0 {
		t.Errorf("the wallet is told %+v", lacking[0])
	}
}

func TestOnlyNewWorkWaitsForAWitnessAndOnlyAfterEveryReplicaHasStarted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	c.directory.Ledger("L").MessageMS = 250
	c.genesis.Accounts = append(c.genesis.Accounts, config.Account{Name: colluders[0], Owner: pub(colluders[0])})
	c.up().pay(1)
	carol := c.member("carol")
	took := func(f func()) time.Duration {
		c.await("a leader", time.Minute, func() bool { return c.leader() != nil })
		began := c.now
		f()
		return c.now.Sub(began)
	}
	c.goBack(c.backUp())
	if claim := took(func() { carol.want(protocol.NotFound, &protocol.Claim{}) }); claim > 100*ms {
		t.Errorf("a claim waited %v for a connector that is down", claim)
	}
	if wait := took(func() { c.pay(1) }); wait < time.Second || wait > 1600*ms {
		t.Errorf("a payment waited %v for a connector that is down", wait)
	}
	c.pass(time.Second)
	c.kill(c.leader())
	if wait := took(func() { c.pay(1) }); wait > 100*ms {
		t.Errorf("after a failover, a payment waited %v", wait)
	}
	c.member(colluders[0])
	c.goBack(c.backUp())
	if wait := took(func() { c.pay(1) }); wait > 100*ms {
		t.Errorf("with every witness up, a payment waited %v", wait)
	}
}

func TestEveryReplyFollowsAHeadThatCoversIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	var head protocol.Head
	wallet, replies := c.member("wallet"), 0
	wallet.hear = func(_ string, input any) {
		switch m := input.(type) {
		case *protocol.SignedHead:
			head = m.Head
		case *protocol.Reply:
			if e, ok := m.Body.(*protocol.Escrow); ok {
				if replies++; e.Cursor > head.Cursor {
					t.Errorf("the change at %d follows the head %+v", e.Cursor, head)
				}
			}
		}
	}
	for i := range uint64(500) {
		wallet.do(&protocol.Transfer{Slot: slot("1", i), Payee: "carol", Amount: 1}, nil)
		c.pass(ms / 4)
	}
	c.await("the replies", time.Minute, func() bool { return replies == 500 })
}
