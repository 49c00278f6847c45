package notary_test

import (
	"testing"
	"time"

	"example.com/relay/internal/notary/committee/archive"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/rejoin/quorumread"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/lab/testkit/slow"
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

// n1 has halted, and n3 flushes for nobody, so n0 cannot catch up after a restart. Yet n3 keeps the log going.
func TestALiarsBlocksDoNotKeepAMemberFromMustering(t *testing.T) {
	slow.Medium(t)
	for name, pages := range map[string]bool{"blocks that file nothing": false, "a page in every block": true} {
		t.Run(name, func(t *testing.T) {
			f := newForest(t, 4, nobody)
			p, q, trunk := f.payment("p"), f.payment("q"), f.on[0]
			f.answer(p, true, 0, 1, 2, 3)
			f.grow(time.Second)
			f.kill(3)
			f.restart(1, f.split(trunk, 0), nil)
			f.grow(time.Second)
			f.answer(q, true, 0, 2)
			f.grow(time.Second)
			f.restart(1, trunk, nil)
			f.restart(0, trunk, nil)

			for life := uint64(2); life < 150; life++ {
				e := tally.Entry{Committee: f.committee.ID(), Member: 3}
				if pages {
					e.Life, e.Nonce = life, protocol.Hash{byte(life)}
				}
				e.Signature = f.keys["n3"].Sign(e.Digest())
				trunk.blocks = append(trunk.blocks, [][]byte{wire.Encode(&e)})
				f.grow(100 * time.Millisecond)
			}
			filed := archive.Open(f.members[0].disk, f.committee.ID()).Load(140) != nil
			if !f.seat(1).Halted || f.seat(0).CaughtUp || filed != pages {
				t.Fatalf("not the case that was meant: %+v, %+v, many pages: %v", f.seat(0), f.seat(1), filed)
			}
			// One round of asking, which is over before the liar's silence could let n0 muster.
			answered := false
			f.heard = func(_ string, m wire.Value) {
				verdicts, ok := m.(*protocol.Verdicts)
				answered = answered || ok && f.proves(verdicts)
			}
			f.send("ledger", "n0", ask(p))
			if f.grow(100 * time.Millisecond); !answered {
				t.Error("n0 has no certificate for a page that a quorum has")
			}
		})
	}
}

// Its own disk is a quorum's.
func TestACommitteeOfOneThatHasLostItsLogStillCertifiesItsPages(t *testing.T) {
	f := newForest(t, 1, nobody)
	f.tamper = f.meddle // The forest learns of pages from endorsements, and this member sends none.
	p, kept := f.payment("p"), len(f.on[0].blocks)
	f.answer(p, true, 0)
	f.grow(time.Second)
	f.forget(kept, 0)
	if !f.seat(0).Halted || !f.certifies(p, 3*time.Second) {
		t.Errorf("no certificate, or not for the reason meant: %+v", f.seat(0))
	}
}

// Each call costs the reading of a page, and an honest member sends four a second.
func TestAMemberAnswersFewMoreCallsThanAnHonestOneSends(t *testing.T) {
	m, replies := newModel(t, 4), map[string]int{}
	m.tamper = func(_, to string, message wire.Value) wire.Value {
		if _, ok := message.(*quorumread.Reply); ok {
			replies[to]++
		}
		return message
	}
	call := &quorumread.Call{Committee: m.committee.ID(), Page: 1, Digest: protocol.Hash{1}}
	for range 20 {
		for range 250 {
			m.send("n3", "n0", call)
		}
		m.send("n2", "n0", call)
		m.run(250 * time.Millisecond)
	}
	if replies["n3"] > 40 || replies["n2"] != 20 {
		t.Errorf("in 5 s n0 answered %d of a flood of calls, and %d of 20 honest ones", replies["n3"], replies["n2"])
	}
}

func TestAHealthyCommitteeNeverMusters(t *testing.T) {
	f := newForest(t, 4, nobody)
	tamper := f.tamper
	f.tamper = func(from, to string, m wire.Value) wire.Value {
		if _, ok := m.(*quorumread.Call); ok {
			t.Fatalf("%s musters", from)
		}
		return tamper(from, to, m)
	}
	f.grow(12 * time.Second)
	f.restart(1, f.on[1], nil)
	f.grow(12 * time.Second)
}

func TestACommitteeWhoseMembersHaveAllHaltedCanDecideWhatItHadNotFiled(t *testing.T) {
	f := newForest(t, 4, nobody)
	kept := len(f.on[0].blocks)
	f.answer(f.payment("p"), true, 0, 1, 2, 3)
	f.grow(time.Second)
	q := f.terms(f.now.Add(time.Second))
	f.forget(kept, 0, 1, 2, 3)
	f.windUp(0, 1, 2, 3)
	if !f.certifies(q, 15*time.Second) {
		t.Error("a payment whose deadline has long passed gets no verdict")
	}
}
