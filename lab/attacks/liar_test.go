package attacks_test

// H runs a third ledger, X, which lies to C. The money that H is after is on A and B, which are honest.

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/link"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A liar is X's one replica.
type liar struct {
	calls   atomic.Bool // It greets C, as a leader does. C dials a ledger that it has no pair with only then.
	watched atomic.Bool
	lies    chan protocol.Changes
}

func newLiar(t *testing.T, c *config.Node) *liar {
	x, mesh := &liar{lies: make(chan protocol.Changes, 1000)}, must(link.New(t.Context(), c.Key, c.Network))
	must(0, mesh.Listen(c.Listen))
	var stream uint64
	step := func(from string, input any) {
		switch m := input.(type) {
		case *protocol.Hello:
			mesh.Send(from, &protocol.Leading{Term: 1})
		case *protocol.Request:
			mesh.Send(from, &protocol.Reply{Tag: m.Tag, Refusal: protocol.NotFound})
		case *protocol.Watch:
			mesh.Send(from, &protocol.Changes{Stream: m.Stream, Live: true})
			if from == "C" {
				stream = m.Stream
				x.watched.Store(true)
			}
		}
	}
	go serve(t.Context(), mesh, step, 30*time.Millisecond, func(int) {
		if x.calls.Load() && !x.watched.Load() {
			mesh.Send("C", &protocol.Leading{Term: 1})
		}
		if len(x.lies) > 0 {
			lie := <-x.lies
			lie.Stream, lie.Live = stream, true
			mesh.Send("C", &lie)
		}
	})
	return x
}

// tell sends some messages, each with copies of a change.
func (x *liar) tell(messages int, lie protocol.Escrow, copies int) {
	m := protocol.Changes{Escrows: slices.Repeat([]protocol.Escrow{lie}, copies)}
	for range messages {
		x.lies <- m
	}
}

// paidOut is the news that C's escrow on X has executed, and that C must hurry to claim the one with this ID.
func paidOut(in protocol.EscrowID) protocol.Escrow {
	slot := in.Onward("C")
	return protocol.Escrow{
		ID: slot.On("X"), Prepare: protocol.Prepare{Slot: slot, Terms: protocol.Terms{Mode: protocol.Universal}, Expiry: 1},
		State: protocol.Executed, Acceptance: new(protocol.Proof),
	}
}

// signed gives an execution terms of the liar's own, so that its signature passes the connector's check.
func signed(e protocol.Escrow) protocol.Escrow {
	key := protocol.KeyFromSeed([32]byte{1})
	e.Terms.Receiver = key.Public().Key()
	e.Acceptance = &protocol.Proof{Signature: key.Sign(e.Terms.ID().Acceptance())}
	return e
}

// lure has C watch X, with which it has nothing to do. When it starts, it looks on any ledger that calls, where it may have paid.
func (h *thief) lure() {
	h.network.Kill("C")
	p := h.junk(protocol.Terms{Mode: protocol.Universal, Deadline: now()}, now().Add(time.Hour))
	letter := h.postbox.Seal(h.config.Network.Member("C").Key, p.Terms.ID(), p.On("A"), &protocol.Leg{Out: protocol.Hop{Ledger: "X"}})
	p.Route = protocol.Route{Origin: "H", Letters: [][]byte{letter}}
	h.do("A", p)
	must(0, h.network.Start("C"))
}

func TestALedgerRobsAConnectorOnOtherLedgers(t *testing.T) {
	slow.Heavy(t)
	refund := func(x *liar, p prize) {
		refunded := protocol.Escrow{ID: p.out, Prepare: protocol.Prepare{Slot: p.in.Onward("C")}, State: protocol.Refunded}
		x.tell(1, refunded, 1)
	}
	forge := func(x *liar, p prize) { x.tell(1, paidOut(p.in), 10_000) }
	invent := func(x *liar, _ prize) { x.tell(80, signed(paidOut(protocol.EscrowID{})), 10_000) }
	misquote := func(x *liar, p prize) { x.tell(1, signed(paidOut(p.in)), 10_000) }

	unknown := strings.Replace(spec, `"ledgers": [`, `"ledgers": [
  {"id": "X", "asset": "USD", "scale": 2, "replicas": 1, "customers": 1, "balance": 1, "trust": "all"},`, 1)
	paired := strings.Replace(unknown, `100000000}, "pairs": [`, `100000000, "X": 1}, "pairs": [{"from": "A", "to": "X", "rate": [1, 1], "fee": 2}, `, 1)
	for name, attack := range map[string]struct {
		spec string
		lie  func(*liar, prize)
	}{
		"it says that the escrow on B was refunded": {paired, refund},
		"it hands out forged signatures":            {paired, forge},
		"it makes up executions":                    {paired, invent},
		"it signs terms of its own":                 {paired, misquote},
		"C has no pair with it":                     {unknown, func(x *liar, p prize) { refund(x, p); forge(x, p); invent(x, p) }},
	} {
		t.Run(name, func(t *testing.T) {
			h := thiefIn(t, start(t, attack.spec, "H", "X/0", "X/wallet"))
			x := newLiar(t, must(h.network.Config("X/0")))
			if attack.spec == unknown {
				h.lure()
				x.calls.Store(true)
			}
			h.until(x.watched.Load)
			p := h.bait(4 * time.Second)
			attack.lie(x, p)
			h.claim(p)
			h.wantPaid(p)
		})
	}
}
