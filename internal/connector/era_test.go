package connector

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/protocol"
)

func (l *truthfulLedgers) lineage(ledger string) protocol.Lineage {
	return append(protocol.Lineage{{ID: protocol.EraID{1}}}, l.eras[ledger]...)
}

func (l *truthfulLedgers) lead(ledger string, term uint64) {
	l.step(ledger+"/0", &protocol.Leading{Term: term, Era: l.lineage(ledger).Current().ID})
}

// restore has a ledger come back in a new era, holding some escrow or none.
func (l *truthfulLedgers) restore(ledger string, e *protocol.Escrow) {
	if l.eras == nil {
		l.eras = map[string]protocol.Lineage{}
	}
	l.eras[ledger] = append(l.eras[ledger], protocol.Era{ID: protocol.EraID{2, byte(len(l.eras[ledger]))}, Began: l.now, Cursor: uint64(l.now)})
	l.escrows[ledger], l.commands = e, nil
	l.lead(ledger, 1)
}

// restore has a ledger begin a new era, and then show the escrows that it holds.
func (d *desk) restore(ledger string, held ...protocol.Escrow) {
	for range 2 { // The desk's ledgers name no era until then.
		d.clock++
		era := protocol.Era{ID: protocol.EraID(binary.BigEndian.AppendUint64(make([]byte, 8), uint64(d.clock))), Began: d.clock}
		d.step(ledger+"/0", &protocol.Leading{Term: 1, Era: era.ID})
		d.step(ledger+"/0", &protocol.Eras{Eras: []protocol.Era{era}})
	}
	d.show(ledger, held...)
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
	for shown, want := range map[string]string{"the same": "B Void", "none": "B Void", "a smaller one": "B Void", "a shorter one": "B Void"} {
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
		if l.lead("B", 2); len(l.commands) == 0 || l.commands[0] != want {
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
			l.lead("A", 2)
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
