package ledger

import (
	"testing"
	"time"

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
