package connector

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

func TestALossIsTakenOffTheBooksIfItsPayoutIsLostLater(t *testing.T) {
	_, l, _, out := completed(t, protocol.Atomic)
	l.restore("A", nil)
	l.restore("B", nil)
	l.closeSlots(out)
	if e := l.core.(*Connector).Status().Earnings[0]; e.Margin != 0 {
		t.Errorf("both ledgers have lost the payment, and its earnings are %+v", e)
	}
}

// refusedClaim has a connector pay out, and its claim refused. B may lose the payout while the claim waits.
func refusedClaim(t *testing.T, why protocol.Refusal, lostMeanwhile bool) (l *truthfulLedgers, in, out protocol.Escrow) {
	d := newDesk(t, vfs.NewMem())
	in, out = d.heldAndPaid("rent")
	l = start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": new(in), "B": heldAgain(out)})
	l.lie = func(r *protocol.Request, reply *protocol.Reply) {
		if _, claim := r.Body.(*protocol.Claim); claim {
			reply.Refusal = why
			if lostMeanwhile {
				l.escrows["B"] = nil
			}
		}
	}
	l.change("B", out)
	l.lie = nil
	return l, in, out
}

func heldAgain(e protocol.Escrow) *protocol.Escrow {
	e.State, e.Acceptance = protocol.Prepared, nil
	return &e
}

// unpaidFor starts a connector that has lost a payment in each way, and runs a test on it.
func unpaidFor(t *testing.T, test func(t *testing.T, l *truthfulLedgers, in, out protocol.Escrow)) {
	for name, mode := range map[string]protocol.Mode{"atomic": protocol.Atomic, "universal": protocol.Universal} {
		t.Run(name, func(t *testing.T) {
			_, l, in, out := completed(t, mode)
			l.restore("A", nil)
			test(t, l, in, out)
		})
	}
	t.Run("gone before the payout", func(t *testing.T) {
		_, l, in, out := carryAtomic(t)
		l.restore("A", nil)
		l.change("B", out)
		test(t, l, in, out)
	})
	for _, why := range []protocol.Refusal{protocol.NotFound, protocol.Expired} {
		t.Run(string(why), func(t *testing.T) {
			l, in, out := refusedClaim(t, why, false)
			test(t, l, in, out)
		})
	}
}

func TestALossCountsWheneverItsLedgerHasThePayout(t *testing.T) {
	unpaidFor(t, func(t *testing.T, l *truthfulLedgers, _, out protocol.Escrow) {
		for _, kept := range []bool{true, false, false, true, true, false} {
			l.now = l.now.Add(time.Hour)
			if kept {
				l.restore("B", &out)
				l.wantBooks(t, 1, 0, out.Amount)
			} else {
				l.restore("B", nil)
				l.wantBooks(t, 1, 0, 0)
			}
		}
	})
}

func TestALossWhosePayoutIsHeldAgainCountsUnlessThatIsRefunded(t *testing.T) {
	for _, end := range []protocol.State{protocol.Executed, protocol.Refunded} {
		unpaidFor(t, func(t *testing.T, l *truthfulLedgers, _, out protocol.Escrow) {
			l.restore("B", heldAgain(out))
			out.State = end
			if l.change("B", out); end == protocol.Refunded {
				out.Amount = 0
			}
			l.wantBooks(t, 1, 0, out.Amount)
		})
	}
}

func TestAPayoutThatIsLostWhileItsClaimIsRefusedDoesNotCount(t *testing.T) {
	l, _, _ := refusedClaim(t, protocol.Expired, true)
	l.wantBooks(t, 1, 0, 0)
}

// A is restored a second time, from a later backup that has the escrow as held.
func TestALossThatIsForwardedAgainCountsOnce(t *testing.T) {
	_, l, in, out := completed(t, protocol.Universal)
	l.restore("A", nil)
	l.restore("B", nil)
	l.restore("A", heldAgain(in))
	l.wantPayouts(t, 0, "B Prepare")
	l.change("B", *heldAgain(out))
	l.change("B", out)
	l.change("A", in)
	l.restore("B", &out)
	l.wantBooks(t, 1, in.Amount, out.Amount)
}

func TestUnpaidPayoutsAreBoundedAndAskedAboutOneAtATime(t *testing.T) {
	_, l, _, _ := completed(t, protocol.Atomic)
	c := l.core.(*Connector)
	b := c.accounts["B"]
	for i := range 2 * maxPayouts {
		c.keepUnpaid(&debt{onward: protocol.Hash{byte(i), byte(i >> 8)}, paidOn: &b.venue, earned: &receivable{}})
	}
	c.doubtUnpaid(b, b.unpaid.all...)
	if len(b.unpaid.all) != maxPayouts || len(b.unpaid.bySlot) != maxPayouts || b.ledger.Queued() > 1 {
		t.Errorf("it keeps %d in %d slots, and %d questions wait", len(b.unpaid.all), len(b.unpaid.bySlot), b.ledger.Queued())
	}
}

