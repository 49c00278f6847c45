package standby_test

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// No ledger may cost a connector a payment between two others, so not even its home ledger can keep it from claiming.

func TestNoLedgerCanStopAConnectorThatHasNoPartner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startAs(t, &config.Node{Network: network(t, "")})
		p.tell("A/0", &protocol.Outranked{Rank: 1})
		p.expect(t, "C")
		if len(p.spells) != 1 {
			t.Error("it has started again")
		}
	})
}

func TestAHomeLedgerCannotKeepAConnectorRestarting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, lived, short := start(t), map[*spell]time.Duration{}, 0
		var running []*spell
		seen := 0
		for range 6000 {
			if p.last().config.Waits() {
				p.takeOver(5)
				p.tell("A/0", &protocol.Outranked{Rank: 70})
			}
			p.mu.Lock()
			running, seen = slices.DeleteFunc(append(running, p.spells[seen:]...), func(s *spell) bool { return s.ctx.Err() != nil }), len(p.spells)
			for _, s := range running {
				lived[s] += 10 * time.Millisecond
			}
			p.mu.Unlock()
			time.Sleep(10 * time.Millisecond)
			synctest.Wait()
		}
		var claiming time.Duration
		for _, s := range p.spells {
			if claiming += lived[s]; lived[s] > 5*time.Second {
				short = 0
			} else if s.config.Waits() && s.ctx.Err() != nil {
				short++
			}
			if short > 1 {
				t.Fatal("two waiting cores in a row had no time to claim")
			}
		}
		if claiming != time.Minute {
			t.Errorf("it had a core for %v of a minute", claiming)
		}
	})
}

// Two active nodes of one rank would take each link from each other without end.
func TestAHomeLedgerCannotGiveBothNodesOneRank(t *testing.T) {
	for _, at := range []protocol.Instant{-1, 0, 5, 6, math.MaxInt64} {
		synctest.Test(t, func(t *testing.T) {
			first, second := startAs(t, &config.Node{Network: network(t, "there")}), start(t)
			first.takeOver(at)
			second.takeOver(at)
			if rank := first.last().config.Duty.Rank; rank == second.last().config.Duty.Rank {
				t.Errorf("both have the rank %d", rank)
			}
		})
	}
}
