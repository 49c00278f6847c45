package ledger

import (
	"testing"
	"time"

	"example.com/relay/internal/node/maystop"
	"example.com/relay/protocol"
)

func (c *cluster) mayStop(h *host) error {
	h.replica.AskPeers(protocol.Digest("poll", &c.now))
	c.pass(3 * TickEvery)
	return h.replica.MayStop()
}

func TestAReplicaMayStopOnlyIfItsLedgerGoesOnAndItCanRejoin(t *testing.T) {
	t.Parallel()
	for replicas, spareAfterDemotion := range map[int]bool{3: false, 5: true} {
		c := newCluster(t, replicas, 0).up()
		c.pay(1)
		next, other := c.replicas[0], c.replicas[1]
		if err := c.mayStop(next); err != nil {
			t.Errorf("with all %d up: %v", replicas, err)
		}
		c.kill(other)
		if c.mayStop(next) == nil {
			t.Errorf("one of %d may stop while a voter is silent", replicas)
		}
		c.pass(15 * time.Second)
		if err := c.mayStop(next); (err == nil) != spareAfterDemotion {
			t.Errorf("with one of %d demoted: %v", replicas, err)
		}
		c.start(other)
		c.pass(5 * time.Second)
		if err := c.mayStop(next); err != nil {
			t.Errorf("with all %d back: %v", replicas, err)
		}
	}
	if c := newCluster(t, 1, 0).up(); c.mayStop(c.leader()) == nil {
		t.Error("a lone replica may stop")
	}
}

func TestAReplicaMayNotStopIfTooFewOthersHaveSpace(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	free, full, sound := c.disks(), c.replicas[0], c.replicas[1]
	free[full] = 1 << 30
	if c.pass(time.Second); c.mayStop(sound) == nil || c.mayStop(full) != nil {
		t.Errorf("one with space is told %v, and the one without %v", c.mayStop(sound), c.mayStop(full))
	}
}

func TestALedgerTellsANotaryWhenItHasDoneWithACommittee(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	wallet, notary := c.member("wallet"), c.member("n0")
	first := escrow(protocol.Atomic, slot("1", "first"), "carol", c.now.Add(5*time.Second))
	second := escrow(protocol.Atomic, slot("1", "second"), "carol", c.now.Add(time.Minute))
	want := func(done bool, when string) {
		t.Helper()
		c.pay(1) // The log's time moves only with an entry.
		c.pass(time.Second)
		answers := 0
		notary.hear = func(from string, input any) {
			if m, ok := input.(*maystop.Answer); ok {
				if answers++; m.CaughtUp != done || c.now.Sub(m.Time) > 5*time.Second {
					t.Errorf("%s, %s answers %+v", when, from, m)
				}
			}
		}
		for _, h := range c.replicas {
			notary.tell(h, &maystop.Question{Group: first.Terms.Committee})
		}
		if c.pass(time.Second); answers != 3 {
			t.Errorf("%s, %d answer", when, answers)
		}
	}
	wallet.ok(ours.charter(first.Terms.Deadline))
	want(false, "while the charter runs")
	wallet.ok(first)
	c.pass(5 * time.Second)
	want(false, "while it holds an escrow")
	wallet.ok(ours.decide(false, first.Terms))
	want(true, "once that has ended")

	wallet.ok(ours.charter(second.Terms.Deadline))
	wallet.ok(second)
	c.pass(time.Minute)
	want(false, "with an escrow under a later charter")
	wallet.ok(ours.decide(false, second.Terms))
	want(true, "once that has ended too")
	c.restoreNow()
	c.up()
	if c.leader().replica.book.DoneWith(first.Terms.Committee) {
		t.Error("it has done with the committee, though reconciling may put an escrow back")
	}
}