// lostPayout starts a connector that has reported a lost payout in each way, and runs a test on it.
func lostPayout(t *testing.T, test func(t *testing.T, l *truthfulLedgers, in, out protocol.Escrow)) {
	paidFor(t, func(t *testing.T, l *truthfulLedgers, in, out protocol.Escrow) {
		l.restore("B", nil)
		l.closeSlots(out)
		test(t, l, in, out)
	})
	t.Run("unanswered", func(t *testing.T) {
		l, in, out, refuse := unanswered(t)
		in.State = protocol.Executed
		l.change("A", in)
		l.closeSlots(out)
		l.restore("B", nil)
		refuse()
		test(t, l, in, out)
	})
}

func TestALostPayoutCountsOnlyWhileItsLedgerHasIt(t *testing.T) {
	lostPayout(t, func(t *testing.T, l *truthfulLedgers, in, out protocol.Escrow) {
		if len(l.core.(*Connector).Status().Earnings) == 0 {
			t.Fatal("what it was paid is not in its earnings")
		}
		l.wantBooks(t, 0, in.Amount, 0)
		for range 2 {
			l.now = l.now.Add(time.Hour)
			l.restore("B", &out)
			l.wantBooks(t, 0, in.Amount, out.Amount)
			l.now = l.now.Add(time.Hour)
			l.restore("B", nil)
			l.wantBooks(t, 0, in.Amount, 0)
		}
	})
}

func TestALostPayoutIsTakenOffOnceThoughItsIncomingEscrowIsLostToo(t *testing.T) {
	lostPayout(t, func(t *testing.T, l *truthfulLedgers, _, _ protocol.Escrow) {
		l.restore("A", nil)
		l.wantBooks(t, 0, 0, 0)
	})
}

// The incoming escrow is so old that only the takings have it.
func TestALostPayoutIsTakenOffOnceThoughItsTakingIsReadFromDisk(t *testing.T) {
	lostPayout(t, func(t *testing.T, l *truthfulLedgers, _, _ protocol.Escrow) {
		c := l.core.(*Connector)
		a := c.accounts["A"]
		a.received = received{}
		c.takenBack(a, a.takings.open.Takings[0], true, gone)
		l.step("", nil)
		l.wantBooks(t, 0, 0, 0)
	})
}

// B's backup is from before the payout, and A's has the incoming escrow as held.
func TestAPaymentThatIsForwardedAgainCountsOnce(t *testing.T) {
	_, l, in, out := completed(t, protocol.Universal)
	l.restore("B", nil)
	l.restore("A", heldAgain(in))
	l.change("B", *heldAgain(out))
	l.change("B", out)
	l.change("A", in)
	l.wantBooks(t, 0, in.Amount, out.Amount)
}

func TestALossIsTakenOffTheBooksIfALaterBackupHasItsIncomingEscrow(t *testing.T) {
	_, l, in, out := completed(t, protocol.Atomic)
	l.restore("A", nil)
	l.restore("A", &in)
	l.wantBooks(t, 1, in.Amount, out.Amount)
}

func TestALossCountsWheneverItsIncomingEscrowIsGone(t *testing.T) {
	for _, mode := range []protocol.Mode{protocol.Atomic, protocol.Universal} {
		_, l, in, out := completed(t, mode)
		for losses := uint64(1); losses <= 2; losses++ {
			for range 2 {
				l.now = l.now.Add(time.Hour)
				l.restore("A", nil)
				l.wantBooks(t, losses, 0, out.Amount)
			}
			for range 2 {
				l.now = l.now.Add(time.Hour)
				l.restore("A", &in)
				l.wantBooks(t, losses, in.Amount, out.Amount)
			}
		}
	}
}

func TestAPaymentCountsIfLaterBackupsBringItBackAfterItsSlotWasUsedAgain(t *testing.T) {
	bugs.Open(t, 908, bugs.Always)
	d, l, in, out := completed(t, protocol.Universal)
	l.restore("A", nil)
	l.restore("B", nil)
	in2, out2 := in, out
	in2.Terms.Deadline--
	out2.Terms, out2.Expiry, out2.Acceptance = in2.Terms, in2.Terms.Deadline, accepted(in2.Terms)
	d.address(&in2)
	l.change("A", *heldAgain(in2))
	l.change("B", *heldAgain(out2))
	l.change("B", out2)
	l.change("A", in2)
	l.wantBooks(t, 1, in2.Amount, out2.Amount)
	l.now = l.now.Add(time.Hour)
	l.restore("A", &in)
	l.restore("B", &out)
	if e := l.core.(*Connector).Status().Earnings[0]; e.Received != in.Amount || e.Paid != out.Amount {
		t.Errorf("both ledgers have the first payment, and its earnings are %+v", e)
	}
}
