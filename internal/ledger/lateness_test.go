package ledger

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

func TestNoRecordIsDatedBeforeItWasAskedFor(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		c := newCluster(t, replicas, 0).up()
		c.apart = 280 * ms
		for i := range 10 { // The first are asked for as the reports become slow.
			c.pass(time.Duration(i) * 37 * ms)
			asked := c.now
			if e := c.member("wallet").ok(transfer(i)).(*protocol.Escrow); e.PreparedAt < asked {
				t.Errorf("with %d replicas, transfer %d is dated %v before", replicas, i, asked.Sub(e.PreparedAt))
			}
		}
	}
}

// Members that are behind answer in the end, and that is no reason to ask them more.
func TestAnswersThatComeLateEarnNoMoreQuestions(t *testing.T) {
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
	p.vote(func(m *protocol.Votes) { m.Payments = ids }, 0, 1, 2)
	read, answered := 0, 0
	for range 5 {
		asks := heard[*protocol.Ask](notary)[read:]
		p.pass(600 * ms)
		for _, m := range asks {
			p.from(1, ours.decide(true, m.Payments...))
			read, answered = read+1, answered+len(m.Payments)
		}
	}
	if answered == 0 || answered > escrows/2 {
		t.Errorf("%d were asked about in 3 s", answered)
	}
}
