package notary_test

import (
	"testing"
	"time"

	"example.com/relay/internal/notary/archive"
	"example.com/relay/internal/notary/muster"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/memstore"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// certifies reports whether a ledger that keeps asking every member for some time is sent a payment's certificate.
func (f *forest) certifies(p protocol.Terms, patience time.Duration) (answered bool) {
	f.heard = func(_ string, m wire.Value) {
		verdicts, ok := m.(*protocol.Verdicts)
		answered = answered || ok && verdicts.Leaves[0].Payment == p.ID() && f.proves(verdicts)
	}
	for ; patience > 0 && !answered; patience -= time.Second {
		for _, name := range f.names {
			f.send("ledger", name, ask(p))
		}
		f.grow(time.Second)
	}
	return answered
}

// forget restarts members on a log that has lost all blocks but the first few.
func (f *forest) forget(kept int, members ...int) {
	short := &branch{f.on[members[0]].blocks[:kept:kept]}
	f.branches = []*branch{short}
	for _, i := range members {
		f.restart(i, short, nil)
	}
	f.grow(time.Second)
}

// The members' checkpoints are beyond the end of the log, so they get no block at all, and none halts.
func TestMembersThatGetNoBlocksStillCertifyWhatAQuorumHasFiled(t *testing.T) {
	f := newForest(t, 4, nobody)
	f.on[0].idle()
	p := f.payment("p")
	f.grow(time.Second)
	f.answer(p, true, 0, 1, 2, 3)
	f.grow(time.Second)
	f.carries = func(*branch, int) bool { return false }
	f.forget(1, 0, 1, 2, 3)
	if f.seat(0).Halted || !f.certifies(p, 15*time.Second) {
		t.Errorf("no certificate, or not for the reason meant: %+v", f.seat(0))
	}
}

// One member is dead, and another has filed a page that the rest have not.
func TestHaltedMembersCertifyOnlyThePagesThatAQuorumShares(t *testing.T) {
	f := newForest(t, 4, nobody)
	p, q, kept := f.payment("p"), f.payment("q"), len(f.on[0].blocks)
	f.answer(p, true, 0, 1, 2, 3)
	f.grow(time.Second)
	f.kill(3)
	side := f.split(f.on[0], 0, 0)
	f.carries = func(b *branch, _ int) bool { return b == side }
	f.answer(q, true, 0, 1, 2)
	f.grow(time.Second)

	f.carries = func(*branch, int) bool { return true }
	f.forget(kept, 0, 1, 2)
	if !f.seat(0).Halted || !f.certifies(p, 5*time.Second) {
		t.Errorf("p has no certificate, or not for the reason meant: %+v", f.seat(0))
	}
	if f.certifies(q, 3*time.Second) {
		t.Error("q has a certificate")
	}
}

// n1 endorses a yes on a branch that loses, and is wiped. The committee aborts. Then n2 and n3
// are each in turn started on a disk with the branch that lost, and halt. Their signatures would make its seal.
func TestAHaltedMemberEndorsesNothingOfABranchThatLost(t *testing.T) {
	f := newForest(t, 4, nobody)
	p, trunk := f.payment("p"), f.on[0]
	side := f.split(trunk, 0, 1)
	f.carries = func(b *branch, _ int) bool { return b == side }
	f.answer(p, true, 1, 2)
	f.grow(time.Second)
	old := f.members[1].disk.Synced()
	f.carries = func(b *branch, _ int) bool { return b == trunk }
	f.answer(p, false, 0, 3)
	f.grow(time.Second)
	f.restart(1, trunk, memstore.New())
	f.grow(time.Second)
	f.want(p, "abort")

	lost := archive.Open(old, f.committee.ID())
	page := lost.Load(lost.Find(p.ID(), p.Deadline))
	seal := protocol.Seal{Committee: f.committee.ID(), Height: page.Height}
	for _, i := range []int{2, 3} {
		f.restart(i, trunk, old.Synced())
		f.grow(3 * time.Second)
		if !f.seat(i).Halted {
			t.Fatalf("n%d has not halted", i)
		}
		f.harvest(0, 1)
		f.grow(time.Second)
		f.restart(i, trunk, memstore.New())
		f.grow(time.Second)
	}
	if signers := f.motions[seal.Statement(page.Tree().Root())].signers; signers != 0b0010 {
		t.Errorf("the page that lost was signed by %04b", signers)
	}
}

func TestAHealthyCommitteeNeverMusters(t *testing.T) {
	f := newForest(t, 4, nobody)
	tamper := f.tamper
	f.tamper = func(from, to string, m wire.Value) wire.Value {
		if _, ok := m.(*muster.Call); ok {
			t.Fatalf("%s musters", from)
		}
		return tamper(from, to, m)
	}
	f.grow(12 * time.Second)
	f.restart(1, f.on[1], nil)
	f.grow(12 * time.Second)
}

func TestACommitteeWhoseMembersHaveAllHaltedCanDecideWhatItHadNotFiled(t *testing.T) {
	bugs.Open(t, 570, bugs.Always)
	f := newForest(t, 4, nobody)
	kept := len(f.on[0].blocks)
	f.answer(f.payment("p"), true, 0, 1, 2, 3)
	f.grow(time.Second)
	q := f.terms(f.now.Add(time.Second))
	f.forget(kept, 0, 1, 2, 3)
	if !f.certifies(q, 15*time.Second) {
		t.Error("a payment whose deadline has long passed gets no verdict")
	}
}
