package notary_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/notary"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/rejoin/statesync"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func (f *forest) payment(label string) protocol.Terms {
	terms := f.terms(f.now.Add(time.Hour))
	f.labels[terms.ID()] = label
	return terms
}

func (f *forest) want(terms protocol.Terms, want string) {
	f.t.Helper()
	got := "undecided"
	if execute, known := f.proven[terms.ID()]; known {
		got = map[bool]string{true: "execute", false: "abort"}[execute]
	}
	if got != want {
		f.t.Fatalf("%s: %s, want %s", f.labels[terms.ID()], got, want)
	}
}

// idle adds enough empty blocks to a branch for a checkpoint.
func (b *branch) idle() { b.blocks = append(b.blocks, make([][][]byte, 64)...) }

func TestABranchWithAQuorumGoesOn(t *testing.T) {
	f := newForest(t, 4, nobody)
	f.split(f.on[0], 0, 3).idle()
	p := f.payment("p")
	f.answer(p, true, 0, 1, 2)
	f.grow(time.Second)
	f.want(p, "execute")
	if apart := f.seat(3).Forked; len(apart) != 3 {
		t.Errorf("n3 takes only %v to be on another branch", apart)
	}
}

func TestAnEvenSplitRaisesTheAlarmAndAnOperatorCanEndIt(t *testing.T) {
	f := newForest(t, 4, nobody)
	left := f.on[0]
	f.split(left, 0, 2, 3)
	p := f.payment("p")
	f.answer(p, false, 2, 3)
	f.answer(p, true, 0, 1)
	f.grow(2 * time.Second)
	f.want(p, "undecided")
	if a, b := f.seat(0).Forked, f.seat(3).Forked; !slices.Equal(a, f.names[2:]) || !slices.Equal(b, f.names[:2]) {
		t.Errorf("n0 names %v, and n3 names %v", a, b)
	}

	f.restart(2, left, nil)
	f.grow(time.Second)
	f.want(p, "undecided")
	if !f.seat(2).Halted || f.members[2].core.Unready() == nil {
		t.Error("n2 has not halted, though its log now contradicts its disk")
	}

	for _, i := range []int{2, 3} {
		f.restart(i, left, memstore.New())
		f.grow(time.Second)
	}
	f.send("ledger", "n0", ask(p))
	f.grow(time.Second)
	f.want(p, "execute")
	for i := range f.members {
		if seat := f.seat(i); !seat.CaughtUp || seat.Forked != nil {
			t.Errorf("n%d is not well: %+v", i, seat)
		}
	}
}

func TestAMemberWhoseLogHasPartedHalts(t *testing.T) {
	m := newModel(t, 4)
	it := m.members[0]
	it.inbox = append(it.inbox, input{"", &notary.Parted{Within: notary.Within{Committee: m.committee.ID()}}})
	if m.run(time.Second); !it.core.Status().Seats[0].Halted || it.core.Unready() == nil {
		t.Errorf("it raises no alarm: %+v", it.core.Status().Seats)
	}
}

// Every member's engine forgets the block that decided a payment, and all halt. One ledger has had the verdict, and another has yet to ask.
// The operators may do only what docs/notary.md allows, which is to restart them.
func TestACommitteeWhoseMembersHaveAllHaltedCanSettleItsPayments(t *testing.T) {
	f := newForest(t, 4, nobody)
	before := f.split(f.on[0], 0)
	f.branches = f.branches[:1]
	p := f.payment("p")
	f.answer(p, true, 0, 1, 2, 3)
	f.grow(time.Second)
	f.want(p, "execute")

	f.branches = []*branch{before}
	for range 2 {
		for i := range f.members {
			f.restart(i, before, nil)
		}
		f.grow(time.Second)
	}
	answered := false
	f.heard = func(_ string, m wire.Value) {
		_, verdicts := m.(*protocol.Verdicts)
		answered = answered || verdicts
	}
	for _, name := range f.names {
		f.send("ledger", name, ask(p))
	}
	if f.grow(5 * time.Second); !answered {
		t.Errorf("a ledger that asks gets no certificate; halted: %v %v %v %v", f.seat(0).Halted, f.seat(1).Halted, f.seat(2).Halted, f.seat(3).Halted)
	}
}

// n1 and n2 decide with the liar. Then n1 is brought to the branch on which n3 and the liar decide otherwise.
func TestAMemberNeverEndorsesOnASecondBranch(t *testing.T) {
	for _, way := range []struct{ powerCut, snapshot bool }{{true, false}, {false, true}, {true, true}} {
		for _, stuck := range []bool{false, true} {
			t.Run(fmt.Sprintf("%+v, stuck=%v", way, stuck), func(t *testing.T) {
				f := newForest(t, 4, 0)
				p, q, other := f.payment("p"), f.payment("q"), f.split(f.on[0], 0, 3)
				f.answer(q, true, 3) // So that p's page has another number there.
				f.lie(other, q, true)
				f.grow(time.Second)
				f.answer(p, true, 1, 2)
				f.answer(p, false, 3)
				f.lie(other, p, false)
				f.run(50 * time.Millisecond)
				f.members[1].stuck = stuck
				f.grow(time.Second)
				f.want(p, map[bool]string{false: "execute", true: "undecided"}[stuck])

				other.idle()
				f.mimic(3, 0)
				f.on[1], f.pruned[1] = other, way.snapshot
				if way.powerCut {
					f.restart(1, other, nil)
				}
				f.grow(time.Second)
				f.pruned[1] = false
				f.grow(time.Second)
				f.harvest(0, 1)
				f.grow(time.Second)
			})
		}
	}
}

