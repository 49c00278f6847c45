package ledger

import (
	"testing"
	"time"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

func TestASoundMajorityServesUnattendedThoughOneOfItWasDemoted(t *testing.T) {
	t.Parallel()
	c := withADemotedSurvivor(t)
	unanswered := c.unanswered("wallet", "1")
	if c.pass(time.Minute); unanswered() {
		t.Error("two sound replicas of three have been in touch for a minute, and a transfer has no answer")
	}
}

// Only one disk is old. The replica that missed the transfer is sound, and the third is down with the only caller that saw it.
func TestAWrongVouchLosesNoConfirmedTransfer(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	c.pass(time.Second)
	leader, behind := c.leader(), c.follower()
	stale := c.without(leader, behind)[0]
	old := stale.backUp()
	c.kill(behind)
	wallet := c.member("wallet")
	wallet.ok(transfer("rent"))
	confirmed := wallet.ok(&protocol.GetBalance{Account: "2"}).(*protocol.Balance).Available
	for _, h := range []*host{wallet.host, leader, stale} {
		c.kill(h)
	}
	clear(c.leaders)
	stale.disk = old
	c.startWith(stale, Options{Vouched: true})
	c.startWith(behind, Options{Vouched: true})
	c.member("operator").do(&protocol.GetBalance{Account: "2"}, func(r *protocol.Reply) {
		if b, ok := r.Body.(*protocol.Balance); ok && b.Available != confirmed {
			t.Errorf("the ledger confirmed a balance of %d, and now serves %d", confirmed, b.Available)
		}
	})
	c.pass(30 * time.Second)
}

// Each cluster is one site's view of the same history. A majority were moved in turn, and the two sites are then cut off from each other.
func TestAWrongWordThatTheOtherMachinesAreOffMakesNoSecondLedger(t *testing.T) {
	bugs.Open(t, 6053, bugs.Always)
	oldSite, newSite := newCluster(t, 3, 0).up(), newCluster(t, 3, 0).up()
	left := oldSite.moveInTurn(oldSite.replicas[:2])
	newSite.moveInTurn(newSite.replicas[:2])
	newSite.sever(newSite.replicas[2])
	newSite.setRegistrarsDown(true)
	for _, h := range oldSite.replicas[:2] {
		oldSite.kill(h)
	}
	for i, h := range oldSite.replicas[:2] {
		h.place, h.disk = "", left[i]
		oldSite.startWith(h, Options{OldMachinesOff: true})
	}
	confirmed := 0
	for i, c := range []*cluster{oldSite, newSite} {
		c.member("wallet").do(&protocol.Transfer{Slot: slot("1", i), Payee: "carol", Amount: opening * 2 / 3}, func(r *protocol.Reply) {
			if r.Refusal == protocol.OK {
				confirmed++
			}
		})
		c.pass(20 * time.Second)
	}
	if confirmed != 1 {
		t.Errorf("two thirds of an account's balance was spent at %d sites", confirmed)
	}
}

// The copies are made just after a head was lodged, and the ledger dies before it lodges the next.
func TestALedgerWhoseDisksGoBackByUnderASecondServesNoOldBalance(t *testing.T) {
	bugs.Open(t, 7920, bugs.Always)
	c := newCluster(t, 3, 0).up()
	c.pass(2 * time.Second)
	c.pay(1)
	old := c.backUp()
	c.pay(1)
	c.kill(c.hosts["wallet"])
	c.goBack(old)
	c.member("operator").do(&protocol.GetBalance{Account: "1"}, func(r *protocol.Reply) {
		if b, ok := r.Body.(*protocol.Balance); ok && b.Available != opening-2 {
			t.Errorf("the ledger confirmed two transfers, and now has %d", opening-b.Available)
		}
	})
	c.pass(30 * time.Second)
}

func TestASoundMajorityServesUnattendedThoughTheThirdNeverReturnsFromAPowerCut(t *testing.T) {
	bugs.Open(t, 7921, bugs.Always)
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	c.pass(2 * time.Second)
	for _, h := range c.replicas {
		c.powerOff(h, 0)
	}
	for _, h := range c.replicas[:2] {
		c.start(h)
	}
	unanswered := c.unanswered("wallet", "1")
	if c.pass(time.Minute); unanswered() {
		t.Error("two sound replicas of three have been in touch for a minute, and a transfer has no answer")
	}
}
