package notary_test

import (
	"testing"
	"time"

	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/committee/windup"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// The others have let the deadline pass, and the yeses are votes that n0 carried into its log.
func TestASilentMembersVoteBacksTheOnePageThatHasItsVerdict(t *testing.T) {
	f := newForest(t, 4, nobody)
	f.split(f.on[0], 0, 1, 2)
	f.stall()
	p, tamper := f.due("p"), f.tamper
	b := batch.Of(f.submit(p, true))
	carried := tally.Carried{Batches: []batch.Batch{*b}}
	f.tamper = func(from, to string, m wire.Value) wire.Value {
		if v, ok := m.(*protocol.Votes); ok && to == "n1" {
			carried.Votes = append(carried.Votes, tally.Vote{Member: int(from[1] - '0'), Roots: v.Roots, Signature: v.Signature})
		}
		return tamper(from, to, m)
	}
	f.send("ledger", "n0", f.submit(p, true))
	f.send("ledger", "n3", f.submit(p, true))
	f.grow(time.Second)
	f.on[0].blocks = append(f.on[0].blocks, [][]byte{f.forge(0, tally.Entry{Carried: carried})})
	f.certifies(p, 4*time.Second)
	f.kill(3)
	f.windUp(0, 1, 2)
	f.wantCertified(p, "execute")
}

// claim has the liar say that it has filed a verdict to execute, and show an entry with n3's yes that is signed with some member's key.
func (f *forest) claim(p protocol.Terms, signer string) (executed bool) {
	proof := proofOf(f.submit(p, true))
	f.testify(func(to string, _ protocol.Terms) windup.Testimony {
		e := f.signed(3, tally.Entry{Observations: []tally.Observation{tally.Observe(&p, tally.Accepted, proof)}})
		e.Signature = f.keys[signer].Sign(e.Digest())
		f.send("n0", to, &windup.Exhibit{Committee: p.Committee, Entry: wire.Encode(e)})
		return windup.Testimony{Filed: true, Acceptance: proof, Clear: true}
	})
	f.kill(3)
	f.windUp(1, 2)
	for range 8 {
		f.grow(time.Second)
		f.send("ledger", "n1", ask(p))
		f.send("ledger", "n2", ask(p))
	}
	_, execute := f.rulingOn(protocol.Verdict{Payment: p.ID(), Execute: true})
	return f.motions[execute] != nil && f.motions[execute].signers&0b0110 != 0
}

func TestAnExhibitNeedsItsAuthorsSignature(t *testing.T) {
	for _, signer := range []string{"n0", "n3"} {
		f := newForest(t, 4, 0)
		if f.stall(); f.claim(f.due("p"), signer) != (signer == "n3") {
			t.Errorf("it goes wrong with the key of %s", signer)
		}
	}
}

// n3's yes is from a life that it has forgotten. It has since joined in a fast abort, which the others vote for only if they have not let it lapse.
func TestAnExhibitCannotUndoAFastAbort(t *testing.T) {
	for _, lapsed := range []bool{false, true} {
		f := newForest(t, 4, 0)
		f.stall()
		p := f.due("p")
		refusal := f.submit(p, false)
		if lapsed {
			f.certifies(p, 4*time.Second)
		}
		for _, name := range f.names {
			f.send("ledger", name, refusal)
		}
		f.grow(time.Second)
		f.restart(1, f.on[1], nil) // They keep a fast seal only in memory.
		f.restart(2, f.on[2], nil)
		if _, aborted := f.proven[p.ID()]; f.claim(p, "n3") == aborted || !lapsed && !aborted {
			t.Errorf("lapsed: %v, aborted: %v", lapsed, aborted)
		}
	}
}

// withASilentMembersYesPruned winds a committee up without n3, whose yes the verdict on a payment needs.
func withASilentMembersYesPruned(t *testing.T) (*forest, protocol.Terms) {
	f := newForest(t, 4, nobody)
	f.split(f.on[0], 0, 1, 2)
	p := f.due("p")
	f.answer(p, true, 3)
	f.grow(500 * time.Millisecond)
	for range 6 {
		f.on[0].idle()
	}
	f.answer(p, true, 0)
	f.grow(time.Second)
	f.kill(3)
	f.windUp(0, 1, 2)
	return f, p
}

// Only n0 has filed the verdict to execute, and no block has n3's yes any more. No ledger has a certificate.
func TestAVerdictThatNeedsASilentMembersPrunedYesWaitsForThatMember(t *testing.T) {
	f, p := withASilentMembersYesPruned(t)
	if f.certifies(p, 30*time.Second) {
		t.Fatal("it gets a certificate")
	}
	f.wantLocked(p, "needs the word of n3")
	f.restart(3, f.on[3], nil)
	f.windUp(3)
	f.wantCertified(p, "execute")
}
