package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

func TestAConnectorThatIsStarvedBeyondItsGapLosesNothing(t *testing.T) {
	bugs.Open(t, 2406, bugs.Always)
	if lost := starve(t, "15s", true); lost > 0 {
		t.Errorf("c has lost %d", lost)
	}
}

func TestAPaymentWhoseOriginIsDownThroughTheOutageIsBorneByItsSender(t *testing.T) {
	longOutage.play(t, func(d *disaster) {
		d.keepTheOriginDown()
		d.awaitBooks()
		d.unaudited = true
		if d.available("D", "1") != customerBalance+100 {
			t.Fatal("set-up: the receiver is not paid")
		}
		if sender, c3 := d.available("A", "1"), d.available("C", "c3"); sender == customerBalance || c3 != 100_102 {
			t.Errorf("the receiver is paid, the sender has paid %d, and c3 has got %d of its 102", customerBalance-sender, c3-100_000)
		}
	})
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
	bugs.Open(t, 2412, bugs.Always)
	for _, mode := range bothModes {
		rehearse(t, func(d *disaster) {
			d.repeatOnAnOldDisk(mode)
			if got := d.available("B", "1") - customerBalance; got != 100 {
				t.Errorf("in %s mode an order of 100 has paid its receiver %d", mode, got)
			}
		})
	}
}

func TestAReceiverThatWasToldPaidKeepsThePaymentThoughBothWalletsLoseTheirDisks(t *testing.T) {
	flight{ledgers: "AB", lost: "B", answer: 100 * ms, down: 200 * ms, outage: time.Minute}.play(t, func(d *disaster) {
		d.loseEverySignature("AB")
		d.unaudited = true
		if told, got := d.received[d.orders[0]], d.available("B", "1")-customerBalance; slices.Contains(told, client.Paid) && got != 100 {
			t.Errorf("the receiver is told %v, and has got %d of 100", told, got)
		}
	})
}

func TestAConnectorPaysAgainThoughItsDiskAndBothItsLedgersLoseThePrice(t *testing.T) {
	bugs.Open(t, 2990, bugs.Always)
	wantPaidAtALostPrice(t, "BC", config.Pair{From: "B", To: "C", Fee: 9})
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

func TestAKeyPaysOnceThoughTheOperatorWaivesUnknownKeys(t *testing.T) {
	bugs.Open(t, 6050, bugs.Always)
	attack(t, func(d *disaster) {
		o := d.send(time.Second, client.Atomic, workload.Accept, 5*time.Minute)
		o.Receiver = "B:1"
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

// The operator goes on without c0, and dismisses the doubt. c0 then returns with the proof.
func TestAnOrderThatWasDismissedAndToldRefundedIsNotThenPaid(t *testing.T) {
	bugs.Open(t, 6060, bugs.Always)
	attack(t, func(d *disaster) {
		o, c0 := d.send(time.Second, client.Universal, workload.Accept, 20*time.Second), d.named["c0"]
		o.Receiver, d.listener = "B:1", hideSightedSignatures
		d.lose("A", 1500*ms, 4*time.Second, time.Second)
		d.at(4*time.Second, func() { c0.kill(kept) })
		d.at(4500*ms, func() { startEmpty(d.named["A/wallet"]); startEmpty(d.named["B/wallet"]) })
		d.runUntil(d.now.Add(10 * time.Second))
		breaks := func() *protocol.Breaks { return d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks) }
		for _, name := range []string{"c0", restore.UnknownKeys} {
			d.do("A", &protocol.Waive{Era: breaks().Era, Connector: name})
		}
		d.runUntil(d.now.Add(time.Second))
		for _, x := range d.doubts("A") {
			d.do("A", &protocol.Settle{Break: x.ID(), Dismiss: true})
		}
		var told []client.State
		repeat := func() {
			o.answer = nil
			d.order(o)
			if d.runUntil(d.now.Add(5 * time.Second)); o.answer != nil && o.answer.State.Final() {
				told = append(told, o.answer.State)
			}
		}
		repeat()
		c0.start()
		d.runUntil(d.now.Add(5 * time.Second))
		for _, x := range breaks().Breaks {
			d.fundFor("A", x)
			d.do("A", &protocol.Settle{Break: x.ID()})
		}
		if repeat(); len(slices.Compact(told)) != 1 {
			t.Errorf("the sender is told %v", told)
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
