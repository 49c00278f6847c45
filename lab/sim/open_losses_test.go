package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// No signature reaches the connector or the origin, from any side.
func TestAConnectorThatIsStarvedBeyondItsGapLosesNothing(t *testing.T) {
	bugs.Open(t, 2406, bugs.Always)
	if lost := starve(t, "15s", true); lost > 0 {
		t.Errorf("c has lost %d", lost)
	}
}

func TestAPaymentThatAConnectorHidesReachesItsReceiverOnce(t *testing.T) {
	bugs.Open(t, 2408, bugs.Always)
	attack(t, func(d *disaster) {
		d.repeatAHiddenPayment()
		if got := d.available("B", "1") - customerBalance; got != 100 {
			t.Errorf("an order of 100 has paid its receiver %d", got)
		}
	})
}

func TestAKeyPaysOnceThoughItsLedgerGoesBackWhileEveryWitnessIsDown(t *testing.T) {
	for _, mode := range bothModes {
		rehearse(t, func(d *disaster) {
			d.repeatOnAnOldDisk(mode)
			if got := d.available("B", "1") - customerBalance; got != 100 {
				t.Errorf("in %s mode an order of 100 has paid its receiver %d", mode, got)
			}
		})
	}
}

// The signature reaches no other firm in the three seconds for which the receiver's news waits, and every copy is then destroyed.
func TestAReceiverThatWasToldPaidKeepsThePaymentThoughBothWalletsLoseTheirDisks(t *testing.T) {
	bugs.Open(t, 2991, bugs.Always)
	flight{ledgers: "AB", lost: "B", answer: 100 * ms, down: toldAlone, outage: time.Minute}.play(t, func(d *disaster) {
		d.loseEverySignature("AB")
		d.unaudited = true
		if told, got := d.received[d.orders[0]], d.available("B", "1")-customerBalance; slices.Contains(told, client.Paid) && got != 100 {
			t.Errorf("the receiver is told %v, and has got %d of 100", told, got)
		}
	})
}

func TestAPaidPaymentWithinOneLedgerOutlastsARestoreAndTheLossOfItsWalletsDisk(t *testing.T) {
	bugs.Open(t, 2991, bugs.Always)
	restoreLocalOffer(t, workload.Accept, 2500*ms, func(d *disaster) {
		d.forgetTheLocalOffer()
		d.unaudited = true
		if told, got := d.received[d.orders[0]], d.available("A", "2")-customerBalance; slices.Contains(told, client.Paid) && got != 100 {
			t.Errorf("the receiver is told %v, and has got %d of 100", told, got)
		}
	})
}

func TestAConnectorPaysAgainAtAPriceThatItTracedWhileAThiefHadItsKey(t *testing.T) {
	bugs.Open(t, 3073, bugs.Always)
	restoreAfterATheft(t, 5*time.Second, paidOnce)
}

func TestAConnectorThatWasFrozenPaysNothingOutAfterARestore(t *testing.T) {
	bugs.Open(t, 6020, bugs.Always)
	attack(t, func(d *disaster) {
		d.lose("B", 0, 4*time.Second, time.Second)
		d.runUntil(d.now.Add(time.Second))
		freeze := &protocol.Administer{Slot: protocol.SlotOf(protocol.Mint, "order"), Account: "c0", Act: protocol.Freeze, Note: []byte("order")}
		if r := d.do("B", freeze); r.Refusal != protocol.OK {
			t.Fatalf("set-up: the freeze gets %q", r.Refusal)
		}
		d.send(20*time.Second, client.Atomic, workload.Accept, 20*time.Second).Receiver = "B:1"
		d.runUntil(d.now.Add(time.Minute))
		if paid := 100_000 - d.available("B", "c0"); paid != 0 {
			t.Errorf("%d has left the account that the operator froze", paid)
		}
	})
}

// The offer is declined after the backup. Every node is up, and has its disk.
func TestADeclinedUniversalEscrowThatARestoreHoldsAgainIsRefundedByItsExpiry(t *testing.T) {
	bugs.Open(t, 6380, bugs.Always)
	attack(t, func(d *disaster) {
		d.send(time.Second, client.Universal, workload.Decline, 20*time.Second).Receiver = "B:1"
		d.lose("A", 1500*ms, 4*time.Second, time.Second)
		d.runUntil(d.now.Add(10 * time.Minute))
		if locked := customerBalance - d.available("A", "1"); locked != 0 {
			t.Errorf("ten minutes later the sender lacks %d, and A lists %d escrows as in doubt", locked, len(d.doubts("A")))
		}
	})
}

func TestAKeyPaysOnceThoughTheOperatorOpensWithAnUntracedPayment(t *testing.T) {
	bugs.Open(t, 7940, bugs.Always)
	attack(t, func(d *disaster) {
		d.leaveOutStubs(true)
		o := d.send(time.Second, client.Atomic, workload.Accept, 5*time.Minute)
		d.lose("A", 0, 6*time.Second, time.Second)
		d.lose("B", 0, 6*time.Second, time.Second)
		d.waiveKeys("B", 10*time.Second)
		d.waiveKeys("A", 20*time.Second)
		d.runUntil(d.now.Add(time.Minute))
		d.order(o)
		d.runUntil(d.now.Add(time.Minute))
		if got := d.available("C", "1") - customerBalance; got != 100 {
			t.Errorf("an order of 100 has paid its receiver %d", got)
		}
	})
}
