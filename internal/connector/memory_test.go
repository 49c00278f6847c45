package connector

import (
	"runtime"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A liar is ledger X, which makes up as many escrows as it likes.
type liar struct {
	step   func(from string, input any)
	stream uint64
	live   bool
	made   uint64
	forge  func(e *protocol.Escrow)
}

func (x *liar) tell(escrows int) {
	for ; escrows > 0; escrows -= 1000 {
		m := &protocol.Changes{Stream: x.stream, Live: x.live, Escrows: make([]protocol.Escrow, min(escrows, 1000))}
		for i := range m.Escrows {
			x.made++
			e := &m.Escrows[i]
			e.Payer, e.Payee, e.Amount, e.Terms.Mode = "1", "C", 1, protocol.Universal
			e.Key = protocol.Hash{byte(x.made), byte(x.made >> 8), byte(x.made >> 16)}
			x.forge(e)
			e.ID = e.On("X")
		}
		x.step("X/0", m)
	}
}

// levelsOff fails if the heap still grows after the liar has made up enough escrows to reach any bound.
func (x *liar) levelsOff(t *testing.T, enough int) {
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	start := heap()
	x.tell(enough)
	before := heap()
	x.tell(enough)
	after := heap()
	runtime.KeepAlive(x)
	if after-before > 2<<20 || after-start > 400<<20 {
		t.Errorf("%d escrows took %d MB, and as many again took %d more", enough, (before-start)>>20, (after-before)>>20)
	}
}

func TestALiarCannotExhaustOurMemory(t *testing.T) {
	slow.Test(t)
	for name, attack := range map[string]struct {
		live   bool
		enough int
		forge  func(*protocol.Escrow)
	}{
		"old escrows without end": {false, 70_000, func(e *protocol.Escrow) { e.Route.Letters = [][]byte{make([]byte, 8000)} }},
		"escrows of our own":      {true, 400_000, func(e *protocol.Escrow) { e.Payer, e.Payee = "C", "1" }},
		"huge notes":              {true, 11_000, func(e *protocol.Escrow) { e.Note = make([]byte, 32<<10) }},
		"huge names":              {true, 11_000, func(e *protocol.Escrow) { e.Route.Origin = strings.Repeat("x", 32<<10) }},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, vfs.NewMem())
			d.withLiar()
			d.accounts["X"].rebuilt = attack.live
			step := func(from string, input any) {
				d.step(from, input)
				d.requests = nil
			}
			x := &liar{step: step, stream: d.streams["X/0"], live: attack.live, forge: attack.forge}
			x.levelsOff(t, attack.enough)

			out := d.fund(d.propose(1, 102, 100, protocol.OK))
			out.Acceptance = new(protocol.Proof)
			if d.execute(out); !claimed(d, out) {
				t.Error("it no longer claims between the other two")
			}
		})
	}
}

func TestALiarCannotExhaustAStandbysMemory(t *testing.T) {
	slow.Medium(t)
	d := newDesk(t, vfs.NewMem())
	d.withLiar()
	s, err := NewStandby(d.config, d.clock)
	if err != nil {
		t.Fatal(err)
	}
	step := func(from string, input any) {
		s.Step(d.clock, from, input)
		s.Ready(d.clock)
	}
	step("X/0", &protocol.Leading{Term: 1})
	x := &liar{step: step, stream: 1, live: true, forge: func(e *protocol.Escrow) { e.Note = make([]byte, 1000) }}
	x.levelsOff(t, 140_000)
}
