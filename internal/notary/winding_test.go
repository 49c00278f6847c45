package notary_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/notary/committee/windup"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// windUp gives the word to some members. From then on the forest also counts the signatures on rulings.
func (f *forest) windUp(members ...int) {
	tamper := f.tamper
	f.tamper = func(from, to string, m wire.Value) wire.Value {
		if t, ok := m.(*windup.Testimony); ok && t.Signature != nil {
			f.overhearRuling(t.Payment, *t.Signature)
		}
		return tamper(from, to, m)
	}
	for _, i := range members {
		if err := f.members[i].core.WindUp(f.committee.ID()); err != nil {
			f.t.Fatal(err)
		}
	}
}

func (f *forest) rulingOn(v protocol.Verdict) (protocol.Seal, protocol.Hash) {
	seal := protocol.Seal{Committee: f.committee.ID()}
	return seal, seal.Statement(v.Leaf())
}

func (f *forest) overhearRuling(id protocol.PaymentID, signature protocol.Signature) {
	for member, m := range f.committee.Members {
		for _, v := range []protocol.Verdict{{Payment: id}, {Payment: id, Execute: true}} {
			seal, statement := f.rulingOn(v)
			if f.motions[statement] == nil {
				f.motions[statement] = &motion{seal: seal, verdicts: []protocol.Verdict{v}}
			}
			if f.motions[statement].signers&(1<<member) == 0 && m.Key.Signed(statement, signature) {
				f.tally(statement, member)
			}
		}
	}
}

// testify has the liar answer every inquiry, with what it chooses to tell that member, and sign the verdict that this argues for.
func (f *forest) testify(say func(to string, terms protocol.Terms) windup.Testimony) {
	tamper, liar := f.tamper, f.names[f.liar]
	f.tamper = func(from, to string, m wire.Value) wire.Value {
		if q, ok := m.(*windup.Inquiry); ok && to == liar {
			t := say(from, q.Terms)
			_, statement := f.rulingOn(protocol.Verdict{Payment: q.Terms.ID(), Execute: t.Acceptance != nil})
			t.Committee, t.Payment, t.Round, t.Life = f.committee.ID(), q.Terms.ID(), q.Round, cmp.Or(t.Life, protocol.Hash{1})
			if !f.withholdsRulings {
				t.Signature = new(f.keys[liar].Sign(statement))
			}
			f.send(liar, from, &t)
		}
		return tamper(from, to, m)
	}
}

// due is a payment whose deadline is two seconds off.
func (f *forest) due(label string) protocol.Terms {
	terms := f.terms(f.now.Add(2 * time.Second))
	f.labels[terms.ID()] = label
	return terms
}

func (f *forest) stall() { f.carries = func(*branch, int) bool { return false } }

func (f *forest) wantCertified(p protocol.Terms, want string) {
	f.t.Helper()
	if !f.certifies(p, 8*time.Second) {
		f.t.Fatalf("%s gets no certificate: %+v", f.labels[p.ID()], f.seat(1))
	}
	f.want(p, want)
}

func (f *forest) wantLocked(p protocol.Terms, why string) {
	f.t.Helper()
	if f.certifies(p, 8*time.Second) {
		f.t.Fatalf("%s gets a certificate", f.labels[p.ID()])
	}
	if locked := f.seat(1).Locked; len(locked) != 1 || locked[0].Payment != p.ID() || !strings.Contains(locked[0].Why, why) {
		f.t.Fatalf("n1 names %+v", locked)
	}
}

// One payment's fast seal has reached a ledger, and never the log. Every member then has a power cut, and another once it is frozen.
func TestAWoundUpCommitteeFinishesWhatItHadHalfDone(t *testing.T) {
	f := newForest(t, 4, nobody)
	kept := len(f.on[0].blocks)
	f.answer(f.payment("filed"), true, 0, 1, 2, 3)
	f.grow(time.Second)
	f.stall()
	sealed, declined, two, one := f.due("sealed"), f.due("declined"), f.due("two saw it"), f.due("one saw it")
	f.poll(sealed, true)
	f.poll(declined, false)
	f.answer(two, true, 0, 3)
	f.answer(one, true, 2)
	f.grow(time.Second)
	f.want(sealed, "execute")
	f.forget(kept, 0, 1, 2, 3)
	f.windUp(0, 1, 2, 3)
	f.grow(time.Second)
	f.forget(kept, 0, 1, 2, 3)
	f.wantCertified(sealed, "execute")
	f.wantCertified(declined, "abort")
	f.wantCertified(two, "execute")
	f.wantCertified(one, "abort")
	for i, it := range f.members {
		if seat := f.seat(i); !seat.WoundUp || seat.Locked != nil || it.core.Unready() != nil {
			t.Errorf("n%d is not done: %+v, %v", i, seat, it.core.Unready())
		}
	}
}

// n1 and n2 sealed a page with the liar, who now denies it. While n2 is away, n3 cannot tell which of the other two is lying.
func TestALiarCannotUndoASealByWindingUp(t *testing.T) {
	f := newForest(t, 4, 0)
	p := f.due("p")
	f.split(f.on[0], 0, 3)
	f.answer(p, true, 1, 2)
	f.grow(time.Second)
	f.want(p, "execute")
	f.testify(func(string, protocol.Terms) windup.Testimony { return windup.Testimony{Filed: true} })
	f.windUp(1, 3)
	f.kill(2)
	f.grow(time.Second)
	f.send("ledger", "n3", ask(p))
	f.grow(5 * time.Second)
	if locked := f.seat(3).Locked; len(locked) != 1 || locked[0].Why != "it needs the word of n2" {
		t.Fatalf("n3 names %+v", locked)
	}
	f.restart(2, f.on[2], nil)
	f.windUp(2)
	f.grow(5 * time.Second)
	_, execute := f.rulingOn(protocol.Verdict{Payment: p.ID(), Execute: true})
	if f.seat(3).Locked != nil || f.motions[execute].signers&0b0110 != 0b0110 {
		t.Errorf("n3 has no seal: %+v", f.seat(3))
	}
}

