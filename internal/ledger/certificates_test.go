package ledger

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/server/intake"
	"example.com/relay/internal/ledger/server/questions"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestQuestionsThinOutWhenManyEscrowsAreOverdue(t *testing.T) {
	t.Parallel()
	const escrows = 1500
	c := newCluster(t, 1, 0).up()
	wallet, notary, deadline := c.member("wallet"), c.member("n3"), c.now.Add(10*time.Second)
	wallet.ok(ours.charter(c.now.Add(time.Hour)))
	for i := range escrows {
		wallet.ok(escrow(protocol.Atomic, slot("1", i), "carol", deadline))
	}
	c.pass(deadline.Sub(c.now) + 5*time.Second)
	asked := 0
	for _, m := range heard[*protocol.Ask](notary) {
		asked += len(m.Payments)
	}
	if asked != 2*escrows {
		t.Errorf("%d questions in 5 s; want one for each escrow at its deadline, and one 3 s later", asked)
	}
}

// Every member answers every question, and after a power cut there are many.
func TestCopiesOfAVerdictDoNotQueue(t *testing.T) {
	t.Parallel()
	const escrows = 200
	c := newCluster(t, 1, 0).up()
	wallet, leader := c.member("wallet"), c.leader()
	wallet.ok(ours.charter(c.now.Add(time.Hour)))
	var verdicts []*protocol.Verdicts
	for i := range escrows {
		p := escrow(protocol.Atomic, slot("1", i), "carol", c.now.Add(time.Minute))
		wallet.ok(p)
		verdicts = append(verdicts, ours.decide(true, p.Terms))
	}
	// A forgery that comes first must not pass for the real thing.
	forged := with(new(*verdicts[0]), func(m *protocol.Verdicts) {
		m.Seal.Votes = overlapping.sign(m.Seal.Statement(m.Leaves[0].Verdict().Leaf()), 3)
	})
	leader.core.Step(c.now, "n4", forged)
	once := 0
	for _, m := range verdicts {
		once += book.Size(m)
		for _, name := range []string{"n0", "n1", "n2", "n3"} {
			leader.core.Step(c.now, name, m)
		}
	}
	if load := leader.replica.leader.intake.Room(intake.Releases).Total(); load != once {
		t.Errorf("%d bytes wait for the log, and one copy of each is %d", load, once)
	}
	c.pass(time.Second)
	c.wantBalance("carol", opening+10*escrows, 0)
}

// A committee that is behind is asked by every ledger at once, though each may have few to ask about.
func TestQuestionsThinOutAsAnEscrowGrowsLate(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	wallet, notary, deadline := c.member("wallet"), c.member("n3"), c.now.Add(time.Second)
	wallet.ok(ours.charter(c.now.Add(time.Hour)))
	wallet.ok(escrow(protocol.Atomic, slot("1", 0), "carol", deadline))
	c.pass(deadline.Sub(c.now) + 11*time.Second)
	if asked := len(heard[*protocol.Ask](notary)); asked != 7 {
		t.Errorf("%d questions; want them 0, 0.5, 1, 2, 4, 7 and 10 s after the deadline", asked)
	}
}

// questionsTo returns the payments that a notary has been asked about, and whether each was in bulk.
func questionsTo(notary *member) map[protocol.PaymentID]bool {
	asked := map[protocol.PaymentID]bool{}
	for _, m := range heard[*protocol.Ask](notary) {
		for _, terms := range m.Payments {
			asked[terms.ID()] = m.Bulk
		}
	}
	return asked
}

func TestDustDelaysNobodyElsesQuestion(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	const dust = protocol.MaxQuestions/2 + 500
	for name, payer := range map[string]struct {
		owner  string
		dust   func(*protocol.Prepare)
		victim string
	}{
		"another account": {"wallet", func(p *protocol.Prepare) { p.Payer = "2" }, "1"},
		"another origin":  {"carol", func(p *protocol.Prepare) { p.Route.Origin = "other" }, "carol"},
		"another sender":  {"carol", func(p *protocol.Prepare) { p.Sender = 7 }, "carol"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 0)
			c.options.CheckpointBytes = 1 << 30
			owner, notary, deadline := c.up().member(payer.owner), c.member("n3"), c.now.Add(time.Minute)
			owner.ok(ours.charter(c.now.Add(time.Hour)))
			var first []protocol.Terms
			for i := range dust {
				p := escrow(protocol.Atomic, slot(payer.victim, i), "3", deadline)
				p.Amount = 1
				payer.dust(p)
				owner.ok(p)
				first = append(first, p.Terms)
			}
			victim := escrow(protocol.Atomic, slot(payer.victim, "victim"), "3", deadline.Add(100*time.Millisecond))
			owner.ok(victim)
			c.pass(deadline.Sub(c.now) + 150*time.Millisecond)
			asked := questionsTo(notary)
			if bulk, ok := asked[victim.Terms.ID()]; !ok || bulk || !asked[first[0].ID()] || len(asked) != protocol.MaxQuestions/2+1 {
				t.Fatalf("of %d questions the victim's was one: %v; in bulk: %v", len(asked), ok, bulk)
			}
			owner.ok(ours.decide(false, first[:600]...))
			if c.pass(100 * time.Millisecond); len(questionsTo(notary)) != dust+1 {
				t.Errorf("answers made room for only %d questions in all", len(questionsTo(notary)))
			}
		})
	}
}

