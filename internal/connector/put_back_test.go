package connector

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// putBack gives a running connector the pair from A to B.
func putBack(t *testing.T, d *desk, l *truthfulLedgers) {
	d.config.Connector.Pairs = append(d.config.Connector.Pairs, config.Pair{From: "A", To: "B", Rate: [2]uint64{1, 1}})
	l.step("", nil)
	if err := l.core.(*Connector).Configure(l.now, d.config); err != nil {
		t.Fatal(err)
	}
	l.step("", nil)
}

// The connector has paid out on B for an atomic escrow that A still holds, and cannot read its letter.
// It starts with no disk and one other pair.
func countsWhatItIsOwed(t *testing.T, from, to string) {
	d, _, _ := forwardedUnlisted(t, from, to)
	terms := protocol.Terms{Mode: protocol.Atomic, Deadline: d.clock.Add(time.Minute)}
	in := onA(terms.ID(), protocol.Prepare{Payee: "C", Amount: 102, Terms: terms})
	slot := terms.Onward(in.ID, "C")
	out := protocol.Escrow{ID: slot.On("B"), Prepare: protocol.Prepare{Slot: slot, Payee: "1", Amount: 100, Terms: terms}, State: protocol.Executed}
	l := start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": &in, "B": &out})
	putBack(t, d, l)
	c := l.core.(*Connector)
	if c.Status().UnderWay == 0 {
		t.Error("it would say that it has drained")
	}
	in.State = protocol.Executed
	if l.change("A", in); c.Status().UnderWay != 0 || c.Unready() != nil {
		t.Errorf("once it is paid, %d are under way (unready: %v)", c.Status().UnderWay, c.Unready())
	}
}

func TestAConnectorCountsWhatItIsOwedOnAPairThatIsPutBack(t *testing.T) {
	countsWhatItIsOwed(t, "D", "B")
	countsWhatItIsOwed(t, "D", "E")
}

func TestAConnectorCountsWhatItPaidOnALedgerThatIsPutBack(t *testing.T) {
	countsWhatItIsOwed(t, "A", "D")
}

// A shows the incoming escrow before any peer has told of B, where the outgoing one executed long ago.
func TestAConnectorClaimsForALedgerOfWhichItHearsLate(t *testing.T) {
	for _, from := range []string{"A", "E"} {
		t.Run("its pair is from "+from, func(t *testing.T) {
			d, in, out := forwardedUnlisted(t, from, "D")
			network, known := d.config.Network, *d.config.Network
			network.Ledgers = slices.DeleteFunc(slices.Clone(known.Ledgers), func(l config.Ledger) bool { return l.ID == "B" })
			network.Members = slices.DeleteFunc(slices.Clone(known.Members), func(m config.Member) bool { return m.Ledger == "B" })
			out = paidOut(out)
			in.PreparedAt, out.SettledAt, out.Cursor = d.clock, d.clock, 1
			l := start(t, d.config, false, vfs.NewMem(), d.clock.Add(time.Hour), map[string]*protocol.Escrow{"A": &in, "B": &out})
			l.listsExecutions = true
			network.Ledgers, network.Members = known.Ledgers, known.Members
			if err := network.Index(); err != nil {
				t.Fatal(err)
			}
			if err := l.core.(*Connector).Configure(l.now, d.config); err != nil {
				t.Fatal(err)
			}
			if l.step("B/0", &protocol.Leading{Term: 1}); !slices.Contains(l.commands, "A Claim") {
				t.Errorf("its commands are %q", l.commands)
			}
		})
	}
}

// A holds many escrows, and has yet to answer any claim. The file has no pair with B, which says that each was paid out.
func TestABurstIsClaimedAtOnceOnAPairThatTheFileLacks(t *testing.T) {
	for _, standby := range []bool{false, true} {
		for _, lie := range []bool{false, true} {
			t.Run(fmt.Sprintf("standby=%v/for another payment=%v", standby, lie), func(t *testing.T) {
				d, _, _ := forwardedUnlisted(t, "A", "D")
				l := start(t, d.config, standby, vfs.NewMem(), d.clock, nil)
				terms := dustTerms
				if lie {
					terms.Deadline++
				}
				ins, outs := burstOf(terms, l.now)
				if c, ok := l.core.(*Connector); ok {
					c.accounts["A"].older = 1 // They are from before it started.
				}
				l.step("A/0", &protocol.Changes{Stream: l.streams["A"], Live: true, Escrows: ins})
				l.core.Step(l.now, "B/0", &protocol.Changes{Stream: l.streams["B"], Live: true, Escrows: slices.Concat(outs, outs)})
				claims := claimsSentToA(l)
				if lie && claims > 32 || !lie && (claims < burst || claims > burst+32) {
					t.Errorf("it has %d claims at A, for %d escrows", claims, burst)
				}
			})
		}
	}
}

func TestABurstIsClaimedAtOnceThoughTheIncomingLedgerShowsItLate(t *testing.T) {
	d, _, _ := forwardedUnlisted(t, "A", "D")
	l := start(t, d.config, true, vfs.NewMem(), d.clock, nil)
	l.now = l.now.Add(time.Hour)
	ins, outs := burstOf(dustTerms, l.now)
	l.core.Step(l.now, "B/0", &protocol.Changes{Stream: l.streams["B"], Live: true, Escrows: outs})
	claims := claimsSentToA(l)
	l.core.Step(l.now, "A/0", &protocol.Changes{Stream: l.streams["A"], Live: true, Escrows: ins})
	if claims += claimsSentToA(l); claims < burst {
		t.Errorf("it has %d claims at A, for %d escrows", claims, burst)
	}
}

const burst = 100

// burstOf returns escrows that A holds, and B's word that each has been paid out on dustTerms.
func burstOf(terms protocol.Terms, prepared protocol.Instant) (ins, outs []protocol.Escrow) {
	for i := range burst {
		in, out := onA(protocol.PaymentID{byte(i)}, protocol.Prepare{Payee: "C", Amount: 102, Terms: terms}), executed(i, 1)
		in.PreparedAt, out.Key = prepared, protocol.Hash(in.ID)
		ins, outs = append(ins, in), append(outs, out)
	}
	return ins, outs
}

// claimsSentToA ends a round, and answers nothing.
func claimsSentToA(l *truthfulLedgers) (n int) {
	for _, sent := range l.core.Ready(l.now).Send {
		if r, ok := sent.Message.(*protocol.Request); ok && sent.To == "A/0" {
			if _, ok := r.Body.(*protocol.Claim); ok {
				n++
			}
		}
	}
	return n
}
