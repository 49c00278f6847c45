package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/workload"
)

func TestARefundedOrderThatTheBackupLacksIsToldRefundedAgain(t *testing.T) {
	attack(t, func(d *disaster) {
		o := d.loseARefund(t, 0, d.cutPower("A/wallet"))
		d.runUntil(d.now.Add(10 * time.Minute))
		if told, refusal := d.read(o); told != client.Refunded {
			t.Errorf("ten minutes after its break was settled, it is told %q (%s)", told, refusal)
		}
	})
}

func TestARefundedOrderIsNotChargedThoughItsWalletsDiskIsLostWithItsLedger(t *testing.T) {
	bugs.Open(t, 7991, bugs.Always)
	attack(t, func(d *disaster) {
		o := d.loseARefund(t, 0, func() { startEmpty(d.named["A/wallet"]) })
		if charged := customerBalance - d.available("A", "1"); charged != 0 {
			t.Errorf("a sender that was told refunded lacks %d, and is told %q", charged, d.stateOf(o))
		}
	})
}

func TestAPaidOrderIsNotRefundedThoughItsWalletsDiskIsLostWithItsLedger(t *testing.T) {
	bugs.Open(t, 7991, bugs.Always)
	attack(t, func(d *disaster) {
		if told := d.stateOf(d.loseAPaidFirstHop(t, func() { startEmpty(d.named["A/wallet"]) })); told == client.Refunded {
			t.Errorf("an order that was paid is told as %q", told)
		}
	})
}

// The backup holds its first hop, and the connector that has the proof is slow to return.
func TestAPaidOrderIsNotListedAsPendingAfterARestore(t *testing.T) {
	bugs.Open(t, 7992, bugs.Always)
	attack(t, func(d *disaster) {
		o := d.send(time.Second, client.Universal, workload.Accept, time.Minute)
		o.Receiver, d.listener = "B:1", hideSightedSignatures
		d.lose("A", 1500*ms, 4*time.Second, time.Second)
		d.forgetAll(4100 * ms)
		d.away("c0", 4200*ms, 20*time.Second)
		if d.runUntil(d.now.Add(10 * time.Second)); len(d.confirmed[o]) != 1 {
			t.Fatalf("set-up: the sender was told %+v", d.confirmed[o])
		}
		var listed client.UnderWay
		d.walletFor(o.Sender).call(func(_ *process, core *wallet.Wallet) { listed, _ = core.UnderWay(o.Sender) })
		if d.runUntil(d.now.Add(time.Second)); slices.ContainsFunc(listed.Payments, func(p client.Payment) bool { return p.State == client.Pending }) {
			t.Error("an order that was paid is listed as pending")
		}
	})
}

// The connector is honest, and only away. The receiver's wallet reports that its customers have had nothing.
func TestAKeyPaysOnceThoughItsReceiversWalletHidesItAfterAWaiver(t *testing.T) {
	bugs.Open(t, 7996, bugs.Always)
	attack(t, func(d *disaster) {
		o := d.send(time.Second, client.Atomic, workload.Accept, 5*time.Minute)
		o.Receiver, d.listener = "B:1", hideReceived
		d.lose("A", 0, 4*time.Second, time.Second)
		d.keepAway(d.named["c0"], 4*time.Second, 7*time.Second)
		d.runUntil(d.now.Add(time.Minute))
		d.order(o)
		d.runUntil(d.now.Add(time.Minute))
		if got := d.available("B", "1") - customerBalance; got != 100 {
			t.Errorf("an order of 100 has paid its receiver %d", got)
		}
	})
}
