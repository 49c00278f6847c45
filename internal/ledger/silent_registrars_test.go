package ledger

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/replication"
	"example.com/relay/lab/bugs"
)

// withStrangers has its directory list so many more notaries, which never run.
func withStrangers(t *testing.T, strangers int) *cluster {
	c := newCluster(t, 3, 0)
	for i := range strangers {
		name := fmt.Sprint("x", i)
		c.hosts[name] = &host{name: name, key: keyOf(name), mute: true}
		c.directory.Members = append(c.directory.Members, config.Member{Name: name, Role: config.Notary, Key: pub(name)})
		c.setRegistrarsDown(true, name)
	}
	must(t, c.directory.Index())
	return c
}

// servesAfterARestart restarts every replica, while the connectors are down.
func (c *cluster) servesAfterARestart(notariesDown ...string) bool {
	c.up().pay(1)
	c.pass(5 * time.Second)
	for _, name := range notariesDown {
		c.setRegistrarsDown(true, name)
	}
	for _, h := range c.replicas {
		c.kill(h)
	}
	for _, h := range c.replicas {
		c.start(h)
	}
	unanswered := c.unanswered("wallet", "1")
	c.pass(5 * time.Second)
	return !unanswered()
}

func TestNotariesThatNeverRunKeepNoLedgerFromStarting(t *testing.T) {
	t.Parallel()
	for _, strangers := range []int{1, 3, 23} {
		if !withStrangers(t, strangers).servesAfterARestart("n0") {
			t.Errorf("with %d of them it serves nobody", strangers)
		}
	}
}

func TestALedgerThatHasGoneBackIsStoppedAmongNotariesThatNeverRun(t *testing.T) {
	t.Parallel()
	for _, strangers := range []int{3, 23} {
		c := withStrangers(t, strangers).up()
		c.pass(5 * time.Second)
		withDisksGoneBack(c)
		unanswered := c.unanswered("wallet", "1")
		if c.pass(10 * time.Second); !unanswered() || !c.haltedByARegistrar() {
			t.Errorf("with %d of them it is not stopped", strangers)
		}
	}
}

func TestAStartWithoutAQuorumNeedsTwoNotariesThatShowHeadsAndNoPins(t *testing.T) {
	t.Parallel()
	if !newCluster(t, 3, 0).servesAfterARestart("n0", "n1", "n2") {
		t.Error("it does not serve on the word of two")
	}
	if newCluster(t, 3, 0).servesAfterARestart("n0", "n1", "n2", "n3") {
		t.Error("it serves on the word of one")
	}
	c := newCluster(t, 3, 0)
	var err error
	c.trust, err = c.directory.Pin(1, c.directory.Names(config.Notary))
	if must(t, err); c.servesAfterARestart("n0", "n1", "n2") {
		t.Error("it serves without a quorum of those that are pinned")
	}
}

func TestNotariesThatHaveNoHeadDoNotStandInForAQuorum(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	withDisksGoneBack(c)
	c.wipeRegistrars()
	c.setRegistrarsDown(true, "n0", "n1")
	unanswered := c.unanswered("wallet", "1")
	if c.pass(10 * time.Second); !unanswered() || !errors.Is(c.leader().replica.Unready(), errUnwitnessed) {
		t.Error("it serves")
	}
}

func TestALedgerRestartsWhileItsNotariesAndAConnectorAreDown(t *testing.T) {
	bugs.Open(t, 8021, bugs.Always)
	if c := newCluster(t, 3, 0); !c.servesAfterARestart(c.directory.Names(config.Notary)...) {
		t.Error("it serves nobody")
	}
}

// restartBesideADemotedReplica returns the voter that has restarted, just as two registrars went down.
func restartBesideADemotedReplica(t *testing.T) (*cluster, *host) {
	c, voters, _ := withDemoted(t, 3, 0)
	c.setRegistrarsDown(true, "n0", "n1")
	c.restart(voters[1], voters[1].disk)
	return c, voters[1]
}

func TestAReplicaThatWaitsForRegistrarsNamesThem(t *testing.T) {
	t.Parallel()
	c, h := restartBesideADemotedReplica(t)
	if c.wantWaiting(replication.ErrNeedsVouch, h); !strings.Contains(h.replica.Unready().Error(), "mend the links to n0, n1") {
		t.Errorf("it says %v", h.replica.Unready())
	}
	c.setRegistrarsDown(false, "n0")
	c.pay(1)
}

func TestAVoterRestartsBesideADemotedReplicaAsItsRegistrarsGoDown(t *testing.T) {
	bugs.Open(t, 8022, bugs.Always)
	c, _ := restartBesideADemotedReplica(t)
	unanswered := c.unanswered("wallet", "1")
	if c.pass(30 * time.Second); unanswered() {
		t.Error("the ledger serves nobody")
	}
}
