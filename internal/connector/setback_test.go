package connector

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// restore has a ledger come back with its cursor skipped to the time, and holding some escrow or none.
func (l *truthfulLedgers) restore(ledger string, e *protocol.Escrow) {
	l.setBack(ledger, 9, uint64(l.now), e)
}

// restore has a ledger's stream skip, and then show the escrows that it holds.
func (d *desk) restore(ledger string, held ...protocol.Escrow) {
	d.step(ledger+"/0", &protocol.Changes{Stream: d.streams[ledger+"/0"], Cursor: uint64(d.clock)})
	d.step(ledger+"/0", &protocol.Changes{Stream: d.streams[ledger+"/0"], Cursor: uint64(d.clock), Live: true, Balance: d.balance, Escrows: held})
}

// The lost escrow was held, or had been handed back. Its order is repeated, so the ID comes again for another payment.
func TestAStandbyClaimsAnEscrowThatHasALostOnesID(t *testing.T) {
	for _, state := range []protocol.State{protocol.Prepared, protocol.Refunded} {
		d := newDesk(t, vfs.NewMem())
		in, out := d.heldAndPaid("rent")
		lost := in
		lost.Terms.Deadline--
		lost.State = state
		l := start(t, d.config, true, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{})
		l.change("A", lost)
		l.restore("A", nil)
		l.change("B", out)
		l.change("A", in)
		if !slices.Contains(l.commands, "A Claim") {
			t.Errorf("the lost one was %v, and it sends %q", state, l.commands)
		}
	}
}

// The standby's claim was seen before the execution that it was for, and the restore has undone it.
func TestAForwardClaimsAnEscrowThatWasExecutedAndIsHeldAgain(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	in, out := d.heldAndPaid("rent")
	held, claimed := out, in
	held.State, held.Acceptance, claimed.State = protocol.Prepared, nil, protocol.Executed
	l := start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": &in, "B": &held})
	l.change("A", claimed)
	l.restore("A", &in)
	if l.change("B", out); !slices.Contains(l.commands, "A Claim") {
		t.Errorf("it sends %q", l.commands)
	}
}

func TestAStandbyClaimsAgainOnAPairThatItsFileLacks(t *testing.T) {
	for _, listed := range [][2]string{{"A", "D"}, {"D", "B"}, {"D", "E"}} {
		d, in, out := forwardedUnlisted(t, listed[0], listed[1])
		l := start(t, d.config, true, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": new(in)})
		l.now = l.now.Add(24 * time.Hour)
		in.PreparedAt = l.now
		claimed := in
		claimed.State = protocol.Executed
		l.change("B", paidOut(out))
		l.change("A", claimed)
		l.now = l.now.Add(time.Minute)
		if l.restore("A", &in); !slices.Contains(l.commands, "A Claim") {
			t.Errorf("its file has %v, and it sends %q", listed, l.commands)
		}
	}
}

func TestAWaitingPrepareIsNotSentForAnEscrowThatIsGone(t *testing.T) {
	for shown, want := range map[string]string{"the same": "B Prepare", "none": "B Void", "a smaller one": "B Void", "a shorter one": "B Void"} {
		d := newDesk(t, vfs.NewMem())
		in, _ := d.heldAndPaid("rent")
		l := start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{})
		l.silent = "B"
		l.change("A", in)
		held := &in
		switch shown {
		case "none":
			held = nil
		case "a smaller one":
			in.Amount = 1
		case "a shorter one":
			in.Expiry = in.Terms.Deadline
		}
		l.restore("A", held)
		l.silent = ""
		if l.step("B/0", &protocol.Leading{Term: 2}); len(l.commands) == 0 || l.commands[0] != want {
			t.Errorf("A shows %s: it sends %q, and should begin with %q", shown, l.commands, want)
		}
	}
}

