package restore

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

func TestABreakIsALossOnlyWhileNobodyWillPutItsHopBack(t *testing.T) {
	type step struct {
		happens func(*protocol.Breaks)
		losses  int
	}
	finish := func(list *protocol.Breaks) { list.Unfinished = nil }
	mend := func(list *protocol.Breaks) { list.Breaks = nil }
	dismiss := func(list *protocol.Breaks) { list.Breaks[0].Closed = true }
	settle := func(list *protocol.Breaks) { list.Breaks[0].Closed, list.Breaks[0].Advanced = true, 102 }
	for name, steps := range map[string][]step{
		"a slow connector puts it back":  {{mend, 0}, {finish, 0}},
		"a late deposit mends it":        {{finish, 1}, {mend, 0}},
		"the operator pays it":           {{finish, 1}, {settle, 0}},
		"the operator pays it first":     {{settle, 0}, {finish, 0}},
		"the operator dismisses it":      {{finish, 1}, {dismiss, 1}},
		"the operator dismisses it soon": {{dismiss, 1}, {finish, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			in, out := bare("rent", false)
			in.State, in.InDoubt = protocol.Refunded, true
			b.hops["A"], b.hops["B"] = []protocol.Evidence{in}, []protocol.Evidence{out}
			b.breaks = &protocol.Breaks{Open: true, Unfinished: []string{"another"}, Breaks: []protocol.Break{
				{Kind: protocol.Unpaid, Payment: in.Terms.ID(), Escrow: in.ID, Payee: "C", Amount: in.Amount, By: "C"},
			}}
			for i, s := range append([]step{{func(*protocol.Breaks) {}, 0}}, steps...) {
				s.happens(b.breaks)
				for range 100 {
					b.now = b.now.Add(time.Second)
					b.ask("A", 1, 20)
				}
				if b.losses != s.losses {
					t.Fatalf("after step %d it counts %d losses, and has had %d", i, b.losses, s.losses)
				}
			}
		})
	}
}
