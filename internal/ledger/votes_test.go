package ledger

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"example.com/relay/internal/notary/ballot"
	"example.com/relay/protocol"
)

// A poll is a receiver's batch of one acceptance, whose escrow a ledger holds.
type poll struct {
	*cluster
	payment *protocol.Prepare
	leaves  *protocol.Leaves
}

func newPoll(t *testing.T) *poll {
	c := newCluster(t, 1, 0).up()
	c.member("wallet").ok(ours.charter(c.now.Add(time.Hour)))
	p := &poll{cluster: c, payment: escrow(protocol.Atomic, slot("1", 0), "carol", c.now.Add(time.Minute))}
	leaf := ours.decide(true, p.payment.Terms).Leaves[0]
	p.leaves = &protocol.Leaves{Committee: ours.ID(), Root: leaf.Verdict().Leaf(), Leaves: []protocol.Leaf{leaf}}
	return p
}

// from sends a message as the member at a place.
func (p *poll) from(member int, m any) {
	p.round(p.leader(), p.nameOf(member), m)
}

func (p *poll) nameOf(member int) string {
	return p.leader().replica.directory.Identified(ours.Members[member].Identity).Name
}

// vote has some members vote, each in a round with other batches. Doctor changes the votes before they are signed.
func (p *poll) vote(doctor func(*protocol.Votes), members ...int) {
	for _, member := range members {
		m := &protocol.Votes{
			Committee: ours.ID(), Fast: true, Epoch: protocol.Hash{1}, Member: member,
			Roots: append(make([]protocol.Hash, member), p.leaves.Root), Payments: []protocol.PaymentID{p.payment.Terms.ID()},
		}
		doctor(m)
		ballot.Sign(m, ours.keys[member], new(protocol.Verified))
		p.from(member, m)
	}
}

func truly(*protocol.Votes) {}

func endorsing(height uint64) func(*protocol.Votes) {
	return func(m *protocol.Votes) {
		m.Fast, m.Epoch, m.Height, m.Roots = false, protocol.Hash{}, height, m.Roots[m.Member:]
	}
}

func TestALeaderAddsUpVotes(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name           string
		votes          func(*poll)
		executes, asks bool
	}{
		{"all n", func(p *poll) { p.vote(truly, 0, 1, 2, 3) }, true, false},
		{"all but one", func(p *poll) { p.vote(truly, 0, 1, 2) }, false, true},
		{"all but one, which are to come gathered", func(p *poll) { p.vote(func(m *protocol.Votes) { m.Gathered = true }, 0, 1, 2) }, false, false},
		{"only f", func(p *poll) { p.vote(truly, 0) }, false, false},
		{"two epochs", func(p *poll) {
			p.vote(truly, 0, 1, 2)
			p.vote(func(m *protocol.Votes) { m.Epoch[0]++ }, 3)
		}, false, true},
		{"one for another batch", func(p *poll) {
			p.vote(truly, 0, 1, 2)
			p.vote(func(m *protocol.Votes) { m.Roots[3][0]++ }, 3)
		}, false, true},
		{"one in another's name", func(p *poll) {
			p.vote(truly, 0, 1, 2)
			p.vote(func(m *protocol.Votes) { m.Member = 3 }, 2)
		}, false, true},
		{"one forged", func(p *poll) {
			p.vote(truly, 0, 1, 2)
			p.from(3, &protocol.Votes{
				Committee: ours.ID(), Fast: true, Epoch: protocol.Hash{1}, Member: 3,
				Roots: []protocol.Hash{p.leaves.Root}, Payments: []protocol.PaymentID{p.payment.Terms.ID()},
			})
		}, false, true},
		{"a quorum's endorsements", func(p *poll) { p.vote(endorsing(7), 0, 2, 3) }, true, false},
		{"a quorum's, after a liar's", func(p *poll) { p.vote(endorsing(8), 0); p.vote(endorsing(7), 1, 2, 3) }, true, false},
		{"two heights", func(p *poll) { p.vote(endorsing(7), 0, 1); p.vote(endorsing(8), 2, 3) }, false, true},
		{"two kinds", func(p *poll) { p.vote(endorsing(0), 0, 1); p.vote(truly, 2, 3) }, false, true},
		{"a liar's false leaves among true ones", func(p *poll) {
			leaf := p.leaves.Leaves[0]
			turned := protocol.Leaf{Payment: leaf.Payment}
			leaf.Acceptance = new(protocol.Proof)
			p.from(0, &protocol.Leaves{Committee: ours.ID(), Root: p.leaves.Root, Leaves: []protocol.Leaf{leaf}})
			p.from(1, p.leaves)
			p.from(2, &protocol.Leaves{Committee: ours.ID(), Root: p.leaves.Root, Leaves: []protocol.Leaf{turned}})
			p.vote(truly, 0, 1, 2, 3)
		}, true, false},
		{"a leaf that is turned round", func(p *poll) {
			turned := protocol.Leaf{Payment: p.payment.Terms.ID()}
			p.from(1, &protocol.Leaves{Committee: ours.ID(), Root: p.leaves.Root, Leaves: []protocol.Leaf{turned}})
			p.vote(truly, 0, 1, 2, 3)
		}, false, true},
		{"made-up payments in between", func(p *poll) {
			p.vote(truly, 0, 1, 2)
			for i := range 500 {
				p.vote(func(m *protocol.Votes) { m.Payments[0] = protocol.PaymentID(protocol.KeyOf(fmt.Sprint(i))) }, i%4)
			}
			p.vote(truly, 3)
		}, true, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			p := newPoll(t)
			notary := p.member(p.nameOf(1))
			p.member("wallet").ok(p.payment)
			p.pass(time.Second)
			swept := len(heard[*protocol.Ask](notary))
			p.from(1, p.leaves)
			test.votes(p)
			p.pass(time.Second)
			if asked := len(heard[*protocol.Ask](notary)) > swept; asked != test.asks {
				t.Errorf("it asked the committee: %v", asked)
			}
			if !test.executes {
				p.wantState(p.payment, protocol.Prepared)
			} else if e := p.wantState(p.payment, protocol.Executed); !e.Certificate.Proves(e.Verdict(), &ours.Committee) || !e.Terms.Accepted(e.Acceptance) {
				t.Error("its certificate proves nothing")
			}
		})
	}
}

