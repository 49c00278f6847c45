package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// The ledgers are away until the deadline, and the receiver has declined or never seen the offer. No hop before the last is near its expiry.
func TestAPaymentThatCannotGoOnAfterARestoreIsRefundedBeforeItsExpiry(t *testing.T) {
	for _, loss := range [][2]string{{"ABC", "B"}, {"ABC", "C"}, {"ABCD", "BC"}, {"ABCD", "BCD"}, {"ABCD", "BD"}} {
		t.Run(fmt.Sprint(loss), func(t *testing.T) {
			flight{ledgers: loss[0], lost: loss[1], answer: 600 * ms, down: 500 * ms, outage: 2600 * ms}.play(t, func(d *disaster) {
				d.orders[0].action = workload.Decline
				d.runUntil(d.end.Add(5 * time.Second))
				for _, e := range d.readBooks().all {
					if e.State == protocol.Prepared || e.State == protocol.Refunded && d.named[e.Payee] != nil && e.SettledAt >= e.Expiry {
						t.Errorf("%s has %s", e.ledger, describe(&e.Escrow))
					}
				}
				holdsOrOwes := func(x protocol.Break) bool { return x.Kind != protocol.InDoubt || x.Frozen() }
				for _, id := range d.restored {
					if r := d.do(id, &protocol.GetBreaks{}).Body.(*protocol.Breaks); len(r.Unfinished) > 0 || slices.ContainsFunc(r.Breaks, holdsOrOwes) {
						t.Errorf("the operator of %s is told %+v", id, r)
					}
				}
			})
		})
	}
}

// The receiver is paid, and c3 has claimed. c2 is away until the first two hops have expired, and c3 until the sender has its answer.
func TestASenderIsNotToldThatNobodySignedByALedgerThatHasLostTheHop(t *testing.T) {
	flight{ledgers: "ABCD", lost: "D", answer: 600 * ms, down: time.Second, outage: time.Second}.play(t, func(d *disaster) {
		d.unaudited, d.spec.signedLost = true, true
		d.at(1500*ms, d.named["c2"].pause)
		d.at(1500*ms, d.named["A/wallet"].pause)
		d.at(2*time.Second, d.named["c3"].pause)
		d.at(4*time.Second, d.named["A/wallet"].resume)
		d.at(40*time.Second, d.named["c2"].resume)
		d.at(40*time.Second, d.named["c3"].resume)
		d.runUntil(d.end.Add(10 * time.Second))
		if got := d.available("D", "1") - customerBalance; got != 100 {
			t.Fatalf("set-up: the receiver has had %d", got)
		}
		if told := d.orders[0].answer; told.State != client.Refunded || string(told.Failure.Code) != string(protocol.Stalled) {
			t.Errorf("the receiver is paid, and its sender is told %s: %s", told.State, told.Failure.Code)
		}
	})
}