// mimic has the liar answer each request for a snapshot as a member does.
func (f *forest) mimic(member, liar int) {
	tamper := f.tamper
	f.tamper = func(from, to string, m wire.Value) wire.Value {
		if _, ok := m.(*statesync.Piece); ok && from == f.names[member] {
			f.send(f.names[liar], to, m)
		}
		return tamper(from, to, m)
	}
}

// n1 said no, and then saw a branch decide yes. If it joined in a fast yes on the strength
// of that, its no and the liar's would still decide the branch that the other two follow.
func TestAnUnsealedPageIsNoGroundForAVote(t *testing.T) {
	f := newForest(t, 4, 0)
	p := f.payment("p")
	own, theirs := f.split(f.on[0], 0, 1), f.on[2]
	f.answer(p, false, 1)
	f.answer(p, true, 2, 3)
	f.run(time.Second) // They all publish before the branches part.
	f.carries = func(b *branch, author int) bool { return (b == own) == (author != 1) }
	f.grow(500 * time.Millisecond)
	f.poll(p, true)
	f.grow(100 * time.Millisecond)
	f.lie(theirs, p, false)
	f.grow(time.Second)
	f.want(p, "abort")
}

// Each of three members in turn is shown a branch that decided yes, and then loses its disk. Their
// signatures might be anywhere. The branch that they all return to decides no.
func TestLostDisksDoNotLetSignaturesAddUp(t *testing.T) {
	f := newForest(t, 4, nobody)
	p, trunk := f.payment("p"), f.on[0]
	side := f.split(trunk, 0, 1)
	f.carries = func(b *branch, _ int) bool { return b == side }
	f.answer(p, true, 1, 2)
	f.grow(time.Second)
	f.carries = func(b *branch, _ int) bool { return b == trunk }
	f.answer(p, false, 0, 3)
	f.grow(time.Second)
	f.restart(1, trunk, memstore.New())
	f.grow(time.Second)
	f.want(p, "abort")
	for _, i := range []int{2, 3} {
		own := f.split(side, 0)
		f.carries = func(b *branch, _ int) bool { return b == own }
		f.restart(i, own, memstore.New())
		f.grow(time.Second)
		f.harvest(0, 1)
		f.grow(time.Second)
		if f.seat(i).CaughtUp {
			t.Fatalf("n%d has caught up with a branch of its own", i)
		}
		f.carries = func(b *branch, _ int) bool { return b == trunk }
		f.restart(i, trunk, memstore.New())
		f.grow(time.Second)
	}
}

// The flushes that would let n1 observe again are shown to it in a branch that nobody else follows.
func TestTheLogAloneCannotSayThatAMemberHasCaughtUp(t *testing.T) {
	f := newForest(t, 4, nobody)
	trunk := f.on[0]
	f.restart(1, trunk, memstore.New())
	for height := len(trunk.blocks); len(trunk.blocks) == height; {
		f.grow(modelBlock)
	}
	own := f.split(trunk, 0, 1)
	f.carries = func(b *branch, _ int) bool { return b == own }
	if f.grow(time.Second); f.seat(1).CaughtUp {
		t.Error("n1 took the log's word")
	}
}

func TestWhatIsSignedOnOneBranchIsOfNoUseOnAnother(t *testing.T) {
	f := newForest(t, 4, 0)
	left := f.on[1]
	right := f.split(left, 0, 3)
	left.blocks, right.blocks = append(left.blocks, [][]byte{[]byte("left")}), append(right.blocks, [][]byte{[]byte("right")})

	// The branches file the same verdict at the same height.
	p := f.payment("p")
	no := tally.Entry{Observations: []tally.Observation{tally.Observe(&p, tally.Lapsed, nil)}}
	for _, b := range f.branches {
		b.blocks = append(b.blocks, [][]byte{f.forge(0, no), f.forge(2, no)})
	}
	f.members[2].stuck = true
	f.grow(time.Second)
	f.want(p, "undecided")

	// An observation from the right is put into the left.
	q := f.payment("q")
	f.carries = func(b *branch, author int) bool { return b == left && author == 3 }
	f.answer(q, true, 3)
	f.lie(left, q, true)
	if f.grow(time.Second); f.seat(1).Executed != 0 {
		t.Error("an entry counted on another branch")
	}

	// A new epoch begins on the left alone. Every member votes, but not in the same one.
	f.members[2].stuck = false
	f.restart(2, left, nil)
	f.carries = func(b *branch, _ int) bool { return b == left }
	f.grow(5 * time.Second)
	r := f.payment("r")
	f.poll(r, true)
	f.run(10 * time.Millisecond)
	var signers []uint64
	for _, b := range f.motions {
		if b.seal.Fast && b.verdicts[0].Payment == r.ID() {
			signers = append(signers, b.signers)
		}
	}
	if slices.Sort(signers); !slices.Equal(signers, []uint64{0b0110, 0b1000}) {
		t.Errorf("the batch was signed by %b", signers)
	}
	f.want(r, "undecided")
}