// A connector that locks early can have its escrow arrive after the abort.
func TestAnEscrowThatMissedItsAbortIsAskedAboutAtOnce(t *testing.T) {
	t.Parallel()
	p := newPoll(t)
	notary := p.member(p.nameOf(1))
	p.leaves.Leaves[0].Execute = false
	p.from(0, p.leaves)
	p.pass(time.Second)
	p.member("wallet").ok(p.payment)
	if p.pass(20 * ms); len(heard[*protocol.Ask](notary)) != 1 {
		t.Error("it waits for its deadline")
	}
}

// Nobody can tell which member was the carrier, so wallets would never leave its committee.
func TestACarrierThatKeepsItsLeavesCostsOnlyAQuestion(t *testing.T) {
	t.Parallel()
	for name, doctor := range map[string]func(*protocol.Leaves){
		"none":      func(m *protocol.Leaves) { m.Leaves = nil },
		"turned":    func(m *protocol.Leaves) { m.Leaves[0].Execute = false },
		"misplaced": func(m *protocol.Leaves) { m.Root[0]++ },
	} {
		p := newPoll(t)
		notary := p.member(p.nameOf(1))
		p.member("wallet").ok(p.payment)
		p.pass(time.Second)
		swept := len(heard[*protocol.Ask](notary))
		leaves := &protocol.Leaves{Committee: ours.ID(), Root: p.leaves.Root, Leaves: slices.Clone(p.leaves.Leaves)}
		doctor(leaves)
		p.from(0, leaves)
		p.vote(truly, 0, 1, 2, 3)
		if p.pass(20 * ms); len(heard[*protocol.Ask](notary)) != swept+1 {
			t.Errorf("%s: it has not asked once", name)
		}
	}
}

