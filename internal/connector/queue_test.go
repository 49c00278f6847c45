package connector

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/protocol"
)

// wait proposes again what was just refused, and asks to wait for a second.
func (d *desk) wait(m *protocol.Propose) {
	m.Tag, m.Until, d.answer = m.Leg.Sender, d.clock.Add(time.Second), nil
	d.step(wallet, m)
}

func (d *desk) pass(t time.Duration) {
	d.clock, d.answer = d.clock.Add(t), nil
	d.step("", nil)
}

func (d *desk) giveBack(m *protocol.Propose) {
	d.step(wallet, &protocol.Release{Details: m.Terms.Details, Ledger: "A"})
}

func TestAProposalWaitsItsTurnAndHoldsNothing(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	first := d.propose(1, 30_000, 20_000, protocol.OK)
	huge, large := d.propose(2, 60_000, 50_000, protocol.OverLimit), d.propose(3, 30_000, 20_000, protocol.OverLimit)
	if !d.answer.Passing {
		t.Fatal("the refusal is not called passing")
	}
	d.wait(huge)
	d.wait(large)
	if d.pass(100 * time.Millisecond); d.answer != nil || d.accounts["B"].reserved != 20_000 {
		t.Fatalf("while they wait, the answer is %+v and %d is reserved", d.answer, d.accounts["B"].reserved)
	}
	d.propose(4, 200, 100, protocol.OK)

	d.giveBack(first)
	if d.pass(serveEvery); d.answer == nil || d.answer.Tag != 3 || d.answer.Refusal != protocol.OK {
		t.Fatalf("the one that now fits is behind one that does not, and the answer is %+v", d.answer)
	}
	if d.pass(time.Second); d.answer == nil || d.answer.Tag != 2 || d.answer.Refusal != protocol.OverLimit {
		t.Fatalf("when its time is up, the answer is %+v", d.answer)
	}
	if len(d.waiters) != 0 || d.accounts["B"].queue.turns.Len() != 0 {
		t.Error("something still waits")
	}
}

func TestAProposalDoesNotWaitInVain(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	d.wait(d.propose(1, 80_000, 70_000, protocol.OverLimit))
	if d.answer == nil || d.answer.Passing {
		t.Errorf("it could never fit, and the answer is %+v", d.answer)
	}

	first := d.propose(2, 30_000, 20_000, protocol.OK)
	second := d.propose(3, 30_000, 20_000, protocol.OverLimit)
	d.wait(second)
	d.giveBack(second)
	d.giveBack(first)
	if d.pass(serveEvery); d.answer != nil || d.accounts["B"].reserved != 0 {
		t.Errorf("it was released, and the answer is %+v", d.answer)
	}
}

func TestOneSenderCannotFillTheQueue(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	d.propose(1, 30_000, 20_000, protocol.OK)
	for range maxWaiting/4 + 1 {
		m := d.propose(2, 30_000, 20_000, protocol.OverLimit)
		d.wait(m)
		d.giveBack(m)
	}
	if d.answer == nil || d.answer.Refusal != protocol.Busy {
		t.Fatalf("beyond its share, the answer is %+v", d.answer)
	}
	if d.wait(d.propose(3, 30_000, 20_000, protocol.OverLimit)); d.answer != nil {
		t.Errorf("another sender is answered %+v", d.answer)
	}
}

// Each takes half of what the last one left, and may wait for as long as it likes.
func TestADozenWalletsCannotFillTheQueue(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	d.propose(1, 30_000, 20_000, protocol.OK)
	m := d.propose(2, 30_000, 20_000, protocol.OverLimit)
	for origin := range 12 {
		for sender := range uint64(maxWaiting) {
			m.Leg.Sender = sender
			d.enqueue(m, d.request(fmt.Sprint("hostile", origin), &m.Terms, &m.Leg), protocol.OverLimit)
		}
	}
	if !d.enqueue(m, d.request(wallet, &m.Terms, &m.Leg), protocol.OverLimit) {
		t.Error("another wallet finds no place")
	}
}
