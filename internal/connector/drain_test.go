package connector

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/protocol"
)

// An atomic escrow is held for the connector on A when it starts. Only one that it has paid out for keeps it from leaving.
func TestAConnectorCountsWhatItIsStillOwed(t *testing.T) {
	for name, test := range map[string]struct {
		readable      bool
		atStart, then protocol.State // Of the slot on B.
		underWay      int
	}{
		"it executes while we watch":         {true, protocol.Prepared, protocol.Executed, 1},
		"it executed while we were down":     {true, protocol.Executed, protocol.Executed, 1},
		"it executes, and no letter opens":   {false, protocol.Prepared, protocol.Executed, 1},
		"it executed, and no letter opens":   {false, protocol.Executed, protocol.Executed, 1},
		"control: it is refunded":            {true, protocol.Prepared, protocol.Refunded, 0},
		"control: it is junk that we voided": {false, protocol.Voided, protocol.Voided, 0},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, vfs.NewMem())
			terms := protocol.Terms{Mode: protocol.Atomic, Deadline: d.clock.Add(time.Minute)}
			in := onA(terms.ID(), protocol.Prepare{Payee: "C", Amount: 102, Terms: terms})
			if leg := (&protocol.Leg{Out: protocol.Hop{Ledger: "B", Payee: "1", Amount: 100}}); test.readable {
				in.Route = protocol.Route{Origin: wallet, Letters: [][]byte{d.postbox.Seal(d.config.Key.Public(), terms.ID(), in.ID, leg)}}
			}
			slot := terms.Onward(in.ID, "C")
			out := protocol.Escrow{ID: slot.On("B"), Prepare: protocol.Prepare{Slot: slot, Payee: "1", Amount: 100, Terms: terms}, State: test.atStart}
			l := start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": &in, "B": new(out)})
			c := l.core.(*Connector)
			if out.State != test.then {
				out.State = test.then
				l.change("B", out)
			}
			if n := c.Status().UnderWay; n != test.underWay {
				t.Errorf("while the escrow on A is held, %d are under way, and %d should be", n, test.underWay)
			}
			if !c.Quiesce() {
				t.Error("it would not stop, though the escrow needs nothing from it")
			}
			in.State = protocol.Executed
			if l.change("A", in); c.Status().UnderWay != 0 {
				t.Errorf("once it has settled, %d are under way", c.Status().UnderWay)
			}
		})
	}
}

func TestAConnectorHasNotDrainedBeforeItHasSeenItsOlderEscrows(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	l := &truthfulLedgers{now: d.clock, streams: map[string]uint64{}, older: 7}
	c, err := New(d.config, d.clock)
	if err != nil {
		t.Fatal(err)
	}
	l.core = c
	if l.step("", nil); c.Status().UnderWay == 0 {
		t.Error("it would say that it has drained")
	}
	for ledger, stream := range l.streams {
		l.step(ledger+"/0", &protocol.Changes{Stream: stream, Live: true})
	}
	if n := c.Status().UnderWay; n != 0 {
		t.Errorf("it has seen them all, and %d are under way", n)
	}
}
