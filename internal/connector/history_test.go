package connector

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/connector/claims"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// The room for A's older escrows is full, so the one that pays us is skipped. It was forwarded to B hours ago, and executed there.
// X skips one too, dates it at the dawn of time, and answers no claim.
func TestHistoryIsReadBackToTheOldestSkippedEscrow(t *testing.T) {
	slow.Medium(t)
	for _, standby := range []bool{false, true} {
		d := newDesk(t, vfs.NewMem())
		d.withLiar()
		var core node.Core
		var vs *venues
		if standby {
			s, _ := NewStandby(d.config, d.clock)
			core, vs = s, &s.venues
		} else {
			c, _ := New(d.config, d.clock)
			core, vs = c, &c.venues
		}
		for _, v := range vs.all {
			v.recovered.Take("others", 2*allCarried)
		}
		const history, owed, apart = 3 * claims.Window, 1000, time.Second
		settled := func(cursor uint64) protocol.Instant { return d.clock.Add(-time.Duration(history+1-cursor) * apart) }
		incoming := func(ledger string, at protocol.Instant) []protocol.Escrow {
			p := protocol.Prepare{Slot: protocol.Slot{Payer: "0"}, Payee: "C", Terms: dustTerms}
			return []protocol.Escrow{{ID: p.On(ledger), Prepare: p, PreparedAt: at}}
		}
		held := map[string][]protocol.Escrow{"A": incoming("A", settled(owed)), "X": incoming("X", 0)}

		claims := map[string][]protocol.EscrowID{}
		for idle := 0; idle < 10; idle++ {
			for _, e := range slices.Clone(core.Ready(d.clock).Send) {
				ledger, _, _ := strings.Cut(e.To, "/")
				idle = 0
				switch m := e.Message.(type) {
				case *protocol.Hello:
					core.Step(d.clock, e.To, &protocol.Leading{Term: 1})
				case *protocol.Watch:
					core.Step(d.clock, e.To, &protocol.Changes{Stream: m.Stream, Live: true, Escrows: held[ledger]})
				case *protocol.Request:
					page := new(protocol.Page)
					if read, ok := m.Body.(*protocol.Executions); ok && ledger == "B" {
						for cursor := min(read.Before-1, history); cursor > read.After && settled(cursor) >= read.Since && !page.More; cursor-- {
							out := executed(int(cursor), settled(cursor).Add(time.Second))
							out.Cursor, out.SettledAt = cursor, settled(cursor)
							page.Escrows, page.Next, page.More = append(page.Escrows, out), cursor, len(page.Escrows) == 500
						}
					}
					claim, isClaim := m.Body.(*protocol.Claim)
					if isClaim {
						claims[ledger] = append(claims[ledger], claim.Escrow)
					}
					if !isClaim || ledger != "X" {
						core.Step(d.clock, e.To, &protocol.Reply{Tag: m.Tag, Body: page})
					}
				}
			}
		}
		claimed := func(cursor int) bool { return slices.Contains(claims["A"], protocol.EscrowID(executed(cursor, 0).Key)) }
		if !claimed(owed) || claimed(owed-1) || len(claims["A"]) != history-owed+1 {
			t.Errorf("standby=%v: it makes %d claims on A, and should make %d. The one owed is among them: %v", standby, len(claims["A"]), history-owed+1, claimed(owed))
		}
	}
}
