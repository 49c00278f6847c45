package ledger

import (
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

func TestAnOverdueEscrowWaitsForNoBeatWhileCoresAreIdle(t *testing.T) {
	t.Parallel()
	c := withBeats(t, longest...)
	wallet, beat, made := c.member("wallet"), c.leader().replica.leader.entryBeat(), 0
	wallet.watch(protocol.Watch{}, nil)
	prepare := func(left time.Duration) time.Duration {
		made++
		c.pass(beat.Next(c.now).Sub(c.now))
		wallet.ok(&protocol.Transfer{Slot: slot("2", made), Payee: "carol", Amount: 1}) // This has the beat's entry.
		began := c.now
		wallet.ok(escrow(protocol.Atomic, slot("1", made), "carol", c.now.Add(left)))
		return c.now.Sub(began)
	}
	for range 10 {
		prepare(time.Minute)
	}
	if overdue := prepare(time.Minute - 500*ms); overdue < 80*ms {
		t.Errorf("on a full machine an overdue escrow took only %v", overdue)
	}
	c.round(c.leader(), "", node.Leisure(1))
	if overdue, next := prepare(time.Minute-500*ms), prepare(time.Minute); overdue > 40*ms || next < 80*ms {
		t.Errorf("an overdue escrow took %v, and the next %v", overdue, next)
	}
}

func TestALeaderLeavesARobbedMachineThoughTheNetworkIsSettling(t *testing.T) {
	t.Parallel()
	c := withBeats(t, longest...)
	terms, h := len(c.leaders), c.leader()
	slownesses["machine"](c, h)
	h.crowding = node.Robbed
	c.round(h, "", h.crowding)
	if c.steady(node.Settling / 2); len(c.leaders) != terms+1 {
		t.Errorf("the leaders, by term, were %v", c.leaders)
	}
}