func TestQuestionsAboutSlowVotesAreFewUnlessTheyHelp(t *testing.T) {
	t.Parallel()
	const escrows = 1000
	p := newPoll(t)
	notary := p.member(p.nameOf(1))
	p.pass(time.Second)
	var ids []protocol.PaymentID
	for i := range escrows {
		e := escrow(protocol.Atomic, slot("1", i), "carol", p.now.Add(time.Minute))
		p.member("wallet").ok(e)
		ids = append(ids, e.Terms.ID())
	}
	asked := func() (terms []protocol.Terms) {
		for _, m := range heard[*protocol.Ask](notary) {
			terms = append(terms, m.Payments...)
		}
		return terms
	}
	p.vote(func(m *protocol.Votes) { m.Payments = ids }, 0, 1, 2)
	if p.pass(time.Second); len(asked()) == 0 || len(asked()) > escrows/3 {
		t.Fatalf("%d questions have gone unanswered", len(asked()))
	}
	for answered, limit := 0, p.now.Add(2*time.Second); answered < escrows; p.pass(20 * ms) {
		for _, terms := range asked()[answered:] {
			p.from(1, ours.decide(true, terms))
			answered++
		}
		if p.now > limit {
			t.Fatalf("only %d were asked about, though each answer brought a verdict", answered)
		}
	}
}

func TestAQuestionAboutADecidedPaymentDoesNotWaitBehindTheUndecided(t *testing.T) {
	t.Parallel()
	p := newPoll(t)
	notary := p.member(p.nameOf(1))
	p.pass(time.Second)
	p.member("wallet").ok(p.payment)
	var undecided []protocol.PaymentID
	for i := range 1000 {
		e := escrow(protocol.Atomic, slot("1", i+1), "carol", p.now.Add(time.Minute))
		p.member("wallet").ok(e)
		undecided = append(undecided, e.Terms.ID())
	}
	for some := range slices.Chunk(undecided, 10) {
		p.vote(func(m *protocol.Votes) { m.Payments = some }, 0, 1, 2)
		p.pass(5 * ms)
	}
	p.vote(endorsing(7), 0, 1)
	p.pass(900 * ms)
	if !slices.ContainsFunc(heard[*protocol.Ask](notary), func(m *protocol.Ask) bool { return slices.Contains(m.Payments, p.payment.Terms) }) {
		t.Error("it has not been asked about")
	}
}

func TestALeaderKeepsNoPaddedLeaf(t *testing.T) {
	p := newPoll(t)
	p.member("wallet").ok(p.payment)
	for _, pad := range []func(*protocol.Leaf, []protocol.Hash){
		func(l *protocol.Leaf, padding []protocol.Hash) { l.Path = padding },
		func(l *protocol.Leaf, padding []protocol.Hash) { l.Acceptance = &protocol.Proof{Path: padding} },
	} {
		leaf, padding := protocol.Leaf{Payment: p.payment.Terms.ID()}, make([]protocol.Hash, 100_000)
		kept := weak.Make(&padding[0])
		pad(&leaf, padding)
		p.from(0, &protocol.Leaves{Committee: ours.ID(), Leaves: []protocol.Leaf{leaf}})
		if runtime.GC(); kept.Value() != nil {
			t.Error("it keeps 3 MB for one payment")
		}
	}
	runtime.KeepAlive(p)
}

// gathered returns what an honest carrier would send. Two of the members have had a round with another batch in it.
func (p *poll) gathered() *protocol.Seals {
	leaf := p.leaves.Leaves[0]
	m := &protocol.Seals{Committee: ours.ID(), Epoch: protocol.Hash{1}, Rounds: []protocol.Round{{Roots: []protocol.Hash{p.leaves.Root}}, {Roots: []protocol.Hash{{}, p.leaves.Root}}}}
	m.Batches = []protocol.Excerpt{{Size: 1, Lines: []byte{0}, Verdicts: []protocol.Verdict{leaf.Verdict()}, Signature: leaf.Acceptance.Signature}}
	for member, key := range ours.keys {
		round := &m.Rounds[member/2]
		votes := &protocol.Votes{Committee: m.Committee, Fast: true, Epoch: m.Epoch, Member: member, Roots: round.Roots}
		ballot.Sign(votes, key, new(protocol.Verified))
		round.Votes = append(round.Votes, protocol.Vote{Member: member, Signature: votes.Signature})
	}
	return m
}

