package connector

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// B refuses a Prepare that it has carried out, shows the escrow to the Void, and then goes back. The lost escrow may have been passed on, so nothing is handed back.
func TestAForwardThatWasGivenUpIsNotRedone(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	in, out := d.heldAndPaid("rent")
	out.State, out.Acceptance = protocol.Prepared, nil
	l := start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{})
	l.lie = func(r *protocol.Request, reply *protocol.Reply) {
		switch r.Body.(type) {
		case *protocol.Prepare:
			reply.Refusal = protocol.BadAmount
		case *protocol.Void:
			reply.Body = &out
		}
	}
	l.change("A", in)
	l.lie = nil
	if l.restore("B", nil); !slices.Equal(l.commands, []string{"B Void"}) {
		t.Errorf("it sends %q", l.commands)
	}
}

// Both ledgers say anything of two escrows and their onward slots, answer in any order, and go back at will.
func TestLedgersThatLieAndGoBackCannotCrashUs(t *testing.T) {
	slow.Medium(t)
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		d := newDesk(t, vfs.NewMem())
		d.askedOf = map[*protocol.Request]string{}
		var escrows [2][]protocol.Escrow
		for _, name := range []string{"rent", "wages"} {
			in, out := d.heldAndPaid(name)
			other := in
			other.Terms.Deadline++
			other.Terms.Mode = []protocol.Mode{protocol.Universal, protocol.Atomic}[r.IntN(2)]
			d.address(&other)
			onward := out
			onward.Terms = other.Terms
			escrows[0], escrows[1] = append(escrows[0], in, other), append(escrows[1], out, onward)
		}
		anyOn := func(side int) protocol.Escrow {
			e := escrows[side][r.IntN(len(escrows[side]))]
			e.State = protocol.State(max(r.IntN(8)-4, 0))
			return e
		}
		for range 200 {
			side := r.IntN(2)
			ledger := "AB"[side : side+1]
			switch n := r.IntN(12); {
			case n < 3:
				d.show(ledger, anyOn(side))
			case n == 3:
				d.clock = d.clock.Add(time.Duration(r.IntN(1000)) * time.Millisecond)
				d.restore(ledger)
			case n == 4:
				d.show(ledger)
			case len(d.requests) > 0:
				i := r.IntN(len(d.requests))
				request := d.requests[i]
				d.requests = slices.Delete(d.requests, i, i+1)
				reply := &protocol.Reply{Tag: request.Tag, Refusal: []protocol.Refusal{protocol.OK, protocol.BadAmount}[r.IntN(2)]}
				if _, probe := request.Body.(*protocol.Probe); probe {
					e := anyOn(0)
					reply.Body = &protocol.Sighting{Found: r.IntN(2) == 0, State: e.State, Payee: e.Payee, Amount: e.Amount, Expiry: e.Expiry}
				} else if r.IntN(2) == 0 {
					reply.Body = new(anyOn(1))
				}
				d.step(d.askedOf[request], reply)
			}
		}
		d.Status()
	}
}
