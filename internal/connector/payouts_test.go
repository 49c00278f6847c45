package connector

import (
	"slices"
	"testing"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// A's backup has the escrow as held, and the old verdict executes it again. B's is from before the payout.
func TestAPayoutThatARestoreHasLostIsMadeAgainIfWeArePaidForIt(t *testing.T) {
	_, l, in, _ := carryAtomic(t)
	l.restore("A", &in)
	in.State = protocol.Executed
	l.change("A", in)
	if l.restore("B", nil); !slices.Contains(l.commands, "B Prepare") {
		t.Errorf("it keeps the sender's money, and sends %q", l.commands)
	}
}

// paidFor starts a connector that has been paid for a payout in each way, and runs a test on it.
func paidFor(t *testing.T, test func(t *testing.T, l *truthfulLedgers, in, out protocol.Escrow)) {
	for name, mode := range map[string]protocol.Mode{"atomic": protocol.Atomic, "universal": protocol.Universal} {
		t.Run(name, func(t *testing.T) {
			_, l, in, out := completed(t, mode)
			test(t, l, in, out)
		})
	}
	t.Run("held", func(t *testing.T) {
		_, l, in, out := carryAtomic(t)
		in.State = protocol.Executed
		l.change("A", in)
		test(t, l, in, out)
	})
}

// wantPayouts checks what a connector has sent since the last restore, and how many lost payouts it has reported in all.
func (l *truthfulLedgers) wantPayouts(t *testing.T, reported int, commands ...string) {
	t.Helper()
	if !slices.Equal(l.commands, commands) || len(l.lostPayouts) != reported {
		t.Errorf("it sends %q and reports %+v, and should send %q and report %d", l.commands, l.lostPayouts, commands, reported)
	}
}

func TestAPayoutIsMadeAgainOnceWhicheverLedgerIsRestoredFirst(t *testing.T) {
	for reported, order := range [][]string{{"A", "B"}, {"B", "A"}} {
		paidFor(t, func(t *testing.T, l *truthfulLedgers, in, out protocol.Escrow) {
			for _, ledger := range order {
				l.restore(ledger, map[string]*protocol.Escrow{"A": &in}[ledger])
			}
			l.wantPayouts(t, reported, "B Prepare")
			held := out
			held.State, held.Acceptance = protocol.Prepared, nil
			l.change("B", held)
			l.change("B", out)
			l.restore("B", &out)
			l.restore("A", &in)
			l.wantPayouts(t, reported)
			l.wantBooks(t, 0, in.Amount, out.Amount)
			if c := l.core.(*Connector); len(c.doubtedPayouts) > 0 || !c.accounts["A"].holdsNone() {
				t.Errorf("it still doubts %d payouts, and takes A to hold %d escrows", len(c.doubtedPayouts), len(c.accounts["A"].held))
			}
		})
	}
}

func TestALostPayoutThatCannotBeMadeAgainIsReportedOnce(t *testing.T) {
	paidFor(t, func(t *testing.T, l *truthfulLedgers, in, _ protocol.Escrow) {
		l.restore("B", nil) // A may be restored next.
		l.wantPayouts(t, 1)
		l.now = in.Terms.Deadline
		l.restore("A", &in)
		l.wantPayouts(t, 1)
		l.restore("B", nil)
		l.wantPayouts(t, 1)
	})
	paidFor(t, func(t *testing.T, l *truthfulLedgers, in, out protocol.Escrow) {
		l.restore("A", &in)
		l.restore("B", nil)
		out.State, out.Acceptance = protocol.Refunded, nil // The receiver has not accepted a second time.
		if l.change("B", out); len(l.lostPayouts) != 1 || l.lostPayouts[0].Payee != out.Payee || l.lostPayouts[0].Amount != out.Amount {
			t.Errorf("it reports %+v", l.lostPayouts)
		}
	})
}

// B has lost the payout while A still holds its escrow, and the forward is refused when it is judged again.
func TestARefusalDoesNotCostALostPayoutItsSlot(t *testing.T) {
	_, l, in, _ := carryAtomic(t)
	l.restore("B", nil)
	if refusals := l.core.(*Connector).Status().Recent; len(refusals) != 1 {
		t.Fatalf("its refusals are %+v", refusals)
	}
	l.wantPayouts(t, 0)
	in.State = protocol.Executed
	l.restore("A", &in)
	l.wantPayouts(t, 0, "B Prepare")
}

func TestAPayoutThatStandsOrThatNobodyHasPaidForIsLeftBe(t *testing.T) {
	paidFor(t, func(t *testing.T, l *truthfulLedgers, in, _ protocol.Escrow) {
		l.restore("A", &in)
		l.restore("B", l.escrows["B"])
		l.wantPayouts(t, 0)
		l.restore("A", nil)
		l.restore("B", nil)
		l.wantPayouts(t, 0)
	})
}

func TestOnlyTheLatestPayoutsAreRemembered(t *testing.T) {
	_, l, _, _ := completed(t, protocol.Atomic)
	l.restore("B", nil)
	c := l.core.(*Connector)
	for range 3 * maxPayouts {
		c.remember(&forward{to: c.accounts["B"]}, true)
	}
	if n := len(c.accounts["B"].payouts); n > maxPayouts || len(c.doubtedPayouts) > 0 {
		t.Errorf("it remembers %d, and doubts %d", n, len(c.doubtedPayouts))
	}
}

func TestAPayoutIsMadeAgainThoughOnlyItsOwnLedgerIsRestored(t *testing.T) {
	bugs.Open(t, 830, bugs.Always)
	_, l, _, _ := completed(t, protocol.Atomic)
	if l.restore("B", nil); !slices.Contains(l.commands, "B Prepare") {
		t.Errorf("it keeps the sender's money, and sends %q", l.commands)
	}
}
