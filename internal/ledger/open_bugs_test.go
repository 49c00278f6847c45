package ledger

import (
	"strings"
	"testing"
	"time"

	"example.com/relay/lab/bugs"
)

func withADemotedSurvivor(t *testing.T) *cluster {
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	demoted := c.follower()
	c.sever(demoted)
	c.pass(demotion)
	c.kill(c.leader())
	c.heal(demoted)
	return c
}

func TestASoundMajorityThatMustWaitNamesTheCommandThatEndsIt(t *testing.T) {
	t.Parallel()
	c := withADemotedSurvivor(t)
	c.pass(10 * time.Second)
	for _, h := range c.replicas {
		if h.core != nil && h.replica.Status().NeedsVouch && strings.Contains(h.replica.Unready().Error(), "relay ledger --vouch") {
			c.kill(h)
			c.startWith(h, Options{Vouched: true})
		}
	}
	c.pay(1)
}

func TestASoundMajorityServesThoughOneOfItWasDemoted(t *testing.T) {
	bugs.Open(t, 2422, bugs.Always)
	c := withADemotedSurvivor(t)
	c.await("a leader", time.Minute, func() bool { return c.leader() != nil })
}

func TestALoneReplicaArchivesAfterItsTimeIsSetBack(t *testing.T) {
	bugs.Open(t, 1702, bugs.Always)
	c := forgetful(t, 1, 0).up()
	h := c.leader()
	for _, h.skew = range []time.Duration{year, 0} {
		c.kill(h)
		c.startWith(h, Options{ClockIsRight: true})
		c.up().pay(1)
	}
	c.now = c.now.Add(3 * time.Hour)
	cursor := h.replica.book.Cursor()
	if c.payOverTime(200); h.replica.book.Floor().Cursor < cursor {
		t.Errorf("after ten horizons the floor is %+v", h.replica.book.Floor())
	}
}
