package sim

import (
	"testing"
	"time"

	"example.com/relay/client"
)

// restoreUnevenly pays from A to B, and loses both. A's backup is from before the order, and B's holds the offer.
func restoreUnevenly(t *testing.T, lose, check func(*disaster)) {
	t.Helper()
	flight{ledgers: "AB", answer: 2 * time.Second}.play(t, func(d *disaster) {
		d.keepsFiles = true
		d.lose("A", 0, 6*time.Second, time.Second)
		d.lose("B", 2500*ms, 6*time.Second, time.Second)
		lose(d)
		d.runUntil(d.now.Add(time.Minute))
		if told := d.confirmed[d.orders[0]]; len(told) == 0 || told[0].State != client.Paid {
			t.Fatalf("set-up: the sender is told %+v", told)
		}
		check(d)
		d.unaudited = true
	})
}

func TestAPaymentThatOnlyALaterBackupHoldsIsPutBackFromItsWalletsSignatures(t *testing.T) {
	restoreUnevenly(t, func(d *disaster) {
		d.at(6500*ms, func() { startEmpty(d.named["c1"]) })
	}, func(d *disaster) {
		if got := d.available("B", "1") - customerBalance; got != 100 {
			t.Errorf("the receiver has %d, and B lists %+v", got, d.doubts("B"))
		}
	})
}

func TestARepeatDoesNotPayAReceiverWhomTheSuspenseAccountHasPaid(t *testing.T) {
	restoreUnevenly(t, func(d *disaster) { d.forgetAll(6500 * ms) }, func(d *disaster) {
		d.endDoubts(d.awaitBooks())
		o := d.orders[0]
		o.Deadline, o.answer = d.now.Add(20*time.Second).Time(), nil
		d.order(o)
		d.runUntil(d.now.Add(time.Minute))
		if got := d.available("B", "1") - customerBalance; got != 100 {
			t.Errorf("the receiver has %d, and the repeat is told %+v", got, o.answer)
		}
	})
}
