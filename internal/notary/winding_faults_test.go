package notary_test

import (
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/notary/committee/windup"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/protocol"
)

// wipe has a member lose its disk and catch up, so that it is no longer a fault.
func (f *forest) wipe(i int, disk *memstore.Store) {
	f.t.Helper()
	f.restart(i, f.on[i], disk)
	if f.grow(time.Second); !f.seat(i).CaughtUp {
		f.t.Fatalf("n%d has not caught up", i)
	}
}

// n1 said yes in a life that it has lost, and the log never took that. It catches up, and joins in a fast abort.
// Then its log forks, and shows it the old yes. Only at the winding up does n0 begin to lie.
func TestABranchThatLosesCannotChangeWhatAMemberHasVotedOn(t *testing.T) {
	f := newForest(t, 4, nobody)
	p, trunk := f.payment("p"), f.on[0]
	side := f.split(trunk, 0)
	f.carries = func(b *branch, _ int) bool { return b == side }
	f.answer(p, true, 1)
	f.grow(time.Second)
	f.carries = func(b *branch, _ int) bool { return b == trunk }
	f.wipe(1, memstore.New())
	f.stall()
	f.poll(p, false)
	f.grow(time.Second)
	f.want(p, "abort")

	f.restart(1, side, nil)
	f.grow(time.Second)
	f.poll(p, false)
	f.grow(time.Second)
	f.liar = 0
	f.kill(0)
	f.testify(func(_ string, terms protocol.Terms) windup.Testimony {
		return windup.Testimony{Acceptance: proofOf(f.submit(terms, true))}
	})
	f.windUp(1, 2, 3)
	f.grow(time.Second)
	f.now = f.now.Add(time.Hour)
	f.wantCertified(p, "abort") // Some still have the fast seal.
	f.grow(5 * time.Second)
	if _, abort := f.rulingOn(protocol.Verdict{Payment: p.ID()}); f.motions[abort].signers != 0b1110 {
		t.Errorf("the ruling to abort is signed by %b", f.motions[abort].signers)
	}
}

// n1's old disk has a no that never left it, and the log has its yes. With n2's, that makes f+1.
func TestAMemberThatHasCaughtUpTestifiesToItsWordInTheLog(t *testing.T) {
	f := newForest(t, 4, nobody)
	p, carries := f.payment("p"), f.carries
	f.stall()
	f.answer(p, false, 1)
	f.grow(time.Second)
	old := f.members[1].disk.Synced()
	f.carries = carries
	f.pool = nil
	f.wipe(1, memstore.New())
	f.dropped["Shownn1"] = true
	f.answer(p, true, 1)
	f.grow(500 * time.Millisecond)
	f.wipe(1, old)
	f.stall()
	f.answer(p, true, 2)
	f.grow(time.Second)
	f.restart(1, f.on[1], nil)
	f.windUp(0, 1, 2, 3)
	f.now = f.now.Add(time.Hour)
	f.wantCertified(p, "execute")
}

// One ledger has had its seal from n0, n1 and n2, while n3 was away. Another asks after n0 has lost its disk, and with it one of the two yeses.
func TestARulingThatHasASealOutlivesALostDisk(t *testing.T) {
	f := newForest(t, 4, nobody)
	f.stall()
	p := f.due("p")
	f.answer(p, true, 0, 1)
	f.grow(time.Second)
	f.kill(3)
	f.windUp(0, 1, 2)
	f.wantCertified(p, "execute")

	f.restart(0, f.on[0], memstore.New())
	f.restart(3, f.on[3], nil)
	f.grow(time.Second)
	f.windUp(0, 3)
	f.wantCertified(p, "execute")
}

// A frozen member never catches up, so a second lost disk would lock every payment that is left.
func TestAMemberOfAWoundUpCommitteeMayStopOnlyIfAQuorumOfStoresIsLeft(t *testing.T) {
	f := newForest(t, 4, nobody)
	f.stall()
	f.windUp(0, 1, 2, 3)
	f.grow(time.Second)
	if err := f.mayStop(1); err != nil {
		t.Errorf("with every store there: %v", err)
	}
	f.restart(0, f.on[0], memstore.New())
	f.grow(time.Second)
	f.windUp(0)
	f.grow(time.Second)
	if err := f.mayStop(1); err == nil || !strings.HasSuffix(err.Error(), ": n0") {
		t.Errorf("when n0 has lost its store, n1 says: %v", err)
	}
}

// The others' log goes on, and has no member to spare.
func TestAFrozenMemberDoesNotCountForACommitteeThatGoesOn(t *testing.T) {
	f := newForest(t, 4, nobody)
	f.windUp(0)
	f.grow(time.Second)
	if err := f.mayStop(1); err == nil || !strings.HasSuffix(err.Error(), ": n0") {
		t.Errorf("n1 says: %v", err)
	}
}

// The receiver may still answer, so nobody rules before the deadline, though two members' clocks have passed it.
func TestNoRulingIsSealedBeforeItsDeadline(t *testing.T) {
	f := newForest(t, 4, nobody)
	f.stall()
	p := f.payment("p")
	f.windUp(0, 1, 2, 3)
	f.do("skew", []string{"n0", "n1", "2h"})
	if f.certifies(p, 8*time.Second) {
		t.Error("it has a certificate")
	}
}

// One sound member saw the acceptance. The liar adds its yes for some, denies it to the rest, and signs nothing.
func TestSoundMembersThatAreToldDifferentThingsSignOneRuling(t *testing.T) {
	for _, told := range []string{"n1", "n2", "n1 n2", "n2 n3"} {
		f := newForest(t, 4, 0)
		f.stall()
		p := f.due("p")
		f.answer(p, true, 1)
		f.grow(time.Second)
		f.testify(func(to string, terms protocol.Terms) (t windup.Testimony) {
			if strings.Contains(told, to) {
				t.Acceptance = proofOf(f.submit(terms, true))
			}
			return t
		})
		f.withholdsRulings = true
		f.windUp(1, 2, 3)
		if !f.certifies(p, 30*time.Second) {
			t.Errorf("with a yes for %s it gets no certificate: %+v", told, f.seat(1).Locked)
		}
	}
}
