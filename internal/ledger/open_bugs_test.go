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
	c.pass(time.Second) // A new ledger switches to the latest format.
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
	c.setRegistrarsDown(true)
	c.pass(10 * time.Second)
	for _, h := range c.replicas {
		if h.core != nil && h.replica.Status().NeedsVouch && strings.Contains(h.replica.Unready().Error(), "relay ledger --vouch") {
			c.kill(h)
			c.startWith(h, Options{Vouched: true})
		}
	}
	c.pay(1)
}

func withTimeSetBack(t *testing.T) (*cluster, *host) {
	c := forgetful(t, 1, 0).up()
	h := c.leader()
	for _, h.skew = range []time.Duration{year, 0} {
		if waits := h.replica.Status().FloorWaitsUntil; !waits.IsZero() {
			t.Errorf("before its time is set back, its floor waits until %v", waits)
		}
		c.kill(h)
		c.startWith(h, Options{ClockIsRight: true})
		c.up().pay(1)
	}
	return c, h
}

func TestALoneReplicaWhoseTimeIsSetBackSaysUntilWhenItsFloorWaits(t *testing.T) {
	t.Parallel()
	c, h := withTimeSetBack(t)
	c.kill(h)
	c.start(h)
	if waits := c.up().leader().replica.Status().FloorWaitsUntil; waits.Sub(c.now.Add(year).Time()).Abs() > time.Minute {
		t.Errorf("it says %v", waits)
	}
}

func TestALoneReplicaArchivesAfterItsTimeIsSetBack(t *testing.T) {
	bugs.Open(t, 1702, bugs.Always)
	c, h := withTimeSetBack(t)
	c.now = c.now.Add(3 * time.Hour)
	cursor := h.replica.book.Cursor()
	if c.payOverTime(200); h.replica.book.Floor().Cursor < cursor {
		t.Errorf("after ten horizons the floor is %+v", h.replica.book.Floor())
	}
}
