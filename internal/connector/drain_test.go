package connector

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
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

// B has left the directory, and will never answer. Only money that may yet come to us on A keeps us from leaving.
func TestALedgerThatHasLeftDoesNotKeepUsFromDraining(t *testing.T) {
	for name, test := range map[string]struct {
		onward  string
		restart bool
	}{
		"it leaves with a payment under way":                 {"B", false},
		"we restart with a payment under way":                {"B", true},
		"we restart with an escrow that we would seek there": {"D", true},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			d := newDesk(t, disk)
			d.config.Network.Ledgers = append(d.config.Network.Ledgers, config.Ledger{ID: "D"})
			d.join("D/0", config.Replica, protocol.KeyFromSeed([32]byte{1}))
			in, out := d.heldAndPaid("rent")
			leg := &protocol.Leg{Out: protocol.Hop{Ledger: test.onward, Payee: "1", Amount: 100, Expiry: in.Terms.Deadline}}
			in.Route.Letters = [][]byte{d.postbox.Seal(d.config.Key.Public(), in.Terms.ID(), in.ID, leg)}
			out.State, out.Acceptance = protocol.Prepared, nil

			l := &truthfulLedgers{now: d.clock, escrows: map[string]*protocol.Escrow{"A": &in, "B": &out}, streams: map[string]uint64{}}
			rest := settings(1)
			rest.Pairs = []config.Pair{{From: "A", To: "D", Rate: [2]uint64{1, 1}}}
			if test.restart {
				d.config.Connector, l.silent = rest, "B"
			}
			c, err := New(d.config, d.clock)
			if err != nil {
				t.Fatal(err)
			}
			c.Recall(disk)
			l.core = c
			l.step("", nil)
			l.silent, d.config.Network.Ledger("B").Expelled = "B", true
			if c.Status().UnderWay == 0 {
				t.Error("it would leave while an escrow that it may have paid out for is held")
			}
			in.State = protocol.Refunded
			l.change("A", in)
			next := *d.config
			next.Connector = rest
			if err := c.Configure(d.clock, &next); err != nil {
				t.Errorf("giving up the pair: %v", err)
			}
			if l.step("", nil); c.Status().UnderWay != 0 || !c.Quiesce() {
				t.Errorf("%d are under way", c.Status().UnderWay)
			}
			if d.config.Network.Ledger("B").Expelled = false; c.Status().UnderWay == 0 {
				t.Error("B has been admitted again, and it does not wait for it")
			}
		})
	}
}

// "relay admin drained" also waits for the connector to be ready.
func TestADrainingConnectorIsReadyWithoutALedgerThatHasLeft(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	d.config.Connector.Draining = true
	c, err := New(d.config, d.clock)
	if err != nil {
		t.Fatal(err)
	}
	l := &truthfulLedgers{core: c, now: d.clock, streams: map[string]uint64{}, silent: "B"}
	if l.step("", nil); c.Unready() == nil {
		t.Error("it is ready, though B is a member and has not answered")
	}
	d.config.Network.Ledger("B").Expelled = true
	if err, n := c.Unready(), c.Status().UnderWay; err != nil || n != 0 {
		t.Errorf("B has left, but %d are under way, and: %v", n, err)
	}
}