func TestACommitteeThatNeverAnswersIsAskedLittleUntilItDoes(t *testing.T) {
	t.Parallel()
	const escrows = 1000
	c := newCluster(t, 1, 0).up()
	wallet, notary, deadline := c.member("wallet"), c.member("n3"), c.now.Add(10*time.Second)
	wallet.ok(ours.charter(c.now.Add(time.Hour)))
	var last protocol.Terms
	for i := range escrows {
		p := escrow(protocol.Atomic, slot("1", i), "carol", deadline)
		wallet.ok(p)
		last = p.Terms
	}
	askedIn := func(d time.Duration) (asked int) {
		before := len(heard[*protocol.Ask](notary))
		c.pass(d)
		for _, m := range heard[*protocol.Ask](notary)[before:] {
			asked += len(m.Payments)
		}
		return asked
	}
	askedIn(deadline.Sub(c.now) + 15*time.Second)
	if asked := askedIn(10 * time.Second); asked == 0 || asked > escrows {
		t.Errorf("%d questions in 10 s", asked)
	}
	wallet.ok(ours.decide(false, last))
	if asked := askedIn(100 * time.Millisecond); asked < escrows/2 {
		t.Errorf("%d questions once it has answered", asked)
	}
}

func TestNotariesAreToldHowManyPaymentsHaveArrived(t *testing.T) {
	t.Parallel()
	const arrived = 3 * questions.LeastArrivals
	c := newCluster(t, 1, 0).up()
	wallet, notary := c.member("wallet"), c.member("n3")
	wallet.ok(ours.charter(c.now.Add(time.Hour)))
	for i := range 2 * arrived {
		p := escrow(protocol.Atomic, slot("1", i), "2", c.now.Add(time.Minute))
		p.Route.Letters = p.Route.Letters[i%2:] // Every other one has further to go.
		wallet.ok(p)
	}
	told := func() (payments int) {
		c.pass(time.Second)
		for _, m := range heard[*protocol.Arrivals](notary) {
			payments += m.Payments
		}
		return payments
	}
	before := told()
	if before > arrived || before <= arrived-questions.LeastArrivals {
		t.Errorf("it was told of %d, and %d arrived", before, arrived)
	}
	c.hangUp(c.leader(), c.hosts["n3"])
	if again := told() - before; again < arrived {
		t.Errorf("after it may have restarted, it was told of %d", again)
	}
}

// One notary brings the verdicts on a sender's dust, and then another sender's.
func TestAVerdictDoesNotWaitForDustToSettle(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	const dust = 3000
	c := newCluster(t, 1, 0)
	c.options.CheckpointBytes = 1 << 30
	wallet, leader := c.up().member("wallet"), c.leader()
	wallet.ok(ours.charter(c.now.Add(time.Hour)))
	var payments []protocol.Terms
	for i := range dust + 1 {
		p := escrow(protocol.Atomic, slot(map[bool]string{true: "1", false: "2"}[i < dust], i), "carol", c.now.Add(time.Minute))
		p.Amount, p.Note = 1, make([]byte, protocol.MaxNote)
		wallet.ok(p)
		payments = append(payments, p.Terms)
	}
	for some := range slices.Chunk(payments, 50) {
		leader.core.Step(c.now, "n0", ours.decide(false, some...))
	}
	b := leader.replica.book
	c.await("the refund", time.Minute, func() bool { return b.Balance("2").Held == 0 })
	if left := b.Balance("1").Held; left < dust/2 {
		t.Errorf("it waited until only %d of the dust were left", left)
	}
	c.await("the dust's refunds", time.Minute, func() bool { return b.HeldCount() == 0 })
}

func TestAConnectorsVoidOfAHeldEscrowRaisesAQuestion(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	carol, notary := c.member("carol"), c.member("n3")
	carol.ok(ours.charter(c.now.Add(time.Hour)))
	p := escrow(protocol.Atomic, slot("carol", 0), "3", c.now.Add(time.Minute))
	carol.ok(p)
	for voids := range questions.MaxPrompts + 2 {
		c.pass(time.Second)
		if asked := len(heard[*protocol.Ask](notary)); asked != min(voids, questions.MaxPrompts) {
			t.Errorf("%d questions after %d voids", asked, voids)
		}
		carol.ask(&protocol.Void{Slot: p.Slot})
	}
}
