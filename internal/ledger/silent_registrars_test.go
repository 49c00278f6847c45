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
	bugs.Open(t, 8020, bugs.Always)
	for _, strangers := range []int{1, 3, 23} {
		if !withStrangers(t, strangers).servesAfterARestart("n0") {
			t.Errorf("with %d of them it serves nobody", strangers)
		}
	}
}

// Three registrars miss the last transfers, and only those are up when the ledger starts on old disks.
func TestRegistrarsWithStaleHeadsDoNotStandInForAQuorum(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	c.pass(2 * time.Second)
	c.setRegistrarsDown(true, "n0", "n1", "n2")
	withDisksGoneBack(c)
	c.setRegistrarsDown(true)
	c.setRegistrarsDown(false, "n0", "n1", "n2")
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