func TestNoForkGivesTwoVerdicts(t *testing.T) {
	slow.Test(t)
	seeds := uint64(12)
	if slow.Wanted() {
		seeds = 100
	}
	for _, c := range []struct{ members, liar, losses int }{{4, 0, 0}, {4, 3, 0}, {4, nobody, 1}, {7, 0, 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			var total forkCounts
			for seed := range seeds {
				total.wander(newForest(t, c.members, c.liar), seed, c.losses)
			}
			if t.Logf("%+v", total); total.certified == 0 || total.contested == 0 || total.halts == 0 {
				t.Error("the schedules are too tame to show anything")
			}
		})
	}
}

// A payment is contested if members signed for both its verdicts.
type forkCounts struct{ forks, restarts, losses, halts, certified, contested int }

// wander forks the log at random, and moves members among its branches.
func (n *forkCounts) wander(f *forest, seed uint64, losses int) {
	r := rand.New(rand.NewPCG(seed, 2))
	lost, payments := []int{}, []protocol.Terms{f.payment(fmt.Sprint("a payment of seed ", seed))}
	home := map[int]*branch{} // Where each member was before it was last moved.
	honest := func() int { return (f.liar + 1 + r.IntN(len(f.names)-min(f.liar+1, 1))) % len(f.names) }
	f.carries = func(b *branch, author int) bool { return f.on[author] == b && r.IntN(8) > 0 || r.IntN(3) == 0 }
	for range 120 {
		i, b, p := honest(), f.on[honest()], payments[max(len(payments)-1-r.IntN(2), 0)]
		lost = slices.DeleteFunc(lost, func(i int) bool { return f.seat(i).CaughtUp })
		mayLose := len(lost) < losses || slices.Contains(lost, i)
		switch r.IntN(16) {
		case 0, 1, 2:
			p = f.payment(fmt.Sprint("a payment of seed ", seed))
			payments = append(payments, p)
			if r.IntN(2) == 0 {
				f.split(b, 0, i)
				n.forks++
			}
			// Mostly each branch hears its own answer, and the liar backs it.
			for member, b := range f.on {
				f.answer(p, slices.Index(f.branches, b)%2 == 0 != (r.IntN(5) == 0), member)
			}
			f.run(time.Millisecond)
			for side, b := range f.branches {
				if f.liar != nobody && r.IntN(2) == 0 {
					f.lie(b, p, side%2 == 0)
				}
			}
		case 3, 4:
			if f.liar != nobody {
				f.lie(b, p, r.IntN(2) == 0)
			}
		case 5:
			f.poll(p, true)
			f.run(2 * time.Millisecond)
			f.poll(p, false)
			f.harvest(max(f.liar, 0), 1)
		case 6:
			f.split(b, r.IntN(2)*r.IntN(4), i)
			n.forks++
		case 7, 8, 9:
			home[i] = f.on[i]
			f.restart(i, b, nil)
			n.restarts++
		case 10, 11, 12:
			if mayLose {
				disk := memstore.New()
				if f.copies[i] != nil && r.IntN(3) == 0 {
					disk = f.copies[i].Synced()
				}
				f.restart(i, b, disk)
				lost, n.losses = append(lost, i), n.losses+1
			}
		case 13:
			f.copies[i], f.members[i].stuck = f.members[i].disk.Synced(), r.IntN(2) == 0
		case 14:
			f.dropped[[]string{"Votes", "Endorsement"}[r.IntN(2)]+f.names[i]] = true
			if r.IntN(3) == 0 {
				b.idle()
				f.pruned[i] = true
			}
		case 15:
			clear(f.dropped)
			clear(f.pruned)
			f.do("unstick", []string{"all"})
		}
		if f.seat(i).Halted && home[i] != nil {
			f.restart(i, home[i], nil)
			f.branches, n.halts = append(slices.DeleteFunc(f.branches, func(b *branch) bool { return b == home[i] }), home[i]), n.halts+1
		}
		f.branches = slices.DeleteFunc(f.branches, func(b *branch) bool { return !slices.Contains(f.on, b) })
		f.grow(time.Duration(1+r.IntN(2)*r.IntN(12)) * modelBlock)
	}
	signed := map[protocol.PaymentID]map[bool]bool{}
	for _, p := range payments {
		signed[p.ID()] = map[bool]bool{}
	}
	for _, b := range f.motions {
		for _, v := range b.verdicts {
			signed[v.Payment][v.Execute] = signed[v.Payment][v.Execute] || b.signers != 0
		}
	}
	for _, sides := range signed {
		if sides[true] && sides[false] {
			n.contested++
		}
	}
	n.certified += len(f.proven)
}
