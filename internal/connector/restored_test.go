package connector

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/protocol"
)

// heldAndPaid returns a universal escrow that pays us on A, and its onward one on B, which has executed.
func (d *desk) heldAndPaid(name string) (in, out protocol.Escrow) {
	terms := protocol.Terms{Mode: protocol.Universal, Deadline: d.clock.Add(time.Minute), Receiver: receiver.Public().Key(), Details: protocol.KeyOf(name)}
	in = onA(terms.ID(), protocol.Prepare{Payee: "C", Amount: 102, Terms: terms, Expiry: d.clock.Add(time.Hour)})
	in.PreparedAt = d.clock
	d.address(&in)
	slot := terms.Onward(in.ID, "C")
	out = protocol.Escrow{
		ID: slot.On("B"), Prepare: protocol.Prepare{Slot: slot, Payee: "1", Amount: 100, Terms: terms, Expiry: terms.Deadline},
		State: protocol.Executed, Acceptance: accepted(terms), PreparedAt: d.clock, SettledAt: d.clock,
	}
	return in, out
}

// address gives an escrow a letter that asks for 100 on B.
func (d *desk) address(in *protocol.Escrow) {
	leg := &protocol.Leg{Out: protocol.Hop{Ledger: "B", Payee: "1", Amount: 100, Expiry: in.Terms.Deadline}}
	in.Route = protocol.Route{Origin: wallet, Letters: [][]byte{d.postbox.Seal(d.config.Key.Public(), in.Terms.ID(), in.ID, leg)}}
}

// A has been restored from a backup, and has given a lost escrow's ID to a new one. The onward slot still has the old payment.
func TestASlotThatAnotherPaymentHasSpentEarnsNoClaim(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	in, out := d.heldAndPaid("rent")
	in.Terms.Deadline++
	d.address(&in)
	l := start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": &in, "B": &out})
	if !slices.Equal(l.commands, []string{"A HandBack"}) {
		t.Errorf("it sends %q, and should only hand the escrow back", l.commands)
	}
	if s := l.core.(*Connector).Status(); len(s.Earnings) > 0 || s.UnderWay > 0 {
		t.Errorf("it has %d under way, and has earned %+v", s.UnderWay, s.Earnings)
	}
}

// A is restored while we run, and may give the ID of a forward's escrow to a new one. It would take a bare claim for a forgery.
func TestAForwardsClaimNamesItsPayment(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	in, out := d.heldAndPaid("rent")
	held := out
	held.State, held.Acceptance = protocol.Prepared, nil
	l := start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": &in, "B": &held})
	repeated := in
	repeated.Terms.Deadline++
	d.address(&repeated)
	l.change("A", repeated)
	l.change("B", out)
	if len(l.claims) == 0 {
		t.Fatal("it makes no claim")
	}
	for _, claim := range l.claims {
		if !claim.IsFor(&in.Terms) || claim.IsFor(&repeated.Terms) {
			t.Errorf("its claim names the payment %v, and should name %v", claim.Payment, in.Terms.ID())
		}
	}
}

// The onward slot holds the lost payment. Only the ledger's word of that keeps the repeat's sender from blaming us.
func TestALedgerIsMadeToWitnessASlotThatALostPaymentHolds(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		d := newDesk(t, vfs.NewMem())
		in, out := d.heldAndPaid("rent")
		out.State, out.Acceptance = protocol.Prepared, nil
		repeated := in
		repeated.Terms.Deadline++
		d.address(&repeated)
		if restarted {
			in = repeated
		}
		l := start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": &in, "B": &out})
		l.change("A", repeated)
		if !slices.Equal(l.commands, []string{"B Void"}) {
			t.Errorf("restarted %v: it sends %q", restarted, l.commands)
		}
	}
}

func TestAClaimThatARestoreHasLostIsMadeAgain(t *testing.T) {
	for _, standby := range []bool{false, true} {
		for _, restored := range []bool{false, true} {
			d := newDesk(t, vfs.NewMem())
			in, out := d.heldAndPaid("rent")
			l := start(t, d.config, standby, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": &in, "B": &out})
			claimed := in
			claimed.State = protocol.Executed
			l.change("A", claimed)
			l.now = l.now.Add(30 * time.Minute)
			if l.commands = nil; restored {
				l.restore("A", &in)
			} else {
				l.lead("A", 2)
			}
			if slices.Contains(l.commands, "A Claim") != restored {
				t.Errorf("standby %v, restored %v: it sends %q", standby, restored, l.commands)
			}
		}
	}
}

func TestAForwardIsRedoneIfARestoreHasLostOnlyItsOutgoingEscrow(t *testing.T) {
	for lost, want := range map[string]string{"": "", "A": "", "B": "B Prepare", "AB": ""} {
		d := newDesk(t, vfs.NewMem())
		in, out := d.heldAndPaid("rent")
		out.State, out.Acceptance = protocol.Prepared, nil
		l := start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": &in, "B": &out})
		for _, ledger := range []string{"A", "B"} {
			if strings.Contains(lost, ledger) {
				l.restore(ledger, nil)
			} else {
				l.restore(ledger, l.escrows[ledger])
			}
		}
		if first := append(l.commands, "")[0]; first != want {
			t.Errorf("%q lost its escrow: it sends %q, and should begin with %q", lost, l.commands, want)
		}
	}
}

func TestARestartedConnectorShowsASlotSpentThoughOnlyTheDetailsDiffer(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	in, out := d.heldAndPaid("rent")
	out.State, out.Acceptance = protocol.Prepared, nil
	in.Terms.Details[0]++
	d.address(&in)
	l := start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": &in, "B": &out})
	l.change("A", in)
	if !slices.Equal(l.commands, []string{"B Void"}) {
		t.Errorf("it sends %q", l.commands)
	}
}
