package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/lab/workload"
)

// untilToldPaid runs until an order's receiver is told that, and returns how long it took.
func (d *disaster) untilToldPaid(t *testing.T, o *order) time.Duration {
	t.Helper()
	began := d.now
	for !slices.Contains(d.received[o], client.Paid) {
		if d.runUntil(d.now.Add(ms / 10)); d.now.Sub(began) > time.Minute {
			t.Fatalf("the receiver is told only %v", d.received[o])
		}
	}
	return d.now.Sub(began)
}

// restoreFromNow takes each ledger's backup now, and returns what destroys those ledgers and restores them.
func (d *disaster) restoreFromNow(ledgers ...string) (destroy func()) {
	var restores []func()
	for _, id := range ledgers {
		d.restored, restores = append(d.restored, id), append(restores, d.backUp(id))
	}
	return func() {
		for _, id := range ledgers {
			d.destroy(id)
		}
		for _, restore := range restores {
			d.after(time.Second, restore)
		}
	}
}

// The backups hold the offer. As the receiver is told, every ledger on the route is destroyed, and every other node loses power.
func TestAPaymentThatWasToldPaidOutlastsARestoreAndAPowerCut(t *testing.T) {
	for receiver, ledgers := range map[string][]string{"A:2": {"A"}, "B:1": {"A", "B"}} {
		attack(t, func(d *disaster) {
			d.keepsFiles = true
			d.send(0, client.Universal, workload.Accept, time.Minute).Receiver = receiver // Its signature has the files synced, so they are not due again.
			o := d.send(500*ms, client.Universal, workload.Accept, time.Minute)
			o.Receiver = receiver
			d.runUntil(d.now.Add(1200 * ms))
			destroy := d.restoreFromNow(ledgers...)
			d.untilToldPaid(t, o)
			destroy()
			for _, m := range append(d.all(config.Connector), d.all(config.Wallet)...) {
				m.kill(synced)
				m.start()
			}
			d.runUntil(d.now.Add(2 * time.Minute))
			if got := d.available(receiver[:1], receiver[2:]) - customerBalance; got != 200 {
				t.Errorf("%s was told that it was paid 200, and has %d", receiver, got)
			}
		})
	}
}

// As the receiver is told, its ledger is destroyed, and every wallet and connector loses its disk. The connector is slow, so it has claimed nothing.
func TestAPaymentThatWasToldPaidOutlastsTheLossOfAllButItsFirstLedger(t *testing.T) {
	attack(t, func(d *disaster) {
		destroy := d.restoreFromNow("B")
		o, c0 := d.send(0, client.Universal, workload.Accept, 5*time.Second), d.named["c0"]
		o.Receiver = "B:1"
		d.at(500*ms, c0.pause)
		d.at(2500*ms, c0.resume)
		d.untilToldPaid(t, o)
		destroy()
		d.forgetAll(0)
		d.runUntil(d.now.Add(2 * time.Minute))
		if got := d.available("B", "1") - customerBalance; got != 100 {
			t.Errorf("the receiver was told that it was paid 100, and has %d", got)
		}
	})
}

func TestASilentOriginDelaysTheNewsOfAPaymentByThreeSeconds(t *testing.T) {
	attack(t, func(d *disaster) {
		o := d.send(0, client.Universal, workload.Accept, time.Minute)
		o.Receiver = "B:1"
		d.at(500*ms, d.named["A/wallet"].pause)
		if took := d.untilToldPaid(t, o) - o.wait; took < 3*time.Second || took > 3200*ms {
			t.Errorf("the receiver is told %v after it has accepted", took)
		}
	})
}