func TestAConsentIsNotRepeatedForAnEscrowThatIsGone(t *testing.T) {
	for _, kept := range []bool{false, true} {
		d := earlyDesk(t)
		p := d.plan(100)
		d.sendLock(d.postbox.Attempt(p).Locks[0])
		in := d.firstHop(p)
		d.show("A", in)
		if kept {
			d.restore("A", in)
		} else {
			d.restore("A")
		}
		d.consented = nil
		if d.step(wallet, &protocol.Remind{Payment: in.Terms.ID()}); (len(d.consented) > 0) != kept {
			t.Errorf("the escrow was kept: %v, and it gives %d consents", kept, len(d.consented))
		}
	}
}

// An atomic payment is paid out on B, before or after A is restored.
func TestAnAtomicEscrowThatIsGoneIsALossAndNotAwaited(t *testing.T) {
	for _, paidFirst := range []bool{false, true} {
		for _, kept := range []bool{false, true} {
			d := newDesk(t, vfs.NewMem())
			in, out := d.heldAndPaid("rent")
			in.Terms.Mode, in.Expiry = protocol.Atomic, 0
			d.address(&in)
			out.Slot, out.Terms = in.Terms.Onward(in.ID, "C"), in.Terms
			out.ID = out.On("B")
			held := out
			held.State, held.Acceptance = protocol.Prepared, nil
			l := start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": &in, "B": &held})
			if paidFirst {
				l.change("B", out)
			}
			underWay, losses, received := 0, uint64(1), protocol.Amount(0)
			if kept {
				underWay, losses, received = 1, 0, in.Amount
				l.restore("A", &in)
			} else {
				l.restore("A", nil)
			}
			if !paidFirst {
				l.change("B", out)
			}
			s := l.core.(*Connector).Status()
			if s.UnderWay != underWay || s.Losses != losses || s.Earnings[0].Received != received {
				t.Errorf("paid first %v, kept %v: %d are under way, with %d losses and %+v", paidFirst, kept, s.UnderWay, s.Losses, s.Earnings)
			}
		}
	}
}

func TestAPaymentIsBookedOnceThoughItsLedgerIsReadAgain(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	in, out := d.heldAndPaid("rent")
	l := start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": &in, "B": &out})
	before := l.core.(*Connector).Status().Earnings
	l.restore("A", &in)
	if after := l.core.(*Connector).Status().Earnings; before[0].Executed != 1 || !slices.Equal(before, after) {
		t.Errorf("it had earned %+v, and now %+v", before, after)
	}
}

// The first reading used up the memory for older escrows. With other ledgers still busy with that, the history must serve.
func TestAClaimIsMadeAgainThoughTheFirstReadingFilledItsRoom(t *testing.T) {
	for _, busy := range []bool{false, true} {
		d := newDesk(t, vfs.NewMem())
		l := start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{})
		c := l.core.(*Connector)
		c.accounts["A"].recovered.Take("others", 2*allCarried)
		if busy {
			c.accounts["B"].waiting = make([]func(), maxQueued+1)
		}
		d.clock = d.clock.Add(time.Hour)
		in, out := d.heldAndPaid("rent")
		out.Cursor = 5
		l.now, l.escrows["B"], l.listsExecutions = d.clock.Add(30*time.Minute), &out, busy
		l.restore("A", &in)
		for range 3 {
			l.step("", nil)
		}
		if full := c.accounts["A"].skipped != 0; full != busy || !slices.Contains(l.commands, "A Claim") {
			t.Errorf("busy %v: the room is full: %v, and it sends %q", busy, full, l.commands)
		}
	}
}

// The backup has the escrow as held, and it has expired since. The stream's first stretch has the refund.
func TestALossThatARestoreBringsIsFoundWithNoSecondSearch(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	d.clock = d.clock.Add(time.Hour)
	in, out := d.heldAndPaid("rent")
	in.State, in.SettledAt = protocol.Refunded, in.Expiry
	d.clock, d.requests = in.Expiry, nil
	d.step("A/0", &protocol.Changes{Stream: d.streams["A/0"], Cursor: uint64(d.clock), Live: true, Escrows: []protocol.Escrow{in}})
	d.step("A/0", &protocol.Changes{Stream: d.streams["A/0"], Cursor: uint64(d.clock), Live: true})
	if find := asked[*protocol.Find](d); find != nil {
		d.step("B/0", &protocol.Reply{Tag: find.Tag, Body: &out})
	}
	if losses, searches := d.Status().Losses, asked[*protocol.History](d) != nil; losses != 1 || searches {
		t.Errorf("it reports %d losses, and searches the history again: %v", losses, searches)
	}
}

