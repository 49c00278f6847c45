package connector

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/protocol"
)

// A trade is a connector that keeps its disk, and ledgers that keep the payments that it has carried from A to B.
type trade struct {
	*truthfulLedgers
	desk    *desk
	disk    vfs.FS
	cursor  uint64 // A's.
	ins     []protocol.EscrowID
	onA     map[protocol.EscrowID]protocol.Escrow
	onB     map[protocol.Hash]protocol.Escrow
	probes  int
	silence string // The ledger that answers nothing in the next run.
}

func newTrade(t *testing.T, payments int) *trade {
	x := &trade{desk: newDesk(t, vfs.NewMem()), disk: vfs.NewMem(), cursor: 9}
	x.onA, x.onB = map[protocol.EscrowID]protocol.Escrow{}, map[protocol.Hash]protocol.Escrow{}
	x.restart(t)
	for i := range payments {
		in, out := x.desk.heldAndPaid(fmt.Sprint(i))
		x.show(in)
		x.change("B", out)
		in.State = protocol.Executed
		x.show(in)
		x.ins, x.onA[in.ID], x.onB[out.Key] = append(x.ins, in.ID), in, out
	}
	x.wait()
	return x
}

// restart is a crash and a start.
func (x *trade) restart(t *testing.T) {
	x.desk.clock, x.probes = x.desk.clock.Add(time.Second), 0
	c, err := New(x.desk.config, x.desk.clock)
	if err != nil {
		t.Fatal(err)
	}
	c.Recall(x.disk)
	x.truthfulLedgers = &truthfulLedgers{
		core: c, now: x.desk.clock, escrows: map[string]*protocol.Escrow{}, streams: map[string]uint64{},
		cursors: map[string]uint64{"A": x.cursor}, endsJobs: true, lie: x.answer, silent: x.silence,
	}
	x.wait()
}

func (x *trade) answer(r *protocol.Request, reply *protocol.Reply) {
	switch m := r.Body.(type) {
	case *protocol.Probe:
		x.probes++
		e, found := x.onA[m.Escrow]
		reply.Body = &protocol.Sighting{Found: found, State: e.State, Payee: e.Payee, Amount: e.Amount}
	case *protocol.Find:
		if e, found := x.onB[m.Key]; found {
			reply.Body = &e
		}
	}
}

func (x *trade) show(on protocol.Escrow) {
	x.step("A/0", &protocol.Changes{Stream: x.streams["A"], Live: true, Balance: money, Cursor: x.cursor, Escrows: []protocol.Escrow{on}})
}

func (x *trade) wait() {
	for range 10 {
		x.now = x.now.Add(time.Second)
		x.step("", nil)
	}
	x.desk.clock = x.now
}

// restoreA has A lose all but its first payments. The connector has yet to hear of it.
func (x *trade) restoreA(kept int) {
	for _, id := range x.ins[kept:] {
		delete(x.onA, id)
	}
	x.cursor = uint64(x.now)
}

func (x *trade) notice() {
	x.cursors["A"] = x.cursor
	x.step("A/0", &protocol.Changes{Stream: x.streams["A"], Live: true, Balance: money, Cursor: x.cursor})
	x.wait()
}

func TestARestartedConnectorReportsWhatARestoreTakesBack(t *testing.T) {
	for _, downMeanwhile := range []bool{false, true} {
		x := newTrade(t, 3)
		if downMeanwhile {
			x.restoreA(1)
			x.restart(t)
		} else {
			x.restart(t)
			if x.probes != 0 {
				t.Errorf("a plain restart asks %d questions", x.probes)
			}
			x.restoreA(1)
			x.notice()
		}
		if len(x.losses) != 2 || x.losses[0].Amount != 102 || x.losses[0].Ledger != "A" {
			t.Errorf("down meanwhile %v: it reports %+v", downMeanwhile, x.losses)
		}
		x.restoreA(0)
		if x.restart(t); len(x.losses) != 1 {
			t.Errorf("down meanwhile %v: a second restore takes one more, and it reports %+v", downMeanwhile, x.losses)
		}
	}
}

func TestARestoreOfThousandsOfPaymentsHasEachWrittenOffOnce(t *testing.T) {
	const payments, kept = 2*maxReceived + 100, 10
	x := newTrade(t, payments)
	for range 2 {
		x.restoreA(kept)
		x.notice()
		x.wantBooks(t, payments-kept, kept*102, payments*100)
	}
}

func TestAPaymentOfAnEarlierRunThatBothLedgersHaveLostIsNoLoss(t *testing.T) {
	x := newTrade(t, 1)
	x.restoreA(0)
	clear(x.onB)
	if x.restart(t); x.probes != 1 || len(x.losses) != 0 {
		t.Errorf("it asks %d questions, and reports %+v", x.probes, x.losses)
	}
}

func TestACheckThatACrashCutsShortIsMadeAgain(t *testing.T) {
	x := newTrade(t, 1)
	x.restoreA(0)
	x.silence = "B"
	x.restart(t)
	x.silence = ""
	if x.restart(t); len(x.losses) != 1 {
		t.Errorf("it reports %+v", x.losses)
	}
}

func TestTakingsStayWithinTheirBoundOnDisk(t *testing.T) {
	x := newTrade(t, 0)
	c := x.core.(*Connector)
	a := c.accounts["A"]
	for range maxPages + 5 {
		a.takings.turnPage()
		a.takings.write(protocol.EscrowID{}, &debt{paidOn: &c.accounts["B"].venue})
		x.wait()
	}
	if names, _ := x.disk.List(c.takingsFolder(a)); len(names) != maxPages {
		t.Errorf("there are %d files", len(names))
	}
}
