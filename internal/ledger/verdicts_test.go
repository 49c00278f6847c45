package ledger

import (
	"testing"
	"time"

	"example.com/relay/internal/ledger/book"
	"example.com/relay/internal/protocol"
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
	forged := with(new(*verdicts[0]), func(m *protocol.Verdicts) { m.Seal.Votes = overlapping.sign(m.Seal.Statement(), 3) })
	leader.core.Step(c.now, "n4", forged)
	once := 0
	for _, m := range verdicts {
		once += book.Size(m)
		for _, name := range []string{"n0", "n1", "n2", "n3"} {
			leader.core.Step(c.now, name, m)
		}
	}
	if load := leader.replica.leader.intake.rooms[releases].Total(); load != once {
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