// A lone replica skips before it leads, so its stream shows a second restore only as the microseconds since the first.
func TestASecondRestoreIsNoticedHoweverSoon(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	stream := func() uint64 { return d.streams["A/0"] }
	readAgain := func(cursor protocol.Instant) bool {
		d.step("A/0", &protocol.Leading{Term: 1})
		resumed := stream()
		d.step("A/0", &protocol.Changes{Stream: resumed, Cursor: uint64(cursor), Live: true})
		d.step("A/0", &protocol.Changes{Stream: stream(), Cursor: uint64(cursor), Live: true})
		return stream() != resumed
	}
	for i := range 3 {
		if d.clock = d.clock.Add(3 * time.Second); !readAgain(d.clock) {
			t.Fatalf("restore %d is not noticed", i+1)
		}
	}
	skipped := d.clock
	d.clock = d.clock.Add(time.Hour)
	if readAgain(skipped + 1); readAgain(skipped + 2) {
		t.Error("an hour later, each change of leader still counts as a restore")
	}
}

func TestALedgerThatKeepsGoingBackIsReadAgainOnlyNowAndThen(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	first := d.streams["A/0"]
	for i := range uint64(1000) {
		d.step("A/0", &protocol.Changes{Stream: d.streams["A/0"], Cursor: 1000 - i, Live: true})
	}
	flooded := d.streams["A/0"]
	if flooded-first > 10 {
		t.Errorf("it is read %d times", flooded-first)
	}
	d.clock = d.clock.Add(time.Minute)
	if d.step("", nil); d.streams["A/0"] != flooded+1 {
		t.Error("the last setback is never acted on, since the stream has gone quiet")
	}
}

// carryAtomic starts a connector that has forwarded an atomic payment. It returns the incoming escrow, and the onward one as it will execute.
func carryAtomic(t *testing.T) (d *desk, l *truthfulLedgers, in, out protocol.Escrow) {
	d = newDesk(t, vfs.NewMem())
	in, out = d.heldAndPaid("rent")
	in.Terms.Mode, in.Expiry = protocol.Atomic, 0
	d.address(&in)
	out.Slot, out.Terms = in.Terms.Onward(in.ID, "C"), in.Terms
	out.ID = out.On("B")
	held := out
	held.State, held.Acceptance = protocol.Prepared, nil
	return d, start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": new(in), "B": &held}), in, out
}

// wantBooks checks a connector that has carried one payment, and has nothing under way.
func (l *truthfulLedgers) wantBooks(t *testing.T, losses uint64, received, paid protocol.Amount) {
	t.Helper()
	s := l.core.(*Connector).Status()
	if e := s.Earnings[0]; s.UnderWay != 0 || s.Losses != losses || e.Received != received || e.Paid != paid || e.Margin != received-paid {
		t.Errorf("%d are under way, with %d losses and %+v", s.UnderWay, s.Losses, e)
	}
}

// The escrow executes while it waits in A's backlog, so the stream is complete before it has shown it at all.
func TestAnEscrowThatSettlesWhileItsLedgerIsReadAgainIsNoLoss(t *testing.T) {
	for _, paidFirst := range []bool{false, true} {
		_, l, in, out := carryAtomic(t)
		if paidFirst {
			l.change("B", out)
		}
		in.State = protocol.Executed
		l.restore("A", &in)
		if !paidFirst {
			l.change("B", out)
		}
		l.change("A", in)
		l.wantBooks(t, 0, in.Amount, out.Amount)
	}
}

