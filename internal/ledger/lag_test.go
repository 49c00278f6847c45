package ledger

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

// No restart, and no entry made meanwhile, turns the wrong time into one that the log accounts for.
func TestWithNoNotaryAShortLeapIsNotBelievedAgainstAConnector(t *testing.T) {
	t.Parallel()
	for _, story := range []string{"it runs on", "it restarts twice", "the connector is down", "the escrow comes later"} {
		t.Run(story, func(t *testing.T) {
			c := loneWithoutNotaries(t)
			h, p := c.leader(), escrow(protocol.Universal, slot("1", "held"), "carol", c.now.Add(70*time.Second))
			if c.pay(1); story != "the escrow comes later" {
				c.member("wallet").ok(p)
			}
			if story != "the connector is down" {
				c.member("carol")
			}
			c.setClocks(50 * time.Second)
			for range 2 {
				if story != "it runs on" {
					c.restart(h, h.disk)
				}
				c.member("wallet").ok(p)
				c.pass(15 * time.Second)
				c.pay(1)
			}
			if ahead := h.replica.book.Now().Sub(c.now); ahead > time.Second {
				t.Errorf("the log's time is %v ahead", ahead)
			}
			c.setClocks(0)
			c.member("carol").ok(claim(p))
		})
	}
}

// The replica's clock is right, and it is down for 5 s. The connector says that no time has passed.
func TestWithNoNotaryALyingPayeeGainsNoTimeAndHoldsUpNoClaim(t *testing.T) {
	t.Parallel()
	for _, word := range []bool{false, true} {
		c := loneWithoutNotaries(t)
		h, carol := c.leader(), c.member("carol")
		late := escrow(protocol.Universal, slot("1", "late"), "carol", c.now.Add(4*time.Second))
		timely := escrow(protocol.Universal, slot("1", "timely"), "2", c.now.Add(5500*ms))
		c.member("wallet").ok(late)
		c.member("wallet").ok(timely)
		c.kill(h)
		carol.host.skew = -time.Hour
		c.pass(5 * time.Second)
		began := c.now
		c.startWith(h, Options{ClockIsRight: word})
		c.member("wallet").ok(claim(timely))
		carol.want(protocol.AlreadyRefunded, claim(late))
		if took := c.now.Sub(began); took > 5*time.Second || word && took > 500*ms {
			t.Errorf("the refund took %v", took)
		}
	}
}

func TestWithNoNotaryTheTimeIsRightAsSoonAsTheConnectorsHaveAnswered(t *testing.T) {
	t.Parallel()
	c := loneWithoutNotaries(t)
	h := c.leader()
	c.member("wallet").ok(escrow(protocol.Universal, slot("1", "held"), "carol", c.now.Add(time.Hour)))
	c.member("carol")
	c.kill(h)
	c.pass(30 * time.Second)
	// It leads at the instant that it asks, and carol's link may be too new to carry her first answer.
	c.up().await("carol to answer", pollTime+TickEvery, func() bool { return h.replica.lag.clocks == nil || h.replica.lag.clocks["carol"] != 0 })
	c.pay(1)
	if lag := c.now.Sub(h.replica.book.Now()); lag > 100*ms {
		t.Errorf("the log's time is %v behind", lag)
	}
}