// The liar's yes tips the scale for whoever it tells. After a power cut of them all it tells them the opposite.
func TestAMemberRulesOnceWhateverItIsToldLater(t *testing.T) {
	f := newForest(t, 4, 0)
	f.stall()
	p, yes := f.due("p"), true
	f.answer(p, true, 1)
	f.grow(time.Second)
	f.testify(func(_ string, terms protocol.Terms) (t windup.Testimony) {
		if yes {
			t.Acceptance = proofOf(f.submit(terms, true))
		}
		return t
	})
	f.windUp(1, 2, 3)
	f.wantCertified(p, "execute")
	yes = false
	for i := 1; i < 4; i++ {
		f.restart(i, f.on[i], nil)
	}
	f.wantCertified(p, "execute")
}

func TestAForgedAcceptanceIsNoYes(t *testing.T) {
	f := newForest(t, 4, 0)
	f.stall()
	p := f.due("p")
	f.answer(p, true, 1)
	f.grow(time.Second)
	f.testify(func(string, protocol.Terms) windup.Testimony {
		return windup.Testimony{Acceptance: new(protocol.Proof)}
	})
	f.windUp(1, 2, 3)
	f.wantLocked(p, "needs the word of n0")
}

// A member that is in a new life at each answer may have thawed in between.
func TestTestimonyCountsOnlyFromALifeThatWasKnownToBeFrozen(t *testing.T) {
	f := newForest(t, 4, 0)
	f.stall()
	p, lives, restless := f.due("p"), 0, true
	f.answer(p, true, 1)
	f.grow(time.Second)
	f.testify(func(string, protocol.Terms) windup.Testimony {
		if restless {
			lives++
		}
		return windup.Testimony{Life: protocol.Digest("life", &lives)}
	})
	f.windUp(1, 2, 3)
	f.wantLocked(p, "needs the word of n0")
	restless = false
	f.wantCertified(p, "abort")
}

func TestADeadMemberHoldsUpOnlyThePaymentsThatItsWordCouldChange(t *testing.T) {
	f := newForest(t, 4, nobody)
	f.stall()
	all, none, one := f.due("all saw it"), f.due("none did"), f.due("one did")
	f.answer(all, true, 0, 1, 2, 3)
	f.answer(one, true, 0)
	f.grow(time.Second)
	f.kill(3)
	f.windUp(0, 1, 2)
	f.wantCertified(all, "execute")
	f.wantCertified(none, "abort")
	f.wantLocked(one, "needs the word of n3")

	f.restart(3, f.on[3], memstore.New())
	f.grow(time.Second)
	f.windUp(3)
	f.wantCertified(one, "abort")
}

func TestAPaymentWithBothVerdictsOnEnoughDisksStaysLocked(t *testing.T) {
	f := newForest(t, 4, nobody)
	f.split(f.on[0], 0, 2, 3)
	p := f.due("p")
	f.answer(p, false, 2, 3)
	f.answer(p, true, 0, 1)
	f.grow(time.Second)
	f.windUp(0, 1, 2, 3)
	f.wantLocked(p, "each verdict")
}

// The one store that is left may lack a verdict that a ledger has acted on, as here.
func TestACommitteeThatHasLostTooManyStoresDecidesNothing(t *testing.T) {
	f := newForest(t, 4, nobody)
	p := f.due("p")
	f.split(f.on[0], 0, 1)
	f.answer(p, true, 0, 2, 3)
	f.grow(time.Second)
	f.want(p, "execute")
	f.stall()
	for _, i := range []int{0, 2, 3} {
		f.restart(i, f.on[1], memstore.New())
	}
	f.grow(time.Second)
	f.windUp(0, 1, 2, 3)
	f.wantLocked(p, "lost their stores: n0, n2, n3")
}

// The log is forked at random, and then the members are frozen one after another, while the rest go on.
func TestNoWindingUpContradictsACertificate(t *testing.T) {
	slow.Heavy(t)
	for _, c := range []struct{ members, liar, losses int }{{4, 0, 0}, {4, nobody, 1}, {7, 0, 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			var before, ruled, locked int
			for seed := range uint64(32 / c.members) {
				f := newForest(t, c.members, c.liar)
				new(forkCounts).wander(f, seed, c.losses)
				f.do("unstick", []string{"all"})
				clear(f.dropped)
				before += len(f.proven)
				if f.liar != nobody {
					f.testify(func(_ string, terms protocol.Terms) (t windup.Testimony) {
						if t.Filed = seed%2 == 0; !f.proven[terms.ID()] {
							t.Acceptance = proofOf(f.submit(terms, true))
						}
						return t
					})
				}
				for i := range f.members {
					if f.grow(100 * time.Millisecond); i != f.liar && f.seat(i).Members != nil {
						f.windUp(i)
					}
				}
				f.now = f.now.Add(time.Hour)
				for id := range f.labels {
					for _, name := range f.names {
						f.send("ledger", name, ask(f.made[id]))
					}
				}
				f.grow(7 * time.Second)
				for _, m := range f.motions {
					if !m.seal.Fast && m.seal.Height == 0 && m.signers != 0 {
						ruled++
					}
				}
				locked += len(f.seat(1).Locked)
			}
			if t.Logf("%d certified before, %d ruled on, %d locked", before, ruled, locked); before == 0 || ruled == 0 {
				t.Error("the schedules are too tame to show anything")
			}
		})
	}
}
