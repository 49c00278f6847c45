package connector

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// A's backup has the escrow as held, and the old verdict executes it again. B's is from before the payout.
func TestAPayoutThatARestoreHasLostIsMadeAgainIfWeArePaidForIt(t *testing.T) {
	bugs.Open(t, 792, bugs.Always)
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

// closeSlots lets the time pass in which a payment could be forwarded.
func (l *truthfulLedgers) closeSlots(out protocol.Escrow) {
	l.now = max(out.Terms.Deadline, out.Expiry)
	l.step("", nil)
}

// A setback of A may be only a restart, and a real restore may follow it.
func TestASetbackOfTheIncomingLedgerIsNoReasonToPayAgain(t *testing.T) {
	for _, order := range [][]string{{"A", "B"}, {"B", "A"}} {
		paidFor(t, func(t *testing.T, l *truthfulLedgers, in, out protocol.Escrow) {
			for _, ledger := range order {
				l.restore(ledger, map[string]*protocol.Escrow{"A": &in}[ledger])
				l.wantPayouts(t, 0)
			}
			l.restore("A", nil)
			l.closeSlots(out)
			l.wantPayouts(t, 0)
			if c := l.core.(*Connector); len(c.doubtedPayouts) > 0 || len(l.losses) > 0 {
				t.Errorf("it still doubts %d payouts, and reports %+v", len(c.doubtedPayouts), l.losses)
			}
		})
	}
}

func TestALostPayoutIsReportedOnceWhenItCanNoLongerBeMade(t *testing.T) {
	paidFor(t, func(t *testing.T, l *truthfulLedgers, in, out protocol.Escrow) {
		l.restore("B", nil)
		l.wantPayouts(t, 0)
		l.closeSlots(out)
		if len(l.lostPayouts) != 1 || l.lostPayouts[0].Payee != out.Payee || l.lostPayouts[0].Amount != out.Amount {
			t.Errorf("it reports %+v", l.lostPayouts)
		}
		l.restore("A", &in)
		l.wantPayouts(t, 1)
		l.restore("B", nil)
		l.wantPayouts(t, 1)
	})
}

// A's backup has the incoming escrow as held, so it is forwarded as after a start.
func TestAPayoutThatIsForwardedAgainIsNeverReported(t *testing.T) {
	_, l, in, out := completed(t, protocol.Universal)
	l.restore("B", nil)
	held := in
	held.State = protocol.Prepared
	l.restore("A", &held)
	l.wantPayouts(t, 0, "B Prepare")
	l.change("B", out)
	l.change("A", in)
	if l.closeSlots(out); len(l.lostPayouts) > 0 {
		t.Errorf("it reports %+v", l.lostPayouts)
	}
}

// The receiver does not accept a second time.
func TestAPayoutThatIsHeldAgainAndExpiresIsReported(t *testing.T) {
	_, l, _, out := completed(t, protocol.Universal)
	out.State, out.Acceptance = protocol.Prepared, nil
	l.restore("B", new(out))
	l.closeSlots(out)
	l.wantPayouts(t, 0)
	out.State = protocol.Refunded
	l.change("B", out)
	l.wantPayouts(t, 1)
}

func TestAPayoutThatStandsOrThatNobodyHasPaidForIsLeftBe(t *testing.T) {
	paidFor(t, func(t *testing.T, l *truthfulLedgers, in, out protocol.Escrow) {
		l.restore("A", &in)
		l.restore("B", l.escrows["B"])
		l.closeSlots(out)
		l.wantPayouts(t, 0)
		l.restore("A", nil)
		l.restore("B", nil)
		l.wantPayouts(t, 0)
	})
}

func TestOnlyTheLatestPayoutsAreRememberedAndThoseInDoubt(t *testing.T) {
	_, l, _, out := completed(t, protocol.Atomic)
	l.restore("B", nil)
	c := l.core.(*Connector)
	for range 3 * maxPayouts {
		(&forward{to: c.accounts["B"]}).remember()
	}
	l.closeSlots(out)
	l.wantPayouts(t, 1)
	if n := len(c.accounts["B"].payouts.latest); n > maxPayouts || len(c.doubtedPayouts) > 0 {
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

// unanswered starts a connector whose Prepare has had no answer. The function that it returns has B refuse its latest repeat.
func unanswered(t *testing.T) (l *truthfulLedgers, in, out protocol.Escrow, refuse func()) {
	d := newDesk(t, vfs.NewMem())
	in, out = d.heldAndPaid("rent")
	l = start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{})
	var tag uint64
	l.lie = func(m *protocol.Request, r *protocol.Reply) {
		if _, ok := m.Body.(*protocol.Prepare); ok {
			tag, r.Tag = m.Tag, 0
		}
	}
	if l.change("A", in); tag == 0 {
		t.Fatalf("set-up: it sends %q", l.commands)
	}
	return l, in, out, func() { l.step("B/0", &protocol.Reply{Tag: tag, Refusal: protocol.DeadlinePassed}) }
}

// B took the payout, and we were paid for it, but B's answer never came. It is restored after the deadline.
func TestALostPayoutIsReportedThoughItsLedgerNeverAnswered(t *testing.T) {
	for _, refusedFirst := range []bool{false, true} {
		for end, want := range map[protocol.State]int{protocol.Executed: 1, protocol.Refunded: 0} {
			l, in, out, refuse := unanswered(t)
			in.State = end
			l.change("A", in)
			l.closeSlots(out)
			if refusedFirst {
				l.step("B/0", &protocol.Leading{Term: 2})
				refuse()
			}
			l.restore("B", nil)
			if refuse(); len(l.lostPayouts) != want {
				t.Errorf("refused first %v, incoming %v: it reports %+v", refusedFirst, end, l.lostPayouts)
			}
			l.now = l.now.Add(time.Hour)
			if l.restore("B", nil); len(l.lostPayouts) != want {
				t.Errorf("after a second restore it reports %+v", l.lostPayouts)
			}
		}
	}
}

func TestAnUnansweredPayoutThatIsMadeAfterAllIsNotReported(t *testing.T) {
	l, in, out, _ := unanswered(t)
	in.State = protocol.Executed
	l.change("A", in)
	l.restore("B", nil)
	l.change("B", out)
	if l.closeSlots(out); len(l.lostPayouts) > 0 {
		t.Errorf("it reports %+v", l.lostPayouts)
	}
}

// declinedPayout starts a connector whose payout has been declined, so that it has handed back what paid for it.
func declinedPayout(t *testing.T) (l *truthfulLedgers, in, out protocol.Escrow) {
	d := newDesk(t, vfs.NewMem())
	in, out = d.heldAndPaid("rent")
	l = start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": new(in), "B": heldAgain(out)})
	declined := heldAgain(out)
	declined.State, in.State = protocol.Refunded, protocol.Refunded
	if l.change("B", *declined); !slices.Contains(l.commands, "A HandBack") {
		t.Fatalf("set-up: it sends %q", l.commands)
	}
	l.change("A", in)
	return l, in, out
}

func (l *truthfulLedgers) expire(e protocol.Escrow) {
	l.now = e.Expiry
	l.step("", nil)
}

// B's backup has the payout as held, and it is then accepted, perhaps before we hear from B.
func TestARefundedPayoutThatARestoreHasPaidIsALoss(t *testing.T) {
	for _, heard := range []bool{true, false} {
		l, in, out := declinedPayout(t)
		if heard {
			l.restore("B", heldAgain(out))
			l.change("B", out)
		} else {
			l.restore("B", &out)
		}
		l.expire(in)
		l.wantBooks(t, 1, 0, out.Amount)
		l.now = l.now.Add(time.Hour)
		l.restore("B", &out)
		l.wantBooks(t, 1, 0, out.Amount)
		l.now = l.now.Add(time.Hour)
		l.restore("B", nil)
		l.wantBooks(t, 1, 0, 0)
	}
}

func TestARefundedPayoutIsNoLossUnlessItIsPaidForNothing(t *testing.T) {
	for name, story := range map[string]func(l *truthfulLedgers, in, out protocol.Escrow){
		"lost": func(l *truthfulLedgers, _, _ protocol.Escrow) { l.restore("B", nil) },
		"refunded again": func(l *truthfulLedgers, _, out protocol.Escrow) {
			l.restore("B", heldAgain(out))
			out.State, out.Acceptance = protocol.Refunded, nil
			l.change("B", out)
		},
		"claimed at the last moment": func(l *truthfulLedgers, in, out protocol.Escrow) {
			l.restore("B", &out)
			l.closeSlots(out)
			l.restore("A", heldAgain(in))
			in.State = protocol.Executed
			l.change("A", in)
		},
	} {
		l, in, out := declinedPayout(t)
		story(l, in, out)
		l.expire(in)
		if c := l.core.(*Connector); len(l.losses)+len(l.lostPayouts)+len(c.doubtedPayouts) > 0 {
			t.Errorf("%s: it reports %+v and %+v, and doubts %d", name, l.losses, l.lostPayouts, len(c.doubtedPayouts))
		}
	}
}

// A's backup has the incoming escrow as held, so we can still claim. If B's is from before the payout, we forward it again.
func TestARefundedPayoutThatIsPaidAndClaimedCountsOnce(t *testing.T) {
	for _, again := range []bool{false, true} {
		l, in, out := declinedPayout(t)
		if again {
			l.restore("B", nil)
			l.restore("A", heldAgain(in))
			l.change("B", *heldAgain(out))
			l.change("B", out)
		} else {
			l.restore("B", &out)
			l.restore("A", heldAgain(in))
		}
		in.State = protocol.Executed
		l.change("A", in)
		l.expire(in)
		l.wantBooks(t, 0, in.Amount, out.Amount)
		l.now = l.now.Add(time.Hour)
		l.restore("B", &out)
		l.wantBooks(t, 0, in.Amount, out.Amount)
	}
}

func TestARefundedPayoutThatARestoreHasPaidCostsNothing(t *testing.T) {
	bugs.Open(t, 838, bugs.Always)
	l, in, out := declinedPayout(t)
	l.restore("B", heldAgain(out))
	l.change("B", out)
	if l.expire(in); len(l.losses) > 0 {
		t.Errorf("it has paid out for nothing, and reports %+v", l.losses)
	}
}

func TestUnansweredPayoutsLeaveRoomForThoseThatWereMade(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	rent, _ := d.heldAndPaid("rent")
	food, _ := d.heldAndPaid("food")
	l := start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{})
	l.lie = func(m *protocol.Request, r *protocol.Reply) {
		if _, ok := m.Body.(*protocol.Prepare); ok {
			r.Tag = 0
		}
	}
	ps := &l.core.(*Connector).accounts["B"].payouts
	for range maxPayouts - 1 {
		ps.latest = append(ps.latest, &payout{reported: true})
	}
	l.change("A", rent)
	l.change("A", food)
	l.restore("B", nil)
	if made := slices.DeleteFunc(ps.all(), func(p *payout) bool { return p.unbooked }); len(made) < maxPayouts/2 {
		t.Errorf("it remembers only %d payouts that it has made", len(made))
	}
}

func TestDeclinedPayoutsHideNoneThatIsLost(t *testing.T) {
	_, l, _, out := completed(t, protocol.Atomic)
	declined := protocol.Escrow{State: protocol.Refunded}
	declined.Terms.Mode, declined.Expiry = protocol.Universal, 1
	for range 2 * maxPayouts {
		f := &forward{to: l.core.(*Connector).accounts["B"], payout: &payout{unbooked: true, reported: true}}
		f.rememberDeclined(&declined)
	}
	l.restore("B", nil)
	if l.closeSlots(out); len(l.lostPayouts) != 1 {
		t.Errorf("it reports %+v", l.lostPayouts)
	}
}

func TestTheLatestPayoutsAreRememberedThoughUnanswered(t *testing.T) {
	const unanswered = maxPayouts * 3 / 8
	to := new(account)
	for i := range maxPayouts + 1 {
		f := &forward{to: to, payout: &payout{unbooked: i > maxPayouts-unanswered}}
		f.remember()
	}
	if kept := slices.DeleteFunc(to.payouts.latest, func(p *payout) bool { return !p.unbooked }); len(kept) != unanswered {
		t.Errorf("it remembers %d of its latest %d payouts", len(kept), unanswered)
	}
}