func TestALeaderTakesOnlyWholeAndGenuineSeals(t *testing.T) {
	t.Parallel()
	for name, doctor := range map[string]func(*protocol.Seals){
		"true":                   nil,
		"a vote is lacking":      func(m *protocol.Seals) { m.Rounds[0].Votes = m.Rounds[0].Votes[1:] },
		"a vote is there twice":  func(m *protocol.Seals) { m.Rounds[0].Votes[0] = m.Rounds[0].Votes[1] },
		"a vote is forged":       func(m *protocol.Seals) { m.Rounds[1].Votes[0].Signature[0]++ },
		"a vote is a stranger's": func(m *protocol.Seals) { m.Rounds[1].Votes[0].Member = 4 },
		"another epoch":          func(m *protocol.Seals) { m.Epoch[0]++ },
		"a round with no batch":  func(m *protocol.Seals) { m.Rounds[0].Roots = nil },
		"a turned leaf":          func(m *protocol.Seals) { m.Batches[0].Verdicts[0].Execute = false },
		"a false acceptance":     func(m *protocol.Seals) { m.Batches[0].Signature[0]++ },
		"a sibling is lacking":   func(m *protocol.Seals) { m.Batches[0].Size = 2 },
		"too many rounds":        func(m *protocol.Seals) { m.Rounds = append(m.Rounds, make([]protocol.Round, protocol.MaxSealed)...) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPoll(t)
			p.member("wallet").ok(p.payment)
			if m := p.gathered(); doctor != nil {
				doctor(m)
				p.from(0, m)
				p.pass(time.Second)
				p.wantState(p.payment, protocol.Prepared)
			}
			p.from(1, p.gathered())
			p.pass(time.Second)
			if e := p.wantState(p.payment, protocol.Executed); !e.Certificate.Proves(e.Verdict(), &ours.Committee) || !e.Terms.Accepted(e.Acceptance) {
				t.Error("its certificate proves nothing")
			}
		})
	}
}

func TestAReminderIsAnsweredOnceAndOnlyIfTheVerdictWasMissed(t *testing.T) {
	t.Parallel()
	for _, missed := range []bool{true, false} {
		p := newPoll(t)
		deputy := p.member(p.nameOf(1))
		p.member("wallet").ok(p.payment)
		p.pass(time.Second)
		swept, want := len(heard[*protocol.Ask](deputy)), 1
		if !missed {
			p.from(0, p.gathered())
			want = 0
		}
		for range 3 {
			p.from(1, &protocol.Reminder{Committee: ours.ID(), Payments: []protocol.PaymentID{p.payment.Terms.ID(), {1}}})
		}
		p.pass(time.Second)
		if asks, answers := len(heard[*protocol.Ask](deputy))-swept, len(heard[*protocol.Reminder](deputy)); asks != want || answers != want {
			t.Errorf("missed is %v, and it sent %d questions and %d answers", missed, asks, answers)
		}
	}
}

// A leader that has paused reads its links in any order.
func TestAReminderThatOvertakesItsSealsIsNotAnswered(t *testing.T) {
	t.Parallel()
	p := newPoll(t)
	deputy := p.member(p.nameOf(1))
	p.member("wallet").ok(p.payment)
	p.pass(time.Second)
	p.from(1, &protocol.Reminder{Committee: ours.ID(), Payments: []protocol.PaymentID{p.payment.Terms.ID()}})
	p.pass(50 * ms)
	p.from(0, p.gathered())
	p.pass(time.Second)
	if answers := heard[*protocol.Reminder](deputy); len(answers) > 0 {
		t.Errorf("it says that it has missed %+v", answers[0])
	}
}

// The others vote directly while one member straggles, so that it is listed. One that only leaves it to the carrier must not be.
func TestAVoteThatCameOnlyInASealIsAsLateAsThat(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{10 * ms, 300 * ms} {
		p := newPoll(t)
		p.member("wallet").ok(p.payment)
		p.vote(func(m *protocol.Votes) { m.Gathered = true }, 0, 1, 2)
		p.pass(late)
		r := p.leader().replica
		r.leader.verdicts.Seals(p.now, r.directory.Member(p.nameOf(0)), p.gathered())
		if roll := r.leader.verdicts.Settled(r.book.Awaiting(p.payment.Terms.ID())); roll == nil || (roll.Late[3]-late).Abs() > 10*ms {
			t.Errorf("after %v the roll is %+v", late, roll)
		}
	}
}