// Soon after a restore, each restart has the ledger read again, in case it hides another. That must not put off a real one.
func TestRestartsDoNotUseUpTheReadingsThatARestoreNeeds(t *testing.T) {
	for name, skip := range map[string]protocol.Instant{"soon": 1e6, "later": 20e6} {
		d := newDesk(t, vfs.NewMem())
		cursor := d.clock
		restart := func() (readAgain bool) {
			d.step("A/0", &protocol.Leading{Term: 1})
			resumed := d.streams["A/0"]
			d.step("A/0", &protocol.Changes{Stream: resumed, Cursor: uint64(cursor), Live: true})
			d.step("A/0", &protocol.Changes{Stream: d.streams["A/0"], Cursor: uint64(cursor), Live: true})
			return d.streams["A/0"] != resumed
		}
		for range 30 {
			restart()
			cursor += 100
		}
		d.clock += skip
		if cursor = d.clock; !restart() {
			t.Errorf("a restore that comes %s is put off", name)
		}
	}
}

// The repeated order gets the lost escrow's ID, and is refunded. That may be the first that A shows of it.
func TestARepeatedOrderDoesNotHideALoss(t *testing.T) {
	for _, paidFirst := range []bool{false, true} {
		d, l, in, out := carryAtomic(t)
		repeated := in
		repeated.Terms.Deadline++
		repeated.State = protocol.Refunded
		if paidFirst {
			l.change("B", out)
		}
		l.escrows["A"] = nil
		l.step("A/0", &protocol.Changes{Stream: l.streams["A"], Cursor: uint64(d.clock), Escrows: []protocol.Escrow{repeated}})
		l.change("A", repeated)
		if !paidFirst {
			l.change("B", out)
		}
		l.wantBooks(t, 1, 0, out.Amount)
	}
}

// The verdict reached A first.
func TestAnEscrowThatHadExecutedIsALossIfItIsGoneWhenWePayOut(t *testing.T) {
	_, l, in, out := carryAtomic(t)
	in.State = protocol.Executed
	l.change("A", in)
	l.restore("A", nil)
	l.change("B", out)
	l.wantBooks(t, 1, 0, out.Amount)
}

// If B holds its escrow again, the verdict will execute that again.
func TestAPaymentThatBothLedgersHaveLostIsNoLoss(t *testing.T) {
	for _, heldAgain := range []bool{false, true} {
		_, l, _, out := carryAtomic(t)
		l.change("B", out)
		if out.State = protocol.Prepared; heldAgain {
			l.restore("B", &out)
		} else {
			l.restore("B", nil)
		}
		l.restore("A", nil)
		if out.State = protocol.Executed; heldAgain {
			l.change("B", out)
			l.wantBooks(t, 1, 0, out.Amount)
		} else {
			l.wantBooks(t, 0, 0, 0)
		}
	}
}

// The repeat has the lost escrow's ID, and so its onward slot. It may have its terms too, and then the old verdict charges the sender.
func TestTheSlotOfAPaymentThatBothLedgersHaveLostIsLeftForItsRepeat(t *testing.T) {
	for name, restore := range map[string]func(l *truthfulLedgers, in protocol.Escrow){
		"A first": func(l *truthfulLedgers, _ protocol.Escrow) {
			l.restore("A", nil)
			l.restore("B", nil)
		},
		"B first, and A had executed": func(l *truthfulLedgers, in protocol.Escrow) {
			in.State = protocol.Executed
			l.change("A", in)
			l.restore("B", nil)
			l.restore("A", nil)
		},
		"B first, while A is down": func(l *truthfulLedgers, _ protocol.Escrow) {
			l.silent = "A"
			l.restore("B", nil)
			l.restore("A", nil)
			l.silent = ""
			l.step("A/0", &protocol.Leading{Term: 2})
		},
	} {
		d := newDesk(t, vfs.NewMem())
		in, out := d.heldAndPaid("rent")
		out.State, out.Acceptance = protocol.Prepared, nil
		l := start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": new(in), "B": &out})
		l.lie = func(r *protocol.Request, _ *protocol.Reply) {
			if _, void := r.Body.(*protocol.Void); void {
				t.Errorf("%s: it voids the slot", name)
			}
		}
		restore(l, in)
		if n := l.core.(*Connector).Status().UnderWay; n != 0 {
			t.Errorf("%s: %d are under way", name, n)
		}
		if l.change("A", in); !slices.Equal(l.commands, []string{"B Prepare"}) {
			t.Errorf("%s: for the repeat it sends %q", name, l.commands)
		}
	}
}

