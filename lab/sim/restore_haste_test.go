package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// endDoubtAsWalletsStart pays over some ledgers, and restores them to when the payment was held. Its wallets start last, and
// have its signature on disks that take so long. As soon as the guide allows, each operator ends what is listed, by its own records.
func endDoubtAsWalletsStart(t *testing.T, disk time.Duration, ledgers ...string) {
	t.Helper()
	endDoubtInHaste(t, disk, 1500*ms, func(*disaster) {}, ledgers...)
}

// endDoubtInHaste is also given the time of the sender's ledger's backup, and what else happens.
func endDoubtInHaste(t *testing.T, disk, firstBackup time.Duration, also func(*disaster), ledgers ...string) {
	t.Helper()
	attack(t, func(d *disaster) {
		d.keepsFiles = true
		o, last := d.send(time.Second, client.Universal, workload.Accept, 5*time.Minute), ledgers[len(ledgers)-1]
		o.Receiver = last + ":2"
		d.at(4*time.Second, func() { d.named["c0"].kill(empty) })
		d.at(6*time.Second, d.named["c0"].start)
		backup := firstBackup
		for _, l := range ledgers {
			d.lose(l, backup, 4*time.Second, time.Second)
			backup = 1500 * ms
			d.away(l+"/wallet", 4*time.Second, 8*time.Second)
			d.at(7*time.Second, func() { d.named[l+"/wallet"].slowDisk = disk })
		}
		also(d)
		d.runUntil(d.now.Add(8 * time.Second))
		if told := d.confirmed[o]; len(told) == 0 || told[0].State != client.Paid {
			t.Fatalf("set-up: the sender is told %+v", told)
		}
		unfinished := func(l string) bool {
			b := d.do(l, &protocol.GetBreaks{}).Body.(*protocol.Breaks)
			return !b.Open || len(b.Unfinished) > 0 || slices.ContainsFunc(b.Breaks, func(x protocol.Break) bool { return x.Kind == protocol.Blocked })
		}
		for limit := d.now.Add(time.Minute); slices.ContainsFunc(ledgers, unfinished); d.runUntil(d.now.Add(ms)) {
			if d.now > limit {
				t.Fatal("reconciling does not finish")
			}
		}
		for _, l := range ledgers {
			for _, x := range d.doubts(l) {
				toldPaid := x.Payee == "2"
				if toldPaid {
					d.fundFor(l, x)
				}
				d.do(l, &protocol.Settle{Break: x.ID(), Dismiss: !toldPaid})
			}
		}
		d.runUntil(d.now.Add(time.Minute))
		charged, paid := customerBalance-d.available("A", "1"), d.available(last, "2")-customerBalance
		if cost := protocol.Amount(d.confirmed[o][0].Cost); charged != cost || paid != 100 {
			o.answer = nil
			d.order(o)
			d.runUntil(d.now.Add(time.Minute))
			t.Errorf("over %v the sender is charged %d of %d, the receiver has %d, and a repeat is told %+v", ledgers, charged, cost, paid, cmp.Or(o.answer, new(client.Payment)).State)
		}
	})
}

func TestSignaturesOnAQuickDiskComeBeforeTheOperator(t *testing.T) {
	endDoubtAsWalletsStart(t, 0, "A")
	endDoubtAsWalletsStart(t, 0, "A", "B")
}

func TestNoDoubtIsEndedBeforeTheWalletHasReadItsSignatures(t *testing.T) {
	endDoubtAsWalletsStart(t, 300*ms, "A")
	endDoubtAsWalletsStart(t, 300*ms, "A", "B")
}

// The sender's wallet has lost its disk, and the receiver's has the last copy.
func TestNoDoubtIsEndedBeforeTheReceiversWalletHasReadItsSignatures(t *testing.T) {
	for _, firstBackup := range []time.Duration{500 * ms, 1500 * ms} { // The first hop is lost, or frozen.
		endDoubtInHaste(t, 2*time.Second, firstBackup, func(d *disaster) {
			d.at(3900*ms, func() { d.named["A/wallet"].kill(empty) })
		}, "A", "B")
	}
}

func TestAWalletThatRestartsSeeksTheSignatureOfALostFirstHopAgain(t *testing.T) {
	endDoubtInHaste(t, 3*time.Second, 500*ms, func(d *disaster) {
		d.away("A/wallet", 10*time.Second, 11*time.Second)
	}, "A", "B")
}

func TestASilentReceiversWalletKeepsNoEscrowLockedPastAWaiver(t *testing.T) {
	slow.Medium(t)
	attack(t, func(d *disaster) {
		d.send(time.Second, client.Universal, workload.Decline, time.Minute).Receiver = "B:1"
		d.lose("A", 1500*ms, 4*time.Second, time.Second)
		d.at(4*time.Second, func() { d.named["B/wallet"].kill(kept) })
		d.runUntil(d.now.Add(10 * time.Minute))
		progress := d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks)
		if len(progress.Breaks) != 1 || !slices.Equal(progress.Unfinished, []string{"A/wallet"}) {
			t.Fatalf("A has %+v", progress)
		}
		for _, want := range []protocol.Refusal{protocol.Unavailable, protocol.OK} {
			if r := d.do("A", &protocol.Settle{Break: progress.Breaks[0].ID(), Dismiss: true}); r.Refusal != want {
				t.Errorf("a dismissal gets %q, and should %q", r.Refusal, want)
			}
			d.do("A", &protocol.Waive{Era: progress.Era, Connector: "A/wallet"})
		}
		if d.available("A", "1") != customerBalance {
			t.Error("the sender is not refunded")
		}
	})
}
