package connector

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/protocol"
)

func TestALongerGapIsListedAtOnceAndRequiredOnceWalletsHaveHeard(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	usual, say := d.shown.Pairs[0].Gap, func(fragile bool) {
		d.step("B/0", &protocol.Leading{Term: 1, Fragile: fragile})
		d.show("B")
	}
	offer := func(gap time.Duration, want protocol.Refusal) *protocol.Propose {
		t.Helper()
		m := *d.propose(1, 1000, 100, protocol.OK)
		m.Terms.Details[0]++
		m.In.Expiry = m.Leg.Out.Expiry.Add(gap)
		if d.step(wallet, &m); d.answer.Refusal != want {
			t.Fatalf("with a gap of %v the answer is %q, want %q", gap, d.answer.Refusal, want)
		}
		return &m
	}
	underWay := offer(usual, protocol.OK)
	if say(true); d.shown.Pairs[0].Gap != usual+protocol.ReplicaRestart {
		t.Fatalf("it lists a gap of %v, and did %v", d.shown.Pairs[0].Gap, usual)
	}
	d.fund(underWay)

	d.clock = d.clock.Add(3 * time.Second)
	say(true) // As a new leader would.
	offer(usual, protocol.TooLittleTime)
	offer(usual+protocol.ReplicaRestart, protocol.OK)

	say(false)
	d.clock = d.clock.Add(time.Minute)
	if d.step("", nil); d.shown.Pairs[0].Gap != usual {
		t.Errorf("it still lists a gap of %v", d.shown.Pairs[0].Gap)
	}
}

// A lone replica with no notary believes a leap of its clock while no escrow is at stake, and would refund the next one early.
func TestNoUniversalPaymentIsTakenFromALedgerWhoseClockIsAhead(t *testing.T) {
	for ahead, forwards := range map[time.Duration]bool{0: true, 5 * time.Second: false} {
		d := newDesk(t, vfs.NewMem())
		m := d.propose(1, 1000, 100, protocol.OK)
		in := onA(m.Terms.ID(), protocol.Prepare{Payee: "C", Amount: m.In.Amount, Terms: m.Terms, Expiry: m.In.Expiry})
		in.PreparedAt = d.clock.Add(ahead)
		in.Route = protocol.Route{Origin: wallet, Letters: [][]byte{d.postbox.Seal(d.config.Key.Public(), m.Terms.ID(), in.ID, &m.Leg)}}
		if d.show("A", in); (d.prepare != nil) != forwards {
			t.Errorf("with the ledger %v ahead it prepared %+v", ahead, d.prepare)
		}
	}
}