// The first claim was in time. The backup has the escrow as held, and it has expired since.
func TestALossThatARestoreBringsIsPutDownToIt(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	in, out := d.heldAndPaid("rent")
	l := start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": &in, "B": &out})
	l.now = in.Expiry.Add(time.Second)
	l.lie = func(r *protocol.Request, reply *protocol.Reply) {
		if _, claim := r.Body.(*protocol.Claim); claim {
			reply.Refusal = protocol.Expired
		}
	}
	if l.restore("A", &in); len(l.losses) != 1 || !strings.Contains(l.losses[0].Cause, "restore") {
		t.Errorf("it reports %+v", l.losses)
	}
}

// completed starts a connector that has seen one payment to its end on both ledgers.
func completed(t *testing.T, mode protocol.Mode) (d *desk, l *truthfulLedgers, in, out protocol.Escrow) {
	if mode == protocol.Atomic {
		d, l, in, out = carryAtomic(t)
		l.change("B", out)
	} else {
		d = newDesk(t, vfs.NewMem())
		in, out = d.heldAndPaid("rent")
		l = start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": new(in), "B": new(out)})
	}
	in.State = protocol.Executed
	l.change("A", in)
	return d, l, in, out
}

func TestACompletedPaymentThatARestoreTakesBackIsALoss(t *testing.T) {
	for _, mode := range []protocol.Mode{protocol.Atomic, protocol.Universal} {
		_, l, in, out := completed(t, mode)
		l.restore("A", &in)
		l.wantBooks(t, 0, in.Amount, out.Amount)
		for range 2 {
			l.restore("A", nil)
			l.wantBooks(t, 1, 0, out.Amount)
		}

		_, l, _, _ = completed(t, mode)
		l.restore("B", nil)
		l.restore("A", nil)
		l.wantBooks(t, 0, 0, 0)
	}
}

func TestAnEscrowThatIsHeldAgainAndExpiresIsTakenOffTheEarnings(t *testing.T) {
	_, l, in, out := completed(t, protocol.Universal)
	l.now = in.Expiry
	in.State, in.SettledAt = protocol.Refunded, in.Expiry
	l.restore("A", &in)
	l.change("A", in)
	l.wantBooks(t, 1, 0, out.Amount)
}

// The same holds for a payment that ended just before a crash, or while the connector was down.
func TestAConnectorWithoutItsDiskReportsWhatARestoreTakesBack(t *testing.T) {
	bugs.Open(t, 780, bugs.Always)
	d, l, _, _ := completed(t, protocol.Universal)
	l.escrows["B"].Cursor = 5
	l = start(t, d.config, false, vfs.NewMem(), d.clock.Add(time.Second), l.escrows)
	l.listsExecutions = true
	if l.restore("A", nil); len(l.losses) != 1 {
		t.Errorf("it reports %+v", l.losses)
	}
}

// The claim is on its way when A is restored, and perhaps B too.
func TestAClaimThatFindsNoEscrowIsALossOnlyIfThePayoutStands(t *testing.T) {
	for _, stands := range []bool{false, true} {
		d := newDesk(t, vfs.NewMem())
		in, out := d.heldAndPaid("rent")
		held := out
		held.State, held.Acceptance = protocol.Prepared, nil
		l := start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": &in, "B": &held})
		l.lie = func(r *protocol.Request, reply *protocol.Reply) {
			if _, claim := r.Body.(*protocol.Claim); claim {
				reply.Refusal = protocol.NotFound
				if !stands {
					l.escrows["B"] = nil
				}
			}
		}
		if l.change("B", out); !stands {
			l.wantBooks(t, 0, 0, 0)
		} else if l.wantBooks(t, 1, 0, out.Amount); !strings.Contains(l.losses[0].Cause, "restore") {
			t.Errorf("it reports %+v", l.losses)
		}
	}
}
