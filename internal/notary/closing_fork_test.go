package notary_test

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/rejoin/statesync"
	"example.com/relay/protocol"
)

// A payment has a fast seal. Only a branch that n0 follows alone counts n0's yes, so it says Close there. A snapshot then
// takes it to the others' branch, which has one yes and the Close of n1, a liar's Close, and takes no other observation.
func TestAMemberTakesNoCloseToAnotherBranch(t *testing.T) {
	a := newAging(t, 4)
	deadline := a.now.Add(3 * time.Second)
	a.tellAll(a.submit(a.terms(deadline), true)) // Members close only where there is a verdict.
	a.run(time.Second)
	trunk := &branch{a.blocks}
	f := &forest{story: &story{model: a.model}, branches: []*branch{trunk}, on: slices.Repeat([]*branch{trunk}, 4), pruned: make([]bool, 4)}
	a.stalled, a.deliver = true, f.follow
	heard := map[*branch][]int{} // Whose observations each takes.
	grow := func(d time.Duration) {
		for ; d > 0; d -= 5 * modelBlock {
			for _, b := range f.branches {
				b.blocks = append(b.blocks, slices.DeleteFunc(slices.Clone(a.pool), func(data []byte) bool {
					var e tally.Entry
					return !tally.Decode(data, &e) || e.Stance == nil && (len(e.Carried.Batches) > 0 || !slices.Contains(heard[b], e.Member))
				}))
			}
			a.pool = nil
			a.run(5 * modelBlock)
		}
	}
	paid := sample{accepted: []protocol.Terms{a.terms(a.now.Add(time.Second))}}
	a.tellAll(a.submit(paid.accepted[0], true))
	grow(time.Second)
	a.pool = append(a.pool, a.forge(3, tally.Entry{Stance: &tally.Stance{Close: protocol.Never}}))
	grow(closingTime)
	heard[f.split(trunk, 0, 0)], heard[trunk] = []int{0}, []int{1}
	grow(closingTime)
	if !a.verdicts[paid.accepted[0].ID()] || f.seat(0).Executed != 1 {
		t.Fatalf("verdicts %v, and seats %+v and %+v", a.verdicts, f.seat(0), f.seat(1))
	}

	trunk.blocks = append(trunk.blocks, make([][][]byte, statesync.Every)...)
	f.pruned[0] = true
	a.run(time.Second)
	f.pruned[0], f.on[0] = false, trunk
	grow(closingTime)
	if a.askOf(paid, 0, 1, 2, 3); len(a.closings(1, "/")) > 0 || f.seat(0).Halted {
		t.Fatalf("the closings %v, and the seat %+v", a.closings(1, "/"), f.seat(0))
	}

	heard[trunk] = []int{0, 1}
	grow(closingTime)
	if a.askOf(paid, 0) != 1 || len(a.closings(0, "/")) == 0 {
		t.Error("it was not closed in the end")
	}
}
